package coop.cirrane.simulation.cluster;

import coop.cirrane.consensus.Replica;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.ledger.Ledger;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** What a {@link Behavior} can use of its process, which is simulated or real. */
public interface NodeProcess {
  String getNodeId();

  Keys getKeys();

  /** Returns the keys of the nodes that collude with this one, by node ID. */
  Map<String, Keys> getFaultyKeys();

  /** Returns a dispatch rule that a member has signed. */
  SignedProposal createProposal(String value, Duration lifetime);

  SignatureScheme getScheme();

  Replica getReplica();

  Ledger getLedger();

  RandomGenerator getRandom();

  long getWallTimeMs();

  void schedule(long delayMs, Runnable task);

  /** Puts a message on the network without passing it through the behavior. */
  void transmit(List<String> peerIds, Message message);

  /** Gives a message to the replica without passing it through the behavior. */
  default void deliver(String peerId, Message message) {
    getReplica().onMessage(peerId, message);
  }
}
