package coop.cirrane.client;

import static coop.cirrane.core.receipt.VerificationException.check;

import com.google.common.collect.ImmutableSet;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.EntryList;
import coop.cirrane.core.api.TimeRange;
import java.util.List;
import java.util.Optional;

/**
 * Checks the order and the completeness of the pages of one query. A position counts the entries
 * from the query's first index, in the direction of the query.
 *
 * @param minLedgerSize the greatest size that was verified before the request
 */
record PageRules(EntryQuery query, long minLedgerSize) {
  private long toPosition(long ledgerIndex) {
    return query.isBackward()
        ? query.fromIndex() - 1 - ledgerIndex
        : ledgerIndex - query.fromIndex();
  }

  private List<Long> listPositions(EntryList page) {
    return (query.isBackward() ? page.entries().reversed() : page.entries())
        .stream().map(item -> toPosition(item.entry().index())).toList();
  }

  /** Returns the position up to which {@code page} claims to hold every match. */
  private long getEndPosition(EntryList page) {
    Long nextIndex = page.nextIndex();
    return nextIndex == null
        ? Long.MAX_VALUE
        : toPosition(query.isBackward() ? nextIndex - 1 : nextIndex);
  }

  /** Returns the greatest position at which an unfiltered page can start. */
  private long getMaxFirstPosition() {
    TimeRange period = query.period();
    if (query.isBackward() ? period.untilMs() != Long.MAX_VALUE : period.sinceMs() > 0) {
      return Long.MAX_VALUE;
    }
    return query.isBackward() ? Math.max(0, toPosition(minLedgerSize - 1)) : 0;
  }

  void checkOrder(EntryList page) {
    List<Long> positions = listPositions(page);
    check(positions.size() <= query.pageSize(), "the page exceeds limit %s", query.pageSize());
    long expectedPosition = 0;
    long maxGap = query.isFiltered() ? Long.MAX_VALUE : getMaxFirstPosition();
    for (long position : positions) {
      check(
          position >= expectedPosition && position - expectedPosition <= maxGap,
          "the page has a gap or is out of order");
      expectedPosition = position + 1;
      maxGap = query.isFiltered() ? Long.MAX_VALUE : 0;
    }
    if (page.nextIndex() != null) {
      long endPosition = getEndPosition(page);
      check(
          endPosition > 0
              && endPosition >= expectedPosition
              && endPosition - expectedPosition <= maxGap,
          "next_index %s is out of order",
          page.nextIndex());
    } else if (!query.isFiltered() && maxGap != Long.MAX_VALUE) {
      boolean endsWithPeriod =
          query.isBackward()
              ? query.period().sinceMs() > 0
              : query.period().untilMs() != Long.MAX_VALUE;
      long lastPosition = toPosition(query.isBackward() ? 0 : minLedgerSize - 1);
      check(
          endsWithPeriod || expectedPosition + maxGap > lastPosition,
          "the list ends before the end of the ledger, whose verified size is %s",
          minLedgerSize);
    }
  }

  /** Refuses a page that ends sooner than that of a node with the whole history can. */
  void checkLength(EntryList page) {
    check(
        isFull(page) || getEndPosition(page) >= ApiLimits.MIN_PAGE_INDEX_COUNT,
        "the page ends at next_index %s before it is full; the node lacks or withholds the rest",
        page.nextIndex());
  }

  private boolean isFull(EntryList page) {
    return page.entries().size() >= Math.min(query.pageSize(), ApiLimits.MIN_PAGE_INDEX_COUNT)
        || page.entries().stream()
                .mapToLong(
                    item ->
                        item.proposal() == null ? 0 : item.proposal().proposal().valueByteCount())
                .sum()
            >= ApiLimits.MAX_PAGE_VALUE_BYTES;
  }

  /**
   * Replaces a claim of the end of the ledger by the next index, if the page's head has further
   * entries, or if the caller {@code isFollowing} and so needs no confirmation of the end.
   */
  EntryList removeEarlyEnd(EntryList page, boolean isFollowing) {
    if (page.nextIndex() != null
        || page.entries().isEmpty()
        || page.proof() == null
        || query.isFiltered()
        || query.isBackward()
        || query.period().untilMs() != Long.MAX_VALUE) {
      return page;
    }
    long nextIndex = page.entries().getLast().entry().index() + 1;
    return isFollowing || nextIndex < page.proof().head().header().ledgerSize()
        ? new EntryList(page.entries(), nextIndex, page.proof())
        : page;
  }

  Confirmation<EntryList> createConfirmation() {
    return new Confirmation<>(
            this::mayOmitMatch, this::selectPage, _ -> true, Confirmation.RefusalRule.CONFIRM)
        .withDemotion(this::isShortened);
  }

  private boolean isShortened(EntryList first, EntryList second) {
    return !isFull(first)
        && getEndPosition(first) < getEndPosition(second)
        && !isRefuted(second, first);
  }

  private boolean mayOmitMatch(EntryList page) {
    return getEndPosition(page) != page.entries().size();
  }

  /** Each entry is proved, so it refutes a page that lacks it. */
  private boolean isRefuted(EntryList page, EntryList other) {
    return !ImmutableSet.copyOf(listPositions(page))
        .containsAll(
            listPositions(other).stream()
                .filter(position -> position < getEndPosition(page))
                .toList());
  }

  /** Selects the shorter of two consistent pages, since only its range has two reports. */
  private Optional<EntryList> selectPage(EntryList first, EntryList second) {
    if (isRefuted(first, second)) {
      return Optional.of(second).filter(_ -> !isRefuted(second, first));
    }
    return Optional.of(
        isRefuted(second, first) || getEndPosition(first) <= getEndPosition(second)
            ? first
            : second);
  }
}
