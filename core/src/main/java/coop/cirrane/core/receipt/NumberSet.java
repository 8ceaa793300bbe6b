package coop.cirrane.core.receipt;

import coop.cirrane.core.range.ChoiceWords;
import coop.cirrane.core.range.RangeRecord;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongToIntFunction;
import java.util.stream.LongStream;

/** The {@link ChoiceWords words} of proposal numbers that some records hold. Immutable. */
final class NumberSet {
  private static final int LOW_BITS_MASK = 4_095;
  private static final int ABSENT = -1;
  private static final int COLLISION = -2;

  /** Ascending. A slot is an index of this array. */
  final long[] wordIndexes;

  private NumberSet(long[] wordIndexes) {
    this.wordIndexes = wordIndexes;
  }

  /** Returns all numbers of the words that {@code records} hold. */
  static NumberSet coverRecords(List<RangeRecord> records) {
    // Hundreds of records share each word, so most repeats are dropped before the sort.
    long[] recentIndexes = new long[LOW_BITS_MASK + 1];
    Arrays.fill(recentIndexes, -1);
    LongStream.Builder indexes = LongStream.builder();
    for (RangeRecord record : records) {
      for (int item = 0; item < record.choices().wordCount(); item++) {
        long wordIndex = record.choices().getWordIndex(item);
        int slot = (int) wordIndex & LOW_BITS_MASK;
        if (recentIndexes[slot] != wordIndex) {
          recentIndexes[slot] = wordIndex;
          indexes.add(wordIndex);
        }
      }
    }
    return new NumberSet(indexes.build().sorted().distinct().toArray());
  }

  /** Returns a function from a word index to its slot here, or to a negative number. */
  LongToIntFunction createSlotFinder() {
    // The indexes are nearly consecutive, so their low bits rarely collide.
    int[] slotsByLowBits = new int[LOW_BITS_MASK + 1];
    Arrays.fill(slotsByLowBits, ABSENT);
    for (int slot = 0; slot < wordIndexes.length; slot++) {
      int lowBits = (int) wordIndexes[slot] & LOW_BITS_MASK;
      slotsByLowBits[lowBits] = slotsByLowBits[lowBits] == ABSENT ? slot : COLLISION;
    }
    return wordIndex -> {
      int slot = slotsByLowBits[(int) wordIndex & LOW_BITS_MASK];
      if (slot == COLLISION) {
        return Arrays.binarySearch(wordIndexes, wordIndex);
      }
      return slot != ABSENT && wordIndexes[slot] == wordIndex ? slot : ABSENT;
    };
  }
}
