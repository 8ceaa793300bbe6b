package coop.cirrane.client;

import static coop.cirrane.core.receipt.VerificationException.check;

import coop.cirrane.core.api.EntryList;
import coop.cirrane.core.api.HeadProof;
import coop.cirrane.core.api.ProvenEntry;
import coop.cirrane.core.api.Provenance;
import coop.cirrane.core.api.Tally;
import coop.cirrane.core.api.TimeRange;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.Digest;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;

/** Reads pages of entries at one verified head. Thread-safe. */
final class EntryFetcher {
  private final RequestExecutor requests;
  private final Digest ledgerId;
  private final HeadProof proof;
  private final BlockHeader head;
  private final Map<Long, Long> firstIndexesByTime = new ConcurrentHashMap<>();

  EntryFetcher(RequestExecutor requests, Digest ledgerId, HeadProof proof) {
    this.requests = requests;
    this.ledgerId = ledgerId;
    this.proof = proof;
    head = proof.head().header();
  }

  /** {@code readTally} reads at the same head. */
  CompletableFuture<EntryList> readPage(
      EntryQuery query,
      Function<Digest, CompletableFuture<Tally>> readTally,
      Supplier<Duration> remainingTime) {
    // A filter leaves gaps anyway, so its period needs no proof.
    TimeRange period = query.isFiltered() ? TimeRange.ALL : query.period();
    return findFirstIndexAt(period.sinceMs(), remainingTime)
        .thenCombine(
            findFirstIndexAt(period.untilMs(), remainingTime),
            (startIndex, endIndex) -> createListing(query, startIndex, endIndex))
        .thenCompose(
            listing -> {
              if (!query.isFiltered() && !query.hasBallots()) {
                return fetchProvedPage(listing, remainingTime.get())
                    .thenApply(page -> createList(query, page, Provenance.createProved(head)));
              }
              return requests
                  .pollNodes(listing.createQuery(), remainingTime.get())
                  .thenCompose(new EntryArbiter(listing, readTally)::resolveReplies)
                  .thenApply(
                      agreed ->
                          createList(
                              query,
                              agreed.answer(),
                              new Provenance(
                                  head,
                                  listing.describeUnproved(agreed.answer()),
                                  agreed.nodes())));
            });
  }

  private EntryListing createListing(EntryQuery query, long startIndex, long endIndex) {
    long fromIndex =
        query.isBackward()
            ? Math.min(query.fromIndex(), endIndex)
            : Math.max(query.fromIndex(), startIndex);
    return new EntryListing(
        query.withRange(fromIndex, query.pageSize()),
        query.isBackward() ? fromIndex - startIndex : endIndex - fromIndex,
        ledgerId,
        head);
  }

  private CompletableFuture<Listing.Page<ProvenEntry>> fetchProvedPage(
      EntryListing listing, Duration timeout) {
    return requests.execute(
        listing
            .createPageQuery()
            .withPageCheck(
                () ->
                    (page, _) -> {
                      if (requests.hasSeveralNodes()) {
                        listing.checkLength(page);
                      }
                      return CompletableFuture.completedFuture(listing.clampToEnd(page));
                    }),
        timeout);
  }

  private EntryList createList(
      EntryQuery query, Listing.Page<ProvenEntry> page, Provenance provenance) {
    return new EntryList(
        query.isBackward() ? page.items().reversed() : page.items(),
        page.next(),
        page.items().isEmpty() ? null : proof,
        provenance);
  }

  /** Times never fall, so an entry and its predecessor prove where a period starts. */
  private CompletableFuture<Long> findFirstIndexAt(long timeMs, Supplier<Duration> remainingTime) {
    if (timeMs <= 0 || timeMs > head.timestampMs()) {
      return CompletableFuture.completedFuture(timeMs <= 0 ? 0 : head.ledgerSize());
    }
    Long knownIndex = firstIndexesByTime.get(timeMs);
    if (knownIndex != null) {
      return CompletableFuture.completedFuture(knownIndex);
    }
    EntryQuery first = EntryQuery.forRange(0, 1).withPeriod(new TimeRange(timeMs, Long.MAX_VALUE));
    EntryListing listing = new EntryListing(first, head.ledgerSize(), ledgerId, head);
    Query<Long> query =
        new Query<>(
            HttpTransport.Request.createGet(listing.formatTarget(first)),
            Duration.ZERO,
            body ->
                listing.verifyItems(body, first).items().stream()
                    .map(listing::getIndex)
                    .findFirst()
                    .orElse(head.ledgerSize()));
    return requests
        .execute(
            query.withPageCheck(
                () -> (index, fetchBody) -> checkPredecessor(listing, index, timeMs, fetchBody)),
            remainingTime.get())
        .thenApply(index -> firstIndexesByTime.computeIfAbsent(timeMs, _ -> index));
  }

  private static CompletableFuture<Long> checkPredecessor(
      EntryListing listing,
      long index,
      long timeMs,
      Function<String, CompletableFuture<byte[]>> fetchBody) {
    if (index == 0) {
      return CompletableFuture.completedFuture(index);
    }
    EntryQuery previous = EntryQuery.forRange(index - 1, 1);
    return fetchBody
        .apply(listing.formatTarget(previous))
        .thenApply(
            body -> {
              check(
                  listing.verifyItems(body, previous).items().stream()
                      .anyMatch(
                          item ->
                              item.entry().index() == index - 1
                                  && item.entry().timestampMs() < timeMs),
                  "entry %s is not the first at or after the time %s",
                  index,
                  timeMs);
              return index;
            });
  }
}
