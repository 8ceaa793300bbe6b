package coop.cirrane.ledger.page;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.range.ChoiceWords;
import coop.cirrane.ledger.state.BatchContents;
import java.util.BitSet;

/**
 * The proposals that one block opened and their ballots, by the node indexes and weights of a
 * state's epoch. It is valid as long as that state. The first use of a cold tally reads the store.
 */
public interface PageView {
  PageLayout layout();

  /**
   * Returns the proposals, for any thread and beyond the lifetime of this view. A checkpoint omits
   * the block of a page without open proposals, of which only the header is then readable until the
   * backfill.
   */
  BatchContents batch();

  /** Returns the index of the opening header in the header log. */
  long logIndex();

  /** Returns whether the page was opened or voted on recently, so that a record on it is cheap. */
  boolean isHot();

  boolean hasOpenProposals();

  boolean isOpen(int position);

  /** Returns a copy of the positions without an outcome. */
  BitSet listOpenPositions();

  /**
   * Returns a node's counted ballots in a {@link ChoiceWords word} that holds a number of the page.
   * The numbers of other pages are blank.
   */
  long getRecordedWord(int nodeIndex, long wordIndex);

  /** Like {@link #getRecordedWord}, for the ballots that a change of its keys has voided. */
  long getRetiredWord(int nodeIndex, long wordIndex);

  /** Returns the weight of the recorded ballots with {@code choice}, which is not blank. */
  long getWeight(int position, Choice choice);

  default Choice getRecordedChoice(int nodeIndex, int position) {
    long number = layout().firstNumber() + position;
    return ChoiceWords.getChoice(
        getRecordedWord(nodeIndex, ChoiceWords.getWordIndex(number)), number);
  }
}
