package coop.cirrane.consensus.collect;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Start-time fair queueing. Flows with waiting items are served in proportion to their weights, and
 * a flow that was idle is served before every flow that is ahead of its proportion. The cost of an
 * item is charged after its removal, when it is known.
 */
public final class WeightedFairQueue<K, T> {
  private static final class Flow<T> {
    final Deque<T> items = new ArrayDeque<>();

    /** The virtual time at which the next item may start. */
    double startTime;
  }

  private final int maxItemsPerFlow;
  private final int maxFlowCount;
  private final Map<K, Flow<T>> flows = new LinkedHashMap<>();
  private double virtualTime;

  public WeightedFairQueue(int maxItemsPerFlow, int maxFlowCount) {
    this.maxItemsPerFlow = maxItemsPerFlow;
    this.maxFlowCount = maxFlowCount;
  }

  /** Returns false if the flow has {@code maxItemsPerFlow} items, or is one flow too many. */
  public boolean add(K key, T item) {
    if (flows.size() >= maxFlowCount && !flows.containsKey(key)) {
      flows.values().removeIf(flow -> flow.items.isEmpty());
      if (flows.size() >= maxFlowCount) {
        return false;
      }
    }
    Flow<T> flow = flows.computeIfAbsent(key, _ -> new Flow<>());
    flow.startTime = Math.max(flow.startTime, virtualTime);
    return flow.items.size() < maxItemsPerFlow && flow.items.add(item);
  }

  public boolean isEmpty() {
    return flows.values().stream().allMatch(flow -> flow.items.isEmpty());
  }

  /** Removes the oldest item of the flow that is furthest behind, among those that are ready. */
  public Optional<T> removeNext(Predicate<T> isReady) {
    Flow<T> next = null;
    for (Flow<T> flow : flows.values()) {
      if (!flow.items.isEmpty()
          && (next == null || flow.startTime < next.startTime)
          && isReady.test(flow.items.getFirst())) {
        next = flow;
      }
    }
    if (next == null) {
      return Optional.empty();
    }
    virtualTime = Math.max(virtualTime, next.startTime);
    return Optional.of(next.items.removeFirst());
  }

  /** Charges the flow for an item that {@link #removeNext} returned. */
  public void charge(K key, long cost, long weight) {
    Flow<T> flow = flows.get(key);
    if (flow != null) {
      flow.startTime += (double) cost / weight;
    }
  }
}
