package coop.cirrane.simulation.scenario;

import coop.cirrane.consensus.protocol.Message.Certificates;
import coop.cirrane.consensus.protocol.Message.Vote;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.simulation.cluster.Messages;
import coop.cirrane.simulation.cluster.Network;
import coop.cirrane.simulation.cluster.SimulatedCluster;
import coop.cirrane.simulation.cluster.SimulatedDisk;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Injects random faults of the network, the processes, the disks and the clocks. */
final class FaultInjector {
  private enum Fault {
    LOSSY_LINKS,
    PARTITION,
    ONE_WAY_PARTITION,
    LOST_MESSAGE_KINDS,
    SPLIT_VIEWS,
    FAULT_AT_BOUNDARY,
    HEAL,
    PAUSE,
    CRASH,
    POWER_LOSS,
    POWER_LOSS_EVERYWHERE,
    DISK_LOSS,
    CLOCK_SKEW,
    STALLS
  }

  private final SimulatedCluster cluster;
  private final SplittableRandom random;
  private final List<SimulatedNode> unreliableDiskNodes;
  private final Map<SimulatedNode, SimulatedDisk> images = new HashMap<>();
  private final List<Fault> faults = new ArrayList<>();
  private boolean isBoundaryFaultArmed;
  private boolean isRepaired;
  private boolean stepsClocks;

  /** Only {@code unreliableDiskNodes} lose synced data; they count toward the faulty third. */
  FaultInjector(
      SimulatedCluster cluster, SplittableRandom random, List<SimulatedNode> unreliableDiskNodes) {
    this.cluster = cluster;
    this.random = random;
    this.unreliableDiskNodes = unreliableDiskNodes;
    // Each run uses its own subset of faults, so that rare combinations dominate some runs.
    faults.add(Fault.HEAL);
    Arrays.stream(Fault.values()).filter(_ -> random.nextBoolean()).forEach(faults::add);
    cluster.addCommitListener(
        (_, block, _) -> {
          if (isBoundaryFaultArmed && block.state().hasQueuedWork()) {
            isBoundaryFaultArmed = false;
            cluster
                .getEvents()
                .schedule(
                    random.nextInt(150),
                    () -> {
                      if (!isRepaired) {
                        injectFault();
                      }
                    });
          }
        });
  }

  /** Adds clock steps of up to 49 days, and gives each rolled-back node a slow clock. */
  void enableClockSteps() {
    stepsClocks = true;
  }

  /**
   * Before the first block, the correction of clocks that started slow pauses commits for a
   * sixtieth of the error. The bound of 2^21 ms keeps that pause within 35 s.
   */
  private long drawClockStepMs() {
    return drawClockErrorMs(cluster.getInvariants().getBlocks().isEmpty() ? 21 : 32);
  }

  private long drawClockErrorMs(int maxExponent) {
    return random.nextLong(1L << random.nextInt(12, maxExponent + 1));
  }

  /** The clock is corrected within 8 s. Only a backward step can reach most of the nodes. */
  private void stepClocks() {
    boolean isForward = random.nextBoolean();
    long offsetMs = isForward ? drawClockStepMs() : -drawClockStepMs();
    for (SimulatedNode node : drawSide()) {
      if (!isForward || node.getIndex() == 0) {
        setClockTemporarily(node, offsetMs);
      }
    }
  }

  private void setClockTemporarily(SimulatedNode node, long offsetMs) {
    node.setClockOffsetMs(offsetMs);
    cluster.getEvents().schedule(random.nextInt(8_000), () -> node.setClockOffsetMs(0));
  }

  void injectFault() {
    if (stepsClocks && random.nextInt(3) == 0) {
      stepClocks();
    }
    SimulatedNode node = drawNode();
    if (node.isStarted() && random.nextInt(6) == 0) {
      node.getProcess().restartBallotSigner();
    }
    switch (faults.get(random.nextInt(faults.size()))) {
      case LOSSY_LINKS ->
          cluster
              .getNetwork()
              .setConditions(
                  new Network.Conditions(
                      random.nextInt(4) * 0.1,
                      random.nextInt(2) * 0.1,
                      random.nextInt(4) * 0.1,
                      1 << random.nextInt(4, 13)));
      case PARTITION -> cluster.getNetwork().partition(drawSide());
      case ONE_WAY_PARTITION -> cluster.getNetwork().partitionOneWay(drawSide());
      case LOST_MESSAGE_KINDS -> dropMessageKinds();
      case SPLIT_VIEWS -> splitViews();
      case FAULT_AT_BOUNDARY -> isBoundaryFaultArmed = true;
      case HEAL -> cluster.getNetwork().heal();
      case PAUSE -> interrupt(node, SimulatedNode::pause);
      case CRASH -> interrupt(node, SimulatedNode::crash);
      case POWER_LOSS -> drawSide().forEach(member -> interrupt(member, SimulatedNode::losePower));
      case POWER_LOSS_EVERYWHERE ->
          List.copyOf(cluster.getNodes())
              .forEach(member -> interrupt(member, SimulatedNode::losePower));
      case DISK_LOSS ->
          unreliableDiskNodes.stream().filter(_ -> random.nextBoolean()).forEach(this::damageDisk);
      case CLOCK_SKEW -> node.setClockOffsetMs(random.nextLong(-100, 100) << random.nextInt(9));
      case STALLS -> node.setMaxStallMs(random.nextInt(3) * random.nextInt(600));
    }
  }

  /** Ends all faults except the Byzantine behaviors and a clock skew of up to 200 ms. */
  void repairAll() {
    cluster.getTrace().log("scenario", () -> "ends all faults");
    isRepaired = true;
    cluster.getNetwork().heal();
    for (SimulatedNode node : List.copyOf(cluster.getNodes())) {
      node.setClockOffsetMs(random.nextLong(-100, 100));
      node.setMaxStallMs(0);
      node.start();
    }
  }

  private void interrupt(SimulatedNode node, Consumer<SimulatedNode> fault) {
    fault.accept(node);
    cluster
        .getEvents()
        .schedule(
            random.nextInt(1 << random.nextInt(4, 13)),
            () -> {
              if (!isRepaired) {
                node.start();
              }
            });
  }

  private void damageDisk(SimulatedNode node) {
    SimulatedDisk image = images.get(node);
    if (image == null || random.nextInt(3) == 0) {
      images.put(node, node.getDisk().copy());
    } else if (random.nextBoolean()) {
      interrupt(node, _ -> node.rollBackDisk(image));
      if (stepsClocks) {
        setClockTemporarily(node, -drawClockErrorMs(32));
      }
    } else {
      interrupt(node, random.nextBoolean() ? SimulatedNode::wipeDisk : SimulatedNode::loseJournal);
    }
    if (random.nextInt(3) == 0) {
      interrupt(
          node,
          _ -> node.importCheckpoint(cluster.getNode(random.nextInt(cluster.getNodes().size()))));
    }
  }

  /**
   * Drops a third of the message kinds on the way to some nodes, which splits the nodes' knowledge.
   */
  private void dropMessageKinds() {
    long salt = random.nextLong();
    Set<SimulatedNode> side = new HashSet<>(random.nextBoolean() ? drawSide() : cluster.getNodes());
    cluster.getTrace().log("network", () -> "drops some message kinds");
    cluster
        .getNetwork()
        .setFilter(
            (_, receiver, message) -> {
              String kindName =
                  switch (message) {
                    case Vote vote -> vote.statement().kind().name();
                    case Certificates certificates when !certificates.certificates().isEmpty() ->
                        certificates.certificates().getLast().kind().name();
                    default -> message.getClass().getSimpleName();
                  };
              return !side.contains(receiver)
                  || new SplittableRandom(salt + kindName.hashCode()).nextInt(3) != 0;
            });
  }

  /** For each statement, hides its votes and certificates from other random nodes, or from all. */
  private void splitViews() {
    long salt = random.nextLong();
    cluster.getTrace().log("network", () -> "splits the knowledge of each view");
    cluster
        .getNetwork()
        .setFilter(
            (_, receiver, message) ->
                Messages.listStatements(message).stream()
                    .allMatch(
                        statement -> {
                          SplittableRandom draws =
                              new SplittableRandom(
                                  salt + statement.view() * 4 + statement.kind().ordinal());
                          int hiddenQuarters =
                              draws.nextInt(statement.kind() == VoteKind.FINALIZE ? 6 : 3);
                          return new SplittableRandom(draws.nextLong() + receiver.getIndex())
                                  .nextInt(4)
                              >= hiddenQuarters;
                        }));
  }

  private SimulatedNode drawNode() {
    boolean prefersLeader = random.nextBoolean() && !cluster.getActiveNodes().isEmpty();
    return prefersLeader
        ? cluster.getLeader()
        : cluster.getNode(random.nextInt(cluster.getNodes().size()));
  }

  private List<SimulatedNode> drawSide() {
    return random.nextBoolean()
        ? List.of(drawNode())
        : cluster.getNodes().stream().filter(_ -> random.nextBoolean()).toList();
  }
}
