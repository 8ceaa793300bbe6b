package coop.cirrane.ledger.tally;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;

/**
 * The sums of a tally: element 4 * position + the choice's ordinal. The blank element of every 32nd
 * position holds a yes weight that counts for all 32, so a word of mostly yes costs only its
 * exceptions. The total weight of a snapshot fits an int.
 */
@SuppressWarnings("EnumOrdinal")
final class Weights {
  private static final long LOW_BITS = 0x5555_5555_5555_5555L;

  private static final int ELEMENTS_PER_WORD = 4 * Tally.POSITIONS_PER_WORD;
  private static final int MIN_COMMON_YES_COUNT = 20;

  private Weights() {}

  static int getLength(int wordCount) {
    return ELEMENTS_PER_WORD * wordCount;
  }

  static int get(int[] weights, int position, Choice choice) {
    int own = weights[4 * position + choice.ordinal()];
    return choice == Choice.YES ? own + weights[4 * position & -ELEMENTS_PER_WORD] : own;
  }

  /** Returns one bit for each position of {@code word} that has a ballot. */
  static long listPositions(long word) {
    return Long.compress(ChoiceVector.markBallots(word), LOW_BITS);
  }

  /** Adds {@code weight} for each ballot in {@code words}. */
  static void add(int[] weights, long[] words, int wordCount, int weight) {
    for (int index = 0; index < wordCount; index++) {
      long word = words[index];
      int offset = index * ELEMENTS_PER_WORD;
      long ballots = ChoiceVector.markBallots(word);
      long yesBallots = word & ~(word >>> 1) & LOW_BITS;
      if (Long.bitCount(yesBallots) >= MIN_COMMON_YES_COUNT) {
        weights[offset] += weight;
        for (long rest = ~yesBallots & LOW_BITS; rest != 0; rest &= rest - 1) {
          weights[offset + 2 * Long.numberOfTrailingZeros(rest) + Choice.YES.ordinal()] -= weight;
        }
        ballots ^= yesBallots;
      }
      for (; ballots != 0; ballots &= ballots - 1) {
        int shift = Long.numberOfTrailingZeros(ballots);
        weights[offset + 2 * shift + ((int) (word >>> shift) & 3)] += weight;
      }
    }
  }
}
