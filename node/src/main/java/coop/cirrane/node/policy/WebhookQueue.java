package coop.cirrane.node.policy;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * The pages with positions to send to the webhook, in three classes: new pages, open proposals of a
 * backlog or a repeat, and decided proposals, by their deadlines.
 */
final class WebhookQueue {
  private static final int MAX_PAGES_PER_REQUEST = 256;

  /** Keeps late ballots from slowing a replay, whose open proposals fill a request every turn. */
  static final long DECIDED_INTERVAL_MS = 250;

  private final Deque<AwaitingPage> newPages = new ArrayDeque<>();
  private final Queue<Repeat> repeats =
      new PriorityQueue<>(Comparator.comparingLong(Repeat::dueMs));
  private final Set<AwaitingPage> repeatedPages = new HashSet<>();
  private final DeadlineQueue decidedPages;
  private long nextDecidedMs = Long.MIN_VALUE;

  private record Repeat(AwaitingPage page, long dueMs) {}

  /** Adds a page's open or decided positions to a request. */
  @FunctionalInterface
  interface Sink {
    /** Returns false if the request is full before the end of the page. */
    boolean addPositions(AwaitingPage page, boolean isDecided);
  }

  WebhookQueue(LongSupplier ledgerTimeMs) {
    decidedPages = new DeadlineQueue(ledgerTimeMs);
  }

  void addNew(AwaitingPage page) {
    newPages.add(page);
  }

  void addRepeat(AwaitingPage page, long dueMs) {
    if (repeatedPages.add(page)) {
      repeats.add(new Repeat(page, dueMs));
    }
  }

  void addDecided(AwaitingPage page) {
    decidedPages.addPage(page);
  }

  /** Turns the new pages into a backlog, so that they delay no later one. */
  void demoteNewPages(long nowMs) {
    while (!newPages.isEmpty()) {
      addRepeat(newPages.remove(), nowMs);
    }
  }

  boolean hasNew() {
    return !newPages.isEmpty();
  }

  boolean hasBacklog(long nowMs) {
    return isRepeatDue(nowMs) || !decidedPages.isEmpty();
  }

  boolean isRepeatDue(long nowMs) {
    return !repeats.isEmpty() && repeats.element().dueMs <= nowMs;
  }

  void drainNew(Sink sink) {
    for (int count = 0; count < MAX_PAGES_PER_REQUEST && hasNew(); count++) {
      if (!sink.addPositions(newPages.element(), false)) {
        return;
      }
      newPages.remove();
    }
  }

  /** Decided proposals follow the due repeats, in at most one request per interval. */
  void drainBacklog(Sink sink, long nowMs) {
    boolean allowsDecided = nowMs >= nextDecidedMs;
    for (int count = 0; count < MAX_PAGES_PER_REQUEST && hasBacklog(nowMs); count++) {
      if (isRepeatDue(nowMs)) {
        Repeat repeat = repeats.remove();
        repeatedPages.remove(repeat.page);
        if (!sink.addPositions(repeat.page, false)) {
          addRepeat(repeat.page, repeat.dueMs);
          return;
        }
      } else if (allowsDecided) {
        nextDecidedMs = nowMs + DECIDED_INTERVAL_MS;
        if (!sink.addPositions(decidedPages.getFirstPage(), true)) {
          return;
        }
        decidedPages.removeFirstPage();
      } else {
        return;
      }
    }
  }
}
