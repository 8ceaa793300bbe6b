package coop.cirrane.simulation.byzantine;

import coop.cirrane.consensus.ReplicaStatus;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.Views;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.NodeProcess;
import java.util.List;

/**
 * In the windows of faulty leaders, names a different last view to each peer with nullify votes
 * ahead of the current view, and goes on proposing and voting. Several nullifications of one window
 * can then form while its blocks are still notarized.
 */
public final class SplitHandover implements Behavior {
  private static final long POLL_INTERVAL_MS = 60;
  private static final int MAX_VIEW_LEAD = 5;

  @Override
  public void onStart(NodeProcess process) {
    Adversary adversary = new Adversary(process);
    adversary.repeat(POLL_INTERVAL_MS, () -> sendVotes(adversary));
  }

  private static void sendVotes(Adversary adversary) {
    ReplicaStatus status = adversary.getStatus();
    if (adversary.getIndex() < 0
        || !adversary.isFaulty(status.leaderId())
        || (adversary.isLeader() && adversary.drawInt(4) != 0)) {
      return;
    }
    long lastView = Views.getLastView(Views.getWindow(status.view()));
    int commonLead = adversary.drawBoolean() ? adversary.drawInt(MAX_VIEW_LEAD) : -1;
    for (String peerId : adversary.getPeerIds()) {
      if (adversary.drawInt(4) != 0) {
        int lead = commonLead >= 0 ? commonLead : adversary.drawInt(MAX_VIEW_LEAD);
        Statement vote = Statement.createNullify(Math.min(lastView, status.view() + lead));
        adversary.process().transmit(List.of(peerId), adversary.signVote(vote));
      }
    }
  }
}
