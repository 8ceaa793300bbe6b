package coop.cirrane.core.range;

import coop.cirrane.core.ballot.Choice;

/**
 * Operations on a word: the choices on 32 proposal numbers, starting at a multiple of 32. Number n
 * has the two bits from {@code 2 * (n % 32)} on. A mark is the lower of those bits.
 */
public final class ChoiceWords {
  public static final int NUMBERS_PER_WORD = 32;

  /** Every mark. As a word, it holds 32 yes choices. */
  public static final long ALL_MARKS = 0x5555_5555_5555_5555L;

  private static final Choice[] CHOICES = Choice.values();

  private ChoiceWords() {}

  public static long getWordIndex(long number) {
    return number >>> 5;
  }

  public static long getMark(long number) {
    return 1L << getShift(number);
  }

  public static long createWord(long number, Choice choice) {
    return (long) choice.ordinal() << getShift(number);
  }

  public static Choice getChoice(long word, long number) {
    return CHOICES[(int) (word >>> getShift(number)) & 3];
  }

  /** Returns the marks of the choices that are not blank. */
  public static long markBallots(long word) {
    return (word | word >>> 1) & ALL_MARKS;
  }

  /** Returns the marks of the numbers at which both words have a ballot, and these differ. */
  public static long markConflicts(long word, long otherWord) {
    return markBallots(word ^ otherWord) & markBallots(word) & markBallots(otherWord);
  }

  /** Returns {@code word} with a blank at each number that {@code marks} lacks. */
  public static long selectChoices(long word, long marks) {
    return word & (3 * marks);
  }

  /** Returns the lowest marked number. Requires {@code marks != 0}. */
  public static long getFirstNumber(long wordIndex, long marks) {
    return NUMBERS_PER_WORD * wordIndex + Long.numberOfTrailingZeros(marks) / 2;
  }

  /** Returns the highest marked number. Requires {@code marks != 0}. */
  public static long getLastNumber(long wordIndex, long marks) {
    return getFirstNumber(wordIndex, Long.highestOneBit(marks));
  }

  private static int getShift(long number) {
    return 2 * ((int) number & (NUMBERS_PER_WORD - 1));
  }
}
