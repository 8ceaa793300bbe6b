package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.read.BarrierResult;
import coop.cirrane.simulation.cluster.ClusterOptions;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class BarrierLoadTest extends ClusterTest {
  private static final int NODE_COUNT = 100;
  private static final int READ_COUNT = 500;

  /** For 10 s at 500 queries a second, each with its clock query and framing. */
  private static final int MAX_SENT_BYTES = 10 * 500 * 150;

  @Test
  void readsWithoutAQuorumSendABoundedRateOfQueries() {
    start(new ClusterOptions(1, Collections.nCopies(NODE_COUNT, 1)));
    List<SimulatedNode> pausedNodes = cluster.getNodes().subList(0, NODE_COUNT / 2);
    pausedNodes.forEach(SimulatedNode::pause);
    SimulatedNode reader = cluster.getNode(NODE_COUNT - 1);
    long startByteCount = reader.getSentByteCount();
    List<BarrierResult> results = new ArrayList<>();
    for (int count = 0; count < READ_COUNT; count++) {
      reader.startBarrier(results::add);
      cluster.advanceTime(Duration.ofMillis(20));
    }
    advanceSeconds(3);

    long byteCount = reader.getSentByteCount() - startByteCount;
    assertTrue(byteCount < MAX_SENT_BYTES, "sent " + byteCount + " bytes");
    assertEquals(READ_COUNT, results.size());
    for (BarrierResult result : results) {
      assertFalse(result.isComplete());
      assertEquals(NODE_COUNT / 2, result.reachability().getWeight());
    }
    pausedNodes.forEach(SimulatedNode::start);
    advanceSeconds(3);
    assertTrue(runBarrier(reader).isComplete());
  }
}
