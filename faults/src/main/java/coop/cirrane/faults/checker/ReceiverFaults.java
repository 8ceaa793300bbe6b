package coop.cirrane.faults.checker;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.faults.history.Event;
import coop.cirrane.faults.history.History;
import java.time.Duration;
import java.util.List;

/** Computes for how long the recorded faults of its receiving nodes kept a proposal closed. */
final class ReceiverFaults {
  /** The time in which a client must leave a faulty node. See journal/blocked-receiver.md. */
  private static final long MAX_FAILOVER_NS = Duration.ofSeconds(7).toNanos();

  /** A fault that starts this soon after a delivery can precede the node's forwarding. */
  private static final long FORWARDING_NS = Duration.ofMillis(500).toNanos();

  private record Fault(long startNs, long endNs) {}

  private final ListMultimap<String, Fault> faultsByNodeId = ArrayListMultimap.create();
  private final ListMultimap<Digest, Event.Delivery> deliveriesById = ArrayListMultimap.create();

  ReceiverFaults(History history) {
    for (Event event : history.events()) {
      switch (event) {
        case Event.Outage(long startNs, long endNs, String nodeId) ->
            faultsByNodeId.put(nodeId, new Fault(startNs, endNs));
        case Event.Isolation(long startNs, long endNs, String nodeId) ->
            faultsByNodeId.put(nodeId, new Fault(startNs, endNs));
        case Event.Delivery delivery -> deliveriesById.put(delivery.proposalId(), delivery);
        default -> {}
      }
    }
  }

  /**
   * Returns the time from the first delivery until a node without a fault held the proposal.
   * Returns 0 if that exceeds {@link #MAX_FAILOVER_NS}, since a late failover excuses nothing.
   */
  long computeExcusedDelayNs(Digest proposalId) {
    List<Event.Delivery> deliveries = deliveriesById.get(proposalId);
    long delayNs =
        deliveries.stream().mapToLong(this::computeFaultEndNs).min().orElse(0)
            - deliveries.stream().mapToLong(Event.Delivery::timeNs).min().orElse(0);
    return delayNs <= MAX_FAILOVER_NS ? delayNs : 0;
  }

  /** Returns the time of {@code delivery} if its node had no fault then. */
  private long computeFaultEndNs(Event.Delivery delivery) {
    return faultsByNodeId.get(delivery.nodeId()).stream()
        .filter(fault -> fault.startNs <= delivery.timeNs() + FORWARDING_NS)
        .mapToLong(Fault::endNs)
        .reduce(delivery.timeNs(), Math::max);
  }
}
