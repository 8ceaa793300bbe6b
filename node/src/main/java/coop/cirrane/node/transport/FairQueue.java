package coop.cirrane.node.transport;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.Stream;

/**
 * Weighted fair queueing by earliest eligible deadline. Half of the service is divided equally
 * among the waiting flows and half by their weights, so neither many light flows nor one heavy flow
 * can take all of it. Virtual time is the sum of the costs that were served.
 */
final class FairQueue<T> {
  /** The state of one owner in one queue. */
  static final class Flow<T> {
    private final T owner;
    private boolean isQueued;
    private int weight;
    private long lastCost;
    private double removalTime;
    private double eligibleTime;
    private double deadline;

    Flow(T owner) {
      this.owner = owner;
    }
  }

  /** The flows that may have used more than their share. */
  private final Queue<Flow<T>> pendingFlows =
      new PriorityQueue<>(Comparator.comparingDouble(flow -> flow.eligibleTime));

  private final Queue<Flow<T>> eligibleFlows =
      new PriorityQueue<>(Comparator.comparingDouble(flow -> flow.deadline));
  private int flowCount;
  private long totalWeight;
  private double virtualTime;

  /** Ignores a {@code flow} that is queued. A {@code weight} of 0 counts as 1. */
  void add(Flow<T> flow, int weight) {
    if (flow.isQueued) {
      return;
    }
    flow.isQueued = true;
    flow.weight = Math.max(1, weight);
    flowCount++;
    totalWeight += flow.weight;
    if (flow.removalTime < virtualTime) {
      flow.eligibleTime = Math.max(flow.eligibleTime, virtualTime); // Idle time earns no credit.
    }
    flow.deadline = flow.eligibleTime + flow.lastCost / getShare(flow);
    pendingFlows.add(flow);
  }

  /** Returns the owner of the next flow, which stays queued until {@link #remove}. */
  T selectNext() {
    if (eligibleFlows.isEmpty()) {
      virtualTime = Math.max(virtualTime, pendingFlows.element().eligibleTime);
    }
    while (!pendingFlows.isEmpty() && pendingFlows.element().eligibleTime <= virtualTime) {
      eligibleFlows.add(pendingFlows.remove());
    }
    return eligibleFlows.element().owner;
  }

  /**
   * Removes {@code flow} if it is queued, and delays its next turn in proportion to {@code cost}.
   */
  void remove(Flow<T> flow, long cost) {
    if (eligibleFlows.remove(flow) || pendingFlows.remove(flow)) {
      virtualTime += (double) cost;
      flow.lastCost = cost;
      flow.removalTime = virtualTime;
      flow.eligibleTime += cost / getShare(flow);
      flow.isQueued = false;
      flowCount--;
      totalWeight -= flow.weight;
    }
  }

  private double getShare(Flow<T> flow) {
    return (1.0 / flowCount + (double) flow.weight / totalWeight) / 2;
  }

  boolean isEmpty() {
    return flowCount == 0;
  }

  Stream<T> stream() {
    return Stream.concat(eligibleFlows.stream(), pendingFlows.stream()).map(flow -> flow.owner);
  }
}
