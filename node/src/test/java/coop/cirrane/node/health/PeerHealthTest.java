package coop.cirrane.node.health;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import coop.cirrane.core.codec.DecodingException;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.ledger.TestNetwork;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PeerHealthTest {
  private static final int NODE_COUNT = 100;

  private final Epoch epoch =
      Epoch.createFirst(
          TestNetwork.createModelled(IntStream.generate(() -> 10).limit(NODE_COUNT).toArray())
              .genesis());
  private final Map<String, PeerHealth> nodesById = new HashMap<>();
  private final MeterRegistry registry = new SimpleMeterRegistry();

  PeerHealthTest() {
    for (NodeInfo node : epoch.snapshot().nodes()) {
      nodesById.put(
          node.nodeId(),
          new PeerHealth(
              node.nodeId(),
              epoch,
              (peerIds, report) ->
                  peerIds.forEach(
                      id -> nodesById.get(id).onFrame(node.nodeId(), report.encode()))));
    }
    getNode(0).registerMetrics(registry);
  }

  private PeerHealth getNode(int index) {
    return nodesById.get(epoch.snapshot().getNode(index).nodeId());
  }

  private void runRounds(long durationMs, int runningCount, IntFunction<VoterFault> getFault) {
    for (long timeMs = 0; timeMs < durationMs; timeMs += PeerHealth.ROUND_INTERVAL_MS) {
      for (int index = 0; index < runningCount; index++) {
        getNode(index).sendReports(getFault.apply(index));
      }
    }
  }

  private List<Long> readWeights() {
    return Stream.of("reachable", "voting", "ballot")
        .map(name -> (long) registry.get("cirrane." + name + ".weight").gauge().value())
        .toList();
  }

  @Test
  void pausedNodesLeaveTheWeightsAlthoughTheyStayConnected() {
    runRounds(60_000, NODE_COUNT, _ -> VoterFault.NONE);
    assertEquals(List.of(1_000L, 1_000L, 1_000L), readWeights());
    runRounds(46_000, 59, _ -> VoterFault.NONE);
    assertEquals(List.of(590L, 590L, 590L), readWeights());
  }

  @Test
  void aFaultShowsWithinTwoSeconds() {
    runRounds(5_000, NODE_COUNT, _ -> VoterFault.NONE);
    runRounds(
        2_000,
        NODE_COUNT,
        index ->
            switch (index % 10) {
              case 1 -> VoterFault.SIGNER_UNREACHABLE;
              case 2, 3 -> VoterFault.WEBHOOK_DOWN;
              default -> VoterFault.NONE;
            });
    assertEquals(List.of(1_000L, 900L, 700L), readWeights());
  }

  @Test
  void refusesMalformedReportsAndIgnoresGuests() {
    String peerId = epoch.snapshot().getNode(1).nodeId();
    for (byte[] payload : List.of(new byte[0], new byte[] {6}, new byte[] {-1}, new byte[2])) {
      assertThrows(DecodingException.class, () -> getNode(0).onFrame(peerId, payload));
    }
    getNode(0).onFrame("guest", new byte[1]);
    assertEquals(Optional.empty(), getNode(0).findFault("guest"));
  }
}
