package coop.cirrane.node.storage;

import coop.cirrane.ledger.StateChange;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** The writes to one table that RocksDB does not hold yet. One thread writes; any thread reads. */
final class WriteBuffer {
  /** Marks a deleted row by its identity. */
  static final byte[] TOMBSTONE = new byte[0];

  private static final int ROW_OVERHEAD_BYTES = 64;

  /** Newer than every range in {@link #deletedRanges} that covers them. */
  final NavigableMap<byte[], byte[]> rows = new ConcurrentSkipListMap<>(Arrays::compareUnsigned);

  final List<StateChange.DeleteRange> deletedRanges = new CopyOnWriteArrayList<>();
  private long byteCount;

  @SuppressWarnings("ReferenceEquality")
  static boolean isTombstone(byte[] value) {
    return value == TOMBSTONE;
  }

  void apply(StateChange change) {
    byteCount += ROW_OVERHEAD_BYTES;
    switch (change) {
      case StateChange.Put(byte[] key, byte[] value) -> {
        rows.put(key, value);
        byteCount += key.length + value.length;
      }
      case StateChange.Delete(byte[] key) -> rows.put(key, TOMBSTONE);
      case StateChange.DeleteRange range -> {
        deletedRanges.add(range);
        rows.subMap(range.fromKey(), range.toKey()).clear();
      }
    }
  }

  long getByteCount() {
    return byteCount;
  }

  /**
   * Returns the row's value, {@link #TOMBSTONE}, or null if this buffer does not affect the row.
   */
  byte @Nullable [] find(byte[] key) {
    byte[] value = rows.get(key);
    if (value != null) {
      return value;
    }
    for (StateChange.DeleteRange range : deletedRanges) {
      if (Arrays.compareUnsigned(range.fromKey(), key) <= 0
          && Arrays.compareUnsigned(key, range.toKey()) < 0) {
        return TOMBSTONE;
      }
    }
    return null;
  }
}
