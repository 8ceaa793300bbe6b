package coop.cirrane.node.storage;

import coop.cirrane.ledger.archive.EntryFilter;
import coop.cirrane.ledger.archive.EntryPage;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.LongPredicate;

/**
 * Finds the last entries of a range that match a filter. The index scans only forward, so the
 * search reads ranges that double in length, up to a chunk. Not thread-safe.
 */
final class ReverseEntrySearch {
  private static final int FIRST_RANGE_LENGTH = 128;
  private static final int POSTING_COST = 4;

  private final DiskLedgerStore store;
  private final EntryReader reader;
  private final EntryTags tags;
  private final LongPredicate isExcluded;
  private final SearchResults results;
  private final KeyPrefixIndex.Search keys;

  ReverseEntrySearch(DiskLedgerStore store, EntryReader reader, EntryFilter filter, int maxCount) {
    this(store, reader, filter, maxCount, _ -> false);
  }

  /** An entry whose ledger index {@code isExcluded} accepts is not loaded. */
  ReverseEntrySearch(
      DiskLedgerStore store,
      EntryReader reader,
      EntryFilter filter,
      int maxCount,
      LongPredicate isExcluded) {
    this.isExcluded = isExcluded;
    this.store = store;
    this.reader = reader;
    tags = EntryTags.forFilter(filter);
    results = new SearchResults(store, reader, filter, maxCount);
    keys = store.searchKeys(filter, results::addCost);
  }

  /** The page is in ledger order, and its next index is the {@code endIndex} of the page before. */
  EntryPage findPage(long startIndex, long endIndex) {
    long heldIndex = store.getManifest().getLastMissing().ledgerSize();
    if (endIndex > startIndex && endIndex <= heldIndex) {
      reader.checkHeld(startIndex, endIndex);
    }
    long lowestIndex = endIndex > heldIndex ? Math.max(startIndex, heldIndex) : startIndex;
    long nextEnd = endIndex;
    for (long length = FIRST_RANGE_LENGTH;
        nextEnd > lowestIndex && results.hasCapacity();
        length = Math.min(2 * length, EntryTags.CHUNK_ENTRY_COUNT)) {
      long candidateEnd = keys.skipBackward(nextEnd);
      if (candidateEnd < nextEnd) {
        nextEnd = Math.max(lowestIndex, candidateEnd);
        continue;
      }
      long chunk = (nextEnd - 1) / EntryTags.CHUNK_ENTRY_COUNT;
      long chunkStart = Math.max(lowestIndex, chunk * EntryTags.CHUNK_ENTRY_COUNT);
      nextEnd =
          isPosted(chunk)
              ? searchRange(Math.max(chunkStart, nextEnd - length), nextEnd)
              : chunkStart;
    }
    nextEnd = results.finishPage().orElse(nextEnd - 1) + 1;
    // The pruner may have deleted postings during the search.
    if (nextEnd < endIndex) {
      reader.checkHeld(nextEnd, endIndex);
    }
    return new EntryPage(
        results.getMatches().reversed(),
        nextEnd > startIndex ? OptionalLong.of(nextEnd) : OptionalLong.empty());
  }

  private boolean isPosted(long chunk) {
    results.addCost(POSTING_COST);
    return Arrays.stream(tags.terms())
        .allMatch(
            term ->
                Arrays.stream(EntryTags.listAlternatives(term))
                    .anyMatch(
                        alternative ->
                            store.getIndex().getState(IndexKeys.forPosting(alternative, chunk))
                                != null));
  }

  /** Returns the index from which the range has been searched. */
  private long searchRange(long startIndex, long endIndex) {
    NavigableMap<Long, Long> heightsByCandidate = new TreeMap<>();
    store
        .getIndex()
        .scanState(
            IndexKeys.forEntries(startIndex + 1),
            IndexKeys.forEntries(Long.MAX_VALUE),
            (key, value) -> {
              long blockEndIndex = IndexKeys.readLastLong(key);
              EntriesRow row = new EntriesRow(value);
              long firstIndex = blockEndIndex - row.getEntryCount();
              for (long index = Math.max(startIndex, firstIndex);
                  index < Math.min(endIndex, blockEndIndex);
                  index++) {
                if (tags.matchesTag(row.getTag((int) (index - firstIndex)))
                    && keys.isCandidate(index)) {
                  heightsByCandidate.put(index, row.getHeight());
                }
              }
              results.addCost(1);
              return blockEndIndex < endIndex;
            });
    for (Map.Entry<Long, Long> candidate : heightsByCandidate.descendingMap().entrySet()) {
      long index = candidate.getKey();
      if (!isExcluded.test(index)) {
        results.addCandidate(index, candidate.getValue());
      }
      if (!results.hasCapacity()) {
        return index;
      }
    }
    return startIndex;
  }
}
