package coop.cirrane.ledger;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.CodecAssertions;
import coop.cirrane.core.codec.Fuzzer;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.execution.StateMachine;
import coop.cirrane.ledger.quota.ByteBudgets;
import coop.cirrane.ledger.state.BatchSummary;
import coop.cirrane.ledger.state.ProposalRules;
import coop.cirrane.ledger.state.StateLog;
import coop.cirrane.ledger.state.StateRoot;
import coop.cirrane.ledger.state.Tip;
import coop.cirrane.ledger.table.StateKeys;
import coop.cirrane.ledger.table.StateReader;
import coop.cirrane.ledger.table.StateTable;
import coop.cirrane.ledger.terms.BatchTerms;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class LedgerFuzzTest {
  private final TestChain chain = new TestChain(TestNetwork.createModelled(1, 1, 1, 1, 1));
  private final Random random = new Random(1);

  @Test
  void decodesOrRefusesMutatedCheckpointRows() {
    chain.approveProposals(chain.createProposal(ProposalType.DISPATCH_RULE, "decided", "1"));
    chain.openBatch(chain.createProposal(ProposalType.DISPATCH_RULE, "open", "1"));
    long height = chain.getState().height();
    chain.approveProposals(
        chain.createProposal(ProposalType.NODE_BAN, TestNetwork.getNodeId(0), "\"reason\""));
    StateReader table = StateTable.openActive(chain.store());
    Tip tip = Tip.find(table).orElseThrow();

    CodecAssertions.assertMutationsAreRejectedOrCanonical(tip, Tip::read, random, 2_000);
    CodecAssertions.assertMutationsAreRejectedOrCanonical(
        tip.root(), StateRoot::read, random, 2_000);
    Fuzzer.fuzzBinary(
        table.getState(StateKeys.forBatch(height)),
        random,
        2_000,
        row ->
            BatchSummary.decodeRow(
                ((StateMachine) chain.ledger()).getContext(), row, tip.header()));
    CodecAssertions.assertMutationsAreRejectedOrCanonical(
        ByteReader.decode(table.getState(StateKeys.forBudgets()), ByteBudgets::read),
        ByteBudgets::read,
        random,
        2_000);
    CodecAssertions.assertMutationsAreRejectedOrCanonical(
        BatchTerms.create(chain.store().findBlock(height).orElseThrow().getBody().proposals()),
        BatchTerms::read,
        random,
        2_000);
    Fuzzer.fuzzBinary(
        table.getState(StateKeys.forLogSegment(height)),
        random,
        2_000,
        row -> ByteReader.decode(row, reader -> StateLog.readSegment(reader, (_, _) -> {})));
  }

  @Test
  void executesEveryMutatedGovernanceChangeThatItAdmits() {
    NodeInfo node = chain.network().createNode("added", "member-0", 1, "region");
    Map.of(
            "added",
            TestNetwork.formatNodeAddition(node),
            TestNetwork.getNodeId(1),
            "{\"action\":\"update_node\",\"node\":{\"address\":\"[::1]:7400\",\"region\":\"north\"}}",
            "charter",
            "{\"threshold_percent\":80}",
            "quotas",
            "{\"budget_bytes\":8000000,\"refill_bytes_per_day\":2000000}",
            "member-1",
            "{\"action\":\"update_member\",\"key\":\"" + node.ed25519Key() + "\"}")
        .forEach(
            (key, value) ->
                Fuzzer.fuzzDocument(
                    value.getBytes(StandardCharsets.UTF_8),
                    new Random(1),
                    1_000,
                    input -> {
                      TestChain fresh = new TestChain(chain.network());
                      SignedProposal signed =
                          fresh.createProposal(
                              value.contains("action")
                                  ? ProposalType.MEMBERSHIP_CHANGE
                                  : ProposalType.CHARTER_CHANGE,
                              key,
                              new String(input, StandardCharsets.UTF_8));
                      if (ProposalRules.checkValue(signed.proposal()).isEmpty()) {
                        assertEquals(
                            1,
                            assertDoesNotThrow(() -> fresh.approveProposals(signed))
                                .entries()
                                .size());
                        assertDoesNotThrow(fresh::commitEmptyBlock);
                      }
                    }));
  }
}
