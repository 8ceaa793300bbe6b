package coop.cirrane.client;

import coop.cirrane.core.api.EntryList;
import coop.cirrane.core.api.HeadResponse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Fetches pages of entries, and bounds their ranges by a confirmed head, so that no node can
 * prolong a listing beyond the ledger or end it early. Thread-safe.
 */
final class PageFetcher {
  private static final long MIN_HEAD_INTERVAL_NS = 1_000_000_000L;

  private final RequestExecutor requests;
  private final ClientContext context;
  private final AnswerVerifier answers;
  private final Function<Duration, CompletableFuture<HeadResponse>> getHead;
  private final boolean hasSeveralNodes;
  private CompletableFuture<?> headRefresh = CompletableFuture.completedFuture(null);
  private long headRefreshTimeNs = System.nanoTime() - MIN_HEAD_INTERVAL_NS;

  PageFetcher(
      RequestExecutor requests,
      ClientContext context,
      AnswerVerifier answers,
      Function<Duration, CompletableFuture<HeadResponse>> getHead,
      int nodeCount) {
    this.requests = requests;
    this.context = context;
    this.answers = answers;
    this.getHead = getHead;
    hasSeveralNodes = nodeCount > 1;
  }

  CompletableFuture<EntryList> fetchPage(EntryQuery query, Duration wait, Duration timeout) {
    Supplier<Duration> remainingTime = context.getClock().startCountdown(timeout);
    if (query.isBackward()) {
      return proveLedgerSize(query.fromIndex(), timeout)
          .thenCompose(_ -> clampToLedgerSize(query.fromIndex(), remainingTime.get()))
          .thenCompose(
              index ->
                  requestPage(query.withRange(index, query.pageSize()), wait, remainingTime.get()));
    }
    if (wait.isPositive() && hasSeveralNodes) {
      refreshHead(timeout);
    }
    return requestPage(query, wait, timeout)
        .thenCompose(page -> removeIndexBeyondLedger(page, remainingTime.get()));
  }

  /** An entry proves that the ledger has {@code size}, and unlike a head it needs no quorum. */
  private CompletableFuture<?> proveLedgerSize(long size, Duration timeout) {
    return size <= context.getVerifiedLedgerSize() || size == EntryQuery.END_INDEX
        ? CompletableFuture.completedFuture(null)
        : requestPage(EntryQuery.forRange(size - 1, 1), Duration.ZERO, timeout);
  }

  private CompletableFuture<Long> clampToLedgerSize(long index, Duration timeout) {
    return index <= context.getVerifiedLedgerSize()
        ? CompletableFuture.completedFuture(index)
        : getHead.apply(timeout).thenApply(head -> Math.min(index, head.ledgerSize()));
  }

  private CompletableFuture<EntryList> removeIndexBeyondLedger(EntryList page, Duration timeout) {
    Long nextIndex = page.nextIndex();
    return nextIndex == null
        ? CompletableFuture.completedFuture(page)
        : clampToLedgerSize(nextIndex, timeout)
            .thenApply(
                index ->
                    index < nextIndex ? new EntryList(page.entries(), null, page.proof()) : page);
  }

  /**
   * A follower gets each page without a confirmation of its end. This raises the verified size in
   * the background, so that a later page with a stale end is refused.
   */
  private synchronized void refreshHead(Duration timeout) {
    if (headRefresh.isDone() && System.nanoTime() - headRefreshTimeNs >= MIN_HEAD_INTERVAL_NS) {
      headRefreshTimeNs = System.nanoTime();
      headRefresh = getHead.apply(timeout);
    }
  }

  private CompletableFuture<EntryList> requestPage(
      EntryQuery query, Duration wait, Duration timeout) {
    PageRules rules = new PageRules(query, context.getVerifiedLedgerSize());
    return requests.execute(
        new Query<>(
            remainingWait ->
                query
                    .toTarget("/v1/entries")
                    .add("wait_ms", remainingWait.toMillis())
                    .add("known_epoch", context.getKnownEpoch())
                    .toGet(),
            query.fromIndex() < rules.minLedgerSize() ? Duration.ZERO : wait,
            body -> {
              EntryList page =
                  answers.verifyEntries(TransitionFetch.parseAnswer(body, EntryList.class), rules);
              if (hasSeveralNodes) {
                rules.checkLength(page);
              }
              return rules.removeEarlyEnd(page, wait.isPositive());
            },
            rules.createConfirmation()),
        timeout);
  }
}
