package coop.cirrane.simulation.byzantine;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Message.RecoveryQuery;
import coop.cirrane.consensus.protocol.Message.RecoveryReply;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.NodeProcess;
import coop.cirrane.simulation.cluster.SimulatedCluster;
import coop.cirrane.simulation.cluster.SimulatedNode;
import coop.cirrane.simulation.cluster.SimulatedProcess;
import java.util.List;
import java.util.SplittableRandom;

/**
 * One of two machines that run the same key. Each talks to its own part of the peers, and misses
 * some of what the other part says. The parts change every two seconds.
 */
public final class Twin implements Behavior {
  private static final long ROUND_MS = 2_000;

  private final boolean isOriginal;

  public Twin() {
    this(true);
  }

  private Twin(boolean isOriginal) {
    this.isOriginal = isOriginal;
  }

  @Override
  public void onStart(NodeProcess process) {
    SimulatedCluster cluster = ((SimulatedProcess) process).getCluster();
    SimulatedNode node = ((SimulatedProcess) process).getNode();
    if (cluster.getNodes().stream().filter(other -> other.getId().equals(node.getId())).count()
        == 1) {
      cluster.addNode(node.getId(), node.getKeys(), new Twin(false)).start();
    }
  }

  @Override
  public void send(NodeProcess process, List<String> peerIds, Message message) {
    process.transmit(
        peerIds.stream()
            .filter(peerId -> isOwnPeer(process, peerId) || message instanceof RecoveryQuery)
            .toList(),
        message);
  }

  @Override
  public void receive(NodeProcess process, String peerId, Message message) {
    if (message instanceof RecoveryReply reply) {
      // Hides the other twin's signatures, on which the replica would stop signing.
      Behavior.super.receive(
          process,
          peerId,
          new RecoveryReply(
              reply.epoch(),
              reply.nonce(),
              reply.isReady(),
              reply.highestWindow(),
              reply.certificates(),
              List.of()));
    } else if (isOwnPeer(process, peerId) || process.getRandom().nextInt(4) != 0) {
      Behavior.super.receive(process, peerId, message);
    }
  }

  private boolean isOwnPeer(NodeProcess process, String peerId) {
    long round = ((SimulatedProcess) process).getCluster().getEvents().getTimeMs() / ROUND_MS;
    return new SplittableRandom(round << 32 ^ peerId.hashCode()).nextBoolean() == isOriginal;
  }
}
