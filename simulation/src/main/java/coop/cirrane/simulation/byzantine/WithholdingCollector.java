package coop.cirrane.simulation.byzantine;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Message.Certificates;
import coop.cirrane.consensus.protocol.Message.Status;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.NodeProcess;
import java.util.List;

/**
 * Gives each certificate to a few nodes only, or to none, and releases it to others seconds later.
 */
public final class WithholdingCollector implements Behavior {
  @Override
  public void send(NodeProcess process, List<String> peerIds, Message message) {
    Adversary adversary = new Adversary(process);
    if (message instanceof Certificates) {
      process.transmit(adversary.drawSubset(adversary.drawSubset(peerIds)), message);
      process.schedule(adversary.drawInt(5_000), () -> adversary.sendToSubset(message));
    } else if (message instanceof Status status) {
      process.transmit(
          peerIds,
          new Status(status.epoch(), status.finalizedHeight(), List.of(), status.proposal()));
    } else {
      process.transmit(peerIds, message);
    }
  }
}
