package coop.cirrane.node.health;

import coop.cirrane.consensus.host.ReplicaListener;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.Snapshot;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Tells every node in turn whether this one votes, and keeps what the others tell. A paused node
 * keeps its connections, and one with a broken signer or policy answers queries, so neither shows
 * otherwise. The reports are unverified and serve diagnostics only. One thread calls the methods
 * that change state, and any thread reads.
 */
public final class PeerHealth implements ReplicaListener {
  public static final int CHANNEL = 3;
  public static final long ROUND_INTERVAL_MS = 250;

  /** Each node gets a report within 20 s, and within 2 s of a change. */
  private static final int ROUNDS_PER_CYCLE = 80;

  private static final int ROUNDS_PER_CYCLE_AFTER_CHANGE = 8;

  /** Allows for one lost report. Counted in rounds, so that this node's own pause is no silence. */
  private static final int MAX_SILENT_ROUND_COUNT = 180;

  private record Report(VoterFault fault, long round) {}

  private final String nodeId;
  private final BiConsumer<List<String>, Encodable> send;
  private final Map<String, Report> reportsByNode = new ConcurrentHashMap<>();
  private volatile Epoch epoch;
  private volatile long round;
  private int nextNodeIndex;
  private int uninformedNodeCount;

  public PeerHealth(String nodeId, Epoch epoch, BiConsumer<List<String>, Encodable> send) {
    this.nodeId = nodeId;
    this.epoch = epoch;
    this.send = send;
  }

  @Override
  public void onEpochStarted(Epoch startedEpoch) {
    epoch = startedEpoch;
    reportsByNode.keySet().removeIf(peerId -> startedEpoch.snapshot().indexOf(peerId) < 0);
  }

  /** Reports {@code ownFault} to the next nodes. Call it every {@link #ROUND_INTERVAL_MS}. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // One thread writes.
  public void sendReports(VoterFault ownFault) {
    Snapshot snapshot = epoch.snapshot();
    int nodeCount = snapshot.nodeCount();
    Report previous = reportsByNode.put(nodeId, new Report(ownFault, ++round));
    if (previous == null || previous.fault() != ownFault) {
      uninformedNodeCount = nodeCount;
    }
    int count =
        Math.ceilDiv(
            nodeCount, uninformedNodeCount > 0 ? ROUNDS_PER_CYCLE_AFTER_CHANGE : ROUNDS_PER_CYCLE);
    uninformedNodeCount = Math.max(0, uninformedNodeCount - count);
    // Each node starts at its own index, so that nodes that start together pick different peers.
    int firstIndex = nextNodeIndex + snapshot.indexOf(nodeId) + 1;
    nextNodeIndex = (nextNodeIndex + count) % nodeCount;
    if (snapshot.indexOf(nodeId) >= 0) {
      send.accept(
          IntStream.range(firstIndex, firstIndex + count)
              .mapToObj(index -> snapshot.getNode(index % nodeCount).nodeId())
              .filter(peerId -> !peerId.equals(nodeId))
              .toList(),
          writer -> writer.writeByte(ownFault.ordinal()));
    }
  }

  public void onFrame(String peerId, byte[] payload) {
    VoterFault[] faults = VoterFault.values();
    VoterFault fault = ByteReader.decode(payload, reader -> faults[reader.readTag(faults.length)]);
    if (epoch.snapshot().indexOf(peerId) >= 0) {
      reportsByNode.put(peerId, new Report(fault, round));
    }
  }

  public void onPeerDisconnected(String peerId) {
    reportsByNode.remove(peerId);
  }

  /** Returns a node's latest report, or nothing if it is disconnected or silent. */
  public Optional<VoterFault> findFault(String peerId) {
    return Optional.ofNullable(reportsByNode.get(peerId))
        .filter(report -> round - report.round() <= MAX_SILENT_ROUND_COUNT)
        .map(Report::fault);
  }

  private long sumWeight(Predicate<VoterFault> isCounted) {
    return epoch.snapshot().nodes().stream()
        .filter(node -> findFault(node.nodeId()).filter(isCounted).isPresent())
        .mapToLong(NodeInfo::weight)
        .sum();
  }

  private long getHighestRequiredWeight() {
    Epoch current = epoch;
    return current.types().stream().mapToLong(current::getRequiredWeight).max().orElseThrow();
  }

  public void registerMetrics(MeterRegistry registry) {
    Gauge.builder("cirrane.reachable.weight", () -> sumWeight(_ -> true))
        .description("The weight of the connected nodes heard from in 45 s, this one included")
        .register(registry);
    Gauge.builder("cirrane.voting.weight", () -> sumWeight(VoterFault::allowsBlockVotes))
        .description("The reachable weight that votes on blocks")
        .register(registry);
    Gauge.builder("cirrane.ballot.weight", () -> sumWeight(fault -> fault == VoterFault.NONE))
        .description("The voting weight whose policy and webhook work")
        .register(registry);
    Gauge.builder("cirrane.highest.required.weight", this::getHighestRequiredWeight)
        .description("The weight that the type with the highest threshold needs")
        .register(registry);
  }
}
