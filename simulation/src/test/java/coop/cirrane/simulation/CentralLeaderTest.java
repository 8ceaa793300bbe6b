package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import coop.cirrane.consensus.Replica;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.ClusterOptions;
import coop.cirrane.simulation.cluster.NodeProcess;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Region 0 is 30 and 50 ms of round trip from the others, which are 70 ms apart. */
class CentralLeaderTest extends ClusterTest {
  private static final int NODE_COUNT = 30;
  private static final int CENTRAL_REGION_INDEX = 0;

  /** Starts the first cluster from {@code firstSeed} on whose first leader is remote. */
  private SimulatedNode startWithRemoteLeader(int firstSeed, int nodeCount) {
    for (int seed = firstSeed; ; seed++) {
      start(createOptions(seed, nodeCount));
      if (cluster.getLeader().getRegionIndex() != CENTRAL_REGION_INDEX) {
        return cluster.getLeader();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 100})
  void anIdleClusterSettlesOnACentralLeaderAndThenWritesNothing(int firstSeed) {
    startWithRemoteLeader(firstSeed, NODE_COUNT);

    advanceSeconds(50);

    assertEquals(CENTRAL_REGION_INDEX, cluster.getLeader().getRegionIndex());
    long writeCount = cluster.countDiskWrites();
    advanceSeconds(20);
    assertEquals(writeCount, cluster.countDiskWrites());
  }

  @Test
  void aRemoteLeaderKeepsItsTermUntilTheClusterIsIdle() {
    SimulatedNode remoteLeader = startWithRemoteLeader(1, NODE_COUNT);

    submitProposalsFor(Duration.ofSeconds(70));
    assertEquals(remoteLeader, cluster.getLeader());
    advanceSeconds(2);

    assertNotEquals(remoteLeader, cluster.getLeader());
  }

  @Test
  void aRemoteLeaderStaysIfTheCentralNodesWouldDecline() {
    SimulatedNode remoteLeader = startWithRemoteLeader(1, NODE_COUNT);
    // The two that remain have too little weight.
    cluster.getNodes().stream()
        .filter(node -> node.getRegionIndex() == CENTRAL_REGION_INDEX)
        .skip(2)
        .forEach(node -> node.setClockOffsetMs(-5_000));

    advanceSeconds(40);

    assertEquals(remoteLeader, cluster.getLeader());
  }

  @Test
  void distancesFromASlowStartAreSoonReplaced() {
    SimulatedNode remoteLeader = startWithRemoteLeader(1, 200);
    setCentralSendDelayMs(60);
    advanceSeconds(16);
    assertEquals(remoteLeader, cluster.getLeader());

    setCentralSendDelayMs(0);
    advanceSeconds(10);

    assertNotEquals(remoteLeader, cluster.getLeader());
  }

  private void setCentralSendDelayMs(int delayMs) {
    cluster.getNodes().stream()
        .filter(node -> node.getRegionIndex() == CENTRAL_REGION_INDEX)
        .forEach(node -> cluster.getNetwork().setSendDelayMs(node, delayMs));
  }

  @Test
  void noLeaderIsRemoteInOneRegion() {
    start(createOptions(1, NODE_COUNT).setRegionIndexes(_ -> 1));
    long view = cluster.getNewestStatus().view();

    advanceSeconds(40);

    assertEquals(view, cluster.getNewestStatus().view());
  }

  @Test
  void faultyNodesThatYieldMakeNoIdleClusterKeepWriting() {
    assertEquals(0, countIdleWrites(SCRIPTED));
  }

  /** Every honest leader takes itself for remote. */
  @Test
  void falseDistancesMakeNoIdleClusterKeepWriting() {
    assertEquals(0, countIdleWrites(new ZeroDistanceClaimer()));
  }

  /** Claims a distance of 0 ms in each answer to a clock probe. */
  private static final class ZeroDistanceClaimer implements Behavior {
    @Override
    public void send(NodeProcess process, List<String> peerIds, Message message) {
      process.transmit(
          peerIds,
          message instanceof Message.ClockReply reply
              ? new Message.ClockReply(
                  reply.epoch(), reply.nonce(), reply.wallTimeMs(), reply.busyPercent(), 0)
              : message);
    }
  }

  /**
   * Gives {@code behavior} to nodes with 20% of the weight, which yield whenever they lead. Returns
   * the honest nodes' disk writes in the third idle minute.
   */
  private long countIdleWrites(Behavior behavior) {
    ClusterOptions options = createOptions(1, NODE_COUNT);
    for (int index = 0; index < NODE_COUNT / 5; index++) {
      options.setBehavior(index, behavior);
    }
    start(options);
    yieldFaultyTermsFor(120);
    long writeCount = cluster.countDiskWrites();
    yieldFaultyTermsFor(60);
    return cluster.countDiskWrites() - writeCount;
  }

  private void yieldFaultyTermsFor(int seconds) {
    for (int second = 0; second < seconds; second++) {
      if (!cluster.getLeader().isHonest()) {
        cluster.getLeader().execute(Replica::yieldLeadership);
      }
      advanceSeconds(1);
    }
  }

  private void submitProposalsFor(Duration duration) {
    for (long elapsedMs = 0; elapsedMs < duration.toMillis(); elapsedMs += 500) {
      submitProposal();
      cluster.advanceTime(Duration.ofMillis(500));
    }
  }
}
