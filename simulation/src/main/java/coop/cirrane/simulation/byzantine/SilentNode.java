package coop.cirrane.simulation.byzantine;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.NodeProcess;
import java.util.List;

/** Sends nothing. */
public final class SilentNode implements Behavior {
  @Override
  public void send(NodeProcess process, List<String> peerIds, Message message) {}
}
