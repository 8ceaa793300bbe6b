package coop.cirrane.client;

import static coop.cirrane.core.receipt.VerificationException.check;

import coop.cirrane.core.Limits;
import coop.cirrane.core.api.ApiLimits;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The first matches of a query, of entries or of open proposals. It continues a node's short pages
 * until one page is full or the list ends, so that honest nodes give the same page however they
 * bound their work, and a node that sends short pages delays only its own answer.
 */
abstract class Listing<I> {
  /** {@code items} follow the direction of the query. {@code next} is null at the end. */
  record Page<I>(List<I> items, @Nullable Long next) {}

  final EntryQuery query;

  /** The number of indexes from the query's first one to the end of the list. */
  private final long indexCount;

  Listing(EntryQuery query, long indexCount) {
    this.query = query;
    this.indexCount = indexCount;
  }

  /** Returns the ledger index or the cursor. */
  abstract long getIndex(I item);

  abstract int getValueByteCount(I item);

  abstract String formatTarget(EntryQuery pageQuery);

  /** Throws unless each item is authentic and matches {@code pageQuery}. */
  abstract Page<I> verifyItems(byte[] body, EntryQuery pageQuery);

  /** Returns whether the matches can have gaps between them. */
  abstract boolean hasGaps();

  /** Returns the count at which a page is full. */
  int getMaxCount() {
    return query.pageSize();
  }

  /** Counts the indexes from the query's first one, in the direction of the query. */
  final long toPosition(long index) {
    return query.isBackward() ? query.fromIndex() - 1 - index : index - query.fromIndex();
  }

  final long toEndPosition(@Nullable Long next) {
    return next == null ? Long.MAX_VALUE : toPosition(query.isBackward() ? next - 1 : next);
  }

  /** Returns the query of one page as a node sends it. */
  final Query<Page<I>> createPageQuery() {
    return new Query<>(
        HttpTransport.Request.createGet(formatTarget(query)),
        Duration.ZERO,
        body -> verifyPage(body, query));
  }

  /** Returns the query of a page that is full or ends the list, as far as a node continues it. */
  final Query<Page<I>> createQuery() {
    return createPageQuery().withPageCheck(() -> this::continuePage);
  }

  /** Like {@link #createQuery()}, with a further check of the whole page. */
  final Query<Page<I>> createQuery(Query.PageCheck<Page<I>> pageCheck) {
    return createPageQuery()
        .withPageCheck(
            () ->
                (first, fetchBody) ->
                    continuePage(first, fetchBody)
                        .thenCompose(page -> pageCheck.verifyValue(page, fetchBody)));
  }

  private Page<I> verifyPage(byte[] body, EntryQuery pageQuery) {
    return checkOrder(verifyItems(body, pageQuery), pageQuery);
  }

  final Page<I> checkOrder(Page<I> page, EntryQuery pageQuery) {
    check(
        page.items.size() <= pageQuery.pageSize(),
        "the page exceeds limit %s",
        pageQuery.pageSize());
    long firstPosition = toEndPosition(pageQuery.fromIndex());
    long expectedPosition = firstPosition;
    for (I item : page.items) {
      long position = toPosition(getIndex(item));
      check(
          hasGaps() ? position >= expectedPosition : position == expectedPosition,
          "the page has a gap or is out of order");
      expectedPosition = position + 1;
    }
    if (page.next == null) {
      check(
          hasGaps() || expectedPosition >= indexCount,
          "the list ends before the end of the verified ledger");
      return page;
    }
    long endPosition = toEndPosition(page.next);
    check(
        page.next >= 0
            && page.next <= Limits.MAX_JSON_INTEGER
            && endPosition > firstPosition
            && (hasGaps() ? endPosition >= expectedPosition : endPosition == expectedPosition),
        "the next index %s is out of order",
        page.next);
    return page;
  }

  /** Refuses a page that ends sooner than one of a node with the whole history can. */
  final void checkLength(Page<I> page) {
    check(
        findFullCount(page.items) > 0 || toEndPosition(page.next) >= ApiLimits.MIN_PAGE_INDEX_COUNT,
        "the page ends at next_index %s before it is full; the node lacks or withholds the rest",
        page.next);
  }

  /** Returns how many of {@code items} fill a page, or -1. */
  final int findFullCount(List<I> items) {
    long byteCount = 0;
    for (int count = 1; count <= items.size(); count++) {
      byteCount += getValueByteCount(items.get(count - 1));
      if (count == getMaxCount() || byteCount >= ApiLimits.MAX_PAGE_VALUE_BYTES) {
        return count;
      }
    }
    return -1;
  }

  final Page<I> clampToEnd(Page<I> page) {
    return toEndPosition(page.next) >= indexCount ? new Page<>(page.items, null) : page;
  }

  private CompletableFuture<Page<I>> continuePage(
      Page<I> page, Function<String, CompletableFuture<byte[]>> fetchBody) {
    int fullCount = findFullCount(page.items);
    if (fullCount > 0 && (page.next != null || fullCount < page.items.size())) {
      long lastIndex = getIndex(page.items.get(fullCount - 1));
      return CompletableFuture.completedFuture(
          clampToEnd(
              new Page<>(
                  page.items.subList(0, fullCount),
                  query.isBackward() ? lastIndex : lastIndex + 1)));
    }
    if (page.next == null || toEndPosition(page.next) >= indexCount) {
      return CompletableFuture.completedFuture(clampToEnd(page));
    }
    EntryQuery rest = query.withRange(page.next, getMaxCount() - page.items.size());
    // A node that lacks the further history has still answered for the range so far.
    return fetchBody
        .apply(formatTarget(rest))
        .handle((body, _) -> Optional.ofNullable(body))
        .thenCompose(
            body -> {
              if (body.isEmpty()) {
                return CompletableFuture.completedFuture(page);
              }
              Page<I> further = verifyPage(body.get(), rest);
              return continuePage(
                  new Page<>(
                      Stream.concat(page.items.stream(), further.items.stream()).toList(),
                      further.next),
                  fetchBody);
            });
  }
}
