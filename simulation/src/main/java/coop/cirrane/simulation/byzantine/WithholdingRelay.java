package coop.cirrane.simulation.byzantine;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Message.BlockProposal;
import coop.cirrane.consensus.protocol.Message.ChainResponse;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.NodeProcess;
import java.util.List;

/**
 * Acknowledges blocks but forwards and serves none, and sends its own to about two-thirds of the
 * nodes.
 */
public final class WithholdingRelay implements Behavior {
  @Override
  public void send(NodeProcess process, List<String> peerIds, Message message) {
    Adversary adversary = new Adversary(process);
    if (message instanceof BlockProposal proposal) {
      if (adversary.isOwnBlock(proposal)) {
        process.transmit(
            peerIds.stream().filter(peerId -> peerId.hashCode() % 3 != 0).toList(), message);
      }
    } else if (message instanceof Message.Part sent) {
      if (sent.gatewayPath() >= 0) {
        process.transmit(
            peerIds.stream().filter(peerId -> peerId.hashCode() % 3 != 0).toList(), message);
      }
    } else if (!(message instanceof ChainResponse)) {
      process.transmit(peerIds, message);
    }
  }
}
