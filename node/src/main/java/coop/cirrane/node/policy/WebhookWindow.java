package coop.cirrane.node.policy;

import java.util.OptionalLong;

/**
 * How many requests a webhook gets at a time. A failure halves that number. If no request has
 * succeeded since the failed one began, the webhook is down: it gets one request after each delay.
 */
final class WebhookWindow {
  static final long MIN_RETRY_DELAY_MS = 500;
  private static final long MAX_RETRY_DELAY_MS = 16_000;

  private final int maxSize;
  private double size;
  private long lastSuccessMs = Long.MIN_VALUE;
  private long lastDecreaseMs = Long.MIN_VALUE;
  private long blockedUntilMs = Long.MIN_VALUE;
  private long retryDelayMs = MIN_RETRY_DELAY_MS;
  private OptionalLong downSinceMs = OptionalLong.empty();

  WebhookWindow(int maxSize) {
    this.maxSize = maxSize;
    size = maxSize;
  }

  boolean allowsRequest(int runningCount, long nowMs) {
    return nowMs >= blockedUntilMs && runningCount < (isDown() ? 1 : (int) size);
  }

  void onSuccess(long nowMs) {
    size = Math.min(maxSize, size + 1 / size);
    lastSuccessMs = nowMs;
    blockedUntilMs = Long.MIN_VALUE;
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
      downSinceMs = OptionalLong.of(downSinceMs.orElse(startMs));
      blockedUntilMs = nowMs + retryDelayMs;
      retryDelayMs = Math.min(2 * retryDelayMs, MAX_RETRY_DELAY_MS);
    }
    return true;
  }

  boolean isDown() {
    return downSinceMs.isPresent();
  }

  long getDownMs(long nowMs) {
    return nowMs - downSinceMs.orElse(nowMs);
  }
}
