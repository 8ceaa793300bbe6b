package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.block.Rejoin;
import coop.cirrane.simulation.byzantine.Adversary;
import coop.cirrane.simulation.cluster.ClusterOptions;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Any node can keep the rejoin records of another one, and submit them again. */
class RejoinReplayTest extends ClusterTest {
  @Test
  void oldRecordsCauseNoBlockAndDoNotUseUpTheirSignersBudget() {
    start(new ClusterOptions(1, List.of(1, 9, 30, 20, 20, 20)).setBehavior(0, SCRIPTED));
    assertProposalPasses();
    SimulatedNode node = cluster.getNode(1);
    Set<Rejoin> records = new LinkedHashSet<>();
    cluster
        .getNetwork()
        .setFilter(
            (sender, _, message) -> {
              if (sender.equals(node) && message instanceof Message.Submission submission) {
                records.addAll(submission.items().rejoins());
                return false;
              }
              return !(sender.equals(node) && message instanceof Message.Escalation);
            });
    node.wipeDisk();
    node.start();
    advanceSeconds(3 * Tuning.REJOIN_BURST_COUNT);
    cluster.getNetwork().heal();
    cluster.runUntilReady(TIMEOUT);
    advanceSeconds(5);
    assertTrue(records.size() > 2 * Tuning.REJOIN_BURST_COUNT, "records: " + records.size());

    long height = getCommittedHeight();
    Adversary adversary = new Adversary(cluster.getNode(0).getProcess());
    for (Rejoin record : records) {
      adversary
          .process()
          .transmit(
              adversary.getPeerIds(),
              new Message.Submission(
                  0, BlockBody.ofOtherInputs(List.of(), List.of(), List.of(record))));
      advanceSeconds(1);
    }
    assertEquals(height, getCommittedHeight());

    node.wipeDisk();
    node.start();
    cluster.runUntilReady(Duration.ofSeconds(3));
  }
}
