package coop.cirrane.ledger.state;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.ledger.table.StateKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The commitment to the state's rows: a hash chain with one segment per block. A segment lists the
 * key and hash of each row that the block changed, and of the next rows of a sweep that cycles
 * through all rows. So the segments since the start of the last complete sweep name every row, and
 * the newest mention of a key is its current hash. See journal/state-commitment.md.
 *
 * @param hash the hash of the newest segment, which starts with the hash of the one before
 * @param baseHeight the first segment that a checkpoint needs
 * @param cycleHeight the block in which the running sweep cycle started
 * @param storedHeight the oldest segment that is not deleted yet
 * @param cursor the key at which the sweep continues
 * @param rowCredit the number of rows that the sweep may visit
 */
public record StateLog(
    Digest hash,
    long baseHeight,
    long cycleHeight,
    long storedHeight,
    byte[] cursor,
    long rowCredit)
    implements Encodable {
  public static final StateLog EMPTY =
      new StateLog(Digest.ZERO, 1, 1, 1, StateKeys.forCommittedStart(), 0);
  public static final int MAX_KEY_BYTES = 512;

  private static final int MIN_SWEPT_ROWS = 128;
  private static final int MAX_SWEPT_ROWS = 8_192;
  private static final int MIN_SWEPT_BYTES = 256 << 10;
  private static final int MAX_DELETED_SEGMENTS = 4;

  /** A log with the segment that produced it. */
  public record Extension(StateLog log, byte[] segment) {}

  public static StateLog read(ByteReader reader) {
    return new StateLog(
        Digest.read(reader),
        reader.readLong(),
        reader.readLong(),
        reader.readLong(),
        reader.readBytes(MAX_KEY_BYTES),
        reader.readLong());
  }

  @Override
  public void write(ByteWriter writer) {
    writer
        .write(hash)
        .writeLong(baseHeight)
        .writeLong(cycleHeight)
        .writeLong(storedHeight)
        .writeBytes(cursor)
        .writeLong(rowCredit);
  }

  /** Logs the rows of a block that has made all other changes, and deletes obsolete rows. */
  public Extension appendSegment(Overlay overlay, long height, long timestampMs) {
    int changedRowCount = overlay.getRows().size();
    // The sweep must outrun insertions, or a cycle would never end.
    long credit =
        rowCredit
            + overlay.getInsertedRowCount()
            + (overlay.getInsertedRowCount() + changedRowCount) / 4
            + 1;
    ByteWriter segment = new ByteWriter(128 * (changedRowCount + 1)).write(hash);
    long changedByteCount = 0;
    for (Map.Entry<byte[], Overlay.Row> row : overlay.getRows().entrySet()) {
      byte[] summary = row.getValue().getSummary();
      writeItem(segment, row.getKey(), summary);
      changedByteCount += summary == null ? 0 : RowSummary.getValueLength(summary);
    }
    long nextBaseHeight = baseHeight;
    long nextCycleHeight = cycleHeight;
    byte[] nextCursor = cursor;
    if (credit >= MIN_SWEPT_ROWS) {
      Sweep sweep =
          new Sweep(
              segment,
              timestampMs,
              Math.min(credit, MAX_SWEPT_ROWS),
              MIN_SWEPT_BYTES + 2 * changedByteCount);
      overlay.scanSummaries(cursor, sweep);
      sweep.obsoleteKeys.forEach(overlay::deleteRow);
      if (sweep.nextKey == null) {
        nextBaseHeight = cycleHeight;
        nextCycleHeight = height + 1;
        nextCursor = StateKeys.forCommittedStart();
        credit = 0;
      } else {
        nextCursor = sweep.nextKey;
        credit -= sweep.rowCount;
      }
    }
    return new Extension(
        new StateLog(
            segment.toDigest(),
            nextBaseHeight,
            nextCycleHeight,
            Math.min(nextBaseHeight, storedHeight + MAX_DELETED_SEGMENTS),
            nextCursor,
            credit),
        segment.toBytes());
  }

  /** Passes a segment's keys and row hashes to {@code visitor}; a zero hash is a deletion. */
  public static Digest readSegment(ByteReader reader, BiConsumer<byte[], Digest> visitor) {
    Digest previousHash = Digest.read(reader);
    while (reader.hasRemaining()) {
      visitor.accept(reader.readBytes(MAX_KEY_BYTES), Digest.read(reader));
    }
    return previousHash;
  }

  /** {@code summary} is null for a deletion. */
  private static void writeItem(ByteWriter segment, byte[] key, byte @Nullable [] summary) {
    segment.writeBytes(key);
    if (summary == null) {
      segment.writeDigest(Digest.ZERO);
    } else {
      segment.writeFixed(summary, 0, Digest.LENGTH);
    }
  }

  private static final class Sweep implements BiPredicate<byte[], byte[]> {
    private final ByteWriter segment;
    private final long timestampMs;
    private final long maxRowCount;
    private final long maxByteCount;
    private final List<byte[]> obsoleteKeys = new ArrayList<>();
    private long rowCount;
    private long byteCount;
    private byte @Nullable [] nextKey;

    Sweep(ByteWriter segment, long timestampMs, long maxRowCount, long maxByteCount) {
      this.segment = segment;
      this.timestampMs = timestampMs;
      this.maxRowCount = maxRowCount;
      this.maxByteCount = maxByteCount;
    }

    @Override
    public boolean test(byte[] key, byte[] summary) {
      if (rowCount >= maxRowCount || byteCount >= maxByteCount) {
        nextKey = key;
        return false;
      }
      boolean isObsolete = StateKeys.isObsolete(key, timestampMs);
      if (isObsolete) {
        obsoleteKeys.add(key);
      }
      writeItem(segment, key, isObsolete ? null : summary);
      rowCount++;
      byteCount += RowSummary.getValueLength(summary);
      return true;
    }
  }
}
