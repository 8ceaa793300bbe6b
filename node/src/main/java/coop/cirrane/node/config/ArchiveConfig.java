package coop.cirrane.node.config;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.node.objectstore.ArchiveUrl;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The archive tier of a node or a mirror; docs/operators/mirror.md describes it.
 *
 * @param keepDays how long a segment stays on the local disk
 * @param maxBytesPerSecond of uploads and of reading them back
 */
public record ArchiveConfig(
    String url, @Nullable Integer keepDays, @Nullable Long maxBytesPerSecond) {
  public static final int DEFAULT_KEEP_DAYS = 7;

  /** Several times the growth at the peak, and a small part of a node's link. */
  private static final long DEFAULT_BYTES_PER_SECOND = 8 << 20;

  /** A segment's upload must end within the timeout of its request. */
  private static final long MIN_BYTES_PER_SECOND = 1 << 20;

  public ArchiveConfig {
    ConfigFiles.checkPresent("url", url);
    var _ = ArchiveUrl.parse(url);
    checkArgument(keepDays == null || keepDays >= 0, "keep_days must be >= 0, got %s", keepDays);
    checkArgument(
        maxBytesPerSecond == null || maxBytesPerSecond >= MIN_BYTES_PER_SECOND,
        "max_bytes_per_second must be >= %s, got %s",
        MIN_BYTES_PER_SECOND,
        maxBytesPerSecond);
  }

  public Duration toKeepPeriod() {
    return Duration.ofDays(Objects.requireNonNullElse(keepDays, DEFAULT_KEEP_DAYS));
  }

  public long toByteRate() {
    return Objects.requireNonNullElse(maxBytesPerSecond, DEFAULT_BYTES_PER_SECOND);
  }
}
