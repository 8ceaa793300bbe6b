package coop.cirrane.client;

import java.util.concurrent.ThreadLocalRandom;

/** Exponential delays with jitter, so that clients that failed together do not retry together. */
final class Backoff {
  private Backoff() {}

  /** Returns 75% to 125% of {@code initialNs} doubled {@code attemptCount} times, or of the cap. */
  static long computeDelayNs(long initialNs, long maxNs, int attemptCount) {
    long delayNs = Math.min(maxNs, initialNs << Math.min(attemptCount, 16));
    return delayNs * 3 / 4 + ThreadLocalRandom.current().nextLong(delayNs / 2);
  }
}
