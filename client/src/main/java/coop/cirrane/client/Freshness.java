package coop.cirrane.client;

import static com.google.common.base.Preconditions.checkArgument;
import static coop.cirrane.core.receipt.VerificationException.check;

import coop.cirrane.core.Limits;
import coop.cirrane.core.api.HeadResponse;
import coop.cirrane.core.api.TimeRange;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.Head;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * How recent the head of an answer must be. No signature shows that a head is the newest, so this
 * bounds how old an answer a faulty node can replay.
 *
 * @param maxAge the greatest distance between a head's time and this client's clock
 * @param allowsStale whether a node answers from its last verified head, without a read barrier
 */
public record Freshness(Optional<Duration> maxAge, boolean allowsStale) {
  public static final Duration DEFAULT_MAX_AGE = Duration.ofSeconds(30);
  public static final Freshness DEFAULT = withMaxAge(DEFAULT_MAX_AGE);

  /** Accepts a head of any age, for reading one's own node while the quorum is lost. */
  public static final Freshness STALE = new Freshness(Optional.empty(), true);

  public Freshness {
    checkArgument(
        maxAge.isEmpty() || maxAge.get().compareTo(Duration.ofMillis(1)) >= 0,
        "the maximum age must be at least 1 ms");
  }

  public static Freshness withMaxAge(Duration maxAge) {
    return new Freshness(Optional.of(maxAge), false);
  }

  /** Throws {@link VerificationException} if {@code header} is too old or too far in the future. */
  void checkHead(BlockHeader header) {
    checkHead(header, System.currentTimeMillis());
  }

  void checkHead(BlockHeader header, long nowMs) {
    long ageMs = nowMs - header.timestampMs();
    long maxAgeMs = getMaxAgeMs().orElse(Long.MAX_VALUE);
    check(
        Math.abs(ageMs) <= maxAgeMs,
        "the head's time %s is %s ms %s this client's time %s, which exceeds the maximum age of %s ms",
        Instant.ofEpochMilli(header.timestampMs()),
        Math.abs(ageMs),
        ageMs > 0 ? "before" : "after",
        Instant.ofEpochMilli(nowMs),
        maxAgeMs);
  }

  HeadResponse checkResponse(HeadResponse response) {
    Head head = response.head();
    check(
        head != null || maxAge.isEmpty(),
        "the node reports no block, so no head is within the maximum age");
    if (head != null) {
      checkHead(head.header());
    }
    return response;
  }

  /**
   * Returns the least time of a head that holds all entries of {@code period}, or 0 if the period
   * has not ended, or if the caller accepts a stale head.
   */
  long getMinHeadTimeMs(TimeRange period) {
    return allowsStale || period.untilMs() > System.currentTimeMillis() ? 0 : period.untilMs();
  }

  /** Like {@link #checkResponse(HeadResponse)}, for a result of {@link #getMinHeadTimeMs}. */
  HeadResponse checkResponse(HeadResponse response, long minTimeMs) {
    Head head = checkResponse(response).head();
    checkPeriodEnd(head == null ? 0 : head.header().timestampMs(), minTimeMs);
    return response;
  }

  static void checkPeriodEnd(long timeMs, long minTimeMs) {
    check(
        timeMs >= minTimeMs,
        "the head's time %s precedes the end %s of the period, so it can lack entries of the period",
        Instant.ofEpochMilli(timeMs),
        Instant.ofEpochMilli(minTimeMs));
  }

  /** Makes an idle ledger add a block if its head precedes {@code minTimeMs}. */
  RequestTarget addParameters(RequestTarget target, long minTimeMs) {
    Optional<Long> maxAgeMs =
        minTimeMs == 0
            ? getMaxAgeMs()
            : Optional.of(
                Math.clamp(
                    System.currentTimeMillis() - minTimeMs,
                    1,
                    getMaxAgeMs().orElse(Limits.MAX_JSON_INTEGER)));
    return target
        .add("max_age_ms", maxAgeMs.orElse(null))
        .add("allow_stale", allowsStale ? true : null);
  }

  Optional<Long> getMaxAgeMs() {
    return maxAge.map(age -> Math.min(TimeUnit.MILLISECONDS.convert(age), Limits.MAX_JSON_INTEGER));
  }
}
