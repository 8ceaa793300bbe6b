package coop.cirrane.consensus.mempool;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.mempool.MemberQueue.Pending;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.TestChain;
import coop.cirrane.ledger.TestNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InFlightProposalsTest {
  private final SignedProposal largestProposal =
      TestNetwork.createModelled(1, 1, 1, 1)
          .createProposal(
              IntStream.range(0, 8)
                  .mapToObj(
                      index ->
                          new KeyChange(
                              ProposalType.DISPATCH_RULE, "key" + index, "1".repeat(16_000)))
                  .toList(),
              "",
              OptionalLong.empty(),
              TestChain.START_TIME_MS);
  private final SignedProposal proposal =
      TestNetwork.createModelled(1, 1, 1, 1)
          .createProposal(
              ProposalType.DISPATCH_RULE, "key", "1".repeat(200), TestChain.START_TIME_MS);
  private final List<MemberQueue> queues = new ArrayList<>();

  private MemberQueue addQueue(int proposalCount, long acceptedMs) {
    MemberQueue queue = new MemberQueue(acceptedMs);
    for (int count = 0; count < proposalCount; count++) {
      var _ = queue.add(largestProposal, acceptedMs, 0);
    }
    queues.add(queue);
    return queue;
  }

  private static void commitProposal(Pending pending, long nowMs) {
    pending.queue.countOpened(nowMs);
    pending.queue.remove(pending);
  }

  @Test
  void aMemberGetsItsTurnAlthoughTheOlderBacklogsOfOthersFillTheLimit() {
    for (int count = 0; count < 30; count++) {
      var _ = addQueue(4, 0);
    }
    Pending newest = addQueue(1, 1).getOldest();
    List<Pending> selected = InFlightProposals.selectProposals(queues, 4, 2);
    assertFalse(selected.contains(newest));

    selected.forEach(pending -> commitProposal(pending, 3));
    assertTrue(InFlightProposals.selectProposals(queues, 4, 4).contains(newest));
  }

  @Test
  void aProposalPassesItsMembersBacklogFromAQuarterOfItsLifetimeUntilItsDeadline() {
    long deadlineMs = proposal.proposal().deadlineMs();
    MemberQueue queue = addQueue(0, 0);
    List<Pending> backlog =
        IntStream.range(0, 100).mapToObj(_ -> queue.add(proposal, 0, deadlineMs - 60_000)).toList();
    Pending brief = queue.add(proposal, 0, deadlineMs - 10_000);

    List<Pending> oldest = backlog.subList(0, 32);
    assertEquals(oldest, InFlightProposals.selectProposals(queues, 60, 2_500));
    List<Pending> expected = new ArrayList<>(oldest);
    expected.add(brief);
    assertEquals(expected, InFlightProposals.selectProposals(queues, 60, 2_501));
    assertEquals(oldest, InFlightProposals.selectProposals(queues, 60, 10_000));
  }

  /** Each new leader receives them, and one that drops some cannot keep their order. */
  @ParameterizedTest(name = "nodeCount={0}")
  @ValueSource(ints = {64, 126, 600, 1_000})
  void theOldBacklogsOfAllNodesFillAtMostAQuarterOfALeadersPool(int nodeCount) {
    MemberQueue queue = addQueue(0, 0);
    for (int acceptedMs = 0; acceptedMs < 200; acceptedMs++) {
      var _ = queue.add(proposal, acceptedMs, proposal.proposal().deadlineMs() - 60_000);
    }

    long byteCount =
        (long) nodeCount
            * InFlightProposals.selectProposals(queues, nodeCount, 30_000).size()
            * ProposalPool.estimateByteCount(proposal);

    assertTrue(
        byteCount > 0 && byteCount <= ProposalPool.MAX_QUEUED_BYTES / 4, byteCount + " bytes");
  }

  @Test
  void aMemberWhoseProposalsAreDroppedDoesNotKeepTheFirstTurn() {
    MemberQueue refused = addQueue(1, 0);
    MemberQueue other = addQueue(1, 1);
    var _ = refused.add(largestProposal, 2, 0);
    refused.remove(refused.getOldest());
    assertEquals(List.of(other.getOldest()), InFlightProposals.selectProposals(queues, 600, 3));
  }
}
