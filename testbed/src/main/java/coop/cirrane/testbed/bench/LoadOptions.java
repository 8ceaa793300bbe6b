package coop.cirrane.testbed.bench;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.testbed.votes.VotePattern;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A mixin with the options that all shards of a run must share. */
final class LoadOptions {
  /** Keeps every latency and delay within an int of microseconds. */
  static final Duration MAX_TIMEOUT = Duration.ofMinutes(10);

  private static final Duration MAX_RUN_DURATION = Duration.ofHours(6);
  private static final int MAX_RATE = 1_000_000;
  private static final Duration START_DELAY = Duration.ofMillis(300);

  @Option(
      names = "--rate",
      required = true,
      paramLabel = "R",
      description = "Proposals per second, over all shards.")
  private double rate;

  @Option(
      names = "--duration",
      required = true,
      paramLabel = "DURATION",
      description = "The measured period.")
  private Duration duration;

  @Option(
      names = "--votes",
      defaultValue = "unanimous",
      paramLabel = "PATTERN",
      description = "unanimous (default), blocs, independent or delayed.")
  VotePattern votes;

  @Option(
      names = "--seed",
      paramLabel = "S",
      description = "Determines arrivals, members, keys and values (default: the start time).")
  private @Nullable Long seed;

  @Option(
      names = "--warmup",
      defaultValue = "0s",
      paramLabel = "DURATION",
      description = "Load before the measured period, reported apart.")
  private Duration warmup;

  @Option(
      names = "--idle",
      defaultValue = "0s",
      paramLabel = "DURATION",
      description = "Time without load between the warm-up and the measured period.")
  private Duration idle;

  @Option(
      names = "--proposals-per-signature",
      defaultValue = "1",
      paramLabel = "N",
      description = "Submit sets of N proposals under one member signature (default: 1).")
  private int proposalsPerSignature;

  @Option(
      names = "--nodes-per-member",
      paramLabel = "N",
      description = "Submit to only the first N nodes of each member (default: all).")
  int nodesPerMember = Limits.MAX_NODE_COUNT;

  @Option(
      names = "--head-reads",
      defaultValue = "0",
      paramLabel = "R",
      description = "Head reads per second, over all shards.")
  private double headReadRate;

  @Option(
      names = "--start-at",
      paramLabel = "UNIX_SECONDS",
      description = "The start time that the shards of a run share.")
  @Nullable Long startTimeSeconds;

  void validate() {
    checkArgument(
        rate > 0 && rate <= MAX_RATE,
        "--rate must be above 0 and at most %s, got %s",
        MAX_RATE,
        Double.valueOf(rate));
    checkArgument(
        headReadRate >= 0 && headReadRate <= MAX_RATE,
        "--head-reads must be in 0..%s, got %s",
        MAX_RATE,
        Double.valueOf(headReadRate));
    checkArgument(duration.isPositive(), "--duration must be above 0");
    checkArgument(
        warmup.plus(idle).plus(duration).compareTo(MAX_RUN_DURATION) <= 0,
        "a run must last at most %sh",
        MAX_RUN_DURATION.toHours());
    checkArgument(
        proposalsPerSignature >= 1 && proposalsPerSignature <= Limits.MAX_PROPOSAL_SET_SIZE,
        "--proposals-per-signature must be in 1..%s, got %s",
        Limits.MAX_PROPOSAL_SET_SIZE,
        proposalsPerSignature);
    checkArgument(nodesPerMember >= 1, "--nodes-per-member must be >= 1, got %s", nodesPerMember);
  }

  double estimateRequestCount() {
    return (rate + headReadRate) * warmup.plus(duration).toMillis() / 1000;
  }

  BenchSettings createSettings(Digest ledgerId, double loadShare) {
    long nowMs = System.currentTimeMillis();
    // Drawing the arrival times takes less than a millisecond per 10,000.
    long startTimeMs =
        startTimeSeconds != null
            ? startTimeSeconds * 1000
            : nowMs + START_DELAY.toMillis() + (long) (estimateRequestCount() * loadShare / 10_000);
    checkArgument(
        startTimeMs > nowMs && startTimeMs - nowMs <= MAX_RUN_DURATION.toMillis(),
        "--start-at must be within the next %s hours; the generator was ready at %s, got %s",
        MAX_RUN_DURATION.toHours(),
        nowMs / 1000,
        startTimeSeconds);
    return new BenchSettings(
        ledgerId,
        rate,
        votes,
        seed != null ? seed : startTimeMs,
        proposalsPerSignature,
        nodesPerMember,
        headReadRate,
        warmup.toMillis(),
        idle.toMillis(),
        duration.toMillis(),
        startTimeMs);
  }
}
