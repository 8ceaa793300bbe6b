package coop.cirrane.ledger.page;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.ledger.quota.OpenUsage;
import coop.cirrane.ledger.state.Overlay;
import coop.cirrane.ledger.state.StateContext;
import coop.cirrane.ledger.table.EngineKeys;
import coop.cirrane.ledger.table.StateKeys;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The pages after one block: those that it changed, above those of its parent. Once the block is
 * final, reads go straight to the cache and the store.
 */
public final class PageTable {
  final StateContext context;
  final Overlay overlay;

  /** The epoch of the next block. */
  final Epoch epoch;

  final HotPages hotPages;
  final PageCache cache;
  private final OpenUsage usage;

  /** No page ends below this number. It spares a scan the deleted rows of removed pages. */
  private long floorNumber;

  /** Null if the block is final. */
  private @Nullable Layer layer;

  private @Nullable PageEdits reader;

  /** See {@link #createConsumable}. */
  boolean isConsumed;

  /** The changes of a block that is not final, by the pages' last numbers. */
  record Layer(PageTable parent, NavigableMap<Long, Page> pages, Set<Long> removed) {}

  private PageTable(
      StateContext context,
      Overlay overlay,
      Epoch epoch,
      HotPages hotPages,
      PageCache cache,
      OpenUsage usage) {
    this.context = context;
    this.overlay = overlay;
    this.epoch = epoch;
    this.hotPages = hotPages;
    this.cache = cache;
    this.usage = usage;
  }

  /** Returns the load that the tables of this process have read from the store. */
  public long getReadLoad() {
    return cache.readLoad;
  }

  /** Loads the finalized state. It reads the open pages, and the blocks of the hot ones. */
  public static PageTable load(
      StateContext context, Overlay overlay, @Nullable BlockHeader tipHeader, Epoch epoch) {
    HotPages hotPages = HotPages.load(overlay);
    PageCache cache = new PageCache(context, tipHeader, epoch.snapshot().nodeCount());
    List<Page> pages = new ArrayList<>();
    hotPages.itemsByLastNumber().keySet().forEach(last -> pages.add(cache.loadPage(last, true)));
    if (!pages.isEmpty()) {
      TallyReplay.restoreTallies(context, requireNonNull(tipHeader), hotPages, pages);
    }
    PageTable table =
        new PageTable(
            context,
            overlay,
            epoch,
            hotPages,
            cache,
            OpenUsage.createEmpty(StateKeys.readMemberFirstNumbers(overlay)));
    OpenUsage.Editor usage = new OpenUsage.Editor(table.usage);
    for (long lastNumber : table.listOpenLastNumbers(0, Long.MAX_VALUE, Integer.MAX_VALUE)) {
      Page page = requireNonNull(table.findVersion(lastNumber));
      usage.updatePage(
          page.layout.firstNumber(), page.contents.getTerms(), new BitSet(), page.status.open());
    }
    return new PageTable(context, overlay, epoch, hotPages, cache, usage.build());
  }

  PageTable createChild(
      Overlay childOverlay, Epoch nextEpoch, HotPages nextHot, OpenUsage nextUsage, Layer changes) {
    PageTable child = new PageTable(context, childOverlay, nextEpoch, nextHot, cache, nextUsage);
    child.layer = changes;
    child.floorNumber = floorNumber;
    return child;
  }

  /** Makes this the finalized table. Requires that the store holds the block of {@code header}. */
  public void commit(BlockHeader header) {
    Layer changes = requireNonNull(layer);
    layer = null;
    changes.parent.reader = null;
    cache.setTip(header, epoch.snapshot().nodeCount());
    context.batchCache.advanceTime(header.timestampMs());
    for (Page page : changes.pages.values()) {
      if (page.contents.openingHeader().height() == header.height()) {
        page.contents.pack();
      } else if (page.status.open().isEmpty()) {
        page.contents.allowEviction();
      }
      cache.putPage(page, hotPages.containsPage(page.layout.lastNumber()));
    }
    changes.removed.forEach(cache::removePage);
  }

  /**
   * Returns a table with the same pages, whose one child may change their tallies without a copy.
   * Requires the finalized table, and that this child is committed before any state is read again.
   */
  public PageTable createConsumable() {
    checkState(layer == null, "only the finalized pages can be consumed");
    PageTable table = new PageTable(context, overlay, epoch, hotPages, cache, usage);
    table.floorNumber = floorNumber;
    table.isConsumed = true;
    return table;
  }

  public OpenUsage usage() {
    return usage;
  }

  /** Returns the page that holds {@code number}, or else the next one. */
  public Optional<PageView> findPage(long number, long timestampMs) {
    return Optional.ofNullable(findVersion(number))
        .map(page -> new PageEditor(this, page, timestampMs));
  }

  /**
   * Returns the pages as a child with {@code timestampMs} sees them, until the next call. The
   * caller must change nothing. A leader reads the same pages for thousands of records.
   */
  public PageEdits getReader(long timestampMs) {
    if (reader == null || !reader.tryReuse(timestampMs)) {
      reader = new PageEdits(this, 0, timestampMs);
    }
    return reader;
  }

  /** Returns the last numbers of the pages with an open proposal that end in the range. */
  public List<Long> listOpenLastNumbers(long fromNumber, long toNumber, int maxCount) {
    return Lists.transform(
        overlay.listKeys(
            EngineKeys.OPEN_PAGE.createKey(Math.max(fromNumber, floorNumber)),
            EngineKeys.OPEN_PAGE.createKey(toNumber),
            maxCount),
        key -> EngineKeys.readNumber(key, 0));
  }

  /** Returns the first block whose ballots a start applies again. */
  public OptionalLong findFirstReplayedHeight() {
    return hotPages.findFirstHeight();
  }

  @Nullable Page findVersion(long number) {
    Page page = findInMemory(Math.max(number, floorNumber));
    if (page != null) {
      return page;
    }
    List<byte[]> keys =
        overlay.listKeys(
            EngineKeys.PAGE_STATUS.createKey(Math.max(number, floorNumber)),
            EngineKeys.PAGE_STATUS.createKey(Long.MAX_VALUE),
            1);
    if (keys.isEmpty()) {
      return null;
    }
    long lastNumber = EngineKeys.readNumber(keys.getFirst(), 0);
    floorNumber = number <= floorNumber ? lastNumber : floorNumber;
    page = findInMemory(lastNumber);
    return page != null ? page : cache.loadPage(lastNumber, false);
  }

  private @Nullable Page findInMemory(long number) {
    Page page = null;
    for (Layer next = layer; next != null && page == null; next = next.parent.layer) {
      page = PageCache.findContaining(next.pages, number);
    }
    page = page != null ? page : cache.findPage(number);
    for (Layer next = layer; next != null && page != null; next = next.parent.layer) {
      page = next.removed.contains(page.layout.lastNumber()) ? null : page;
    }
    return page;
  }
}
