package coop.cirrane.ledger.page;

import static coop.cirrane.core.range.ChoiceWords.markBallots;
import static coop.cirrane.core.range.ChoiceWords.markConflicts;
import static coop.cirrane.core.range.ChoiceWords.selectChoices;
import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.range.ChoiceWords;
import coop.cirrane.ledger.state.BatchContents;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A page as one block sees and changes it. Reading leaves no trace in the state, so a leader can
 * examine an input and then skip it.
 */
public final class PageEditor implements PageView {
  /** What a record adds for one signer, in ascending order of value. */
  public enum Gain {
    NONE,
    /** Only ballots on decided proposals. */
    LATE,
    OPEN
  }

  final Page base;
  PageStatus status;

  /** Whether a key change has voided ballots, which no replay of records would repeat. */
  boolean hasRetiredBallots;

  boolean isUsed;

  private final PageTable table;
  private final PageLayout layout;
  private final boolean isHot;
  private final long firstWordIndex;
  private final int load;
  private long timestampMs;
  private long @Nullable [] unexpiredMarks;
  private @Nullable PageTally tally;
  private boolean ownsTally;
  private boolean needsTurn;
  private boolean isCharged;
  private int ballotCount;
  private int openBallotCount;

  /** By word, the marks of the new ballots. Null until the first. */
  private long @Nullable [] addedMarks;

  PageEditor(PageTable table, Page base, long timestampMs) {
    this.table = table;
    this.base = base;
    this.timestampMs = timestampMs;
    status = base.status;
    layout = base.layout;
    firstWordIndex = base.layout.firstWordIndex();
    load = base.layout.getLoad(table.epoch.snapshot().nodeCount());
    isHot = table.hotPages.containsPage(base.layout.lastNumber());
  }

  @Override
  public PageLayout layout() {
    return layout;
  }

  @Override
  public BatchContents batch() {
    return base.contents;
  }

  @Override
  public long logIndex() {
    return base.logIndex;
  }

  @Override
  public boolean isHot() {
    return isHot;
  }

  @Override
  public boolean hasOpenProposals() {
    return !status.open().isEmpty();
  }

  @Override
  public boolean isOpen(int position) {
    return status.open().get(position);
  }

  @Override
  public BitSet listOpenPositions() {
    return (BitSet) status.open().clone();
  }

  @Override
  public long getRecordedWord(int nodeIndex, long wordIndex) {
    return getTally().getWord(nodeIndex, checkWord(wordIndex));
  }

  @Override
  public long getRetiredWord(int nodeIndex, long wordIndex) {
    long[] row = getTally().findRetiredRow(nodeIndex);
    return row == null ? 0 : row[checkWord(wordIndex)];
  }

  private int checkWord(long wordIndex) {
    return (int) Objects.checkIndex(wordIndex - firstWordIndex, layout().wordCount());
  }

  @Override
  public long getWeight(int position, Choice choice) {
    return getTally().getWeight(layout().getColumn(position), choice);
  }

  public int getLoad() {
    return load;
  }

  /** Returns whether a boundary has passed since a block last used the page. */
  public boolean isStale() {
    return status.epoch() < table.epoch.number();
  }

  /** Returns whether the budget of this block's inputs has paid for the page. */
  public boolean isCharged() {
    return isCharged;
  }

  /** Makes the page part of the block, for an accepted input. */
  public void markCharged() {
    isCharged = true;
    needsTurn |= isStale();
    markUsed();
  }

  /** Brings the page up to date. The caller must then give it a turn. */
  public void markUsed() {
    if (isStale()) {
      getTally();
      status = status.withEpoch(table.epoch.number());
    }
    isUsed = true;
  }

  /** Returns whether this block's inputs may have made a proposal decidable. */
  public boolean needsTurn() {
    return (needsTurn || openBallotCount > 0) && hasOpenProposals();
  }

  /**
   * Examines one word of a record. In this and the next methods, {@code wordIndex} is at most that
   * of the page's last number, and ballots on other pages are ignored.
   */
  public Gain findGain(int nodeIndex, long wordIndex, long choices) {
    if (wordIndex < firstWordIndex) {
      return Gain.NONE;
    }
    int word = (int) (wordIndex - firstWordIndex);
    long added = selectNew(choices, getUnexpiredMarks()[word], getTally().getWord(nodeIndex, word));
    if (selectChoices(added, base.getOpenMarks()[word]) != 0) {
      return Gain.OPEN;
    }
    return added != 0 ? Gain.LATE : Gain.NONE;
  }

  /** Returns the marks at which {@code choices} contradict a counted ballot. */
  public long markContradictions(int nodeIndex, long wordIndex, long choices) {
    int word = (int) (wordIndex - firstWordIndex);
    return wordIndex < firstWordIndex
        ? 0
        : markConflicts(choices, getTally().getWord(nodeIndex, word)) & getUnexpiredMarks()[word];
  }

  /** Returns the marks at which a new ballot differs from a retired key's. */
  public long markRetiredConflicts(int nodeIndex, long wordIndex, long choices) {
    long[] retired = wordIndex < firstWordIndex ? null : getTally().findRetiredRow(nodeIndex);
    if (retired == null) {
      return 0;
    }
    int word = (int) (wordIndex - firstWordIndex);
    return markConflicts(
        selectNew(choices, getUnexpiredMarks()[word], getTally().getWord(nodeIndex, word)),
        retired[word]);
  }

  /** Like {@link #getRecordedWord}, but returns blanks for a word before the page. */
  public long findRecordedWord(int nodeIndex, long wordIndex) {
    int word = (int) (wordIndex - firstWordIndex);
    return wordIndex < firstWordIndex ? 0 : getTally().getWord(nodeIndex, word);
  }

  /**
   * Adds the ballots that the tally lacks, and returns their number. The result is its bitwise
   * complement if the word also contradicts a counted ballot. {@code recorded} is the result of
   * {@link #findRecordedWord}.
   */
  public int addBallots(int nodeIndex, long wordIndex, long choices, long recorded) {
    if (wordIndex < firstWordIndex) {
      return 0;
    }
    int word = (int) (wordIndex - firstWordIndex);
    long offered = selectChoices(choices, getUnexpiredMarks()[word]);
    long repeated = selectChoices(offered, markBallots(recorded));
    long added = offered ^ repeated;
    int addedCount = Long.bitCount(markBallots(added));
    if (addedCount > 0) {
      getOwnedTally().addBallots(nodeIndex, word, added);
      addedMarks = addedMarks != null ? addedMarks : new long[layout.wordCount()];
      addedMarks[word] |= markBallots(added);
      ballotCount += addedCount;
      openBallotCount += Long.bitCount(markBallots(added) & base.getOpenMarks()[word]);
    }
    return selectChoices(recorded, markBallots(offered)) == repeated ? addedCount : ~addedCount;
  }

  /** Returns whether the tally has ballots that its row and earlier blocks lack. */
  boolean hasNewBallots() {
    return ballotCount > 0;
  }

  /** Requires {@link #hasNewBallots}. */
  BitSet listVotedPositions() {
    long[] marks = requireNonNull(addedMarks);
    BitSet positions = new BitSet();
    for (int word = 0; word < marks.length; word++) {
      for (long rest = marks[word]; rest != 0; ) {
        long number = ChoiceWords.getFirstNumber(firstWordIndex + word, rest);
        positions.set((int) (number - layout.firstNumber()));
        rest ^= ChoiceWords.getMark(number);
      }
    }
    return positions;
  }

  int countLateBallots() {
    return ballotCount - openBallotCount;
  }

  static long selectNew(long choices, long unexpiredMarks, long recorded) {
    return selectChoices(choices, unexpiredMarks & ~markBallots(recorded));
  }

  public boolean isWithdrawn(int position) {
    return status.withdrawn().get(position);
  }

  public void addWithdrawal(int position) {
    status = status.addWithdrawal(position);
    needsTurn = true;
  }

  /** Returns the open positions, or those of them that change the snapshot. Do not modify it. */
  public BitSet getOpenPositions(boolean isGovernanceOnly) {
    return isGovernanceOnly ? status.governance() : status.open();
  }

  public void removeDecided(BitSet positions) {
    status = status.removeDecided(positions);
  }

  public boolean isQueued(int queueIndex) {
    return (status.queueMask() >> queueIndex & 1) == 1;
  }

  public void setQueued(int queueIndex, boolean isQueued) {
    markUsed();
    int bit = 1 << queueIndex;
    status = status.withQueueMask(isQueued ? status.queueMask() | bit : status.queueMask() & ~bit);
  }

  /** Returns the columns under the node indexes and weights of {@code snapshot}. */
  public WeighedColumns weighColumns(Snapshot snapshot) {
    return new WeighedColumns(layout(), getTally().adaptTo(snapshot));
  }

  Page createNextVersion() {
    return base.createNext(status, tally != null ? tally : base.tally, ownsTally);
  }

  void setTime(long nextTimestampMs) {
    timestampMs = nextTimestampMs;
    unexpiredMarks = null;
  }

  private long[] getUnexpiredMarks() {
    if (unexpiredMarks == null) {
      unexpiredMarks = layout().markUnexpired(timestampMs);
    }
    return unexpiredMarks;
  }

  @CanIgnoreReturnValue
  private PageTally getTally() {
    return tally != null && !tally.isReplaced() ? tally : loadTally();
  }

  private PageTally loadTally() {
    tally = base.getTally(table.context.table, table.epoch.snapshot());
    if (!isHot) {
      table.cache.onTallyUsed(base);
    }
    if (isStale()) {
      KeyChanges.listLater(table.overlay, status.epoch()).forEach(this::retireBallots);
    }
    return requireNonNull(tally);
  }

  private void retireBallots(KeyChanges changes) {
    long[] marks = layout().markUnexpired(changes.boundaryMs());
    for (int voterNumber : changes.voterNumbers()) {
      hasRetiredBallots |= getOwnedTally().retireBallots(voterNumber, marks);
    }
  }

  private PageTally getOwnedTally() {
    if (!ownsTally) {
      tally =
          table.isConsumed
              ? getTally().moveCells(hasOpenProposals())
              : getTally().copy(hasOpenProposals(), table.cache.cellPool);
      ownsTally = true;
    }
    return requireNonNull(tally);
  }
}
