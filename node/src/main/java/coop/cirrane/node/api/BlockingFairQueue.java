package coop.cirrane.node.api;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.consensus.collect.FairQueue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A thread-safe {@link FairQueue} whose consumer waits for items. */
final class BlockingFairQueue<K, T> {
  private final FairQueue<K, T> queue = new FairQueue<>(ArrayDeque::new);
  private final int turnSize;
  private boolean isClosed;

  BlockingFairQueue(int turnSize) {
    this.turnSize = turnSize;
  }

  /** Returns false after {@link #close}. */
  @CanIgnoreReturnValue
  synchronized boolean add(K flow, T item) {
    if (!isClosed) {
      queue.add(flow, item);
      notifyAll();
    }
    return !isClosed;
  }

  /** Refuses further items, and returns the remaining ones. */
  synchronized List<T> close() {
    isClosed = true;
    List<T> remaining = new ArrayList<>();
    while (!queue.isEmpty()) {
      remaining.addAll(queue.removeTurn(turnSize));
    }
    return remaining;
  }

  synchronized Optional<T> findOldest(K flow) {
    return queue.findOldest(flow);
  }

  /** Blocks until there is an item, and returns whole turns until they hold {@code targetCount}. */
  synchronized List<List<T>> takeTurns(int targetCount) throws InterruptedException {
    while (queue.isEmpty()) {
      wait();
    }
    List<List<T>> turns = new ArrayList<>();
    for (int count = 0; count < targetCount && !queue.isEmpty(); ) {
      List<T> turn = queue.removeTurn(turnSize);
      turns.add(turn);
      count += turn.size();
    }
    return turns;
  }
}
