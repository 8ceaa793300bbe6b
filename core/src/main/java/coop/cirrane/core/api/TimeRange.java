package coop.cirrane.core.api;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Instant;

/** The times from {@code sinceMs} up to, but not including, {@code untilMs}. */
public record TimeRange(long sinceMs, long untilMs) {
  public static final TimeRange ALL = new TimeRange(0, Long.MAX_VALUE);

  public TimeRange {
    checkArgument(
        sinceMs <= untilMs,
        "the period must not end before it starts, got %s to %s",
        Instant.ofEpochMilli(sinceMs),
        Instant.ofEpochMilli(untilMs));
  }

  public boolean contains(long timeMs) {
    return timeMs >= sinceMs && timeMs < untilMs;
  }
}
