package coop.cirrane.node.storage.database;

import com.google.common.collect.ImmutableList;
import com.google.common.primitives.Ints;
import coop.cirrane.ledger.table.StateChange;
import coop.cirrane.ledger.table.StateReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * An immutable, sorted view of the writes to one table that RocksDB does not hold yet. Rows are
 * packed into one array, which later views share and extend, so that a buffer is a few objects for
 * the garbage collector. Only the newest view may be extended.
 */
final class WriteBuffer {
  /** A row is its key length, its value length or {@link #DELETED}, its key and its value. */
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private static final int DELETED = -1;

  /** Smaller arrays are kept, because one short flush would otherwise discard them. */
  private static final int MIN_OVERSIZED_CAPACITY = 8 << 20;

  private final byte[] data;
  private final int byteCount;

  /** The offsets of the current rows, by key. They are newer than the ranges that cover them. */
  private final int[] offsets;

  private final List<StateChange.DeleteRange> deletedRanges;

  private WriteBuffer(
      byte[] data, int byteCount, int[] offsets, List<StateChange.DeleteRange> deletedRanges) {
    this.data = data;
    this.byteCount = byteCount;
    this.offsets = offsets;
    this.deletedRanges = deletedRanges;
  }

  static WriteBuffer createEmpty(int capacity) {
    return new WriteBuffer(new byte[capacity], 0, new int[0], List.of());
  }

  /**
   * Returns an empty buffer on this one's array, unless that is far larger than its contents. No
   * view of this buffer may be read any more.
   */
  WriteBuffer recycle() {
    return data.length > MIN_OVERSIZED_CAPACITY + 4L * byteCount
        ? createEmpty(byteCount)
        : new WriteBuffer(data, 0, new int[0], List.of());
  }

  private record Row(byte[] key, byte @Nullable [] value) {}

  /** Returns the view after {@code changes}. */
  WriteBuffer apply(List<? extends StateChange> changes) {
    WriteBuffer buffer = this;
    List<Row> rows = new ArrayList<>(changes.size());
    for (StateChange change : changes) {
      switch (change) {
        case StateChange.Put(byte[] key, byte[] value) -> rows.add(new Row(key, value));
        case StateChange.Delete(byte[] key) -> rows.add(new Row(key, null));
        case StateChange.DeleteRange range -> {
          buffer = buffer.mergeRows(rows).deleteRange(range);
          rows.clear();
        }
      }
    }
    return buffer.mergeRows(rows);
  }

  private WriteBuffer mergeRows(List<Row> rows) {
    rows.sort((first, second) -> Arrays.compareUnsigned(first.key(), second.key()));
    int endOffset = byteCount;
    for (Row row : rows) {
      endOffset += HEADER_BYTES + row.key().length + (row.value() == null ? 0 : row.value().length);
    }
    ByteBuffer target =
        ByteBuffer.wrap(
                endOffset <= data.length ? data : Arrays.copyOf(data, endOffset + endOffset / 2))
            .position(byteCount);
    int[] merged = new int[offsets.length + rows.size()];
    int mergedCount = 0;
    int copiedCount = 0;
    for (int rowIndex = 0; rowIndex < rows.size(); rowIndex++) {
      Row row = rows.get(rowIndex);
      // The sort is stable, so the last row of a key is the newest.
      if (rowIndex + 1 < rows.size() && Arrays.equals(row.key(), rows.get(rowIndex + 1).key())) {
        continue;
      }
      int index = gallopToCeiling(row.key(), copiedCount);
      System.arraycopy(offsets, copiedCount, merged, mergedCount, index - copiedCount);
      mergedCount += index - copiedCount;
      copiedCount = hasKey(index, row.key()) ? index + 1 : index;
      merged[mergedCount++] = target.position();
      target
          .putInt(row.key().length)
          .putInt(row.value() == null ? DELETED : row.value().length)
          .put(row.key());
      if (row.value() != null) {
        target.put(row.value());
      }
    }
    System.arraycopy(offsets, copiedCount, merged, mergedCount, offsets.length - copiedCount);
    return new WriteBuffer(
        target.array(),
        target.position(),
        Arrays.copyOf(merged, mergedCount + offsets.length - copiedCount),
        deletedRanges);
  }

  private WriteBuffer deleteRange(StateChange.DeleteRange range) {
    if (Arrays.compareUnsigned(range.fromKey(), range.toKey()) >= 0) {
      return this;
    }
    int[] remaining =
        Ints.concat(
            Arrays.copyOf(offsets, findCeiling(range.fromKey(), 0)),
            Arrays.copyOfRange(offsets, findCeiling(range.toKey(), 0), offsets.length));
    return new WriteBuffer(
        data,
        byteCount,
        remaining,
        ImmutableList.<StateChange.DeleteRange>builder().addAll(deletedRanges).add(range).build());
  }

  /**
   * Returns the index of the first row from {@code fromIndex} on whose key is not below {@code
   * key}.
   */
  private int findCeiling(byte[] key, int fromIndex) {
    return findCeiling(key, fromIndex, offsets.length);
  }

  /** Like {@link #findCeiling}, in fewer steps if the row is near {@code fromIndex}. */
  private int gallopToCeiling(byte[] key, int fromIndex) {
    int low = fromIndex;
    int high = fromIndex;
    for (int step = 4; high < offsets.length && compareKey(high, key) < 0; step *= 2) {
      low = high + 1;
      high += step;
    }
    return findCeiling(key, low, Math.min(high, offsets.length));
  }

  private int findCeiling(byte[] key, int fromIndex, int endIndex) {
    int low = fromIndex;
    int high = endIndex;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (compareKey(middle, key) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private boolean hasKey(int index, byte[] key) {
    return index < offsets.length && compareKey(index, key) == 0;
  }

  private int compareKey(int index, byte[] key) {
    int start = offsets[index] + HEADER_BYTES;
    return Arrays.compareUnsigned(data, start, start + getInt(offsets[index]), key, 0, key.length);
  }

  private int getInt(int offset) {
    return Ints.fromBytes(data[offset], data[offset + 1], data[offset + 2], data[offset + 3]);
  }

  /** Returns the size of the largest key or value. */
  int getMaxItemByteCount() {
    int byteCount = 0;
    for (int offset : offsets) {
      byteCount = Math.max(byteCount, Math.max(getInt(offset), getInt(offset + Integer.BYTES)));
    }
    return byteCount;
  }

  /** Replaces the contents of both buffers by a row. Returns false for a deletion. */
  boolean copyRow(int index, ByteBuffer key, ByteBuffer value) {
    int start = offsets[index] + HEADER_BYTES;
    int keyLength = getInt(offsets[index]);
    int valueLength = getInt(offsets[index] + Integer.BYTES);
    key.clear().put(data, start, keyLength).flip();
    value.clear().put(data, start + keyLength, Math.max(0, valueLength)).flip();
    return valueLength != DELETED;
  }

  private byte[] getKey(int index) {
    int start = offsets[index] + HEADER_BYTES;
    return Arrays.copyOfRange(data, start, start + getInt(offsets[index]));
  }

  /** Returns null for a deletion. */
  private byte @Nullable [] getValue(int index) {
    int start = offsets[index] + HEADER_BYTES + getInt(offsets[index]);
    int length = getInt(offsets[index] + Integer.BYTES);
    return length == DELETED ? null : Arrays.copyOfRange(data, start, start + length);
  }

  private boolean isInDeletedRange(byte[] key) {
    for (StateChange.DeleteRange range : deletedRanges) {
      if (Arrays.compareUnsigned(range.fromKey(), key) <= 0
          && Arrays.compareUnsigned(key, range.toKey()) < 0) {
        return true;
      }
    }
    return false;
  }

  List<StateChange.DeleteRange> getDeletedRanges() {
    return deletedRanges;
  }

  int getRowCount() {
    return offsets.length;
  }

  /** Returns the size of the packed rows; 0 only if the buffer is empty. */
  int getByteCount() {
    return byteCount + deletedRanges.size();
  }

  /** Returns {@code lower} with this buffer's writes applied. */
  StateReader layOver(StateReader lower) {
    return new StateReader() {
      @Override
      public byte @Nullable [] getState(byte[] key) {
        int index = findCeiling(key, 0);
        return hasKey(index, key)
            ? getValue(index)
            : isInDeletedRange(key) ? null : lower.getState(key);
      }

      @Override
      public void scanState(byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {
        MergingScan scan = new MergingScan(findCeiling(fromKey, 0), visitor);
        lower.scanState(fromKey, toKey, scan::visitLowerRow);
        scan.visitRowsBefore(toKey);
      }
    };
  }

  /** Interleaves this buffer's rows with the lower rows that they do not replace. */
  private final class MergingScan {
    private final BiPredicate<byte[], byte[]> visitor;
    private int nextIndex;
    private boolean isRunning = true;

    MergingScan(int firstIndex, BiPredicate<byte[], byte[]> visitor) {
      nextIndex = firstIndex;
      this.visitor = visitor;
    }

    boolean visitLowerRow(byte[] key, byte[] value) {
      visitRowsBefore(key);
      if (isRunning && !hasKey(nextIndex, key) && !isInDeletedRange(key)) {
        isRunning = visitor.test(key, value);
      }
      return isRunning;
    }

    void visitRowsBefore(byte[] endKey) {
      for (;
          isRunning && nextIndex < offsets.length && compareKey(nextIndex, endKey) < 0;
          nextIndex++) {
        byte[] value = getValue(nextIndex);
        isRunning = value == null || visitor.test(getKey(nextIndex), value);
      }
    }
  }
}
