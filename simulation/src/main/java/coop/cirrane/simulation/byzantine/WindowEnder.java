package coop.cirrane.simulation.byzantine;

import coop.cirrane.consensus.ReplicaStatus;
import coop.cirrane.consensus.signing.SigningRequest;
import coop.cirrane.consensus.signing.SigningRequest.SignVote;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.NodeProcess;

/**
 * Asks for the end of each honest or idle window, with a nullify vote that the leader may not get.
 * It sends no finalize vote, so it breaks no signing rule.
 */
public final class WindowEnder implements Behavior {
  private static final long POLL_INTERVAL_MS = 40;
  private static final long IDLE_VIEW_MS = 3_000;

  private long view;
  private long viewStartMs;
  private EpochView lastWindow = new EpochView(0, Views.BASE_VIEW);

  @Override
  public void onStart(NodeProcess process) {
    Adversary adversary = new Adversary(process);
    boolean excludesLeader = adversary.drawBoolean();
    adversary.repeat(POLL_INTERVAL_MS, () -> requestWindowEnd(adversary, excludesLeader));
  }

  private void requestWindowEnd(Adversary adversary, boolean excludesLeader) {
    ReplicaStatus status = adversary.getStatus();
    EpochView window =
        new EpochView(status.epoch(), Views.getFirstView(Views.getWindow(status.view())));
    long nowMs = adversary.process().getWallTimeMs();
    if (status.view() != view) {
      view = status.view();
      viewStartMs = nowMs;
    }
    boolean isLeaderUseful =
        adversary.isFaulty(status.leaderId()) && nowMs - viewStartMs < IDLE_VIEW_MS;
    if (!window.equals(lastWindow) && !isLeaderUseful) {
      lastWindow = window;
      adversary
          .process()
          .transmit(
              adversary.getPeerIds().stream()
                  .filter(peerId -> !(excludesLeader && peerId.equals(status.leaderId())))
                  .toList(),
              adversary.signVote(Statement.createNullify(status.view())));
    }
  }

  @Override
  public boolean allowsSigning(NodeProcess process, SigningRequest request) {
    return !(request instanceof SignVote vote && vote.statement().kind() == VoteKind.FINALIZE);
  }
}
