package coop.cirrane.node.api;

import coop.cirrane.consensus.collect.FairQueue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A thread-safe {@link FairQueue} whose consumer waits for items. */
final class BlockingFairQueue<K, T> {
  private final FairQueue<K, T> queue = new FairQueue<>(ArrayDeque::new);
  private final int turnSize;

  BlockingFairQueue(int turnSize) {
    this.turnSize = turnSize;
  }

  synchronized void add(K flow, T item) {
    queue.add(flow, item);
    notifyAll();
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
