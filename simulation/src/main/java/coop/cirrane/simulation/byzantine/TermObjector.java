package coop.cirrane.simulation.byzantine;

import coop.cirrane.consensus.ReplicaStatus;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.vote.Views;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.NodeProcess;

/** Objects to each honest leader's term, so that faulty nodes get their turns under load too. */
public final class TermObjector implements Behavior {
  private static final long INTERVAL_MS = 400;

  @Override
  public void onStart(NodeProcess process) {
    Adversary adversary = new Adversary(process);
    adversary.repeat(INTERVAL_MS, () -> objectToHonestLeader(adversary));
  }

  private static void objectToHonestLeader(Adversary adversary) {
    ReplicaStatus status = adversary.getStatus();
    if (!adversary.isFaulty(status.leaderId())) {
      adversary
          .process()
          .transmit(
              adversary.getPeerIds(),
              new Message.Objection(status.epoch(), Views.getWindow(status.view())));
    }
  }
}
