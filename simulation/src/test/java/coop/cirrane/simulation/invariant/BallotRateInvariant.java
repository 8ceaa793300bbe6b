package coop.cirrane.simulation.invariant;

import coop.cirrane.core.range.RangeChoices;
import java.util.HashMap;
import java.util.Map;

/** No voter makes the chain grow by more than a fixed number of its own records per second. */
final class BallotRateInvariant {
  private static final double MAX_BURST_COUNT = 202;
  private static final double RECORDS_PER_MS = 0.1;

  /** A record on many cold pages can use either of two token buckets. */
  enum RecordKind {
    LATE(1),
    FEW_BALLOTS(1),
    MANY_BALLOTS(2);

    private final int bucketCount;

    RecordKind(int bucketCount) {
      this.bucketCount = bucketCount;
    }
  }

  private record Bucket(int voterNumber, RecordKind kind) {}

  /** The records that the time since them has not made up for. */
  private final Map<Bucket, Double> excessCounts = new HashMap<>();

  private long timestampMs;

  void startBlock(long blockTimeMs) {
    long elapsedMs = blockTimeMs - timestampMs;
    timestampMs = blockTimeMs;
    excessCounts.replaceAll((_, count) -> Math.max(0, count - elapsedMs * RECORDS_PER_MS));
  }

  /** {@code isLate} is whether the record adds ballots, and none on an open proposal. */
  void addRecord(int voterNumber, RangeChoices choices, boolean isLate) {
    RecordKind kind =
        isLate
            ? RecordKind.LATE
            : choices.countBallots() <= 4 ? RecordKind.FEW_BALLOTS : RecordKind.MANY_BALLOTS;
    double count =
        excessCounts.merge(new Bucket(voterNumber, kind), 1.0 / kind.bucketCount, Double::sum);
    Violation.check(
        count <= MAX_BURST_COUNT,
        Violation.Kind.BALLOT_RATE,
        "voter %d is %.0f records of kind %s ahead of its rate at %d",
        voterNumber,
        count,
        kind,
        timestampMs);
  }

  void closeEpoch() {
    excessCounts.clear();
  }
}
