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
  private final List<MemberQueue> queues = new ArrayList<>();

  private MemberQueue addQueue(int proposalCount, long acceptedMs) {
    MemberQueue queue = new MemberQueue(acceptedMs);
    for (int count = 0; count < proposalCount; count++) {
      var _ = queue.add(largestProposal, acceptedMs);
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
  void aMemberWhoseProposalsAreDroppedDoesNotKeepTheFirstTurn() {
    MemberQueue refused = addQueue(1, 0);
    MemberQueue other = addQueue(1, 1);
    var _ = refused.add(largestProposal, 2);
    refused.remove(refused.getOldest());
    assertEquals(List.of(other.getOldest()), InFlightProposals.selectProposals(queues, 600, 3));
  }
}
