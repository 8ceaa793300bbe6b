package coop.cirrane.client;

import static coop.cirrane.core.receipt.VerificationException.check;
import static java.util.Objects.requireNonNull;

import coop.cirrane.core.api.EntryList;
import coop.cirrane.core.api.HeadProof;
import coop.cirrane.core.api.ProvenEntry;
import coop.cirrane.core.api.Provenance;
import coop.cirrane.core.block.BlockHeader;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Reads unfiltered pages of entries from one node at a time, without a head and so without a
 * quorum. Such a page is proved, except for its claim that the ledger ends. Thread-safe.
 */
final class EntryFollower {
  private final RequestExecutor requests;
  private final ClientContext context;

  EntryFollower(RequestExecutor requests, ClientContext context) {
    this.requests = requests;
    this.context = context;
  }

  /**
   * Requires a query without filters, period and ballots. A backward one must start within the
   * verified ledger. A forward page has a next index unless it reaches the end of its own head.
   */
  CompletableFuture<EntryList> fetchPage(EntryQuery query, Duration wait, Duration timeout) {
    long indexCount =
        query.isBackward()
            ? query.fromIndex()
            : context.getVerifiedLedgerSize() - query.fromIndex();
    return requests.execute(
        new Query<>(
            remainingWait ->
                query
                    .toTarget("/v1/entries")
                    .add("wait_ms", remainingWait.toMillis())
                    .add("known_epoch", context.getKnownEpoch())
                    .toGet(),
            indexCount > 0 ? Duration.ZERO : wait,
            body ->
                verifyPage(TransitionFetch.parseAnswer(body, EntryList.class), query, indexCount),
            RefusalRule.CONFIRM),
        timeout);
  }

  private EntryList verifyPage(EntryList page, EntryQuery query, long indexCount) {
    if (page.entries().isEmpty()) {
      check(
          indexCount <= 0 && page.nextIndex() == null,
          "the page is empty before the end of the verified ledger");
      return new EntryList(List.of(), null, null);
    }
    HeadProof proof = requireNonNull(page.proof(), "proof is missing");
    context.getVerifier().verifyHead(proof.head(), proof.transitions());
    BlockHeader head = proof.head().header();
    EntryListing listing =
        new EntryListing(query, indexCount, context.getVerifier().genesis().ledgerId(), head);
    Listing.Page<ProvenEntry> verified =
        listing.checkOrder(listing.verifyEntries(page, query), query);
    if (requests.hasSeveralNodes()) {
      listing.checkLength(verified);
    }
    context.recordVerifiedHead(proof.head());
    long endIndex = page.entries().getLast().entry().index() + 1;
    Long nextIndex =
        query.isBackward()
            ? page.nextIndex()
            : endIndex < head.ledgerSize() ? Long.valueOf(endIndex) : null;
    return new EntryList(page.entries(), nextIndex, proof, Provenance.createProved(head));
  }
}
