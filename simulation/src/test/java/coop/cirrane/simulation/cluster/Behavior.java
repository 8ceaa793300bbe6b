package coop.cirrane.simulation.cluster;

import coop.cirrane.consensus.protocol.Message;
import java.util.List;

/**
 * How a node departs from the protocol. It stands between the real replica and its surroundings.
 */
public interface Behavior {
  Behavior HONEST = new Behavior() {};

  default void onStart(NodeProcess process) {}

  /** Handles a message that the replica sends. */
  default void send(NodeProcess process, List<String> peerIds, Message message) {
    process.transmit(peerIds, message);
  }

  /** Handles a message that arrives for the replica. */
  default void receive(NodeProcess process, String peerId, Message message) {
    process.getReplica().onMessage(peerId, message);
  }
}
