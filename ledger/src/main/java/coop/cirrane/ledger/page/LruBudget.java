package coop.cirrane.ledger.page;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.LongConsumer;

/** Keeps numbered items within a size, and evicts the least recently used. */
final class LruBudget {
  private final long maxByteCount;
  private final LongConsumer evictItem;
  private final SequencedMap<Long, Integer> byteCounts = new LinkedHashMap<>(16, 0.75f, true);
  private long totalByteCount;

  LruBudget(long maxByteCount, LongConsumer evictItem) {
    this.maxByteCount = maxByteCount;
    this.evictItem = evictItem;
  }

  /** Never evicts the item that it adds. */
  void addItem(long number, int byteCount) {
    removeItem(number);
    while (!byteCounts.isEmpty() && totalByteCount + byteCount > maxByteCount) {
      long oldestNumber = byteCounts.firstEntry().getKey();
      removeItem(oldestNumber);
      evictItem.accept(oldestNumber);
    }
    byteCounts.put(number, byteCount);
    totalByteCount += byteCount;
  }

  /** Returns whether the budget holds the item. */
  @CanIgnoreReturnValue
  boolean markUsed(long number) {
    return byteCounts.get(number) != null;
  }

  void removeItem(long number) {
    Integer byteCount = byteCounts.remove(number);
    totalByteCount -= byteCount == null ? 0 : byteCount;
  }
}
