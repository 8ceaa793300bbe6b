package coop.cirrane.node.storage;

import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.ledger.archive.EntryDetails;
import coop.cirrane.ledger.archive.EntryFilter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** Collects the matches of one page, and bounds its size and the work of finding it. */
final class SearchResults {
  /**
   * A page ends after this much work. An index row costs 1, and a block read {@link #BLOCK_COST}.
   * It must suffice for {@link ApiLimits#MIN_PAGE_INDEX_COUNT} entries in separate blocks.
   */
  private static final int MAX_COST = 200_000;

  private static final int BLOCK_COST = 200;

  /**
   * A page also ends after this size of proposals that the filter rejects: over 250 of the largest.
   */
  private static final long MAX_REJECTED_BYTES = 40 << 20;

  /** Candidates that are this far apart rarely share a batch. */
  private static final int MIN_SCATTERED_DISTANCE = 64;

  /** Bounds the entries that a search loads ahead of its page. */
  private static final int MAX_PENDING_COUNT = 32;

  private final DiskLedgerStore store;
  private final EntryReader reader;
  private final EntryFilter filter;
  private final int maxCount;
  private final List<EntryDetails> matches = new ArrayList<>();
  private final Deque<Candidate> pendingCandidates = new ArrayDeque<>();
  private long lastHeight = -1;
  private long lastIndex;
  private int cost;
  private long valueByteCount;
  private long rejectedByteCount;

  private record Candidate(long ledgerIndex, CompletableFuture<Loaded> match) {}

  /** {@code match} is empty if the filter rejects the entry. */
  private record Loaded(Optional<EntryDetails> match, int proposalByteCount) {}

  SearchResults(DiskLedgerStore store, EntryReader reader, EntryFilter filter, int maxCount) {
    this.store = store;
    this.reader = reader;
    this.filter = filter;
    this.maxCount = maxCount;
  }

  /**
   * Loads an entry of the block at {@code height}, and keeps it if it matches. Scattered entries
   * load concurrently. Requires that the page is not full.
   */
  void addCandidate(long ledgerIndex, long height) {
    boolean isNewBlock = height != lastHeight;
    boolean isScattered =
        isNewBlock && lastHeight >= 0 && Math.abs(ledgerIndex - lastIndex) > MIN_SCATTERED_DISTANCE;
    cost += isNewBlock ? BLOCK_COST : 0;
    lastHeight = height;
    lastIndex = ledgerIndex;
    pendingCandidates.add(
        new Candidate(
            ledgerIndex,
            isScattered
                ? store.getParallelReads().startRead(() -> loadScatteredMatch(ledgerIndex, height))
                : ParallelReads.SEQUENTIAL.startRead(
                    () -> loadMatch(reader, ledgerIndex, isNewBlock, false))));
    collectMatches(MAX_PENDING_COUNT);
  }

  private Loaded loadScatteredMatch(long ledgerIndex, long height) {
    EntryReader ownReader = new EntryReader(store);
    ownReader.loadEntryPrefix(ledgerIndex, height);
    return loadMatch(ownReader, ledgerIndex, true, true);
  }

  private Loaded loadMatch(
      EntryReader source, long ledgerIndex, boolean isNewBlock, boolean isScattered) {
    EntryDetails details = source.getDetails(ledgerIndex, isScattered);
    Optional<EntryDetails> match = Optional.of(details).filter(filter::matches);
    if (match.isPresent() && isNewBlock) {
      source.cacheLowSiblings(ledgerIndex);
    }
    return new Loaded(
        match, details.proposal().map(signed -> signed.proposal().byteCount()).orElse(0));
  }

  /**
   * Takes the loaded candidates in order. It waits until fewer than {@code pendingLimit} remain,
   * and fewer than could fill the page.
   */
  private void collectMatches(int pendingLimit) {
    while (!pendingCandidates.isEmpty()
        && !isFull()
        && (pendingCandidates.getFirst().match.isDone()
            || pendingCandidates.size() >= Math.min(pendingLimit, maxCount - matches.size()))) {
      Loaded loaded = ParallelReads.awaitRead(pendingCandidates.removeFirst().match);
      rejectedByteCount += loaded.match.isEmpty() ? loaded.proposalByteCount : 0;
      loaded.match.ifPresent(
          details -> {
            matches.add(details);
            valueByteCount +=
                details.proposal().map(signed -> signed.proposal().valueByteCount()).orElse(0);
          });
    }
  }

  /** Completes the matches. Returns the first candidate that came after the page was full. */
  OptionalLong finishPage() {
    collectMatches(0);
    return pendingCandidates.stream().mapToLong(Candidate::ledgerIndex).findFirst();
  }

  void addCost(int rowCount) {
    cost += rowCount;
  }

  boolean hasCapacity() {
    return acceptsCandidates() && cost < MAX_COST;
  }

  boolean acceptsCandidates() {
    return !isFull() && rejectedByteCount < MAX_REJECTED_BYTES;
  }

  private boolean isFull() {
    return matches.size() == maxCount || valueByteCount >= ApiLimits.MAX_PAGE_VALUE_BYTES;
  }

  /** Requires {@link #finishPage}. */
  List<EntryDetails> getMatches() {
    return matches;
  }
}
