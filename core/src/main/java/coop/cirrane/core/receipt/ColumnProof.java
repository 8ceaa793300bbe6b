package coop.cirrane.core.receipt;

import static coop.cirrane.core.receipt.VerificationException.check;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.range.ChoiceWords;
import java.util.Arrays;

/** Checks that records sign each ballot of a column. It works on words of 32 nodes. */
final class ColumnProof {
  private final Snapshot weights;
  private final long[] column;

  /** The marks of the ballots that no record has signed yet. */
  private final long[] unsigned;

  /** Throws {@link VerificationException} unless {@code decision} commits to {@code choices}. */
  ColumnProof(ChoiceVector choices, Snapshot weights, Entry.Decision decision) {
    check(
        choices.size() == weights.nodeCount()
            && Entry.Decision.hashBallots(choices).equals(decision.ballotsHash()),
        "the column does not give the entry's ballots_hash for the nodes of epoch %s",
        weights.epoch());
    this.weights = weights;
    column = new long[Math.ceilDiv(choices.size(), ChoiceWords.NUMBERS_PER_WORD)];
    choices.addToWords(column);
    unsigned = new long[column.length];
    Arrays.setAll(unsigned, index -> ChoiceWords.markBallots(column[index]));
    check(
        sumWeight(Choice.YES) == decision.yesWeight()
            && sumWeight(Choice.NO) == decision.noWeight()
            && sumWeight(Choice.ABSTAIN) == decision.abstainWeight(),
        "the column does not give the entry's weights");
  }

  private long sumWeight(Choice choice) {
    long weight = 0;
    for (int wordIndex = 0; wordIndex < column.length; wordIndex++) {
      for (long marks = markChoice(wordIndex, choice); marks != 0; marks &= marks - 1) {
        weight += weights.getWeight((int) ChoiceWords.getFirstNumber(wordIndex, marks));
      }
    }
    return weight;
  }

  private long markChoice(int wordIndex, Choice choice) {
    long word = ChoiceWords.ALL_MARKS * ChoiceWords.createWord(0, choice);
    return ChoiceWords.ALL_MARKS & ~ChoiceWords.markBallots(column[wordIndex] ^ word);
  }

  /**
   * Returns whether the column holds {@code choice}, which is not blank, for one of the signers.
   */
  boolean addSigners(SharedRecord.Signers signers, Choice choice) {
    long signedMarks = 0;
    for (int offset = 0; offset < signers.marks().length; offset++) {
      int wordIndex = signers.firstWordIndex() + offset;
      long marks = signers.marks()[offset] & markChoice(wordIndex, choice);
      unsigned[wordIndex] &= ~marks;
      signedMarks |= marks;
    }
    return signedMarks != 0;
  }

  void checkComplete() {
    for (int wordIndex = 0; wordIndex < unsigned.length; wordIndex++) {
      if (unsigned[wordIndex] != 0) {
        int nodeIndex = (int) ChoiceWords.getFirstNumber(wordIndex, unsigned[wordIndex]);
        throw new VerificationException(
            "no record signs the counted ballot of node " + weights.getNode(nodeIndex).nodeId());
      }
    }
  }
}
