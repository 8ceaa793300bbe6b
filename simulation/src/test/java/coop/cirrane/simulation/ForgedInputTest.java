package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.simulation.byzantine.InvalidSigner;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.ClusterOptions;
import coop.cirrane.simulation.cluster.NodeProcess;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faulty nodes send invalid signatures to a leader under load. */
class ForgedInputTest extends ClusterTest {
  private static final String INVALID_BLOCK_EVENT = "its body holds an invalid signature";

  @ParameterizedTest(name = "forgesProposals={0}")
  @ValueSource(booleans = {false, true})
  void forgedInputsUnderLoadCostNoWindow(boolean forgesProposals) {
    boolean[] isArmed = {false};
    Behavior forger =
        new Behavior() {
          @Override
          public void send(NodeProcess process, List<String> peerIds, Message message) {
            boolean isForged =
                isArmed[0]
                    && (forgesProposals
                        ? message instanceof Message.InputSubmission
                        : message instanceof Message.Records);
            (isForged ? new InvalidSigner() : HONEST).send(process, peerIds, message);
          }
        };
    List<String> events = new ArrayList<>();
    start(
        new ClusterOptions(1, List.of(1, 1, 100, 100, 100, 100))
            .setBehavior(0, forger)
            .setBehavior(1, forger)
            .setTraceSink(
                line -> {
                  if (line.contains("reports:")) {
                    events.add(line);
                  }
                }));
    submitLoad(600);
    long initialCount = cluster.getLeader().getStatus().nullifiedWindowCount();

    isArmed[0] = true;
    submitLoad(2_000);
    assertEquals(initialCount, cluster.getLeader().getStatus().nullifiedWindowCount());
    cluster.getNodes(0, 1).forEach(SimulatedNode::crash);
    client.waitUntilSettled(Duration.ofSeconds(3));

    assertTrue(events.stream().noneMatch(event -> event.contains(INVALID_BLOCK_EVENT)));
    for (SimulatedNode node : cluster.getNodes(0, 1)) {
      assertTrue(
          events.stream().anyMatch(event -> event.contains("ignoring " + node.getId())),
          node + " is not ignored");
    }
  }

  /** Submits 6,000 proposals/s, and a few more through the faulty nodes. */
  private void submitLoad(int durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 10) {
      IntStream.range(0, 60).forEach(_ -> submitProposal());
      for (SimulatedNode node : cluster.getNodes(0, 1)) {
        node.execute(
            replica ->
                replica.submitProposal(
                    client.createProposal(ProposalType.DISPATCH_RULE, "key", "1", LIFETIME)));
      }
      cluster.advanceTime(Duration.ofMillis(10));
    }
  }
}
