package coop.cirrane.ledger.page;

import static coop.cirrane.core.range.ChoiceWords.markBallots;
import static coop.cirrane.core.range.ChoiceWords.markConflicts;
import static coop.cirrane.core.range.ChoiceWords.selectChoices;

import coop.cirrane.core.range.ChoiceWords;
import org.jspecify.annotations.Nullable;

/**
 * The numbers that one page has in one {@link ChoiceWords word}, as one block sees and changes
 * them. Its methods ignore choices on other numbers. A block counts tens of thousands of words, so
 * this object holds what counting needs of the page. See journal/execution-cost.md.
 */
public final class PageWord {
  public final PageEditor page;
  public final long wordIndex;

  /** The marks of the page's numbers. */
  final long marks;

  /** The first number of the whole page. */
  public final long pageNumber;

  /** The {@link PageLayout#getLoad load} of the whole page, and that again unless it is hot. */
  public final long load;

  public final long coldLoad;
  public final long firstDeadlineMs;

  /** The marks of the block's new ballots. */
  long addedMarks;

  /** How many of those ballots are on proposals that the parent has decided. */
  int lateBallotCount;

  /** The index among the words of the page. */
  private final int word;

  /** Null until the block adds a ballot to this word. The next two fields are set with it. */
  private @Nullable PageTally ownedTally;

  private long unexpiredMarks;
  private long decidedMarks;

  PageWord(PageEditor page, int word) {
    this.page = page;
    this.word = word;
    PageLayout layout = page.layout();
    wordIndex = layout.firstWordIndex() + word;
    marks = layout.getMarks(word);
    pageNumber = layout.firstNumber();
    load = page.getLoad();
    coldLoad = page.isHot() ? 0 : load;
    firstDeadlineMs = layout.firstDeadlineMs();
  }

  public long getRecordedWord(int nodeIndex) {
    return (ownedTally != null ? ownedTally : page.getTally()).getWord(nodeIndex, word);
  }

  public PageEditor.Gain findGain(int nodeIndex, long choices) {
    long added = selectNewBallots(nodeIndex, choices);
    if (selectChoices(added, page.base.getOpenMarks()[word]) != 0) {
      return PageEditor.Gain.OPEN;
    }
    return added != 0 ? PageEditor.Gain.LATE : PageEditor.Gain.NONE;
  }

  /** Returns the marks at which {@code choices} contradict a counted ballot. */
  public long markContradictions(int nodeIndex, long choices) {
    return markConflicts(choices, getRecordedWord(nodeIndex)) & page.getUnexpiredMarks()[word];
  }

  /** Returns the marks at which a new ballot differs from a retired key's. */
  public long markRetiredConflicts(int nodeIndex, long choices) {
    long[] retired = page.getTally().findRetiredRow(nodeIndex);
    return retired == null ? 0 : markConflicts(selectNewBallots(nodeIndex, choices), retired[word]);
  }

  private long selectNewBallots(int nodeIndex, long choices) {
    return selectNew(choices, page.getUnexpiredMarks()[word], getRecordedWord(nodeIndex));
  }

  static long selectNew(long choices, long unexpiredMarks, long recorded) {
    return selectChoices(choices, unexpiredMarks & ~markBallots(recorded));
  }

  /**
   * Adds the ballots that the tally lacks, and returns their number. The result is its bitwise
   * complement if the word also contradicts a counted ballot. {@code recorded} is the result of
   * {@link #getRecordedWord}.
   */
  public int addBallots(int nodeIndex, long weight, long choices, long recorded) {
    PageTally tally = ownedTally;
    long offeredMarks = markBallots(choices) & unexpiredMarks;
    if (tally == null || (offeredMarks & markBallots(recorded)) != 0) {
      return addFirstOrRepeatedBallots(nodeIndex, weight, choices, recorded);
    }
    tally.addBallots(nodeIndex, weight, word, selectChoices(choices, offeredMarks));
    addedMarks |= offeredMarks;
    lateBallotCount += Long.bitCount(offeredMarks & decidedMarks);
    return Long.bitCount(offeredMarks);
  }

  private int addFirstOrRepeatedBallots(int nodeIndex, long weight, long choices, long recorded) {
    unexpiredMarks = page.getUnexpiredMarks()[word];
    long added = selectNew(choices, unexpiredMarks, recorded);
    int addedCount = 0;
    if (added != 0) {
      ownedTally = page.startAddingBallots();
      decidedMarks = ~page.base.getOpenMarks()[word];
      addedCount = addBallots(nodeIndex, weight, added, recorded);
    }
    return (markConflicts(choices, recorded) & unexpiredMarks) == 0 ? addedCount : ~addedCount;
  }

  boolean hasNewOpenBallots() {
    return (addedMarks & ~decidedMarks) != 0;
  }
}
