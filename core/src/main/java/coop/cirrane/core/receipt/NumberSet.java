package coop.cirrane.core.receipt;

import com.google.common.primitives.Longs;
import coop.cirrane.core.range.ChoiceWords;
import coop.cirrane.core.range.RangeRecord;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.function.LongToIntFunction;
import java.util.stream.LongStream;

/** A set of proposal numbers, as the {@link ChoiceWords#getMark marks} of its words. Immutable. */
public final class NumberSet {
  private static final int LOW_BITS_MASK = 4_095;
  private static final int ABSENT = -1;
  private static final int COLLISION = -2;

  /** Ascending. A slot is an index of this array and the next. */
  final long[] wordIndexes;

  final long[] marks;

  private NumberSet(long[] wordIndexes, long[] marks) {
    this.wordIndexes = wordIndexes;
    this.marks = marks;
  }

  public static NumberSet of(SortedMap<Long, Long> marksByWordIndex) {
    return new NumberSet(
        Longs.toArray(marksByWordIndex.keySet()), Longs.toArray(marksByWordIndex.values()));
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
    long[] wordIndexes = indexes.build().sorted().distinct().toArray();
    long[] marks = new long[wordIndexes.length];
    Arrays.fill(marks, ChoiceWords.ALL_MARKS);
    return new NumberSet(wordIndexes, marks);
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
