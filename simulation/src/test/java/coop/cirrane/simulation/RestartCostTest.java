package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.simulation.cluster.SimulatedNode;
import coop.cirrane.simulation.scenario.Configs;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** All nodes of a large ledger restart, but for one, so the others await the stall timeout. */
class RestartCostTest extends ClusterTest {
  private static final int NODE_COUNT = 70;

  private final Multiset<SimulatedNode> querySenders = HashMultiset.create();
  private List<SimulatedNode> restartedNodes;

  @BeforeEach
  void restartNodes() {
    start(createOptions(1, NODE_COUNT).setConfig(Configs.create(true)));
    for (int count = 0; count < 5; count++) {
      client.submit(ProposalType.DISPATCH_RULE, LIFETIME);
      cluster.advanceTime(Duration.ofMillis(200));
    }
    advanceSeconds(1);
    cluster.getNodes().forEach(SimulatedNode::crash);
    restartedNodes = cluster.getNodes().subList(1, NODE_COUNT);
    restartedNodes.forEach(SimulatedNode::start);
  }

  @Test
  void answeringTheQueriesNeedsNoSignatureCheckPerPeer() {
    advanceSeconds(2);

    for (SimulatedNode node : restartedNodes) {
      long checkCount = node.getProcess().getSignatureCheckCount();
      assertTrue(checkCount < NODE_COUNT / 2, node + " checked " + checkCount + " signatures");
    }
  }

  @Test
  void aRoundAsksOnlyAPartOfTheNodesThatHaveAnswered() {
    advanceSeconds(1);
    cluster
        .getNetwork()
        .setFilter(
            (sender, _, message) ->
                !(message instanceof Message.RecoveryQuery) || querySenders.add(sender));

    cluster.advanceTime(Duration.ofMillis(4 * Tuning.RECOVERY_ROUND_MS));

    for (SimulatedNode node : restartedNodes) {
      int queryCount = querySenders.count(node);
      assertTrue(
          queryCount > 0 && queryCount < 2 * NODE_COUNT + 8,
          node + " sent " + queryCount + " queries");
    }
    cluster.runUntil(
        "the nodes vote again",
        TIMEOUT,
        () -> restartedNodes.stream().allMatch(SimulatedNode::isReady));
  }
}
