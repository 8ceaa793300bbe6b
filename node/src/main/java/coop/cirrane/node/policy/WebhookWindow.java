package coop.cirrane.node.policy;

import java.util.OptionalLong;

/**
 * How many requests a webhook gets at a time. The failure of a first attempt halves that number. If
 * no request has succeeded since a failed one began, the webhook is down. It then gets one first
 * attempt and one retry at a time, each after a delay of its own, so that retries of a bad proposal
 * delay no new one.
 */
final class WebhookWindow {
  static final long MIN_DELAY_MS = 500;
  private static final long MAX_DELAY_MS = 4_000;

  /** Starts low and doubles slowly, since a failed group needs some splits before a success. */
  private static final double MIN_RETRY_DELAY_MS = 50;

  private static final double RETRY_DELAY_FACTOR = Math.pow(2, 0.25);
  private static final double MAX_RETRY_DELAY_MS = 16_000;

  /** From a failed retry to the probe, unless a request succeeds in between. */
  static final long PROBE_DELAY_MS = 5_000;

  /** The same for a proposal that has failed alone before, while the webhook is not down. */
  private static final long REPEATED_FAILURE_PROBE_DELAY_MS = 90_000;

  /** What a request holds. */
  enum Kind {
    FIRST_ATTEMPT,
    /** Pending ballots of a failed request. */
    RETRY,
    POLL,
    /** Nothing, so that no proposal can explain its failure. */
    PROBE
  }

  private final int maxSize;
  private final int[] runningCounts = new int[Kind.values().length];
  private int totalRunningCount;
  private double size;
  private long lastSuccessMs = Long.MIN_VALUE;
  private long lastDecreaseMs = Long.MIN_VALUE;
  private long nextFirstAttemptMs = Long.MIN_VALUE;
  private long nextRetryMs = Long.MIN_VALUE;
  private long nextProbeMs = Long.MAX_VALUE;
  private long pausedUntilMs = Long.MIN_VALUE;
  private long delayMs = MIN_DELAY_MS;
  private double retryDelayMs = MIN_RETRY_DELAY_MS;
  private OptionalLong downSinceMs = OptionalLong.empty();

  WebhookWindow(int maxSize) {
    this.maxSize = maxSize;
    size = maxSize;
  }

  @SuppressWarnings("EnumOrdinal")
  boolean allowsRequest(Kind kind, long nowMs) {
    int runningCount = runningCounts[kind.ordinal()];
    return nowMs >= pausedUntilMs
        && totalRunningCount < maxSize
        && switch (kind) {
          case FIRST_ATTEMPT ->
              nowMs >= nextFirstAttemptMs && runningCount < (isDown() ? 1 : (int) size);
          case RETRY ->
              nowMs >= nextRetryMs && runningCount < (isDown() ? 1 : Math.max(1, maxSize / 4));
          case POLL -> true; // After a failed poll, the next one follows a response.
          case PROBE -> runningCount == 0 && nowMs >= nextProbeMs;
        };
  }

  /** {@code increment} is 1 at the start of a request, and -1 at its end. */
  @SuppressWarnings("EnumOrdinal")
  void countRequest(Kind kind, int increment) {
    runningCounts[kind.ordinal()] += increment;
    totalRunningCount += increment;
  }

  int getRunningCount() {
    return totalRunningCount;
  }

  void onSuccess(long nowMs) {
    size = Math.min(maxSize, size + 1 / size);
    lastSuccessMs = nowMs;
    nextFirstAttemptMs = Long.MIN_VALUE;
    nextRetryMs = Long.MIN_VALUE;
    nextProbeMs = Long.MAX_VALUE;
    delayMs = MIN_DELAY_MS;
    retryDelayMs = MIN_RETRY_DELAY_MS;
    downSinceMs = OptionalLong.empty();
  }

  /** Returns false if the request was running at an earlier failure, which has had the effect. */
  boolean onFailure(long startMs, long nowMs) {
    if (startMs < lastDecreaseMs) {
      return false;
    }
    lastDecreaseMs = nowMs + 1;
    if (!isDown()) {
      size = Math.max(1, size / 2);
    }
    if (lastSuccessMs <= startMs) {
      markDown(startMs);
      nextFirstAttemptMs = nowMs + delayMs;
      delayMs = Math.min(2 * delayMs, MAX_DELAY_MS);
    }
    return true;
  }

  /** Starts an outage at {@code startMs}, unless one has begun. The next success ends it. */
  void markDown(long startMs) {
    downSinceMs = OptionalLong.of(downSinceMs.orElse(startMs));
  }

  /** {@code isRepeated} is true if the request's one proposal has failed alone before. */
  void onRetryFailure(long nowMs, boolean isRepeated) {
    long probeDelayMs = isRepeated && !isDown() ? REPEATED_FAILURE_PROBE_DELAY_MS : PROBE_DELAY_MS;
    nextProbeMs = Math.min(nextProbeMs, nowMs + probeDelayMs);
    if (isDown()) {
      nextRetryMs = nowMs + (long) retryDelayMs;
      retryDelayMs = Math.min(RETRY_DELAY_FACTOR * retryDelayMs, MAX_RETRY_DELAY_MS);
    }
  }

  /** A probe's success ends no outage, since a webhook can answer it and fail every proposal. */
  void onProbeEnd(long startMs, boolean hasFailed) {
    nextProbeMs = Long.MAX_VALUE;
    if (hasFailed && lastSuccessMs <= startMs) {
      markDown(startMs - PROBE_DELAY_MS);
    }
  }

  /** Follows a {@code Retry-After} header. */
  void pauseUntil(long timeMs) {
    pausedUntilMs = Math.max(pausedUntilMs, timeMs);
  }

  boolean isDown() {
    return downSinceMs.isPresent();
  }

  long getDownMs(long nowMs) {
    return nowMs - downSinceMs.orElse(nowMs);
  }
}
