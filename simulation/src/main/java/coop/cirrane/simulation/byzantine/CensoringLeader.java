package coop.cirrane.simulation.byzantine;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Message.ForwardedVotes;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.NodeProcess;

/**
 * Stays responsive and keeps its window, but ignores the submissions or the ballots of other nodes.
 */
public final class CensoringLeader implements Behavior {
  private final boolean censorsSubmissions;

  public CensoringLeader(boolean censorsSubmissions) {
    this.censorsSubmissions = censorsSubmissions;
  }

  @Override
  public void receive(NodeProcess process, String peerId, Message message) {
    boolean isCensored =
        message instanceof ForwardedVotes
            || message instanceof Message.InputEscalation
            || (censorsSubmissions
                ? message instanceof Message.InputSubmission
                : message instanceof Message.Records || message instanceof Message.Consent);
    if (!isCensored) {
      Behavior.super.receive(process, peerId, message);
    }
  }
}
