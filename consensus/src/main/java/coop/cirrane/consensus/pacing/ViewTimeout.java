package coop.cirrane.consensus.pacing;

import coop.cirrane.consensus.host.Tuning;
import org.jspecify.annotations.Nullable;

/**
 * The time that a node waits for a leader. Consecutive windows of different leaders that time out
 * double it, and one prompt window lowers it. It outlives epochs. See journal/window-clock.md.
 */
public final class ViewTimeout {
  /** A block, its notarization and its finalization each take up to one timeout. */
  private static final int TIMEOUTS_PER_COMMIT = 3;

  /** So many further failures at the highest scale double the cap. */
  private static final int FAILURES_PER_CAP = 4;

  private static final long MAX_CAP_MS = 16 * Tuning.MAX_TIMEOUT_MS;

  private final long minTimeoutMs;
  private final long usualCapMs;

  /** Exceeds {@link #usualCapMs} only while no leader completes a block within that. */
  private long maxTimeoutMs;

  private int cappedFailureCount;

  /** The longest time between two ticks of this node since the last notarized window. */
  private long longestTickGapMs;

  /** The timeout before its cap. */
  private long scaleMs;

  private @Nullable String failedLeaderId;
  private boolean isClusterSlow;
  private long roundTripMs;

  public ViewTimeout(long minTimeoutMs) {
    this.minTimeoutMs = minTimeoutMs;
    usualCapMs = Math.max(Tuning.MAX_TIMEOUT_MS, minTimeoutMs);
    maxTimeoutMs = usualCapMs;
    scaleMs = minTimeoutMs;
  }

  public long getTimeoutMs() {
    return Math.min(scaleMs, maxTimeoutMs);
  }

  /** Returns the timeout without its cap, which covers only one message delay. */
  long getResponseTimeoutMs() {
    return scaleMs;
  }

  /**
   * Returns the time that a window may take beyond {@link Tuning#TERM_WORK_MS}. It follows one
   * failure behind the timeout, because consecutive faulty leaders each take all of it.
   */
  long getAllowanceMs() {
    return Math.max(minTimeoutMs, scaleMs / 2);
  }

  /** Returns the time after which a leader stops. It gets half of what the allowance has grown. */
  long getLeaderLimitMs() {
    return Tuning.TERM_WORK_MS + (getAllowanceMs() - minTimeoutMs) / 2;
  }

  /** Returns whether a view has taken long since the last prompt window. */
  boolean isClusterSlow() {
    return isClusterSlow;
  }

  /** Returns the round trip that a third of the weight reached in the last probe. */
  long getRoundTripMs() {
    return roundTripMs;
  }

  /**
   * While views take long, a window gets at least two round trips: one message each for the
   * leader's late start, its block, the votes and their certificate.
   */
  void setRoundTripMs(long roundTripMs) {
    this.roundTripMs = roundTripMs;
    if (isClusterSlow) {
      raiseScale(2 * (2 * roundTripMs - Tuning.TERM_WORK_MS));
    }
  }

  private void raiseScale(long requiredMs) {
    scaleMs = Math.clamp(requiredMs, scaleMs, getMaxScaleMs());
  }

  private long getMaxScaleMs() {
    return 2 * TIMEOUTS_PER_COMMIT * maxTimeoutMs;
  }

  public void onTick(long elapsedMs) {
    longestTickGapMs = Math.max(longestTickGapMs, elapsedMs);
  }

  void onWait(long waitMs) {
    isClusterSlow |= waitMs >= minTimeoutMs;
  }

  /** A slow leader can keep the timeout where it is, but cannot raise it this way. */
  void onWindowNotarized(long longestWaitMs) {
    maxTimeoutMs = Math.clamp(2 * longestWaitMs, usualCapMs, maxTimeoutMs);
    scaleMs = Math.clamp(2 * longestWaitMs, minTimeoutMs, Math.min(scaleMs, getMaxScaleMs()));
    cappedFailureCount = 0;
    longestTickGapMs = 0;
    failedLeaderId = null;
    isClusterSlow = longestWaitMs >= minTimeoutMs;
  }

  /**
   * Notes that a window had work and timed out.
   *
   * @param isLeaderHonest whether the leader's weight exceeds the fault bound. Its windows may
   *     follow one another without end, so each failure counts
   */
  void onWindowFailed(String leaderId, boolean isLeaderHonest) {
    if (failedLeaderId != null && (isLeaderHonest || !failedLeaderId.equals(leaderId))) {
      // The rules fix the work that a block must do, and a slow core can need longer than the cap.
      // In any other stall, a higher cap would only delay the recovery behind a silent leader.
      if (scaleMs == getMaxScaleMs()
          && 4 * longestTickGapMs >= maxTimeoutMs
          && ++cappedFailureCount % FAILURES_PER_CAP == 0) {
        maxTimeoutMs = Math.max(maxTimeoutMs, Math.min(2 * maxTimeoutMs, MAX_CAP_MS));
      }
      raiseScale(2 * scaleMs);
    }
    failedLeaderId = leaderId;
    isClusterSlow = true;
  }
}
