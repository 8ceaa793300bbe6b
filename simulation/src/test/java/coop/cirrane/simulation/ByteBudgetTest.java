package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.Limits;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ByteBudgetTest extends ClusterTest {
  private static final int BUDGET_BYTES = 1 << 20;

  private SignedProposal createProposal(int memberIndex, String value) {
    String memberId = SimulatedCluster.formatMemberId(memberIndex);
    return Stream.generate(
            () -> client.createProposal(ProposalType.DISPATCH_RULE, "key", value, LIFETIME))
        .filter(signed -> signed.proposal().memberId().equals(memberId))
        .findFirst()
        .orElseThrow();
  }

  private long countNullifiedWindows() {
    return cluster.getNode(0).getStatus().nullifiedWindowCount();
  }

  @Test
  void proposalsBeyondTheBudgetCostNoBytesNoWindowsAndNoOtherMember() {
    start(createOptions(1, 4));
    String quotas = "{\"budget_bytes\":%s,\"refill_bytes_per_day\":%<s}".formatted(BUDGET_BYTES);
    client.submit(ProposalType.CHARTER_CHANGE, "quotas", quotas, LIFETIME);
    runUntilEpoch(1);
    advanceSeconds(2);
    long nullifiedCount = countNullifiedWindows();

    // Every node accepts them before any block has charged the budget.
    for (int count = 0; count < 200; count++) {
      SignedProposal large = createProposal(1, "1".repeat(Limits.MAX_VALUE_BYTES));
      cluster.getNode(count % 4).execute(replica -> replica.submitProposal(large));
    }
    for (int count = 0; count < 10; count++) {
      SignedProposal other = createProposal(2, "1");
      cluster.getNode(count % 4).execute(replica -> replica.submitProposal(other));
      assertEquals(Outcome.PASSED, client.waitForOutcome(other, Duration.ofSeconds(1)));
    }
    cluster.runUntilQuiescent(Duration.ofSeconds(3), TIMEOUT);

    long openedCount =
        cluster.getInvariants().getBlocks().stream()
            .flatMap(block -> block.listProposals().stream())
            .filter(signed -> signed.byteCount() > Limits.MAX_VALUE_BYTES)
            .count();
    assertEquals(62, openedCount);
    assertEquals(nullifiedCount, countNullifiedWindows());
    assertTrue(
        cluster.getNodes().stream().allMatch(node -> node.getStatus().pendingProposalCount() == 0));
  }

  @Test
  void aBacklogBeyondTheBudgetDoesNotDelayTheMembersGovernanceProposal() {
    start(createOptions(1, 4));
    String quotas = "{\"budget_bytes\":%s,\"refill_bytes_per_day\":%<s}".formatted(BUDGET_BYTES);
    client.submit(ProposalType.CHARTER_CHANGE, "quotas", quotas, LIFETIME);
    runUntilEpoch(1);
    advanceSeconds(2);
    List<KeyChange> changes =
        List.of(new KeyChange(ProposalType.DISPATCH_RULE, "key", "1".repeat(1_000)));
    List<SignedProposal> proposals = new ArrayList<>();
    for (int count = 0; count < 3_000; count++) {
      proposals.add(client.createProposal(1, changes, "", LIFETIME));
    }
    SignedProposal governance =
        client.createProposal(
            1,
            List.of(new KeyChange(ProposalType.WEIGHT_CHANGE, cluster.getNode(0).getId(), "11")),
            "",
            LIFETIME);
    proposals.add(governance);
    cluster.getNode(0).execute(replica -> proposals.forEach(replica::submitProposal));

    assertEquals(Outcome.PASSED, client.waitForOutcome(governance, Duration.ofMillis(1_500)));
  }
}
