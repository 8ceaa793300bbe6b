package coop.cirrane.node.storage;

import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.ledger.archive.EntryDetails;
import coop.cirrane.ledger.archive.EntryFilter;
import coop.cirrane.ledger.archive.EntryPage;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.ledger.table.StateReader;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * Finds one page of the entries that match a filter, through {@link EntryTags}. Not thread-safe.
 */
final class EntrySearch {
  /**
   * A page ends after this much work. An index row costs 1, and a block read {@link #BLOCK_COST}.
   */
  private static final int MAX_COST = 200_000;

  private static final int BLOCK_COST = 200;

  private final StateReader index;
  private final EntryReader reader;
  private final EntryFilter filter;
  private final EntryTags tags;
  private final int maxCount;
  private final List<EntryDetails> matches = new ArrayList<>();
  private long nextIndex;
  private int cost;
  private long valueByteCount;

  EntrySearch(DiskLedgerStore store, EntryFilter filter, long fromIndex, int maxCount) {
    index = store.getIndex();
    reader = new EntryReader(store);
    this.filter = filter;
    tags = EntryTags.forFilter(filter);
    this.maxCount = maxCount;
    nextIndex = fromIndex;
  }

  EntryPage findPage(long ledgerSize) {
    reader.checkHeld(nextIndex, ledgerSize);
    while (nextIndex < ledgerSize && hasCapacity()) {
      long chunk = nextIndex / EntryTags.CHUNK_ENTRY_COUNT;
      long postedChunk = findPostedChunk(chunk, ledgerSize / EntryTags.CHUNK_ENTRY_COUNT + 1);
      if (postedChunk > chunk) {
        nextIndex = postedChunk * EntryTags.CHUNK_ENTRY_COUNT;
      } else {
        long endIndex = Math.min(ledgerSize, (chunk + 1) * EntryTags.CHUNK_ENTRY_COUNT);
        long startIndex = nextIndex;
        index.scanState(
            IndexKeys.forEntries(nextIndex + 1),
            IndexKeys.forEntries(Long.MAX_VALUE),
            (key, value) -> searchBlock(key, value, endIndex));
        if (nextIndex == startIndex) {
          throw new HistoryUnavailableException("entry " + nextIndex + " is not held by this node");
        }
      }
    }
    return new EntryPage(
        matches, nextIndex < ledgerSize ? OptionalLong.of(nextIndex) : OptionalLong.empty());
  }

  private boolean hasCapacity() {
    return !isPageFull() && cost < MAX_COST;
  }

  private boolean isPageFull() {
    return matches.size() == maxCount || valueByteCount >= ApiLimits.MAX_PAGE_VALUE_BYTES;
  }

  /**
   * Returns a lower bound of the next chunk that holds all terms; {@code fromChunk} if that does.
   */
  private long findPostedChunk(long fromChunk, long endChunk) {
    for (long term : tags.terms()) {
      long[] chunk = {endChunk};
      index.scanState(
          IndexKeys.forPosting(term, fromChunk),
          IndexKeys.forPosting(term, endChunk),
          (key, _) -> {
            chunk[0] = IndexKeys.readLastLong(key);
            return false;
          });
      if (chunk[0] > fromChunk) {
        cost += 20;
        return chunk[0];
      }
    }
    return fromChunk;
  }

  private boolean searchBlock(byte[] key, byte[] value, long endIndex) {
    long blockEndIndex = IndexKeys.readLastLong(key);
    EntriesRow row = new EntriesRow(value);
    long firstIndex = blockEndIndex - row.getEntryCount();
    if (firstIndex > nextIndex) {
      return false;
    }

    int blockCost = 1;
    for (; nextIndex < Math.min(endIndex, blockEndIndex) && !isPageFull(); nextIndex++) {
      if (tags.matchesTag(row.getTag((int) (nextIndex - firstIndex)))) {
        blockCost = BLOCK_COST;
        EntryDetails details = reader.getDetails(nextIndex);
        if (filter.matches(details)) {
          matches.add(details);
          valueByteCount +=
              details.proposal().map(signed -> signed.proposal().valueByteCount()).orElse(0);
        }
      }
    }
    cost += blockCost;
    return nextIndex < endIndex && hasCapacity();
  }
}
