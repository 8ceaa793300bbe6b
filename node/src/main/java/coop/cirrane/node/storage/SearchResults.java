package coop.cirrane.node.storage;

import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.ledger.archive.EntryDetails;
import coop.cirrane.ledger.archive.EntryFilter;
import java.util.ArrayList;
import java.util.List;

/** Collects the matches of one page, and bounds its size and the work of finding it. */
final class SearchResults {
  /**
   * A page ends after this much work. An index row costs 1, and a block read {@link #BLOCK_COST}.
   * It must suffice for {@link ApiLimits#MIN_PAGE_INDEX_COUNT} entries in separate blocks.
   */
  private static final int MAX_COST = 200_000;

  private static final int BLOCK_COST = 200;

  /** Candidates that are this far apart rarely share a batch. */
  private static final int MIN_SCATTERED_DISTANCE = 64;

  private final EntryReader reader;
  private final EntryFilter filter;
  private final int maxCount;
  private final List<EntryDetails> matches = new ArrayList<>();
  private long lastHeight = -1;
  private long lastIndex;
  private int cost;
  private long valueByteCount;

  SearchResults(EntryReader reader, EntryFilter filter, int maxCount) {
    this.reader = reader;
    this.filter = filter;
    this.maxCount = maxCount;
  }

  /** Loads the entry, and keeps it if it matches. */
  void addCandidate(long ledgerIndex) {
    boolean isDistant =
        lastHeight >= 0 && Math.abs(ledgerIndex - lastIndex) > MIN_SCATTERED_DISTANCE;
    if (isDistant) {
      reader.loadEntryPrefix(ledgerIndex);
    }
    long height = reader.getHeightOfEntry(ledgerIndex);
    boolean isNewBlock = height != lastHeight;
    cost += isNewBlock ? BLOCK_COST : 0;
    lastHeight = height;
    lastIndex = ledgerIndex;
    EntryDetails details = reader.getDetails(ledgerIndex, isNewBlock && isDistant);
    if (filter.matches(details)) {
      if (isNewBlock) {
        reader.cacheLowSiblings(ledgerIndex);
      }
      matches.add(details);
      valueByteCount +=
          details.proposal().map(signed -> signed.proposal().valueByteCount()).orElse(0);
    }
  }

  void addCost(int rowCount) {
    cost += rowCount;
  }

  boolean hasCapacity() {
    return !isFull() && cost < MAX_COST;
  }

  boolean isFull() {
    return matches.size() == maxCount || valueByteCount >= ApiLimits.MAX_PAGE_VALUE_BYTES;
  }

  List<EntryDetails> getMatches() {
    return matches;
  }
}
