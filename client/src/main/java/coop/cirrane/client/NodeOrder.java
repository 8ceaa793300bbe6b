package coop.cirrane.client;

import java.net.URI;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The order in which a client asks its nodes: the caller's, with the nodes that have recently
 * failed at the end. No answer moves a node forward. Confined to one event loop.
 */
final class NodeOrder {
  private static final long DEMOTION_NS = 60_000_000_000L;
  private static final long UNAVAILABILITY_NS = 10_000_000_000L;

  private final List<URI> nodes;
  private final Map<URI, Long> failureTimesNs = new HashMap<>();
  private final Map<URI, Long> missedPollTimesNs = new HashMap<>();

  NodeOrder(List<URI> nodes) {
    this.nodes = nodes;
  }

  /** Returns the nodes in the caller's order. */
  List<URI> getNodes() {
    return nodes;
  }

  List<URI> listNodes() {
    long nowNs = System.nanoTime();
    failureTimesNs.values().removeIf(timeNs -> nowNs - timeNs > DEMOTION_NS);
    return nodes.stream()
        .sorted(
            Comparator.comparingLong(
                node -> failureTimesNs.getOrDefault(node, nowNs - DEMOTION_NS) - nowNs))
        .toList();
  }

  void recordFailure(URI node) {
    failureTimesNs.put(node, System.nanoTime());
  }

  void recordMissedPoll(URI node) {
    missedPollTimesNs.put(node, System.nanoTime());
  }

  void recordAnsweredPoll(URI node) {
    missedPollTimesNs.remove(node);
  }

  boolean hasRecentlyMissedPoll(URI node) {
    Long timeNs = missedPollTimesNs.get(node);
    return timeNs != null && System.nanoTime() - timeNs < UNAVAILABILITY_NS;
  }
}
