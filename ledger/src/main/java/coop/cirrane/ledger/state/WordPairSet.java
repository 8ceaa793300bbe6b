package coop.cirrane.ledger.state;

import java.util.Arrays;

/**
 * A set of 128-bit hashes in one array with linear probing, which the garbage collector never
 * traces.
 */
public final class WordPairSet {
  private long[] slots = new long[8];
  private int size;

  /** Two zero words mark an empty slot, so that pair is kept here. */
  private boolean hasZeroPair;

  /** Requires that the pair is absent. */
  public void add(long firstWord, long secondWord) {
    hasZeroPair |= (firstWord | secondWord) == 0;
    if (++size > slots.length / 8 * 3) {
      long[] oldSlots = slots;
      // The collector rounds a large array up to whole regions, which doubles a power of two.
      slots = new long[oldSlots.length / 4 * 6];
      for (int index = 0; index < oldSlots.length; index += 2) {
        putWords(oldSlots[index], oldSlots[index + 1]);
      }
    }
    putWords(firstWord, secondWord);
  }

  public boolean contains(long firstWord, long secondWord) {
    return (firstWord | secondWord) == 0
        ? hasZeroPair
        : !isEmptySlot(findSlot(firstWord, secondWord));
  }

  /** Returns whether the pairs use less than a quarter of the capacity. */
  boolean isSparse() {
    return size < slots.length / 8;
  }

  /** Keeps the capacity. */
  void clear() {
    Arrays.fill(slots, 0);
    size = 0;
    hasZeroPair = false;
  }

  public int size() {
    return size;
  }

  private void putWords(long firstWord, long secondWord) {
    int index = findSlot(firstWord, secondWord);
    slots[index] = firstWord;
    slots[index + 1] = secondWord;
  }

  /** Returns the slot that holds the words, or else the empty slot where they belong. */
  private int findSlot(long firstWord, long secondWord) {
    int index = 2 * (((int) firstWord >>> 1) % (slots.length / 2));
    while (!isEmptySlot(index) && (slots[index] != firstWord || slots[index + 1] != secondWord)) {
      index = index + 2 == slots.length ? 0 : index + 2;
    }
    return index;
  }

  private boolean isEmptySlot(int index) {
    return (slots[index] | slots[index + 1]) == 0;
  }
}
