package coop.cirrane.ledger.page;

import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.ledger.state.BatchContents;
import coop.cirrane.ledger.table.EngineKeys;
import coop.cirrane.ledger.table.StateReader;
import org.jspecify.annotations.Nullable;

/** One version of a page. Only the form in which it holds its tally ever changes. */
final class Page {
  final PageLayout layout;
  final BatchContents contents;

  /** The index of the opening header in the header log. */
  final long logIndex;

  final PageStatus status;

  /** Null if it is not loaded, and so equals the finalized state's row. */
  @Nullable PageTally tally;

  /**
   * Whether this version's block copied the tally, so that no later version shares an earlier one.
   */
  boolean hasCopiedTally;

  private long @Nullable [] openMarks;

  Page(
      PageLayout layout,
      BatchContents contents,
      long logIndex,
      PageStatus status,
      @Nullable PageTally tally) {
    this.layout = layout;
    this.contents = contents;
    this.logIndex = logIndex;
    this.status = status;
    this.tally = tally;
  }

  Page createNext(PageStatus nextStatus, @Nullable PageTally nextTally, boolean isCopy) {
    Page next = new Page(layout, contents, logIndex, nextStatus, nextTally);
    next.openMarks = nextStatus.open().equals(status.open()) ? openMarks : null;
    next.hasCopiedTally = isCopy;
    return next;
  }

  /** The caller must not modify the result. */
  PageTally getTally(StateReader finalizedRows, Snapshot snapshot) {
    tally =
        tally != null
            ? tally.adaptTo(snapshot)
            : PageTally.decode(
                finalizedRows.getState(EngineKeys.PAGE_TALLY.createKey(layout.lastNumber())),
                snapshot,
                layout.wordCount());
    return tally;
  }

  long[] getOpenMarks() {
    if (openMarks == null) {
      openMarks = layout.markPositions(status.open());
    }
    return openMarks;
  }
}
