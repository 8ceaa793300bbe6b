package coop.cirrane.consensus.evidence;

import coop.cirrane.consensus.host.Tuning;

/**
 * Measures how long a node has held a claim that may become evidence. It stands still while the
 * node is paused, recovers without commits or lacks a quorum, because the claim may then be unable
 * to leave.
 */
public final class RetentionClock {

  private long timeMs;

  public void addElapsedTime(long elapsedMs) {
    timeMs += elapsedMs;
  }

  public long getTimeMs() {
    return timeMs;
  }

  /** {@code startMs} is an earlier result of {@link #getTimeMs}. */
  public boolean hasExpired(long startMs) {
    return timeMs - startMs > Tuning.CLAIM_RETENTION_MS;
  }
}
