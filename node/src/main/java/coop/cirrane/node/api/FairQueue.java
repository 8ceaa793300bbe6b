package coop.cirrane.node.api;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A queue in which flows take turns, so that a flow that floods delays only its own items.
 * Thread-safe.
 */
final class FairQueue<K, T> {
  private final LinkedHashMap<K, Deque<T>> itemsByFlow = new LinkedHashMap<>();
  private final int turnSize;

  FairQueue(int turnSize) {
    this.turnSize = turnSize;
  }

  synchronized void add(K flow, T item) {
    itemsByFlow.computeIfAbsent(flow, _ -> new ArrayDeque<>()).add(item);
    notifyAll();
  }

  synchronized Optional<T> findOldest(K flow) {
    return Optional.ofNullable(itemsByFlow.get(flow)).map(Deque::getFirst);
  }

  /** Blocks until there is an item, and returns whole turns until they hold {@code targetCount}. */
  synchronized List<List<T>> takeTurns(int targetCount) throws InterruptedException {
    while (itemsByFlow.isEmpty()) {
      wait();
    }
    List<List<T>> turns = new ArrayList<>();
    for (int count = 0; count < targetCount && !itemsByFlow.isEmpty(); ) {
      Map.Entry<K, Deque<T>> flow = itemsByFlow.pollFirstEntry();
      List<T> turn = new ArrayList<>();
      while (turn.size() < turnSize && !flow.getValue().isEmpty()) {
        turn.add(flow.getValue().removeFirst());
      }
      if (!flow.getValue().isEmpty()) {
        itemsByFlow.put(flow.getKey(), flow.getValue());
      }
      turns.add(turn);
      count += turn.size();
    }
    return turns;
  }
}
