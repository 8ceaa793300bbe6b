package coop.cirrane.core.receipt;

import static com.google.common.base.Preconditions.checkState;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.epoch.Snapshot;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The sender's view of a {@link SharedTable}: which values the reader holds, and at which indexes.
 * It keeps none of the values. A value's ID is its index plus the number of dropped values.
 */
final class SentValues {
  /** Longer than the ballots of one block stay in use under delayed votes. */
  private static final long RETENTION_MS = 10_000;

  /** With one bundle's new values, and the largest receipt, it stays below the table's limit. */
  static final long MAX_RETAINED_SIZE = 96 << 20;

  private static final long ABSENT = -1;

  /** The values that one bundle added. */
  private record Generation(long timeMs, long endId, long size) {}

  /** The IDs of one block's records, by their index in the block. */
  private static final class RecordIds {
    private long[] ids = new long[0];
    long highestId = ABSENT;

    long getId(int index) {
      return index < ids.length ? ids[index] : ABSENT;
    }

    void putId(int index, long id) {
      if (index >= ids.length) {
        int oldLength = ids.length;
        ids = Arrays.copyOf(ids, index + 1 + oldLength / 2);
        Arrays.fill(ids, oldLength, ids.length, ABSENT);
      }
      ids[index] = id;
      highestId = id;
    }
  }

  private final ChainSource source;
  private final Deque<Generation> generations = new ArrayDeque<>();
  private final Map<Long, Long> headerIdsByHeight = new HashMap<>();
  private final Map<Long, Long> snapshotIdsByEpoch = new HashMap<>();
  private final Map<Long, RecordIds> recordIdsByHeight = new HashMap<>();
  private final List<Encodable> newValues = new ArrayList<>();
  private int newByteCount;
  private long firstId;
  private long firstNewId;
  private long nextId;
  private long retainedSize;
  private long newSize;
  private int droppedCount;

  /** The first bundle drops the {@code heldCount} values that the reader has from earlier ones. */
  SentValues(ChainSource source, int heldCount) {
    this.source = source;
    droppedCount = heldCount;
  }

  /** Returns the size of the reader's table after the last finished bundle. */
  int countHeldValues() {
    return (int) (firstNewId - firstId) + droppedCount;
  }

  /** Drops the oldest values, before a bundle with a head of {@code timeMs} adds any. */
  void startBundle(long timeMs) {
    long previousFirstId = firstId;
    while (!generations.isEmpty()
        && (retainedSize > MAX_RETAINED_SIZE
            || generations.getFirst().timeMs < timeMs - RETENTION_MS)) {
      Generation oldest = generations.removeFirst();
      retainedSize -= oldest.size;
      firstId = oldest.endId;
    }
    droppedCount += (int) (firstId - previousFirstId);
    if (droppedCount > 0) {
      headerIdsByHeight.values().removeIf(id -> id < firstId);
      snapshotIdsByEpoch.values().removeIf(id -> id < firstId);
      recordIdsByHeight.values().removeIf(block -> block.highestId < firstId);
    }
  }

  /** Returns the number of bytes that {@link #finishBundle} would write. */
  int getEncodedByteCount() {
    return ByteWriter.getCountLength(droppedCount)
        + ByteWriter.getCountLength(newValues.size())
        + newByteCount;
  }

  /** Writes the changes of the table since {@link #startBundle}. */
  void finishBundle(long timeMs, ByteWriter writer) {
    writer.writeCount(droppedCount).writeList(newValues);
    if (nextId > firstNewId) {
      generations.addLast(new Generation(timeMs, nextId, newSize));
    }
    retainedSize += newSize;
    newSize = 0;
    droppedCount = 0;
    firstNewId = nextId;
    newValues.clear();
    newByteCount = 0;
  }

  /** Returns the size of the values that the present bundle adds. */
  long getNewSize() {
    return newSize;
  }

  /** Adds the block's header unless the table has it, and returns its index. */
  @CanIgnoreReturnValue
  int addHeader(long height) {
    Long id = headerIdsByHeight.get(height);
    if (id == null) {
      id = addValue(SharedTable.HEADER_TAG, source.getHeader(height), SharedTable.HEADER_SIZE);
      headerIdsByHeight.put(height, id);
    }
    return (int) (id - firstId);
  }

  /** Like {@link #addHeader}. */
  @CanIgnoreReturnValue
  int addSnapshot(Snapshot snapshot) {
    Long id = snapshotIdsByEpoch.get(snapshot.epoch());
    if (id == null) {
      id = addValue(SharedTable.SNAPSHOT_TAG, snapshot, SharedTable.getSize(snapshot));
      snapshotIdsByEpoch.put(snapshot.epoch(), id);
    }
    return (int) (id - firstId);
  }

  /** Like {@link #addHeader}, for records in chain order. Sets their indexes in {@code indexes}. */
  void addRecords(List<EncodedRecord> records, long headEpoch, BitSet indexes) {
    for (int offset = 0; offset < records.size(); ) {
      long height = records.get(offset).height;
      RecordIds known = recordIdsByHeight.computeIfAbsent(height, _ -> new RecordIds());
      for (; offset < records.size() && records.get(offset).height == height; offset++) {
        EncodedRecord record = records.get(offset);
        if (known.getId(record.index) < firstId) {
          known.putId(record.index, addRecord(record, headEpoch));
        }
        indexes.set((int) (known.getId(record.index) - firstId));
      }
    }
  }

  private long addRecord(EncodedRecord record, long headEpoch) {
    int anchorIndex = addHeader(record.anchor.height());
    int epochAge = Math.toIntExact(headEpoch - record.epoch);
    newValues.add(
        writer ->
            writer
                .writeByte(SharedTable.RECORD_TAG)
                .writeCount(epochAge)
                .writeCount(anchorIndex)
                .writeFixed(record.encoding));
    newByteCount +=
        1
            + ByteWriter.getCountLength(epochAge)
            + ByteWriter.getCountLength(anchorIndex)
            + record.encoding.length;
    return allocateId(record.tableSize);
  }

  private long addValue(int tag, Encodable value, int size) {
    byte[] encoding = value.encode();
    newValues.add(writer -> writer.writeByte(tag).writeFixed(encoding));
    newByteCount += 1 + encoding.length;
    return allocateId(size);
  }

  private long allocateId(int size) {
    newSize += size;
    checkState(
        retainedSize + newSize <= SharedTable.MAX_SIZE,
        "a receipt needs shared values of a size above %s",
        SharedTable.MAX_SIZE - retainedSize);
    return nextId++;
  }
}
