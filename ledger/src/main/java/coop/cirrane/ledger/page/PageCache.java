package coop.cirrane.ledger.page;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.ledger.state.BatchContents;
import coop.cirrane.ledger.state.StateContext;
import coop.cirrane.ledger.table.EngineKeys;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The pages of the finalized state: all hot ones, and the most recently used of the others. Their
 * tallies have a separate limit, since most uses of a cold page need none.
 */
final class PageCache {
  /** Covers a page's header and status. Each position adds a deadline. */
  private static final int BYTES_PER_PAGE = 2 << 10;

  final CellPool cellPool;
  private final StateContext context;
  private final NavigableMap<Long, Page> pagesByLastNumber = new TreeMap<>();

  private final LruBudget coldPages;
  private final LruBudget coldTallies;
  private int nodeCount;

  /** The load of all pages and tallies that have been read from the store. */
  long readLoad;

  private @Nullable BlockHeader tipHeader;

  PageCache(StateContext context, @Nullable BlockHeader tipHeader, int nodeCount) {
    this.context = context;
    cellPool = new CellPool(context.limits.tallyByteCount() / 3);
    coldPages = new LruBudget(context.limits.tallyByteCount() / 4, this::removePage);
    coldTallies = new LruBudget(context.limits.tallyByteCount(), this::dropTally);
    setTip(tipHeader, nodeCount);
  }

  void setTip(@Nullable BlockHeader header, int nextNodeCount) {
    tipHeader = header;
    nodeCount = nextNodeCount;
  }

  /** Returns null unless a page in memory holds {@code number}. */
  @Nullable Page findPage(long number) {
    Page page = findContaining(pagesByLastNumber, number);
    if (page != null) {
      coldPages.markUsed(page.layout.lastNumber());
    }
    return page;
  }

  static @Nullable Page findContaining(NavigableMap<Long, Page> pages, long number) {
    Map.Entry<Long, Page> entry = pages.ceilingEntry(number);
    return entry == null || entry.getValue().layout.firstNumber() > number
        ? null
        : entry.getValue();
  }

  /** Reads a page of the finalized state, without its tally. */
  Page loadPage(long lastNumber, boolean isHot) {
    StoredPages.Opening opening =
        new StoredPages(context.table, requireNonNull(tipHeader)).readOpening(lastNumber);
    BlockHeader header = opening.header();
    Page page =
        new Page(
            readRow(EngineKeys.PAGE_DEADLINES, lastNumber, PageLayout::read),
            new BatchContents(context, header, header.computeHash()),
            opening.logIndex(),
            readRow(EngineKeys.PAGE_STATUS, lastNumber, PageStatus::read),
            null);
    readLoad += PageLayout.LOAD_PER_PAGE;
    putPage(page, isHot);
    return page;
  }

  private <T> T readRow(EngineKeys kind, long lastNumber, Function<ByteReader, T> readValue) {
    byte[] row = context.table.getState(kind.createKey(lastNumber));
    checkState(row != null, "the state lacks the row %s of page %s", kind, lastNumber);
    return ByteReader.decode(row, readValue);
  }

  void putPage(Page page, boolean isHot) {
    long lastNumber = page.layout.lastNumber();
    releaseBudgets(lastNumber);
    Page previous = pagesByLastNumber.put(lastNumber, page);
    if (page.hasCopiedTally
        && previous != null
        && previous.tally != null
        && !previous.tally.isReplaced()) {
      previous.tally.replaceWith(requireNonNull(page.tally), cellPool);
    }
    if (!isHot) {
      coldPages.addItem(lastNumber, BYTES_PER_PAGE + Long.BYTES * page.layout.size());
      if (page.status.open().isEmpty()) {
        page.tally = null; // Only a node that is many seconds late still votes on it.
      } else if (page.tally != null) {
        onTallyUsed(page);
      }
    }
  }

  /** Charges the tally of {@code page}, if that is a cold page of this cache. */
  void onTallyUsed(Page page) {
    long lastNumber = page.layout.lastNumber();
    if (page.equals(pagesByLastNumber.get(lastNumber)) && coldPages.markUsed(lastNumber)) {
      coldTallies.addItem(lastNumber, page.layout.getLoad(nodeCount));
    }
  }

  private void dropTally(long lastNumber) {
    requireNonNull(pagesByLastNumber.get(lastNumber)).tally = null;
  }

  void removePage(long lastNumber) {
    releaseBudgets(lastNumber);
    Page page = pagesByLastNumber.remove(lastNumber);
    if (page != null) {
      context.batchCache.removeBatch(page.contents);
    }
  }

  private void releaseBudgets(long lastNumber) {
    coldPages.removeItem(lastNumber);
    coldTallies.removeItem(lastNumber);
  }
}
