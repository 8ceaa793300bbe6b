package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.simulation.cluster.ClusterOptions;
import coop.cirrane.simulation.cluster.SimulatedNode;
import coop.cirrane.simulation.invariant.Invariants;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Half of the weight runs twice, so that each side of a partition commits its own chain. */
class DeepForkTest extends ClusterTest {
  @ParameterizedTest(name = "seed={0}, {1} and {2} proposals, changesEpoch={3}")
  @CsvSource({
    "1, 1, 1, false",
    "2, 1, 40, false",
    "3, 40, 1, false",
    "4, 20, 20, false",
    "5, 5, 5, true",
    "7, 20, 1, true"
  })
  void anHonestNodeHaltsAfterThePartitionHeals(
      long seed, int firstCount, int secondCount, boolean changesEpoch) {
    start(
        new ClusterOptions(seed, List.of(30, 30, 20, 20))
            .setBehavior(0, SCRIPTED)
            .setBehavior(1, SCRIPTED));
    cluster.getInvariants().disable();
    List<SimulatedNode> secondSide = new ArrayList<>(cluster.getNodes(3));
    for (SimulatedNode original : cluster.getNodes(0, 1)) {
      SimulatedNode twin = cluster.addNode(original.getId(), original.getKeys(), SCRIPTED);
      twin.rollBackDisk(original.getDisk());
      twin.start();
      secondSide.add(twin);
    }
    cluster.getNetwork().partition(secondSide);
    advanceSeconds(5);
    submitProposals(cluster.getNode(2), firstCount);
    submitProposals(cluster.getNode(3), secondCount);
    if (changesEpoch) {
      submit(
          cluster.getNode(2),
          client.createProposal(
              ProposalType.WEIGHT_CHANGE, cluster.getNode(2).getId(), "21", LIFETIME));
    }
    advanceSeconds(5);
    assertEquals(changesEpoch ? 1 : 0, cluster.getNode(2).getStatus().epoch());
    assertTrue(cluster.getNode(2).getHeadHeight() > 0 && cluster.getNode(3).getHeadHeight() > 0);

    cluster.getNodes().stream().filter(node -> !node.isHonest()).forEach(SimulatedNode::crash);
    cluster.getNetwork().heal();
    cluster.runUntil(
        "an honest node halts", TIMEOUT, () -> !cluster.getInvariants().getForks().isEmpty());
    for (Invariants.Fork fork : cluster.getInvariants().getForks()) {
      assertNotEquals(fork.first(), fork.second());
      assertTrue(
          fork.first().verify(cluster.getScheme(), fork.epoch())
              && fork.second().verify(cluster.getScheme(), fork.epoch()));
    }
  }

  private void submitProposals(SimulatedNode node, int count) {
    for (int index = 0; index < count; index++) {
      submit(node, client.createProposal(ProposalType.DISPATCH_RULE, "key", "1", LIFETIME));
      cluster.advanceTime(Duration.ofMillis(200));
    }
  }

  private static void submit(SimulatedNode node, SignedProposal proposal) {
    node.execute(replica -> assertEquals(Optional.empty(), replica.submitProposal(proposal)));
  }
}
