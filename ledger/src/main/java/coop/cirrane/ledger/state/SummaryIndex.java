package coop.cirrane.ledger.state;

import static java.util.Objects.requireNonNull;

import coop.cirrane.ledger.table.StateKeys;
import coop.cirrane.ledger.table.StateReader;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;

/**
 * The {@link RowSummary} of every hashed row of the finalized state up to some key, in key order.
 * It spares the sweep of {@link StateLog} the reading and hashing of rows, lists keys, and shows
 * that a new key has no row. A scan that passes its end extends it, up to a memory limit. See
 * journal/packed-batches.md.
 */
final class SummaryIndex {
  private static final int MAX_FREE_PAGE_COUNT = 16;

  private final StateReader table;
  private final int maxPageCount;

  /** By a lower bound of their keys. The first page starts the hashed rows, and always stays. */
  private final NavigableMap<byte[], SummaryPage> pages = new TreeMap<>(Arrays::compareUnsigned);

  private final Deque<SummaryPage> freePages = new ArrayDeque<>();

  /** The pages hold exactly the rows below this key. */
  private byte[] endKey = StateKeys.forCommittedStart();

  SummaryIndex(StateReader table, int maxByteCount) {
    this.table = table;
    maxPageCount = Math.max(1, maxByteCount / SummaryPage.BYTE_COUNT);
    pages.put(endKey, new SummaryPage());
  }

  boolean coversKey(byte[] key) {
    return Arrays.compareUnsigned(key, endKey) < 0;
  }

  private Map.Entry<byte[], SummaryPage> findPage(byte[] key) {
    return requireNonNull(pages.floorEntry(key));
  }

  /** Returns false if the table has the hashed row, or may have it. */
  boolean isKnownAbsent(byte[] key) {
    return coversKey(key) && findPage(key).getValue().search(key) < 0;
  }

  /** Must accompany every write of a hashed row to the table. */
  void putRow(byte[] key, byte[] summary) {
    while (coversKey(key)) {
      SummaryPage page = findPage(key).getValue();
      if (page.put(key, summary)) {
        return;
      }
      SummaryPage upper = freePages.isEmpty() ? new SummaryPage() : freePages.remove();
      page.splitInto(upper);
      pages.put(upper.getKey(0), upper);
      if (pages.size() > maxPageCount) {
        endKey = requireNonNull(pages.pollLastEntry()).getKey();
      }
    }
  }

  /** Must accompany every deletion of a hashed row from the table. */
  void removeRow(byte[] key) {
    if (!coversKey(key)) {
      return;
    }
    Map.Entry<byte[], SummaryPage> page = findPage(key);
    page.getValue().remove(key);
    if (page.getValue().size() == 0 && !Arrays.equals(page.getKey(), pages.firstKey())) {
      pages.remove(page.getKey());
      if (freePages.size() < MAX_FREE_PAGE_COUNT) {
        freePages.add(page.getValue());
      }
    }
  }

  /**
   * Visits the key and summary of the hashed rows from {@code fromKey} on, until {@code visitor}
   * returns false.
   */
  void scanSummaries(byte[] fromKey, BiPredicate<byte[], byte[]> visitor) {
    for (SummaryPage page : pages.tailMap(findPage(fromKey).getKey()).values()) {
      int found = page.search(fromKey);
      for (int index = found < 0 ? -found - 1 : found; index < page.size(); index++) {
        if (!visitor.test(page.getKey(index), page.getSummary(index))) {
          return;
        }
      }
    }
    byte[] tableKey = coversKey(fromKey) ? endKey : fromKey;
    if (Arrays.compareUnsigned(tableKey, StateKeys.forCommittedEnd()) < 0) {
      new TableScan(tableKey, visitor).run();
    }
  }

  /** Reads the rows beyond the index, and adds them to it if they continue it. */
  private final class TableScan {
    private final byte[] fromKey;
    private final BiPredicate<byte[], byte[]> visitor;
    private boolean isExtending;
    private boolean isRunning = true;

    TableScan(byte[] fromKey, BiPredicate<byte[], byte[]> visitor) {
      this.fromKey = fromKey;
      this.visitor = visitor;
      isExtending = Arrays.equals(fromKey, endKey);
    }

    void run() {
      table.scanState(fromKey, StateKeys.forCommittedEnd(), this::visitRow);
      if (isExtending && isRunning) {
        endKey = StateKeys.forCommittedEnd();
      }
    }

    private boolean visitRow(byte[] key, byte[] value) {
      byte[] summary = RowSummary.create(value);
      if (isExtending) {
        endKey = StateKeys.getSuccessor(key);
        putRow(key, summary);
        isExtending = coversKey(key);
      }
      isRunning = visitor.test(key, summary);
      return isRunning;
    }
  }
}
