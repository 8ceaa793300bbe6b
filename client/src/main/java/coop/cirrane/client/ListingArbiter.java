package coop.cirrane.client;

import coop.cirrane.core.api.ApiError;
import coop.cirrane.core.api.ErrorCode;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Compares the pages of a {@link Listing} item by item. */
abstract class ListingArbiter<I> implements Arbiter<Listing.Page<I>> {
  final Listing<I> listing;
  private final boolean hasProvedItems;

  /** {@code hasProvedItems} is whether each verified item is proved to belong to the list. */
  ListingArbiter(Listing<I> listing, boolean hasProvedItems) {
    this.hasProvedItems = hasProvedItems;
    this.listing = listing;
  }

  /** Returns a value that is equal for the same item from honest nodes. */
  abstract Object getItemContent(I item);

  /**
   * Returns a test for the item at one offset of each page, which is empty past its end. {@code
   * first} has the first position among these items, and not every page has it.
   */
  abstract CompletableFuture<Predicate<Optional<I>>> createItemTest(I first, List<I> items);

  @Override
  public final Object getContent(Listing.Page<I> page) {
    return new Listing.Page<>(
        page.items().stream().map(this::getItemContent).toList(), page.next());
  }

  @Override
  public final boolean refutesRefusals(Listing.Page<I> page) {
    return !page.items().isEmpty();
  }

  @Override
  public final boolean isRefutedBy(Listing.Page<I> page, Listing.Page<I> other) {
    Set<Long> indexes = page.items().stream().map(listing::getIndex).collect(Collectors.toSet());
    return hasProvedItems
        && other.items().stream()
            .map(listing::getIndex)
            .anyMatch(
                index ->
                    listing.toPosition(index) < listing.toEndPosition(page.next())
                        && !indexes.contains(index));
  }

  @Override
  public final boolean isCredible(ApiError refusal) {
    return (refusal.code() == ErrorCode.UNKNOWN_MEMBER && listing.query.memberId() != null)
        || (refusal.code() == ErrorCode.UNKNOWN_TYPE && listing.query.type() != null);
  }

  @Override
  public final CompletableFuture<Predicate<Listing.Page<I>>> createTest(
      List<Listing.Page<I>> pages) {
    for (int offset = 0; ; offset++) {
      int itemOffset = offset;
      List<I> items = pages.stream().flatMap(page -> findItem(page, itemOffset).stream()).toList();
      if (items.isEmpty()) {
        return CompletableFuture.completedFuture(createEndTest(pages));
      }
      if (items.size() < pages.size()
          || items.stream().map(this::getItemContent).distinct().count() > 1) {
        I first =
            Collections.min(
                items,
                Comparator.comparingLong(item -> listing.toPosition(listing.getIndex(item))));
        return createItemTest(first, items)
            .thenApply(test -> page -> test.test(findItem(page, itemOffset)));
      }
    }
  }

  private static <I> Optional<I> findItem(Listing.Page<I> page, int offset) {
    return offset < page.items().size() ? Optional.of(page.items().get(offset)) : Optional.empty();
  }

  /**
   * The pages have equal items. After a full page the caller reads on, unless all nodes end the
   * list. Otherwise a node with a shorter range has failed to search the rest.
   */
  private Predicate<Listing.Page<I>> createEndTest(List<Listing.Page<I>> pages) {
    if (listing.findFullCount(pages.getFirst().items()) > 0) {
      return page -> page.next() != null;
    }
    long endPosition =
        pages.stream().mapToLong(page -> listing.toEndPosition(page.next())).max().orElseThrow();
    return page -> listing.toEndPosition(page.next()) == endPosition;
  }
}
