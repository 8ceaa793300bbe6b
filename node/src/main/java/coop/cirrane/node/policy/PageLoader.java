package coop.cirrane.node.policy;

import com.google.common.collect.Iterables;
import com.google.common.collect.MinMaxPriorityQueue;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.engine.EngineState;
import coop.cirrane.ledger.page.PageView;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;

/**
 * Asks the replica for the blank positions of a page that {@link AwaitingIndex} does not hold. It
 * keeps the decided pages for which the index has no capacity as ranges of numbers, and loads them
 * in turn when it has, those near a deadline first. The policy thread owns it.
 */
final class PageLoader {
  /** Beyond this count the ranges become one, and the pages between them are loaded too. */
  static final int MAX_RANGE_COUNT = 4_096;

  private static final long PAGE_INTERVAL_MS = 4;

  /** The pause after the last range, or after the replica has had no answer. */
  private static final long ROUND_INTERVAL_MS = 5_000;

  /** Beyond this count, the postponed pages with the latest deadlines only take their turn. */
  private static final int MAX_DEADLINE_COUNT = 32_768;

  private record PageDeadline(long number, long deadlineMs) {}

  private final PolicyThread thread;
  private final ReplicaAccess replica;
  private final Consumer<BlankPositions> addPage;
  private final LongPredicate hasCapacity;
  private final LongSupplier ledgerTimeMs;
  private final Queue<PageDeadline> deadlines =
      MinMaxPriorityQueue.orderedBy(Comparator.comparingLong(PageDeadline::deadlineMs))
          .maximumSize(MAX_DEADLINE_COUNT)
          .create();
  private final RangeSet<Long> numbersAwaitingReload = TreeRangeSet.create();
  private final RangeSet<Long> postponedNumbers = TreeRangeSet.create();
  private long nextNumber;
  private long nextRoundMs = Long.MIN_VALUE;
  private boolean isLoading;

  /** {@code hasCapacity} tests whether the index takes a page with a certain next deadline. */
  PageLoader(
      PolicyThread thread,
      ReplicaAccess replica,
      Consumer<BlankPositions> addPage,
      LongPredicate hasCapacity,
      LongSupplier ledgerTimeMs) {
    this.ledgerTimeMs = ledgerTimeMs;
    this.thread = thread;
    this.replica = replica;
    this.addPage = addPage;
    this.hasCapacity = hasCapacity;
  }

  void postponePage(AwaitingPage page) {
    addNumbers(postponedNumbers, page);
    deadlines.add(
        new PageDeadline(page.firstNumber, page.findNextDeadlineMs(ledgerTimeMs.getAsLong())));
  }

  /** The page waits for the next round, whatever its deadline, since its block is missing. */
  void postponeUnreadablePage(AwaitingPage page) {
    addNumbers(postponedNumbers, page);
  }

  void postponeUntilReload(AwaitingPage page) {
    addNumbers(numbersAwaitingReload, page);
  }

  void onRulesReplaced() {
    postponedNumbers.addAll(numbersAwaitingReload);
    numbersAwaitingReload.clear();
  }

  private static void addNumbers(RangeSet<Long> numbers, AwaitingPage page) {
    numbers.add(Range.closedOpen(page.firstNumber, page.getEndNumber()));
    if (numbers.asRanges().size() > MAX_RANGE_COUNT) {
      numbers.add(numbers.span());
    }
  }

  boolean isPostponed(long number) {
    return postponedNumbers.contains(number);
  }

  /** Continues with the postponed pages, if the index has capacity. */
  void resumeLoading() {
    while (!deadlines.isEmpty() && !isPostponed(deadlines.element().number)) {
      deadlines.remove();
    }
    if (isLoading || postponedNumbers.isEmpty()) {
      return;
    }
    PageDeadline earliest = deadlines.peek();
    if (earliest != null
        && earliest.deadlineMs <= ledgerTimeMs.getAsLong() + DeferredBallots.URGENT_INTERVAL_MS) {
      if (hasCapacity.test(earliest.deadlineMs)) {
        deadlines.remove();
        loadPostponedPage(earliest.number, _ -> {});
      }
    } else if (thread.getElapsedMs() >= nextRoundMs && hasCapacity.test(Long.MAX_VALUE)) {
      continueRound();
    }
  }

  private void continueRound() {
    Range<Long> range =
        Iterables.getFirst(
            postponedNumbers.subRangeSet(Range.atLeast(nextNumber)).asRanges(), null);
    if (range == null) {
      nextNumber = 0;
      nextRoundMs = thread.getElapsedMs() + ROUND_INTERVAL_MS;
    } else {
      loadPostponedPage(range.lowerEndpoint(), endNumber -> nextNumber = endNumber);
    }
  }

  private void loadPostponedPage(long number, LongConsumer onLoaded) {
    isLoading = true;
    requestPage(
        number,
        endNumber -> {
          endNumber.ifPresent(onLoaded);
          scheduleResumption(endNumber.isPresent() ? PAGE_INTERVAL_MS : ROUND_INTERVAL_MS);
        });
  }

  private void scheduleResumption(long delayMs) {
    thread.schedule(
        () -> {
          isLoading = false;
          resumeLoading();
        },
        delayMs);
  }

  /**
   * Adds the page of {@code number} to the index, if it has blank positions. Completes on the
   * policy thread, with false if the replica cannot tell now.
   */
  CompletableFuture<Boolean> loadPage(long number) {
    var isLoaded = new CompletableFuture<Boolean>();
    requestPage(number, endNumber -> isLoaded.complete(endNumber.isPresent()));
    return isLoaded;
  }

  /** Loads the first page from {@code number} on, and reports the number that follows it. */
  private void requestPage(long number, Consumer<OptionalLong> onEnd) {
    replica
        .replicaThread()
        .execute(
            () -> {
              PageView view = replica.findPageFrom(number).orElse(null);
              if (view == null) {
                long endNumber = replica.findEngineState().map(EngineState::nextNumber).orElse(0L);
                reportPage(number, Math.max(number + 1, endNumber), Optional.empty(), onEnd);
              } else {
                readPositions(number, view, onEnd);
              }
            });
  }

  /** Runs on the replica thread. */
  private void readPositions(long number, PageView view, Consumer<OptionalLong> onEnd) {
    long firstNumber = view.layout().firstNumber();
    long endNumber = view.layout().lastNumber() + 1;
    Consumer<BitSet> onPositions =
        positions -> {
          LedgerState state = replica.finalizedState().get();
          Optional<BlankPositions> blanks =
              replica.findPage(firstNumber).map(page -> new BlankPositions(page, positions, state));
          reportPage(Math.min(number, firstNumber), endNumber, blanks, onEnd);
        };
    replica
        .findBlankPositions()
        .accept(
            firstNumber,
            result ->
                result.ifPresentOrElse(
                    onPositions, () -> thread.execute(() -> onEnd.accept(OptionalLong.empty()))));
  }

  private void reportPage(
      long firstNumber,
      long endNumber,
      Optional<BlankPositions> blanks,
      Consumer<OptionalLong> onEnd) {
    thread.execute(
        () -> {
          postponedNumbers.remove(Range.closedOpen(firstNumber, endNumber));
          blanks.ifPresent(addPage);
          onEnd.accept(OptionalLong.of(endNumber));
        });
  }
}
