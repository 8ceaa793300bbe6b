package coop.cirrane.consensus.casting;

import coop.cirrane.ledger.engine.EngineState;
import coop.cirrane.ledger.page.PageView;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The ranges of final numbers whose pages have yet to be visited. Recent pages come first, because
 * those have the nearest deadlines and are the ones that a short outage misses.
 */
final class PageScan {
  /** A range of at most this many numbers is visited upward, as the store reads. */
  private static final int MAX_ASCENDING_WIDTH = 4_096;

  /** Beyond this count, ranges are merged, and the pages between them are visited again. */
  private static final int MAX_RANGE_COUNT = 128;

  /** Holds the pages whose last number is in it. */
  private record NumberRange(long firstNumber, long endNumber) {}

  private final Deque<NumberRange> ranges = new ArrayDeque<>();
  private final BiFunction<EngineState, Long, Optional<PageView>> findNextPage;

  /** {@code findNextPage} returns the first page to visit that ends at or above a number. */
  PageScan(BiFunction<EngineState, Long, Optional<PageView>> findNextPage) {
    this.findNextPage = findNextPage;
  }

  boolean isEmpty() {
    return ranges.isEmpty();
  }

  void addRange(long firstNumber, long endNumber) {
    if (firstNumber >= endNumber) {
      return;
    }
    NumberRange top = ranges.peek();
    if (top != null && (top.endNumber() == firstNumber || ranges.size() >= MAX_RANGE_COUNT)) {
      ranges.pop();
      ranges.push(
          new NumberRange(
              Math.min(firstNumber, top.firstNumber()), Math.max(endNumber, top.endNumber())));
    } else {
      ranges.push(new NumberRange(firstNumber, endNumber));
    }
  }

  /** Returns null if no page is left. A run of numbers without a page costs one lookup. */
  @Nullable PageView takePage(EngineState finalized) {
    while (!ranges.isEmpty()) {
      NumberRange range = ranges.pop();
      long endNumber = range.endNumber();
      PageView page = findNextPage.apply(finalized, range.firstNumber()).orElse(null);
      if (page == null || page.layout().lastNumber() >= endNumber) {
        continue;
      }
      long lastNumber = page.layout().lastNumber();
      if (endNumber - lastNumber > MAX_ASCENDING_WIDTH) {
        long middleNumber = (lastNumber + endNumber) >>> 1;
        ranges.push(new NumberRange(lastNumber, middleNumber));
        ranges.push(new NumberRange(middleNumber, endNumber));
      } else {
        if (lastNumber + 1 < endNumber) {
          ranges.push(new NumberRange(lastNumber + 1, endNumber));
        }
        return page;
      }
    }
    return null;
  }
}
