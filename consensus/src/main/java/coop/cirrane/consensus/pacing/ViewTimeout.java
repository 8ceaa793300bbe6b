package coop.cirrane.consensus.pacing;

import coop.cirrane.consensus.host.Tuning;
import org.jspecify.annotations.Nullable;

/**
 * The time that a node waits for a leader. Failures of successive leaders raise it, and a good run
 * of views restores it. It outlives epochs. See journal/bad-leaders.md.
 */
public final class ViewTimeout {
  private final long minTimeoutMs;
  private long timeoutMs;
  private @Nullable String failedLeaderId;
  private int goodViewCount;
  private long goodViewsWaitMs;
  private long longestWaitMs;

  public ViewTimeout(long minTimeoutMs) {
    this.minTimeoutMs = minTimeoutMs;
    timeoutMs = minTimeoutMs;
  }

  public long getTimeoutMs() {
    return timeoutMs;
  }

  /** Returns whether a window has failed since the last good run of views. */
  boolean hasFailedWindow() {
    return failedLeaderId != null;
  }

  /** Notes that {@code viewCount} views were notarized after a wait of {@code waitMs} in all. */
  void onViewsNotarized(int viewCount, long waitMs) {
    goodViewCount += viewCount;
    goodViewsWaitMs += waitMs;
    longestWaitMs = Math.max(longestWaitMs, waitMs);
    if (goodViewCount >= Tuning.GOOD_VIEW_COUNT) {
      // A slow leader can delay the return to the minimum, but cannot raise the timeout.
      timeoutMs =
          Math.clamp(
              Math.max(
                  Tuning.MEAN_VIEWS_PER_TIMEOUT * goodViewsWaitMs / goodViewCount,
                  2 * longestWaitMs),
              minTimeoutMs,
              timeoutMs);
      failedLeaderId = null;
      resetGoodViews();
    }
  }

  /**
   * Notes that a window was nullified after a wait.
   *
   * @param isLeaderHonest whether the leader's weight exceeds the fault bound. Its windows may
   *     follow one another without end, so each failure counts
   */
  void onWindowFailed(String leaderId, boolean isLeaderHonest) {
    if (failedLeaderId != null && (isLeaderHonest || !failedLeaderId.equals(leaderId))) {
      timeoutMs = Math.min(Math.max(Tuning.MAX_TIMEOUT_MS, minTimeoutMs), 2 * timeoutMs);
    }
    failedLeaderId = leaderId;
    resetGoodViews();
  }

  void resetGoodViews() {
    goodViewCount = 0;
    goodViewsWaitMs = 0;
    longestWaitMs = 0;
  }
}
