package coop.cirrane.consensus.evidence;

/**
 * Measures how long a node has held a signature. It stops while the node is paused, recovers
 * without commits or lacks a quorum, because the node may then be unable to forward it.
 */
final class RetentionClock {
  /** How long a node forwards a signature: three times. docs/auditors/promises.md states it. */
  static final long RETENTION_MS = 30_000;

  /** A block or a certificate usually covers a signature sooner. */
  static final long FORWARD_DELAY_MS = 3_000;

  /** How often a holder repeats a forward, whose first receivers may have been faulty. */
  static final long FORWARD_INTERVAL_MS = 10_000;

  private long timeMs;

  void addElapsedTime(long elapsedMs) {
    timeMs += elapsedMs;
  }

  long getTimeMs() {
    return timeMs;
  }

  /** {@code startMs} is an earlier result of {@link #getTimeMs}. */
  boolean hasExpired(long startMs) {
    return timeMs - startMs > RETENTION_MS;
  }
}
