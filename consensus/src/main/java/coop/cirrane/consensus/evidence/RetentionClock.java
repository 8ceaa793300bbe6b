package coop.cirrane.consensus.evidence;

/**
 * Measures how long a node has held a claim that may become evidence. It stands still while the
 * node is paused, recovering or without a quorum, because the claim may then be unable to leave.
 */
public final class RetentionClock {
  private static final long RETENTION_MS = 30_000;

  private long timeMs;

  public void addElapsedTime(long elapsedMs) {
    timeMs += elapsedMs;
  }

  public long getTimeMs() {
    return timeMs;
  }

  /** {@code startMs} is an earlier result of {@link #getTimeMs}. */
  public boolean hasExpired(long startMs) {
    return timeMs - startMs > RETENTION_MS;
  }
}
