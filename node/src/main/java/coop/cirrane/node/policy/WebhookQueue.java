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
 * The batches with positions to send to the webhook, in three classes: new batches, open proposals
 * of a backlog or a repeat, and decided proposals.
 */
final class WebhookQueue {
  private static final int MAX_BATCHES_PER_REQUEST = 256;

  private final Deque<AwaitingBatch> newBatches = new ArrayDeque<>();
  private final Queue<Repeat> repeats =
      new PriorityQueue<>(Comparator.comparingLong(Repeat::dueMs));
  private final Set<AwaitingBatch> repeatedBatches = new HashSet<>();
  private final SequencedSet<AwaitingBatch> decidedBatches = new LinkedHashSet<>();

  private record Repeat(AwaitingBatch batch, long dueMs) {}

  /** Adds a batch's open or decided positions to a request. */
  @FunctionalInterface
  interface Sink {
    /** Returns false if the request is full before the end of the batch. */
    boolean addPositions(AwaitingBatch batch, boolean isDecided);
  }

  void addNew(AwaitingBatch batch) {
    newBatches.add(batch);
  }

  void addRepeat(AwaitingBatch batch, long dueMs) {
    if (repeatedBatches.add(batch)) {
      repeats.add(new Repeat(batch, dueMs));
    }
  }

  void addDecided(AwaitingBatch batch) {
    decidedBatches.add(batch);
  }

  /** Turns the new batches into a backlog, so that they delay no later one. */
  void demoteNewBatches(long nowMs) {
    while (!newBatches.isEmpty()) {
      addRepeat(newBatches.remove(), nowMs);
    }
  }

  boolean hasNew() {
    return !newBatches.isEmpty();
  }

  boolean hasBacklog(long nowMs) {
    return isRepeatDue(nowMs) || !decidedBatches.isEmpty();
  }

  boolean isRepeatDue(long nowMs) {
    return !repeats.isEmpty() && repeats.element().dueMs <= nowMs;
  }

  void drainNew(Sink sink) {
    for (int count = 0; count < MAX_BATCHES_PER_REQUEST && hasNew(); count++) {
      if (!sink.addPositions(newBatches.element(), false)) {
        return;
      }
      newBatches.remove();
    }
  }

  void drainBacklog(Sink sink, long nowMs) {
    for (int count = 0; count < MAX_BATCHES_PER_REQUEST && hasBacklog(nowMs); count++) {
      if (isRepeatDue(nowMs)) {
        Repeat repeat = repeats.remove();
        repeatedBatches.remove(repeat.batch);
        if (!sink.addPositions(repeat.batch, false)) {
          addRepeat(repeat.batch, repeat.dueMs);
          return;
        }
      } else if (sink.addPositions(decidedBatches.getFirst(), true)) {
        decidedBatches.removeFirst();
      } else {
        return;
      }
    }
  }
}
