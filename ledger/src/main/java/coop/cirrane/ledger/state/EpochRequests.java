package coop.cirrane.ledger.state;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.ledger.table.StateKeys;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The state row that limits the epochs that nodes request. It is one token bucket in block time for
 * all nodes: every boundary serves every node that waits for one. See
 * journal/ballots-after-a-wipe.md.
 *
 * @param requestedEpoch the last epoch in which a block held a request
 * @param fullMs the block time from which the bucket is full
 */
public record EpochRequests(long requestedEpoch, long fullMs) implements Encodable {
  public static final int BURST_COUNT = 3;
  public static final long REFILL_MS = Duration.ofDays(1).toMillis();

  /** {@code row} is the value of {@link StateKeys#forEpochRequests}. */
  static EpochRequests decodeRow(byte @Nullable [] row) {
    return row == null
        ? new EpochRequests(-1, 0)
        : ByteReader.decode(row, reader -> new EpochRequests(reader.readLong(), reader.readLong()));
  }

  public boolean hasToken(long timestampMs) {
    return fullMs - timestampMs <= (BURST_COUNT - 1) * REFILL_MS;
  }

  /** Requires {@link #hasToken}. */
  public EpochRequests takeToken(long epochNumber, long timestampMs) {
    return new EpochRequests(epochNumber, Math.max(fullMs, timestampMs) + REFILL_MS);
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeLong(requestedEpoch).writeLong(fullMs);
  }
}
