package coop.cirrane.simulation.cluster;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.signing.SigningRequest;
import coop.cirrane.consensus.signing.SigningResult;
import java.util.List;
import java.util.Optional;

/**
 * How a node departs from the protocol. It stands between the real replica and its surroundings.
 */
public interface Behavior {
  Behavior HONEST = new Behavior() {};

  long REFUSAL_DELAY_MS = 2;

  SigningResult REFUSAL =
      new SigningResult(
          Optional.empty(), Optional.empty(), Optional.of("the behavior withholds it"));

  default void onStart(NodeProcess process) {}

  /** Handles a message that the replica sends. */
  default void send(NodeProcess process, List<String> peerIds, Message message) {
    process.transmit(peerIds, message);
  }

  /** Handles a message that arrives for the replica. */
  default void receive(NodeProcess process, String peerId, Message message) {
    process.deliver(peerId, message);
  }

  /** Returns whether the replica gets the signature. If not, it gets a refusal. */
  default boolean allowsSigning(NodeProcess process, SigningRequest request) {
    return true;
  }

  /** Like {@link #allowsSigning}, for the records of the node's ballots. */
  default boolean allowsRecords(NodeProcess process) {
    return true;
  }
}
