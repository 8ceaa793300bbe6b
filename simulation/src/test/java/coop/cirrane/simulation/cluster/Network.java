package coop.cirrane.simulation.cluster;

import static com.google.common.base.Preconditions.checkState;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.simulation.invariant.RetainedMemory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/** Delivers messages between nodes. A link keeps order, as TCP does, unless it delays a message. */
public final class Network {
  /** Decides whether a message passes. */
  @FunctionalInterface
  public interface Filter {
    boolean allows(SimulatedNode sender, SimulatedNode receiver, Message message);
  }

  /**
   * Random faults of every link.
   *
   * @param delayProbability the probability of an extra delay of up to {@code maxDelayMs}, during
   *     which later messages overtake
   */
  public record Conditions(
      double lossProbability,
      double duplicateProbability,
      double delayProbability,
      int maxDelayMs) {
    public static final Conditions RELIABLE = new Conditions(0, 0, 0, 1);
  }

  /** One-way delays between the three regions. */
  private static final long[][] DELAYS_US = {
    {500, 15_000, 25_000}, {15_000, 500, 35_000}, {25_000, 35_000, 500}
  };

  private static final int JITTER_US = 1_000;

  private final EventQueue events;
  private final Trace trace;
  private final SplittableRandom random;
  private final boolean encodesMessages;
  private final Map<String, List<SimulatedNode>> nodesById = new HashMap<>();
  private final List<long[]> lastArrivalsUs = new ArrayList<>();
  private final Map<SimulatedNode, Integer> sendDelaysMs = new HashMap<>();
  private final Map<SimulatedNode, Integer> receiveDelaysMs = new HashMap<>();
  private final Set<SimulatedNode> closedNodes = new HashSet<>();
  private final Set<String> disconnectedIds = new HashSet<>();
  private Conditions conditions = Conditions.RELIABLE;
  private Filter filter = (_, _, _) -> true;

  Network(EventQueue events, Trace trace, SplittableRandom random, boolean encodesMessages) {
    this.events = events;
    this.trace = trace;
    this.random = random;
    this.encodesMessages = encodesMessages;
  }

  void addNode(SimulatedNode node) {
    nodesById.computeIfAbsent(node.getId(), _ -> new ArrayList<>()).add(node);
    lastArrivalsUs.add(new long[0]);
  }

  public void setConditions(Conditions conditions) {
    trace.log("network", conditions::toString);
    this.conditions = conditions;
  }

  /** Delays everything that {@code node} sends. */
  public void setSendDelayMs(SimulatedNode node, int delayMs) {
    sendDelaysMs.put(node, delayMs);
  }

  /** Delays everything that {@code node} receives. */
  public void setReceiveDelayMs(SimulatedNode node, int delayMs) {
    receiveDelaysMs.put(node, delayMs);
  }

  /** Replaces the current filter or partition. */
  public void setFilter(Filter filter) {
    this.filter = filter;
  }

  /** Cuts the links between {@code side} and the other nodes in both directions. */
  public void partition(Collection<SimulatedNode> side) {
    trace.log("network", () -> "isolates " + side);
    Set<SimulatedNode> members = new HashSet<>(side);
    setFilter((sender, receiver, _) -> members.contains(sender) == members.contains(receiver));
  }

  /** Drops what {@code side} sends to the other nodes, but not what it receives. */
  public void partitionOneWay(Collection<SimulatedNode> side) {
    trace.log("network", () -> "drops outgoing messages of " + side);
    Set<SimulatedNode> members = new HashSet<>(side);
    setFilter((sender, receiver, _) -> !members.contains(sender) || members.contains(receiver));
  }

  /**
   * Lets the peers know that a crashed node is down, until it runs again. A crash alone is as
   * silent as a power loss.
   */
  public void closeConnections(SimulatedNode node) {
    closedNodes.add(node);
  }

  /** Isolates {@code node} until {@link #heal}, as in a partition that its peers have noticed. */
  public void disconnectNode(SimulatedNode node) {
    partition(List.of(node));
    disconnectedIds.add(node.getId());
  }

  public boolean isConnected(String nodeId) {
    if (disconnectedIds.contains(nodeId)) {
      return false;
    }
    return closedNodes.isEmpty()
        || nodesById.getOrDefault(nodeId, List.of()).stream()
            .anyMatch(node -> node.isStarted() || !closedNodes.contains(node));
  }

  public void heal() {
    disconnectedIds.clear();
    setFilter((_, _, _) -> true);
    setConditions(Conditions.RELIABLE);
  }

  /** Sends one copy per peer ID; both nodes that share an ID receive it. */
  void send(
      SimulatedNode sender,
      List<String> peerIds,
      Message message,
      Processor processor,
      CostModel costs) {
    trace.log(
        sender,
        () ->
            "sends "
                + Trace.describe(message)
                + " to "
                + (peerIds.size() > 8 ? peerIds.size() + " nodes" : peerIds));
    int byteCount;
    Message delivered;
    if (message instanceof Message.BlockProposal proposal
        && proposal.block().block().getBodyByteCount() >= RetainedMemory.SHARED_BODY_BYTES) {
      // Copying and hashing the body would take most of a run's time.
      byteCount = proposal.block().block().getBodyByteCount();
      delivered = message;
    } else {
      byte[] bytes = message.encode();
      checkState(bytes.length <= Message.MAX_BYTE_COUNT, "message has %s bytes", bytes.length);
      byteCount = bytes.length;
      delivered = encodesMessages ? ByteReader.decode(bytes, Message::read) : message;
    }
    for (String peerId : peerIds) {
      processor.charge(costs.sendNs() + byteCount * costs.byteNs());
      sender.countSentBytes(byteCount);
      for (SimulatedNode receiver : nodesById.getOrDefault(peerId, List.of())) {
        if (peerId.equals(sender.getId())
            || !filter.allows(sender, receiver, message)
            || drawEvent(conditions.lossProbability())) {
          continue;
        }
        do {
          events.scheduleAt(
              drawArrivalUs(sender, receiver, processor.getTimeUs()),
              () -> receiver.receive(sender, delivered, byteCount));
        } while (drawEvent(conditions.duplicateProbability()));
      }
    }
  }

  private long drawArrivalUs(SimulatedNode sender, SimulatedNode receiver, long departureUs) {
    long arrivalUs =
        departureUs
            + DELAYS_US[sender.getRegionIndex()][receiver.getRegionIndex()]
            + sendDelaysMs.getOrDefault(sender, 0) * 1_000L
            + receiveDelaysMs.getOrDefault(receiver, 0) * 1_000L
            + random.nextInt(JITTER_US);
    if (drawEvent(conditions.delayProbability())) {
      return arrivalUs + random.nextLong(conditions.maxDelayMs() * 1_000L);
    }
    long[] arrivalsUs = lastArrivalsUs.get(sender.getIndex());
    if (arrivalsUs.length <= receiver.getIndex()) {
      arrivalsUs = Arrays.copyOf(arrivalsUs, lastArrivalsUs.size());
      lastArrivalsUs.set(sender.getIndex(), arrivalsUs);
    }
    arrivalsUs[receiver.getIndex()] = Math.max(arrivalsUs[receiver.getIndex()], arrivalUs);
    return arrivalsUs[receiver.getIndex()];
  }

  private boolean drawEvent(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }
}
