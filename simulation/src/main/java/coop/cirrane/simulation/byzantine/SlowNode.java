package coop.cirrane.simulation.byzantine;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.NodeProcess;
import java.util.List;

/** Delays each message by up to about one view timeout. */
public final class SlowNode implements Behavior {
  @Override
  public void send(NodeProcess process, List<String> peerIds, Message message) {
    process.schedule(process.getRandom().nextInt(500), () -> process.transmit(peerIds, message));
  }
}
