package coop.cirrane.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.google.common.base.Splitter;
import com.google.common.collect.Collections2;
import com.google.common.primitives.Longs;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.receipt.VerificationException;
import java.net.URI;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The ledger has six entries, and an item is its index. */
class ListingTest {
  private static final int LEDGER_SIZE = 6;
  private static final EntryQuery FORWARD = EntryQuery.forRange(0, 10);

  /** Reads a page as a JSON array: the next index or null, and then the items. */
  private static final class IndexListing extends Listing<Long> {
    private final boolean hasGaps;

    IndexListing(EntryQuery query, long ledgerSize, boolean hasGaps) {
      super(query, query.isBackward() ? query.fromIndex() : ledgerSize - query.fromIndex());
      this.hasGaps = hasGaps;
    }

    @Override
    long getIndex(Long item) {
      return item;
    }

    @Override
    int getValueByteCount(Long item) {
      return ApiLimits.MAX_PAGE_VALUE_BYTES / 8;
    }

    @Override
    String formatTarget(EntryQuery pageQuery) {
      return pageQuery.fromIndex() + " " + pageQuery.pageSize();
    }

    @Override
    Page<Long> verifyItems(byte[] body, EntryQuery pageQuery) {
      List<Long> numbers = Arrays.asList(Json.parse(body, Long[].class));
      return new Page<>(numbers.subList(1, numbers.size()), numbers.getFirst());
    }

    @Override
    boolean hasGaps() {
      return hasGaps;
    }
  }

  /** Each item is proved, as an entry is. */
  private static final class IndexArbiter extends ListingArbiter<Long> {
    IndexArbiter() {
      super(new IndexListing(FORWARD, LEDGER_SIZE, true), true);
    }

    @Override
    Object getItemContent(Long item) {
      return item;
    }

    @Override
    CompletableFuture<Predicate<Optional<Long>>> createItemTest(Long first, List<Long> items) {
      return CompletableFuture.completedFuture(Optional.of(first)::equals);
    }
  }

  private static Listing.Page<Long> createPage(@Nullable Long next, long... indexes) {
    return new Listing.Page<>(Longs.asList(indexes), next);
  }

  private static void checkOrder(EntryQuery query, Listing.Page<Long> page) {
    assertEquals(page, new IndexListing(query, LEDGER_SIZE, false).checkOrder(page, query));
  }

  private static void assertRefused(EntryQuery query, Listing.Page<Long> page) {
    assertThrows(VerificationException.class, () -> checkOrder(query, page));
  }

  @Test
  void refusesAGapBeforeABackwardPage() {
    EntryQuery query = FORWARD.reverse().withRange(4, 10);
    checkOrder(query, createPage(null, 3, 2, 1, 0));
    assertRefused(query, createPage(null, 2, 1, 0));
    assertRefused(query, createPage(3L));
    assertRefused(query.withRange(LEDGER_SIZE, 10), createPage(4L, 4));
  }

  @Test
  void refusesAnEarlyEnd() {
    EntryQuery backward = FORWARD.reverse().withRange(LEDGER_SIZE, 10);
    assertRefused(FORWARD, createPage(null, 0, 1));
    assertRefused(FORWARD.withRange(5, 10), createPage(null));
    assertRefused(backward, createPage(null, 5, 4));
    assertRefused(backward, createPage(null));
    checkOrder(FORWARD.withRange(LEDGER_SIZE, 10), createPage(null));
  }

  private static Listing.Page<Long> selectPage(List<Listing.Page<Long>> pages) {
    SequencedMap<URI, Listing.Page<Long>> pagesByNode = new LinkedHashMap<>();
    pages.forEach(
        page -> pagesByNode.put(URI.create("http://n" + pagesByNode.size() + ".invalid"), page));
    return new IndexArbiter()
        .resolveReplies(new Replies<>(pagesByNode, new LinkedHashMap<>()))
        .join()
        .answer();
  }

  @Test
  void selectsTheFilteredPageThatOmitsNothing() {
    Listing.Page<Long> complete = createPage(null, 1, 3);
    for (List<Listing.Page<Long>> pages :
        Collections2.permutations(
            List.of(
                complete,
                createPage(null, 3),
                createPage(null, 1),
                createPage(2L, 1),
                createPage(4L, 1, 3)))) {
      assertEquals(complete, selectPage(pages));
    }
  }

  @Test
  void acceptsNoPageThatAnotherNodesEntryRefutes() {
    assertThrows(
        CompletionException.class,
        () -> selectPage(List.of(createPage(null, 1), createPage(null, 3))));
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3})
  void givesOnePageHoweverANodeSplitsItsSearch(long seed) {
    Random random = new Random(seed);
    for (int round = 0; round < 300; round++) {
      List<Long> matches =
          LongStream.range(0, 60).filter(_ -> random.nextInt(5) == 0).boxed().toList();
      boolean isBackward = random.nextBoolean();
      EntryQuery query =
          (isBackward ? FORWARD.reverse() : FORWARD)
              .withRange(random.nextInt(61), 1 + random.nextInt(12));
      Listing<Long> listing = new IndexListing(query, 60, true);
      Function<String, byte[]> servePage =
          target -> {
            List<Long> words = Splitter.on(' ').splitToStream(target).map(Long::valueOf).toList();
            long index = words.getFirst();
            List<Long> numbers = new ArrayList<>();
            for (int work = 1 + random.nextInt(30);
                work > 0 && numbers.size() < words.getLast() && index != (isBackward ? 0 : 60);
                work--) {
              long candidate = isBackward ? --index : index++;
              if (matches.contains(candidate)) {
                numbers.add(candidate);
              }
            }
            numbers.addFirst(index == (isBackward ? 0 : 60) ? null : index);
            return Json.toBytes(numbers);
          };
      Query<Listing.Page<Long>> request = listing.createQuery();
      Listing.Page<Long> page =
          request
              .createPageCheck()
              .get()
              .verifyValue(
                  request.verifyBody().apply(servePage.apply(listing.formatTarget(query))),
                  servePage.andThen(CompletableFuture::completedFuture))
              .join();

      // Eight items reach the limit on the bytes of a page.
      int fullCount = Math.min(8, query.pageSize());
      List<Long> rest =
          (isBackward ? matches.reversed() : matches)
              .stream().filter(index -> listing.toPosition(index) >= 0).toList();
      assertEquals(rest.subList(0, Math.min(fullCount, rest.size())), page.items());
      if (rest.size() > fullCount || page.next() != null) {
        assertEquals(rest.get(fullCount - 1) + (isBackward ? 0 : 1), page.next());
      }
    }
  }
}
