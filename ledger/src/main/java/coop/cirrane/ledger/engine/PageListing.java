package coop.cirrane.ledger.engine;

import coop.cirrane.ledger.OpenBatch;
import coop.cirrane.ledger.page.PageView;
import coop.cirrane.ledger.state.OpenBatchView;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Lists the open pages by opening height, which rises with their numbers. */
final class PageListing {
  private PageListing() {}

  /** See {@link LedgerState#listOpenBatches}. */
  static List<OpenBatch> listOpenBatches(
      EngineState state, long firstHeight, boolean isBackward, int maxCount) {
    List<Long> lastNumbers =
        isBackward
            ? listBackward(state, findNumberAbove(state, firstHeight), maxCount)
            : state.pages.listOpenLastNumbers(
                findNumberAbove(state, firstHeight - 1), Long.MAX_VALUE, maxCount);
    return lastNumbers.stream()
        .map(lastNumber -> state.findPage(lastNumber).orElseThrow())
        .<OpenBatch>map(page -> new OpenBatchView(page.batch(), page.listOpenPositions()))
        .toList();
  }

  /** Returns a number that separates the pages above {@code height} from the others. */
  private static long findNumberAbove(EngineState state, long height) {
    long low = height >= state.height() ? state.nextNumber() : 0;
    long high = height < 1 ? 0 : state.nextNumber();
    while (low < high) {
      long middle = (low + high) >>> 1;
      Optional<PageView> page =
          state.findPage(middle).filter(found -> found.batch().openingHeader().height() <= height);
      if (page.isPresent()) {
        low = page.get().layout().lastNumber() + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** The store scans only upward, so this reads windows of doubling size below the end. */
  private static List<Long> listBackward(EngineState state, long endNumber, int maxCount) {
    List<Long> lastNumbers = new ArrayList<>();
    for (long toNumber = endNumber, width = maxCount;
        toNumber > 0 && lastNumbers.size() < maxCount;
        toNumber -= width, width *= 2) {
      lastNumbers.addAll(
          state
              .pages
              .listOpenLastNumbers(Math.max(0, toNumber - width), toNumber, Integer.MAX_VALUE)
              .reversed());
    }
    return lastNumbers.subList(0, Math.min(maxCount, lastNumbers.size()));
  }
}
