package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.simulation.cluster.ClusterOptions;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Most nodes are down, with 32% of the weight. */
class LightNodesDownTest extends ClusterTest {
  private static final int NODE_COUNT = 300;
  private static final int PROPOSAL_COUNT = 40;

  @ParameterizedTest(name = "seed {0}, {1} running nodes")
  @CsvSource({"1, 8", "2, 8", "3, 20"})
  void noStepWaitsForADisconnectedCollectorOrRelay(long seed, int runningCount) {
    // In simulated time, a decision takes less than one timeout on average.
    long meanLatencyMs = measureMeanLatencyMs(seed, runningCount, /* closesConnections= */ true);
    assertTrue(meanLatencyMs < 400, meanLatencyMs + " ms");
  }

  @ParameterizedTest(name = "seed {0}, {1} running nodes")
  @CsvSource({"1, 8", "2, 8", "3, 20"})
  void noStepWaitsForASilentCollectorOrRelay(long seed, int runningCount) {
    long meanLatencyMs = measureMeanLatencyMs(seed, runningCount, /* closesConnections= */ false);
    assertTrue(meanLatencyMs < 400, meanLatencyMs + " ms");
  }

  /** Only a commit quorum of at most 32 nodes bypasses the collectors and relays. */
  @Test
  @Tag("known-issue")
  void knownIssueALargerQuorumWaitsForSilentCollectorsAndRelays() {
    long meanLatencyMs = measureMeanLatencyMs(1, 40, /* closesConnections= */ false);
    assertTrue(meanLatencyMs >= 400, "once this is fixed, expect less: " + meanLatencyMs + " ms");
  }

  private long measureMeanLatencyMs(long seed, int runningCount, boolean closesConnections) {
    List<Integer> weights =
        IntStream.range(0, NODE_COUNT)
            .mapToObj(
                index ->
                    index < runningCount
                        ? 68_000 / runningCount
                        : 32_000 / (NODE_COUNT - runningCount))
            .toList();
    start(new ClusterOptions(seed, weights));
    for (SimulatedNode node : cluster.getNodes().subList(runningCount, NODE_COUNT)) {
      node.crash();
      if (closesConnections) {
        cluster.getNetwork().closeConnections(node);
      }
    }

    long startMs = cluster.getWallTimeMs();
    for (int index = 0; index < PROPOSAL_COUNT; index++) {
      assertProposalPasses();
      advanceSeconds(1);
    }
    return (cluster.getWallTimeMs() - startMs) / PROPOSAL_COUNT - 1_000;
  }
}
