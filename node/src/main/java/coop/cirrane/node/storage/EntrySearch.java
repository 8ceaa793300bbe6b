package coop.cirrane.node.storage;

import coop.cirrane.ledger.archive.EntryFilter;
import coop.cirrane.ledger.archive.EntryPage;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.ledger.table.StateReader;
import java.util.OptionalLong;

/**
 * Finds one page of the entries that match a filter, through {@link EntryTags}. Not thread-safe.
 */
final class EntrySearch {
  /** A seek costs about as much as scanning the tags of this many entries. */
  private static final int MIN_SEEK_DISTANCE = 2_048;

  private final StateReader index;
  private final EntryReader reader;
  private final EntryTags tags;
  private final SearchResults results;
  private final KeyPrefixIndex.Search keys;
  private long nextIndex;

  EntrySearch(DiskLedgerStore store, EntryFilter filter, long fromIndex, int maxCount) {
    index = store.getIndex();
    reader = new EntryReader(store);
    tags = EntryTags.forFilter(filter);
    results = new SearchResults(store, reader, filter, maxCount);
    keys = store.searchKeys(filter, results::addCost);
    nextIndex = fromIndex;
  }

  EntryPage findPage(long ledgerSize) {
    long fromIndex = nextIndex;
    reader.checkHeld(fromIndex, ledgerSize);
    while (nextIndex < ledgerSize && results.hasCapacity()) {
      long chunk = nextIndex / EntryTags.CHUNK_ENTRY_COUNT;
      long postedChunk = findPostedChunk(chunk, ledgerSize / EntryTags.CHUNK_ENTRY_COUNT + 1);
      if (postedChunk > chunk) {
        nextIndex = postedChunk * EntryTags.CHUNK_ENTRY_COUNT;
      } else if (keys.skipForward(nextIndex) > nextIndex) {
        nextIndex = keys.skipForward(nextIndex);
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
    nextIndex = results.finishPage().orElse(nextIndex);
    // The pruner may have deleted postings during the search.
    reader.checkHeld(fromIndex, ledgerSize);
    return new EntryPage(
        results.getMatches(),
        nextIndex < ledgerSize ? OptionalLong.of(nextIndex) : OptionalLong.empty());
  }

  /**
   * Returns a lower bound of the next chunk that holds all terms; {@code fromChunk} if that does.
   */
  private long findPostedChunk(long fromChunk, long endChunk) {
    for (long term : tags.terms()) {
      long[] chunk = {endChunk};
      for (long alternative : EntryTags.listAlternatives(term)) {
        if (chunk[0] > fromChunk) {
          index.scanState(
              IndexKeys.forPosting(alternative, fromChunk),
              IndexKeys.forPosting(alternative, chunk[0]),
              (key, _) -> {
                chunk[0] = IndexKeys.readLastLong(key);
                return false;
              });
        }
      }
      if (chunk[0] > fromChunk) {
        results.addCost(20);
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

    for (;
        nextIndex < Math.min(endIndex, blockEndIndex) && results.acceptsCandidates();
        nextIndex++) {
      if (tags.matchesTag(row.getTag((int) (nextIndex - firstIndex)))
          && keys.isCandidate(nextIndex)) {
        results.addCandidate(nextIndex, row.getHeight());
      }
    }
    results.addCost(1);
    return nextIndex < endIndex
        && results.hasCapacity()
        && keys.skipForward(nextIndex) - nextIndex < MIN_SEEK_DISTANCE;
  }
}
