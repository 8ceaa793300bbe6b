package coop.cirrane.ledger.page;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The arrays of replaced tallies. Under delayed votes each block copies about 60 tallies, which the
 * garbage collector would otherwise copy again. See journal/execution-cost.md.
 */
final class CellPool {
  private final long maxByteCount;

  /** The length that was used least recently comes first. */
  private final SequencedMap<Integer, Deque<long[]>> arraysByLength =
      new LinkedHashMap<>(16, 0.75f, true);

  private long byteCount;

  CellPool(long maxByteCount) {
    this.maxByteCount = maxByteCount;
  }

  long[] copyArray(long[] source) {
    Deque<long[]> arrays = arraysByLength.get(source.length);
    if (arrays == null || arrays.isEmpty()) {
      return source.clone();
    }
    long[] copy = arrays.removeLast();
    byteCount -= (long) Long.BYTES * copy.length;
    System.arraycopy(source, 0, copy, 0, copy.length);
    return copy;
  }

  /** Requires that nothing refers to {@code array}. */
  void addArray(long[] array) {
    arraysByLength.computeIfAbsent(array.length, _ -> new ArrayDeque<>()).addLast(array);
    byteCount += (long) Long.BYTES * array.length;
    while (byteCount > maxByteCount) {
      long[] dropped = arraysByLength.firstEntry().getValue().pollFirst();
      if (dropped == null) {
        arraysByLength.pollFirstEntry();
      } else {
        byteCount -= (long) Long.BYTES * dropped.length;
      }
    }
  }
}
