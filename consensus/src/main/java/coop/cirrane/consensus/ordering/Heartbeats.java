package coop.cirrane.consensus.ordering;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.pacing.Availability;
import coop.cirrane.consensus.pacing.CatchUpRules;
import coop.cirrane.consensus.pacing.Pacemaker;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.core.vote.Views;

/** Tells all nodes whether this node will lead its current and upcoming windows. */
public final class Heartbeats {
  private final EpochContext context;
  private final CertificateStore certificates;

  private final Pacemaker pacemaker;
  private final Availability availability;
  private final Voter voter;
  private final Proposer proposer;
  private long sentMs = ReplicaContext.NEVER_MS;
  private long lastDeclinedWindow = -1;

  public Heartbeats(
      EpochContext context,
      CertificateStore certificates,
      Pacemaker pacemaker,
      Availability availability,
      Voter voter,
      Proposer proposer) {
    this.context = context;
    this.certificates = certificates;

    this.availability = availability;
    this.pacemaker = pacemaker;
    this.voter = voter;
    this.proposer = proposer;
  }

  public void sendIfDue() {
    long window = certificates.getCurrentWindow();
    if (!voter.isEnabled() || !context.leadsWithin(window, Tuning.UPCOMING_WINDOW_COUNT)) {
      return;
    }
    if (lastDeclinedWindow < window + Tuning.UPCOMING_WINDOW_COUNT) {
      availability.findDeclineReason().ifPresent(reason -> declineWindows(window, reason));
    }
    long intervalMs =
        context.isLeader(window)
            ? Tuning.HEARTBEAT_INTERVAL_MS
            : context.replica.config().viewTimeoutMs();
    // A notarization of this node's block serves as a heartbeat, since it reaches every node.
    boolean isRecentlyNotarized =
        context.isLeader(Views.getWindow(certificates.getNotarizedView()))
            && pacemaker.getIdleMs() < intervalMs;
    if (!CatchUpRules.isLagging(certificates)
        && !isRecentlyNotarized
        && context.getNowMs() - sentMs >= intervalMs) {
      sentMs = context.getNowMs();
      context.send(
          context.streamPeers(),
          new Message.Status(
              context.getEpochNumber(),
              context.replica.getFinalizedState().height(),
              certificates.getHighestCertificates(),
              proposer.findOutstandingProposal()));
    }
  }

  /** Covers further windows, since skipped ones pass faster than a slow node's next message. */
  private void declineWindows(long window, String reason) {
    lastDeclinedWindow = window + 2L * Tuning.UPCOMING_WINDOW_COUNT;
    context.log(
        "this node declines to lead up to window " + lastDeclinedWindow + ", because " + reason);
    context.send(
        context.schedule.streamNodesByWeight(),
        new Message.Decline(context.getEpochNumber(), lastDeclinedWindow));
  }
}
