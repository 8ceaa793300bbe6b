package coop.cirrane.node.storage;

import com.google.common.primitives.Ints;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.receipt.BallotList;
import coop.cirrane.core.receipt.BallotTracker;
import coop.cirrane.core.receipt.ChainSource;
import coop.cirrane.core.receipt.RecordSelection;
import coop.cirrane.core.receipt.RecordSelector;
import coop.cirrane.core.receipt.RecordedBlock;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Selects the records of many decisions in one pass over their blocks, in height order. So it scans
 * a block at most once, however many blocks the ballots span. It holds the results until they are
 * taken. Not thread-safe. See journal/receipt-cost.md.
 */
final class SelectionPass {
  /** Past this size, a pass omits its last decisions. */
  static final int MAX_BYTE_COUNT = 40 << 20;

  private static final int BYTES_PER_NODE = 8;
  private static final long NO_HEIGHT = Long.MAX_VALUE;

  private final Map<Long, RecordSelection> selectionsByIndex = new HashMap<>();
  private final BallotTracker tracker = new BallotTracker();
  private long byteCount;

  /** A record is charged to the first cursor that retains it, so the last one can be removed. */
  private final class Cursor {
    final Entry entry;
    final Entry.Decision decision;
    final PageReader.DecisionSource located;
    final RecordSelector.PartialSelection selection;
    final long number;

    /** Those of the present block. */
    final BallotList ballots;

    long nextHeight;
    long byteCount;

    Cursor(Entry entry, PageReader.DecisionSource located) {
      this.entry = entry;
      this.located = located;
      decision = (Entry.Decision) entry.content();
      selection = located.selection();
      number = decision.count().orElseThrow().proposalNumber();
      ballots = tracker.trackNumber(number, located.proposal().proposal().deadlineMs(), 0);
      advanceHeight();
    }

    void advanceHeight() {
      nextHeight =
          selection.needsBallots() && located.heights().hasNext()
              ? located.heights().next()
              : NO_HEIGHT;
      if (nextHeight == NO_HEIGHT) {
        tracker.untrackNumber(number);
      }
    }
  }

  /**
   * @param decisions distinct, by descending priority. The result holds at least the first.
   */
  SelectionPass(
      DiskLedgerStore store,
      ChainSource source,
      RecordSelector selector,
      long lastHeight,
      List<Entry> decisions) {
    PageReader pages = new PageReader(store, source, lastHeight);
    List<Cursor> cursors = new ArrayList<>();
    for (int offset = 0; offset < decisions.size() && byteCount < MAX_BYTE_COUNT / 2; offset++) {
      Entry entry = decisions.get(offset);
      Cursor cursor = new Cursor(entry, pages.locateDecision(selector, entry));
      int nodeCount =
          source.getSnapshot(cursor.decision.count().orElseThrow().weightEpoch()).nodeCount();
      addByteCount(cursor, cursor.located.proposal().byteCount() + BYTES_PER_NODE * nodeCount);
      cursors.add(cursor);
    }

    DecodedBlockCache cache = store.getDecodedBlocks();
    for (long height = findNextHeight(cursors);
        height != NO_HEIGHT;
        height = findNextHeight(cursors)) {
      BlockHeader header = source.getHeader(height);
      RecordedBlock indexed = cache.findRepeatedRecords(height, source);
      if (indexed == null) {
        var _ =
            tracker.addBlock(
                header, source.getSnapshot(header.epoch()), cache.readEncodedBody(height));
      }
      addBallots(header, indexed, cursors);
      while (byteCount > MAX_BYTE_COUNT && cursors.size() > 1) {
        Cursor omitted = cursors.removeLast();
        tracker.untrackNumber(omitted.number);
        byteCount -= omitted.byteCount;
      }
    }

    for (Cursor cursor : cursors) {
      selectionsByIndex.put(cursor.entry.index(), cursor.selection.finishSelection());
    }
  }

  private static long findNextHeight(List<Cursor> cursors) {
    return cursors.stream().mapToLong(cursor -> cursor.nextHeight).min().orElse(NO_HEIGHT);
  }

  /**
   * Advances the cursors that are at a block, which the tracker has scanned unless it is indexed.
   */
  private void addBallots(
      BlockHeader header, @Nullable RecordedBlock indexed, List<Cursor> cursors) {
    BitSet retainedIndexes = new BitSet();
    for (Cursor cursor : cursors) {
      if (cursor.nextHeight == header.height()) {
        if (indexed != null
            && header.timestampMs() <= cursor.located.proposal().proposal().deadlineMs()) {
          indexed.addBallots(cursor.number, cursor.ballots);
        }
        addByteCount(cursor, cursor.selection.addBlock(header, cursor.ballots, retainedIndexes));
        cursor.advanceHeight();
      }
      cursor.ballots.clear();
    }
  }

  private void addByteCount(Cursor cursor, long addedByteCount) {
    cursor.byteCount += addedByteCount;
    byteCount += addedByteCount;
  }

  @Nullable RecordSelection takeSelection(long ledgerIndex) {
    return selectionsByIndex.remove(ledgerIndex);
  }

  boolean isEmpty() {
    return selectionsByIndex.isEmpty();
  }

  /** Returns about its size in memory before any selection was taken. */
  int getByteCount() {
    return Ints.saturatedCast(byteCount);
  }
}
