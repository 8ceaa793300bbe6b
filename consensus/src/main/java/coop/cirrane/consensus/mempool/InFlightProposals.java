package coop.cirrane.consensus.mempool;

import coop.cirrane.consensus.mempool.MemberQueue.Pending;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * Selects the accepted proposals that the leaders should have, within what a leader keeps of one
 * node. Members take turns by bytes, so a limit cuts off those with the largest backlog.
 */
final class InFlightProposals {
  /** Below a leader's limit per sender, by {@link ProposalPool#estimateByteCount}. */
  private static final long MAX_BYTES = 3 << 20;

  /** Holds one member's burst of small proposals, however many nodes share a leader's pool. */
  private static final long MIN_BURST_BYTES = 64 << 10;

  /**
   * @param offsetBytes the size of the member's earlier proposals
   * @param isBurst whether the proposal exceeds what blocks have recently taken of its member
   */
  private record Candidate(Pending pending, long offsetBytes, boolean isBurst) {}

  private InFlightProposals() {}

  /**
   * Returns the proposals in the order of their turns. Each member's are in the order of
   * acceptance.
   */
  static List<Pending> selectProposals(Collection<MemberQueue> queues, int nodeCount, long nowMs) {
    List<Candidate> candidates = new ArrayList<>();
    for (MemberQueue queue : queues) {
      long offsetBytes = 0;
      int index = 0;
      for (Pending pending : queue.getInFlight(nodeCount, nowMs)) {
        candidates.add(new Candidate(pending, offsetBytes, index++ >= queue.getDrainedCount()));
        offsetBytes += ProposalPool.estimateByteCount(pending.proposal);
      }
    }
    candidates.sort(
        Comparator.comparingLong(Candidate::offsetBytes)
            .thenComparingLong(candidate -> candidate.pending().getWaitStartMs()));

    List<Pending> selected = new ArrayList<>();
    long freeBytes = MAX_BYTES;
    long freeBurstBytes = Math.max(MIN_BURST_BYTES, ProposalPool.MAX_QUEUED_BYTES / nodeCount);
    for (Candidate candidate : candidates) {
      if (freeBytes > 0 && (freeBurstBytes > 0 || !candidate.isBurst())) {
        Pending pending = candidate.pending();
        selected.add(pending);
        freeBytes -= ProposalPool.estimateByteCount(pending.proposal);
        freeBurstBytes -= candidate.isBurst() ? pending.proposal.byteCount() : 0;
      }
    }
    return selected;
  }
}
