package coop.cirrane.node.storage;

import com.google.common.base.Suppliers;
import com.google.common.primitives.Ints;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.range.ChoiceWords;
import coop.cirrane.core.receipt.ChainSource;
import coop.cirrane.core.receipt.NumberSet;
import coop.cirrane.core.receipt.RecordSelection;
import coop.cirrane.core.receipt.RecordSelector;
import coop.cirrane.core.receipt.RecordedBlock;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Selects the records of many decisions in one pass over their blocks, in height order. So it
 * decodes a block at most once, however many blocks the ballots span. It holds the results until
 * they are taken. Not thread-safe. See journal/receipt-cost.md.
 */
final class SelectionPass {
  /** Past this size, a pass omits its last decisions. */
  static final int MAX_BYTE_COUNT = 40 << 20;

  private static final int BYTES_PER_NODE = 8;
  private static final long NO_HEIGHT = Long.MAX_VALUE;

  private final Map<Long, RecordSelection> selectionsByIndex = new HashMap<>();
  private long byteCount;

  /** A record is charged to the first cursor that retains it, so the last one can be removed. */
  private static final class Cursor {
    final Entry entry;
    final Entry.Decision decision;
    final PageReader.DecisionSource located;
    final RecordSelector.PartialSelection selection;
    long nextHeight;
    long byteCount;

    Cursor(Entry entry, PageReader.DecisionSource located, RecordSelector selector) {
      this.entry = entry;
      this.located = located;
      decision = (Entry.Decision) entry.content();
      selection = selector.startSelection(located.proposal(), entry, located.opening());
      advanceHeight();
    }

    void advanceHeight() {
      nextHeight =
          selection.needsBallots() && located.heights().hasNext()
              ? located.heights().next()
              : NO_HEIGHT;
    }
  }

  /**
   * @param decisions by descending priority. The result holds at least the first.
   * @param cachesBlocks whether later passes are likely to need the same blocks
   */
  SelectionPass(
      DiskLedgerStore store,
      ChainSource source,
      RecordSelector selector,
      long lastHeight,
      List<Entry> decisions,
      boolean cachesBlocks) {
    PageReader pages = new PageReader(store, source, lastHeight);
    List<Cursor> cursors = new ArrayList<>();
    for (int offset = 0; offset < decisions.size() && byteCount < MAX_BYTE_COUNT / 2; offset++) {
      Entry entry = decisions.get(offset);
      Cursor cursor = new Cursor(entry, pages.locateDecision(entry, false), selector);
      int nodeCount =
          source.getSnapshot(cursor.decision.count().orElseThrow().weightEpoch()).nodeCount();
      addByteCount(cursor, cursor.located.proposal().byteCount() + BYTES_PER_NODE * nodeCount);
      cursors.add(cursor);
    }

    DecodedBlockCache cache = store.getDecodedBlocks();
    Supplier<NumberSet> numbers = Suppliers.memoize(() -> collectNumbers(cursors));
    LongFunction<RecordedBlock> readBlock =
        height ->
            cachesBlocks
                ? cache.getRecords(height, source)
                : cache.readRecords(height, source, numbers.get());
    // No cursor is at height -1, so the first iteration only finds the lowest height.
    for (long height = -1; height != NO_HEIGHT; ) {
      height = addBlock(height, cursors, store.getPreparedBlocks(), readBlock);
      while (byteCount > MAX_BYTE_COUNT && cursors.size() > 1) {
        byteCount -= cursors.removeLast().byteCount;
      }
    }

    for (Cursor cursor : cursors) {
      selectionsByIndex.put(cursor.entry.index(), cursor.selection.finishSelection());
    }
  }

  /** Advances the cursors that are at {@code height}, and returns the lowest next height. */
  private long addBlock(
      long height,
      List<Cursor> cursors,
      PreparedBlocks preparedBlocks,
      LongFunction<RecordedBlock> readBlock) {
    BitSet retainedIndexes = new BitSet();
    RecordedBlock decoded = null;
    long nextHeight = NO_HEIGHT;
    for (Cursor cursor : cursors) {
      if (cursor.nextHeight == height) {
        PreparedBlocks.Batch batch = cursor.located.prepared();
        RecordedBlock block =
            decoded != null || batch == null ? decoded : preparedBlocks.findRecords(height, batch);
        if (block == null) {
          decoded = readBlock.apply(height);
          block = decoded;
        }
        addByteCount(cursor, cursor.selection.addBlock(block, retainedIndexes));
        cursor.advanceHeight();
      }
      nextHeight = Math.min(nextHeight, cursor.nextHeight);
    }
    return nextHeight;
  }

  private void addByteCount(Cursor cursor, long addedByteCount) {
    cursor.byteCount += addedByteCount;
    byteCount += addedByteCount;
  }

  private static NumberSet collectNumbers(List<Cursor> cursors) {
    SortedMap<Long, Long> marksByWordIndex = new TreeMap<>();
    for (Cursor cursor : cursors) {
      long number = cursor.decision.count().orElseThrow().proposalNumber();
      marksByWordIndex.merge(
          ChoiceWords.getWordIndex(number),
          ChoiceWords.getMark(number),
          (first, second) -> first | second);
    }
    return NumberSet.of(marksByWordIndex);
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
