package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.protocol.Inputs;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.range.Fence;
import coop.cirrane.simulation.byzantine.Adversary;
import coop.cirrane.simulation.cluster.ClusterOptions;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Any node can keep the fences of another one, and submit them again. */
class FenceReplayTest extends ClusterTest {
  @Test
  void oldFencesCauseNoBlockAndDoNotUseUpTheirSignersBudget() {
    start(new ClusterOptions(1, List.of(1, 9, 30, 20, 20, 20)).setBehavior(0, SCRIPTED));
    assertProposalPasses();
    SimulatedNode node = cluster.getNode(1);
    Set<Fence> fences = new LinkedHashSet<>();
    cluster
        .getNetwork()
        .setFilter(
            (sender, _, message) -> {
              if (sender.equals(node) && message instanceof Message.InputSubmission submission) {
                fences.addAll(submission.inputs().fences());
                return false;
              }
              return !(sender.equals(node) && message instanceof Message.InputEscalation);
            });
    for (int count = 0; count < 70; count++) {
      node.wipeDisk();
      node.start();
      advanceSeconds(2);
    }
    cluster.getNetwork().heal();
    cluster.runUntilReady(TIMEOUT);
    advanceSeconds(5);
    assertTrue(fences.size() > 2 * 32, "fences: " + fences.size());

    long height = getCommittedHeight();
    Adversary adversary = new Adversary(cluster.getNode(0).getProcess());
    for (Fence fence : fences) {
      adversary
          .process()
          .transmit(adversary.getPeerIds(), new Message.InputSubmission(0, Inputs.ofFence(fence)));
      advanceSeconds(1);
    }
    assertEquals(height, getCommittedHeight());

    node.wipeDisk();
    node.start();
    cluster.runUntilReady(Duration.ofSeconds(3));
  }
}
