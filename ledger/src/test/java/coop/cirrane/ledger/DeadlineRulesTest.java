package coop.cirrane.ledger;

import static coop.cirrane.ledger.TallyRulesTest.listOutcomes;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Lists;
import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeadlineRulesTest {
  private static final String RULE = ProposalType.DISPATCH_RULE;

  private final TestChain chain = new TestChain(TestNetwork.createModelled(10, 10, 10, 10, 10));

  private SignedProposal createProposal(String value, long intervalMs) {
    return chain.network().createProposal(RULE, "key", value, chain.getTimeMs() + intervalMs);
  }

  @ParameterizedTest(name = "{0} at {1} ms after the deadline")
  @CsvSource({
    "y, 0, PASSED",
    "y, 1, EXPIRED",
    "y, 172800000, EXPIRED",
    "n, 0, REJECTED",
    "n, 1, EXPIRED"
  })
  void decidesByBallotsOnlyUntilTheDeadline(String choice, long delayMs, Outcome expected) {
    Digest batch = chain.openBatch(createProposal("1", 10_000));
    chain.advanceTime(10_000 + delayMs);
    assertEquals(List.of(expected), listOutcomes(chain.vote(batch, choice, 0, 1, 2, 3, 4)));
    assertEquals(expected == Outcome.PASSED, chain.getState().findValue(RULE, "key").isPresent());
  }

  @Test
  void withdrawalAfterTheDeadlineGivesAnExpiry() {
    SignedProposal proposal = createProposal("1", 10_000);
    chain.openBatch(proposal);
    chain.advanceTime(10_001);
    ExecutedBlock block =
        chain.commitBlock(
            builder -> builder.addWithdrawal(chain.network().createWithdrawal(proposal)));
    assertEquals(List.of(Outcome.EXPIRED), listOutcomes(block));
  }

  @Test
  void firstBlockAfterTheDeadlineExpiresOnlyWhatIsDue() {
    chain.openBatch(createProposal("1", 10_000), createProposal("2", 10_001));
    chain.advanceTime(10_000);
    assertFalse(chain.getState().hasDueExpiry(chain.getTimeMs()));
    assertEquals(List.of(), chain.commitEmptyBlock().entries());
    chain.advanceTime(1);
    chain.restart();
    assertTrue(chain.getState().hasDueExpiry(chain.getTimeMs()));
    assertEquals(List.of(Outcome.EXPIRED), listOutcomes(chain.commitEmptyBlock()));
    assertEquals(1, chain.getState().getOpenProposalCount());
  }

  @Test
  void proposalBeyondTheExpiryLimitOfABlockStillCannotPass() {
    List<Digest> batches = new ArrayList<>();
    for (int index = 0; index <= LedgerLimits.MAX_LOADED_BATCHES_PER_BLOCK; index++) {
      batches.add(chain.openBatch(createProposal("1", 1_000 + index)));
    }
    chain.advanceTime(2_000);
    List<Outcome> outcomes = listOutcomes(chain.approveBatch(batches.getLast()));
    assertEquals(List.of(Outcome.EXPIRED), outcomes.stream().distinct().toList());
    assertEquals(batches.size(), outcomes.size());
  }

  @Test
  void expiresLargeBatchesInDeadlineOrderWithinTheByteLimit() {
    String value = "1".repeat(Limits.MAX_VALUE_BYTES);
    List<Digest> batches = new ArrayList<>();
    for (long intervalMs : new long[] {3_000, 1_000, 2_000}) {
      batches.add(
          chain.openBatch(
              Stream.generate(() -> createProposal(value, intervalMs))
                  .limit(100)
                  .toArray(SignedProposal[]::new)));
    }
    chain.advanceTime(4_000);
    for (List<Digest> expected : List.of(batches.subList(1, 3), batches.subList(0, 1))) {
      List<Digest> expired =
          Lists.transform(
              chain.commitEmptyBlock().decisions(), decided -> decided.decision().openingHash());
      assertEquals(expected, expired.stream().distinct().toList());
    }
  }

  @Test
  void aLeaderSpreadsWithdrawalsFromOverdueBatchesOverBlocks() {
    String value = "1".repeat(Limits.MAX_VALUE_BYTES);
    List<SignedProposal> withdrawn = new ArrayList<>();
    for (int index = 0; index < 10; index++) {
      withdrawn.add(createProposal("1", 60_000));
      chain.openBatch(
          Stream.concat(
                  Stream.of(withdrawn.getLast()),
                  Stream.generate(() -> createProposal(value, 1_000)).limit(100))
              .toArray(SignedProposal[]::new));
    }
    chain.advanceTime(2_000);
    for (int index = 0; index < 5; index++) {
      ExecutedBlock block =
          chain.commitBlock(
              builder ->
                  withdrawn.removeIf(
                      signed -> builder.addWithdrawal(chain.network().createWithdrawal(signed))));
      assertTrue(block.decisions().size() < 500, block.decisions().size() + " decisions");
    }
    assertEquals(List.of(), withdrawn);
  }

  @Test
  void boundaryExtendsNoDeadline() {
    Digest batch = chain.openBatch(createProposal("1", 10_000));
    chain.approveProposals(chain.createProposal(ProposalType.WEIGHT_CHANGE, "node-0000", "11"));
    assertEquals(1, chain.commitEmptyBlock().state().epoch().number());
    chain.advanceTime(10_001);
    assertEquals(List.of(Outcome.EXPIRED), listOutcomes(chain.approveBatch(batch)));
  }
}
