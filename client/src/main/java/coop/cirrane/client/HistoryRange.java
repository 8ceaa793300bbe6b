package coop.cirrane.client;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.api.TimeRange;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.reads.HistoryItem;
import coop.cirrane.core.values.ValueQuery;
import java.util.Deque;

/**
 * Selects versions of a key by their entries.
 *
 * @param startIndex the least ledger index
 * @param endIndex above the greatest ledger index
 * @param limit the most versions
 * @param takesNewest whether the limit keeps the highest versions, or else the lowest
 */
public record HistoryRange(
    long startIndex, long endIndex, TimeRange period, int limit, boolean takesNewest) {
  public static final HistoryRange ALL =
      new HistoryRange(0, Long.MAX_VALUE, TimeRange.ALL, Integer.MAX_VALUE, true);

  public HistoryRange {
    checkArgument(limit >= 1, "limit must be >= 1, got %s", limit);
  }

  /**
   * A node may have pruned the versions below a bound, so a bounded read starts with a small page.
   */
  int getPageSize() {
    if (startIndex > 0 || period.sinceMs() > 0) {
      return 1;
    }
    return takesNewest ? Math.min(limit, ValueQuery.MAX_LIMIT) : ValueQuery.MAX_LIMIT;
  }

  /** Takes versions from the highest down, and returns whether a lower one can be selected. */
  boolean collectItem(HistoryItem item, Deque<HistoryItem> items) {
    Entry entry = item.entry();
    if (entry.index() < startIndex
        || entry.timestampMs() < period.sinceMs()
        || (takesNewest && items.size() == limit)) {
      return false;
    }
    if (entry.index() < endIndex && period.contains(entry.timestampMs())) {
      items.addLast(item);
      if (items.size() > limit) {
        items.removeFirst();
      }
    }
    return entry.index() > startIndex && !(takesNewest && items.size() == limit);
  }
}
