package coop.cirrane.consensus.pacing;

import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.ledger.LedgerState;

/**
 * The times that this node gives to blocks and accepts in them. Block time never falls, so a
 * forward step of the wall clock counts only once peers confirm it or it has lasted. See
 * journal/future-block-time.md.
 */
public final class BlockClock {
  /** An unconfirmed step of the wall clock is accepted after this fraction of its size. */
  private static final int MAX_CATCH_UP_RATE = 60;

  /** A voter that has just started can wait this long for a block's time to become acceptable. */
  private static final long MAX_ADVANCE_MS = 250;

  private final ReplicaContext replica;

  /** The highest wall time that is accepted at the monotonic time {@link #updatedMs}. */
  private long maxWallTimeMs;

  private long updatedMs;
  private long committedMs;

  public BlockClock(ReplicaContext replica) {
    this.replica = replica;
    updatedMs = replica.getNowMs();
    committedMs = updatedMs;
    maxWallTimeMs = replica.host().getWallTimeMs();
  }

  /** Returns the wall time, without the part of a forward step that is not accepted yet. */
  long getSteadyTimeMs() {
    long wallTimeMs = replica.host().getWallTimeMs();
    long elapsedMs = replica.getNowMs() - updatedMs;
    updatedMs += elapsedMs;
    maxWallTimeMs +=
        Math.clamp(wallTimeMs - maxWallTimeMs, elapsedMs, MAX_CATCH_UP_RATE * elapsedMs);
    // A time from before the last final block, as after a boot, is no evidence against a step.
    if (maxWallTimeMs + Tuning.MAX_CLOCK_SKEW_MS < replica.getFinalizedState().timestampMs()) {
      maxWallTimeMs = Math.max(maxWallTimeMs, wallTimeMs);
    }
    return Math.min(wallTimeMs, maxWallTimeMs);
  }

  /** Returns the part of a forward step that is not accepted yet, or about 0. */
  long getUnacceptedStepMs() {
    return replica.host().getWallTimeMs() - getSteadyTimeMs();
  }

  /** Requires that the steady time of an honest peer has reached {@code peerTimeMs}. */
  void confirmTime(long peerTimeMs) {
    maxWallTimeMs = Math.max(maxWallTimeMs, Math.min(peerTimeMs, replica.host().getWallTimeMs()));
  }

  public void onCommitted() {
    committedMs = replica.getNowMs();
  }

  /**
   * Returns the time of a new child of {@code parent}. A ledger time that is ahead of the clocks
   * advances at up to half speed, since the budgets of ballots refill in it.
   */
  public long getProposalTimeMs(LedgerState parent) {
    long advanceMs = Math.min(MAX_ADVANCE_MS, (replica.getNowMs() - committedMs) / 2);
    return Math.max(
        replica.getBlockTimeMs(parent), replica.getFinalizedState().timestampMs() + advanceMs);
  }

  /** Returns the highest block time that this node votes for, unless the parent's is higher. */
  public long getMaxTimeMs() {
    return Math.max(
        getSteadyTimeMs() + Tuning.MAX_CLOCK_SKEW_MS,
        replica.getFinalizedState().timestampMs() + replica.getNowMs() - committedMs);
  }
}
