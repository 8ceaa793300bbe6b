package coop.cirrane.consensus.mempool;

import com.google.common.collect.Iterables;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.LedgerState;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One member's proposals that this node has accepted and no final block holds. The rate at which
 * blocks take them limits both how many are in flight and how many may wait. Leaders serve members
 * in turn, so that rate is the member's fair part of an overloaded cluster. See
 * journal/fair-admission.md.
 */
final class MemberQueue {
  /** The drain rate is the best count of these intervals, which loses an eighth in each. */
  private static final long RATE_INTERVAL_MS = 1_000;

  /** Assumed for a member without recent proposals, and halved with each measured interval. */
  private static final double INITIAL_DRAIN_RATE = 1_000;

  private static final long IDLE_TIMEOUT_MS = 5_000;
  private static final int BURST_IN_FLIGHT_COUNT = 256;

  /**
   * What the backlogs of all nodes together have in flight beyond their drain rates, and the limits
   * of one backlog's part. A new leader receives all of it while its code is cold.
   */
  private static final int TOTAL_SURPLUS_COUNT = 2_048;

  private static final int MIN_SURPLUS_COUNT = 4;
  private static final int MAX_SURPLUS_COUNT = 32;

  /** With {@link #TARGET_WAIT_MS} at the drain rate, the unopened proposals of a backlog. */
  private static final int MIN_QUEUE_LIMIT = 16;

  /** Well below the wait at which a node objects to its leader. */
  private static final long TARGET_WAIT_MS = 500;

  /** An interval without an opened proposal is a stall, which extends the queue up to this time. */
  private static final long MAX_STALL_MS = 10_000;

  static final class Pending {
    final SignedProposal proposal;
    final MemberQueue queue;
    final long acceptedMs;

    /** From the acceptance to the deadline. */
    private final long lifetimeMs;

    /** The last window whose leader has it, or -1 if it is due. */
    long sentWindow = -1;

    long sentMs;
    int resendCount;

    /** The last selection of the proposals in flight that held it. */
    long selectionNumber = Long.MIN_VALUE;

    /** Since when every selection has held it, so that each leader was sent it. */
    long inFlightMs;

    /**
     * The queue's count of opened proposals by which a leader that keeps the order has opened it.
     */
    long dueOpenedCount;

    private Pending(SignedProposal proposal, MemberQueue queue, long acceptedMs, long lifetimeMs) {
      this.lifetimeMs = lifetimeMs;
      this.proposal = proposal;
      this.queue = queue;
      this.acceptedMs = acceptedMs;
      sentMs = acceptedMs;
    }

    private long getDeadlineMs() {
      return acceptedMs + lifetimeMs;
    }

    /** Returns whether it has waited for a quarter of its lifetime, and can still open. */
    private boolean isUrgent(long nowMs) {
      long waitMs = nowMs - acceptedMs;
      return waitMs > lifetimeMs / 4 && waitMs < lifetimeMs;
    }

    /** Returns since when the proposal has waited without a turn of its member. */
    long getWaitStartMs() {
      return Math.max(acceptedMs, queue.progressMs);
    }
  }

  private final SequencedSet<Pending> proposals = new LinkedHashSet<>();
  private long byteCount;

  /** In proposals per interval. */
  private double drainRate;

  private double assumedRate = INITIAL_DRAIN_RATE;

  private long intervalStartMs;
  private int intervalOpenedCount;

  /** When a block last opened a proposal, or the queue stopped being empty. */
  private long progressMs;

  private long openedSentMs = Long.MIN_VALUE;
  private long totalOpenedCount;

  /** The proposals that stalls have added to the limit. */
  private double stallAllowance;

  /** Whether a proposal has waited for an interval, and waits have stayed long since. */
  private boolean isLimited;

  /** The block whose chain holds the first {@link #openedCount} proposals. */
  private Digest tipHash = Digest.ZERO;

  private int openedCount;
  private @Nullable Pending firstUnopened;

  MemberQueue(long nowMs) {
    intervalStartMs = nowMs;
    progressMs = nowMs;
  }

  int size() {
    return proposals.size();
  }

  long getByteCount() {
    return byteCount;
  }

  Pending getOldest() {
    return proposals.getFirst();
  }

  boolean isIdle(long nowMs) {
    return size() == 0 && nowMs - progressMs > IDLE_TIMEOUT_MS;
  }

  /**
   * The queue holds a burst of any size for one interval, and then only its target, until the
   * backlog has ended. Proposals that only await a finalization are no backlog.
   */
  boolean isFull(long nowMs, Supplier<LedgerState> getTip) {
    if (!isLimited && !isDelayed(nowMs)) {
      return false;
    }
    findFirstUnopened(getTip.get());
    long waitMs = firstUnopened == null ? 0 : nowMs - firstUnopened.acceptedMs;
    isLimited = waitMs > (isLimited ? TARGET_WAIT_MS * 3 / 4 : RATE_INTERVAL_MS);
    return isLimited
        && size() - openedCount
            >= MIN_QUEUE_LIMIT + scaleDrainRate(TARGET_WAIT_MS) + computeStallAllowance(nowMs);
  }

  /** Leaders open one node's proposals of a member in order, except for urgent ones. */
  private void findFirstUnopened(LedgerState tip) {
    if (!tip.blockHash().equals(tipHash)) {
      tipHash = tip.blockHash();
      openedCount =
          (int) streamAll().takeWhile(pending -> tip.containsProposal(pending.proposal)).count();
      firstUnopened = Iterables.get(proposals, openedCount, null);
    }
  }

  private boolean isDelayed(long nowMs) {
    return size() > 0 && nowMs - getOldest().acceptedMs > RATE_INTERVAL_MS;
  }

  /**
   * Returns whether {@code pending} waits only because the member has more than its part of a
   * block. One that a later one has overtaken was dropped.
   */
  boolean isInServedBacklog(Pending pending, long sinceMs) {
    return size() > Tuning.MEMBER_PROPOSALS_PER_BLOCK
        && progressMs >= sinceMs
        && pending.sentMs >= openedSentMs;
  }

  /** Notes when the leader was sent a proposal that a final block opened. */
  void noteOpenedSentMs(long sentMs) {
    openedSentMs = Math.max(openedSentMs, sentMs);
  }

  private double computeStallAllowance(long nowMs) {
    return Math.min(
        scaleDrainRate(MAX_STALL_MS), stallAllowance + scaleDrainRate(nowMs - progressMs));
  }

  private double scaleDrainRate(long durationMs) {
    return Math.max(drainRate, assumedRate) * durationMs / RATE_INTERVAL_MS;
  }

  /** {@code nowMs} is monotonic, and {@code wallTimeMs} is the same instant on the wall clock. */
  Pending add(SignedProposal signed, long nowMs, long wallTimeMs) {
    if (size() == 0) {
      progressMs = nowMs;
      stallAllowance = 0;
    }
    Pending pending = new Pending(signed, this, nowMs, signed.proposal().deadlineMs() - wallTimeMs);
    proposals.add(pending);
    firstUnopened = firstUnopened == null ? pending : firstUnopened;
    byteCount += ProposalPool.estimateByteCount(signed);
    return pending;
  }

  void remove(Pending pending) {
    proposals.remove(pending);
    tipHash = Digest.ZERO;
    byteCount -= ProposalPool.estimateByteCount(pending.proposal);
  }

  /** Counts a proposal that a final block opened. A stall changes no rate, since none is opened. */
  void countOpened(long nowMs) {
    if (nowMs - progressMs >= RATE_INTERVAL_MS) {
      stallAllowance = computeStallAllowance(nowMs);
    }
    // A backlog that outlasts its stall shrinks even if the load equals the capacity.
    stallAllowance = Math.clamp(stallAllowance - 1.0 / 8, 0, size());
    progressMs = nowMs;
    if (nowMs - intervalStartMs >= RATE_INTERVAL_MS) {
      drainRate =
          Math.max(
              (double) intervalOpenedCount * RATE_INTERVAL_MS / (nowMs - intervalStartMs),
              drainRate * 7 / 8);
      assumedRate /= 2;
      intervalStartMs = nowMs;
      intervalOpenedCount = 0;
    }
    intervalOpenedCount++;
    totalOpenedCount++;
  }

  /** The margin covers later proposals that open through another node. */
  void onEnteredFlight(Pending pending, int inFlightCount, long nowMs) {
    pending.inFlightMs = nowMs;
    pending.dueOpenedCount = totalOpenedCount + 2L * inFlightCount + MAX_SURPLUS_COUNT;
  }

  boolean isOvertaken(Pending pending) {
    return totalOpenedCount > pending.dueOpenedCount;
  }

  /**
   * Returns the oldest proposals, of which {@link InFlightProposals} selects. Of a backlog these
   * are about as many as blocks take in one interval, since each new leader gets them again. As
   * many urgent ones follow, since a backlog with later deadlines can outlast theirs.
   */
  Iterable<Pending> getInFlight(int nodeCount, long nowMs) {
    int surplusCount =
        isDelayed(nowMs)
            ? Math.clamp(TOTAL_SURPLUS_COUNT / nodeCount, MIN_SURPLUS_COUNT, MAX_SURPLUS_COUNT)
            : BURST_IN_FLIGHT_COUNT;
    int count = getDrainedCount() + surplusCount;
    if (size() <= count) {
      return proposals;
    }
    long deadlineMs =
        streamAll().limit(count).mapToLong(Pending::getDeadlineMs).max().orElseThrow();
    Iterable<Pending> urgent =
        Iterables.filter(
            Iterables.skip(proposals, count),
            pending -> pending.isUrgent(nowMs) && pending.getDeadlineMs() < deadlineMs);
    return Iterables.concat(Iterables.limit(proposals, count), Iterables.limit(urgent, count));
  }

  /** Returns how many proposals blocks have recently taken in one interval. */
  int getDrainedCount() {
    return (int) Math.max(drainRate, intervalOpenedCount);
  }

  /** Returns the proposals in the order of their acceptance. */
  Stream<Pending> streamAll() {
    return proposals.stream();
  }
}
