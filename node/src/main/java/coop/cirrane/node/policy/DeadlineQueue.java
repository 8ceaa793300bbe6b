package coop.cirrane.node.policy;

import java.util.Comparator;
import java.util.HashSet;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.LongSupplier;

/** Distinct pages by their first deadline that has not passed, and then in the chain's order. */
final class DeadlineQueue {
  private record Item(AwaitingPage page, long deadlineMs) {}

  private final Queue<Item> items =
      new PriorityQueue<>(
          Comparator.comparingLong(Item::deadlineMs)
              .thenComparingLong(item -> item.page.firstNumber));
  private final Set<AwaitingPage> pages = new HashSet<>();
  private final LongSupplier ledgerTimeMs;

  DeadlineQueue(LongSupplier ledgerTimeMs) {
    this.ledgerTimeMs = ledgerTimeMs;
  }

  boolean isEmpty() {
    return pages.isEmpty();
  }

  void addPage(AwaitingPage page) {
    if (pages.add(page)) {
      items.add(new Item(page, page.findNextDeadlineMs(ledgerTimeMs.getAsLong())));
    }
  }

  /** Requires a page. Those whose deadlines have all passed come last. */
  AwaitingPage getFirstPage() {
    long timeMs = ledgerTimeMs.getAsLong();
    while (items.element().deadlineMs < timeMs) {
      AwaitingPage page = items.remove().page;
      items.add(new Item(page, page.findNextDeadlineMs(timeMs)));
    }
    return items.element().page;
  }

  /** Removes the page that {@link #getFirstPage} has returned last. */
  void removeFirstPage() {
    pages.remove(items.remove().page);
  }

  boolean hasUrgentPage() {
    return !isEmpty() && getFirstPage().hasNearDeadline(ledgerTimeMs.getAsLong());
  }
}
