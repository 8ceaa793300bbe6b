package coop.cirrane.testbed.bench;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One row per offered request, stored by column, so that recording allocates nothing. Times are
 * microseconds since the run's start.
 *
 * @param latenciesUs from the scheduled time until the verified answer or the failure
 * @param results an {@link Outcome} ordinal or one of this class's constants
 */
record Samples(
    long[] scheduledUs,
    int[] latenciesUs,
    int[] results,
    int[] thresholdPercents,
    int[] epochs,
    long[] proposalIdPrefixes) {
  /** A verified head that holds every entry confirmed before the read started. */
  static final int CURRENT_HEAD = 100;

  static final int STALE_HEAD = 101;
  static final int FAILED = -1;

  /** A failure whose last cause was a node's error response. */
  static final int REFUSED = -2;

  /** The latency of a request without a verified answer. */
  static final long INFINITE_US = Long.MAX_VALUE;

  Samples {
    int count = scheduledUs.length;
    checkArgument(
        IntStream.of(
                latenciesUs.length,
                results.length,
                thresholdPercents.length,
                epochs.length,
                proposalIdPrefixes.length)
            .allMatch(length -> length == count),
        "every sample column must have %s rows",
        count);
  }

  /** Returns rows that count as failed until a result is stored. */
  static Samples allocate(long[] scheduledUs) {
    int count = scheduledUs.length;
    int[] results = new int[count];
    Arrays.fill(results, FAILED);
    return new Samples(
        scheduledUs, new int[count], results, new int[count], new int[count], new long[count]);
  }

  static Samples concatenate(List<Samples> parts) {
    return new Samples(
        parts.stream().map(Samples::scheduledUs).flatMapToLong(Arrays::stream).toArray(),
        parts.stream().map(Samples::latenciesUs).flatMapToInt(Arrays::stream).toArray(),
        parts.stream().map(Samples::results).flatMapToInt(Arrays::stream).toArray(),
        parts.stream().map(Samples::thresholdPercents).flatMapToInt(Arrays::stream).toArray(),
        parts.stream().map(Samples::epochs).flatMapToInt(Arrays::stream).toArray(),
        parts.stream().map(Samples::proposalIdPrefixes).flatMapToLong(Arrays::stream).toArray());
  }

  IntStream streamIndexes() {
    return IntStream.range(0, scheduledUs.length);
  }

  void storeResult(int index, int result, long timeUs) {
    latenciesUs[index] = Math.toIntExact(timeUs - scheduledUs[index]);
    results[index] = result;
  }

  boolean isVerified(int index) {
    return results[index] >= 0;
  }

  long getLatencyUs(int index) {
    return isVerified(index) ? latenciesUs[index] : INFINITE_US;
  }

  long getCompletionUs(int index) {
    return scheduledUs[index] + latenciesUs[index];
  }
}
