package coop.cirrane.node.policy;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.Set;

/**
 * The pages with positions to send to the webhook, in three classes: new pages, open proposals of a
 * backlog or a repeat, and decided proposals.
 */
final class WebhookQueue {
  private static final int MAX_PAGES_PER_REQUEST = 256;

  private final Deque<AwaitingPage> newPages = new ArrayDeque<>();
  private final Queue<Repeat> repeats =
      new PriorityQueue<>(Comparator.comparingLong(Repeat::dueMs));
  private final Set<AwaitingPage> repeatedPages = new HashSet<>();
  private final SequencedSet<AwaitingPage> decidedPages = new LinkedHashSet<>();

  private record Repeat(AwaitingPage page, long dueMs) {}

  /** Adds a page's open or decided positions to a request. */
  @FunctionalInterface
  interface Sink {
    /** Returns false if the request is full before the end of the page. */
    boolean addPositions(AwaitingPage page, boolean isDecided);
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
    decidedPages.add(page);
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

  void drainBacklog(Sink sink, long nowMs) {
    for (int count = 0; count < MAX_PAGES_PER_REQUEST && hasBacklog(nowMs); count++) {
      if (isRepeatDue(nowMs)) {
        Repeat repeat = repeats.remove();
        repeatedPages.remove(repeat.page);
        if (!sink.addPositions(repeat.page, false)) {
          addRepeat(repeat.page, repeat.dueMs);
          return;
        }
      } else if (sink.addPositions(decidedPages.getFirst(), true)) {
        decidedPages.removeFirst();
      } else {
        return;
      }
    }
  }
}
