package coop.cirrane.ledger.page;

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
  private boolean hasNewBallots;

  /** Empty until a record needs one, and then null for each word that none has needed. */
  private @Nullable PageWord[] words = new PageWord[0];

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
    boolean hasChanged = needsTurn;
    for (PageWord word : words) {
      hasChanged |= word != null && word.hasNewOpenBallots();
    }
    return hasChanged && hasOpenProposals();
  }

  /** Returns the word with {@code wordIndex}, which must hold a number of this page. */
  PageWord getWord(long wordIndex) {
    int word = checkWord(wordIndex);
    if (words.length == 0) {
      words = new PageWord[layout.wordCount()];
    }
    PageWord found = words[word];
    if (found == null) {
      found = new PageWord(this, word);
      words[word] = found;
    }
    return found;
  }

  /** Returns the block's own tally, to which the caller must add a ballot. */
  PageTally startAddingBallots() {
    hasNewBallots = true;
    return getOwnedTally();
  }

  /** Returns whether the tally has ballots that its row and earlier blocks lack. */
  boolean hasNewBallots() {
    return hasNewBallots;
  }

  BitSet listVotedPositions() {
    BitSet positions = new BitSet();
    for (PageWord word : words) {
      for (long rest = word == null ? 0 : word.addedMarks; rest != 0; rest &= rest - 1) {
        long number = ChoiceWords.getFirstNumber(requireNonNull(word).wordIndex, rest);
        positions.set((int) (number - layout.firstNumber()));
      }
    }
    return positions;
  }

  int countLateBallots() {
    int count = 0;
    for (PageWord word : words) {
      count += word == null ? 0 : word.lateBallotCount;
    }
    return count;
  }

  /** Returns whether a proposal is open although its deadline has passed. */
  public boolean hasOverdueProposal() {
    return hasOpenProposals() && layout.computeFirstDeadlineMs(status.open()) < timestampMs;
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

  long[] getUnexpiredMarks() {
    if (unexpiredMarks == null) {
      unexpiredMarks = layout().markUnexpired(timestampMs);
    }
    return unexpiredMarks;
  }

  @CanIgnoreReturnValue
  PageTally getTally() {
    return tally != null && !tally.isReplaced() ? tally : loadTally();
  }

  private PageTally loadTally() {
    table.cache.readLoad += base.tally == null ? load : 0;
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
