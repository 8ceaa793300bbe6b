package coop.cirrane.core.receipt;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * A bounded set of random 128-bit values, without an object per value. It holds at least the last
 * {@code generationSize} of them, in 32 to 64 bytes each. Thread-safe, and a lookup takes no lock.
 */
final class FingerprintSet {
  private static final int INITIAL_SLOT_COUNT = 64;

  /** A first word of 0 marks an empty slot, so such a value is never found. */
  record Fingerprint(long first, long second) {}

  private record Generations(AtomicLongArray current, AtomicLongArray previous) {}

  private final int generationSize;
  private volatile Generations generations =
      new Generations(createTable(INITIAL_SLOT_COUNT), createTable(1));
  private int currentCount;

  FingerprintSet(int generationSize) {
    this.generationSize = generationSize;
  }

  private static AtomicLongArray createTable(int slotCount) {
    return new AtomicLongArray(2 * slotCount);
  }

  boolean contains(Fingerprint value) {
    Generations known = generations;
    return value.first != 0 && (contains(known.current, value) || contains(known.previous, value));
  }

  private static boolean contains(AtomicLongArray table, Fingerprint value) {
    for (int index = getFirstIndex(table, value.first); ; index = getNextIndex(table, index)) {
      long first = table.get(index);
      if (first == 0 || (first == value.first && table.get(index + 1) == value.second)) {
        return first != 0;
      }
    }
  }

  synchronized void add(Fingerprint value) {
    AtomicLongArray table = generations.current;
    if (currentCount == generationSize) {
      generations = new Generations(createTable(table.length() / 2), table);
      currentCount = 0;
    } else if (currentCount == table.length() / 4) {
      AtomicLongArray larger = createTable(table.length());
      for (int index = 0; index < table.length(); index += 2) {
        if (table.get(index) != 0) {
          insert(larger, table.get(index), table.get(index + 1));
        }
      }
      generations = new Generations(larger, generations.previous);
    }
    insert(generations.current, value.first, value.second);
    currentCount++;
  }

  /** The first word publishes the second. */
  private static void insert(AtomicLongArray table, long first, long second) {
    int index = getFirstIndex(table, first);
    while (table.get(index) != 0) {
      index = getNextIndex(table, index);
    }
    table.setRelease(index + 1, second);
    table.setRelease(index, first);
  }

  private static int getFirstIndex(AtomicLongArray table, long first) {
    return (2 * (int) first) & (table.length() - 1);
  }

  private static int getNextIndex(AtomicLongArray table, int index) {
    return (index + 2) & (table.length() - 1);
  }
}
