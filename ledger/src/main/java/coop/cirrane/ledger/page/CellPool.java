package coop.cirrane.ledger.page;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/**
 * The arrays of replaced tallies. Under delayed votes each block copies about 60 tallies, which the
 * garbage collector would otherwise copy again. See journal/execution-cost.md.
 */
final class CellPool {
  private final long maxByteCount;
  private final Map<Integer, Deque<long[]>> arraysByLength = new HashMap<>();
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

  /** Requires that nothing refers to {@code array}. A full pool holds obsolete lengths. */
  void addArray(long[] array) {
    long arrayByteCount = (long) Long.BYTES * array.length;
    if (byteCount + arrayByteCount > maxByteCount) {
      arraysByLength.clear();
      byteCount = 0;
    }
    if (arrayByteCount <= maxByteCount) {
      arraysByLength.computeIfAbsent(array.length, _ -> new ArrayDeque<>()).addLast(array);
      byteCount += arrayByteCount;
    }
  }
}
