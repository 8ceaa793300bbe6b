package coop.cirrane.ledger.tally;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.entry.Outcome;
import org.jspecify.annotations.Nullable;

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

  static @Nullable Outcome findOutcome(
      int[] weights, int position, long requiredWeight, long totalWeight) {
    if (get(weights, position, Choice.YES) >= requiredWeight) {
      return Outcome.PASSED;
    }
    int dissentWeight = get(weights, position, Choice.NO) + get(weights, position, Choice.ABSTAIN);
    return totalWeight - dissentWeight < requiredWeight ? Outcome.REJECTED : null;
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
      long yesBallots = word & ~(word >>> 1) & LOW_BITS;
      int commonWeight = Long.bitCount(yesBallots) >= MIN_COMMON_YES_COUNT ? weight : 0;
      weights[offset] += commonWeight;
      long exceptions = commonWeight == 0 ? ChoiceVector.markBallots(word) : ~yesBallots & LOW_BITS;
      // One loop for both cases, since the end of each loop is a mispredicted branch.
      for (; exceptions != 0; exceptions &= exceptions - 1) {
        int shift = Long.numberOfTrailingZeros(exceptions);
        int choice = (int) (word >>> shift) & 3;
        weights[offset + 2 * shift + Choice.YES.ordinal()] -= commonWeight;
        weights[offset + 2 * shift + choice] += weight & (-choice >> 31);
      }
    }
  }
}
