package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.simulation.byzantine.Adversary;
import coop.cirrane.simulation.byzantine.Flood;
import coop.cirrane.simulation.byzantine.MessageMutator;
import coop.cirrane.simulation.cluster.NodeProcess;
import coop.cirrane.simulation.cluster.SimulatedNode;
import coop.cirrane.simulation.invariant.MemoryInvariant;
import coop.cirrane.simulation.scenario.Configs;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A faulty node sends distinct messages of one kind at once. The first ones may fill a quota;
 * further ones must then add almost nothing to what an honest node holds, whatever holds them.
 */
class FloodTest extends ClusterTest {
  private static final int MESSAGE_COUNT = 10_000;
  private static final int MAX_ADDED_OBJECT_COUNT = MESSAGE_COUNT / 4;

  @ParameterizedTest
  @EnumSource
  void memoryStopsGrowing(Flood flood) {
    for (boolean isSenderLeader : new boolean[] {false, true}) {
      start(createOptions(1, 4).setBehavior(0, SCRIPTED));
      rotateLeaderUntil(leader -> leader.isHonest() != isSenderLeader);
      assertProposalPasses();
      Adversary adversary = new Adversary(cluster.getNode(0).getProcess());
      assertMemoryStopsGrowing(flood.name(), () -> flood.createMessage(adversary));
      assertProposalPasses();
    }
  }

  /** This reaches every kind of message that a run sends, also one that {@link Flood} lacks. */
  @Test
  void mutationsOfEachKindOfMessageAreNotAccumulated() {
    Map<String, Message> samples = new TreeMap<>();
    start(createOptions(1, 10).setConfig(Configs.create(true)));
    cluster
        .getNetwork()
        .setFilter(
            (_, _, message) -> {
              samples.putIfAbsent(message.getClass().getSimpleName(), message);
              return true;
            });
    SimulatedNode restartedNode = cluster.getLeader();
    restartedNode.crash();
    assertProposalPasses();
    restartedNode.start();
    cluster.runUntilReady(TIMEOUT);
    restartedNode.readUntilComplete(TIMEOUT);
    assertTrue(samples.size() >= 12, "sampled kinds: " + samples.keySet());

    samples.forEach(
        (name, sample) -> {
          start(createOptions(1, 4).setBehavior(0, SCRIPTED));
          Adversary adversary = new Adversary(cluster.getNode(0).getProcess());
          assertMemoryStopsGrowing(
              name, () -> MessageMutator.mutate(adversary, sample, Message::read).orElse(sample));
        });
  }

  private void assertMemoryStopsGrowing(String name, Supplier<Message> createMessage) {
    sendMessages(createMessage);
    List<Long> filledCounts = sendMessages(createMessage);
    List<Long> finalCounts = sendMessages(createMessage);
    for (int index = 0; index < finalCounts.size(); index++) {
      assertTrue(
          finalCounts.get(index) - filledCounts.get(index) <= MAX_ADDED_OBJECT_COUNT,
          "%s: the object counts grew from %s to %s".formatted(name, filledCounts, finalCounts));
    }
  }

  /** Returns the object count of each honest node, before a timer can have dropped anything. */
  private List<Long> sendMessages(Supplier<Message> createMessage) {
    NodeProcess process = cluster.getNode(0).getProcess();
    List<String> peerIds = new Adversary(process).getPeerIds();
    for (int count = 0; count < MESSAGE_COUNT; count++) {
      process.transmit(peerIds, createMessage.get());
    }
    cluster.advanceTime(Duration.ofMillis(50));
    return cluster.getHonestNodes().stream()
        .map(node -> MemoryInvariant.measure(node).objectCount())
        .toList();
  }
}
