package coop.cirrane.consensus.ordering;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.pacing.Availability;
import coop.cirrane.consensus.pacing.CatchUpRules;
import coop.cirrane.consensus.pacing.Pacemaker;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.safety.CertificateStore;
import java.util.Optional;

/** Tells all nodes whether this node will lead its current and upcoming windows. */
public final class Heartbeats {
  private static final int PEERS_PER_STEP = 64;

  /** In this time a new leader has compared its position with that of its peers. */
  private static final long MIN_REMOTE_TERM_MS = 3 * Tuning.CLOCK_PROBE_ROUND_MS;

  /** False distances must not keep an idle cluster signing nullify votes. */
  private static final long MAX_HANDOVER_IDLE_MS = 60_000;

  private static final String REMOTE_REASON = "other nodes are nearer to the voters";

  private final EpochContext context;
  private final CertificateStore certificates;

  private final Pacemaker pacemaker;
  private final Availability availability;
  private final Voter voter;
  private final Proposer proposer;
  private long sentMs = ReplicaContext.NEVER_MS;
  private long lastDeclinedWindow = -1;
  private long endedTermWindow = -1;
  private long ownTermWindow = -1;
  private long ownTermStartMs;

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
    if (!voter.isEnabled() || !context.leadsWithin(window, Tuning.HEARTBEAT_WINDOW_COUNT)) {
      return;
    }
    Optional<String> handoverReason = availability.findHandoverReason();
    // Unlike a decline, a handover abandons no block in flight.
    if (context.isLeader(window)
        && pacemaker.getTermWorkMs() >= Tuning.TERM_WORK_MS
        && handoverReason.isPresent()
        && handoverReason.equals(availability.findDeclineReason())) {
      endTerm(handoverReason.get());
    } else if (lastDeclinedWindow < window + Tuning.UPCOMING_WINDOW_COUNT
        && context.leadsWithin(window, Tuning.UPCOMING_WINDOW_COUNT)) {
      availability.findDeclineReason().ifPresent(reason -> declineWindows(window, reason));
    }
    if (context.isLeader(window)) {
      endTermIfRemote();
    }
    if (isHeartbeatDue(window)) {
      sendHeartbeat();
    }
    long dueMs = pacemaker.getPace().getHeartbeatDueMs();
    if (context.isLeader(window) && dueMs < context.getNowMs() + Tuning.TICK_INTERVAL_MS) {
      context.runLater(Math.max(0, dueMs - context.getNowMs()), this::sendOwedHeartbeat);
    }
  }

  private void endTerm(String reason) {
    if (endedTermWindow != pacemaker.getTermWindow()) {
      endedTermWindow = pacemaker.getTermWindow();
      context.log("this node ends its term, because " + reason);
      pacemaker.contestTerm();
    }
  }

  /** Under load, a successor's cold code costs more than its position gains. */
  private void endTermIfRemote() {
    if (ownTermWindow != pacemaker.getTermWindow()) {
      ownTermWindow = pacemaker.getTermWindow();
      ownTermStartMs = context.getNowMs();
    }
    if (availability.isRemote()
        && context.getNowMs() - ownTermStartMs >= MIN_REMOTE_TERM_MS
        && pacemaker.isIdle()
        && pacemaker.getInputIdleMs() < MAX_HANDOVER_IDLE_MS) {
      endTerm(REMOTE_REASON);
      voter.nullify(certificates.getCurrentView(), Pacemaker.HANDOVER_REASON);
    }
  }

  private void sendOwedHeartbeat() {
    if (context.isLeader(certificates.getCurrentWindow())
        && context.getNowMs() >= pacemaker.getPace().getHeartbeatDueMs()) {
      sendHeartbeat();
    }
  }

  private void sendHeartbeat() {
    if (CatchUpRules.isLagging(certificates)) {
      return;
    }
    sentMs = context.getNowMs();
    pacemaker.getPace().onHeartbeat(context.selfIndex);
    sendFrom(
        0,
        new Message.Status(
            context.getEpochNumber(),
            context.replica.getFinalizedState().height(),
            certificates.getHighestCertificates(),
            proposer.findOutstandingProposal()));
  }

  /** Sends to the peers from {@code firstRank} on, in steps between which a block can be built. */
  private void sendFrom(int firstRank, Message heartbeat) {
    context.send(context.streamPeers().skip(firstRank).limit(PEERS_PER_STEP), heartbeat);
    if (firstRank + PEERS_PER_STEP < context.getNodeCount()) {
      context.runLater(0, () -> sendFrom(firstRank + PEERS_PER_STEP, heartbeat));
    }
  }

  /** Progress serves as the leader's heartbeat, but the start of its window does not. */
  private boolean isHeartbeatDue(long window) {
    long silenceMs = context.getNowMs() - sentMs;
    if (context.isLeader(window)) {
      return pacemaker.hasRecentProgress()
          ? silenceMs >= Tuning.UPCOMING_HEARTBEAT_INTERVAL_MS && !pacemaker.hasNotarization()
          : silenceMs >= Tuning.HEARTBEAT_INTERVAL_MS;
    }
    // A slow node may learn too late of a window that it should decline, and is then absent.
    return lastDeclinedWindow < window && silenceMs >= Tuning.UPCOMING_HEARTBEAT_INTERVAL_MS;
  }

  /** Returns whether this node proposes blocks now, or is about to take over from one that does. */
  public boolean isBusyLeader() {
    long window = certificates.getCurrentWindow();
    return pacemaker.getIdleMs() < pacemaker.getTimeoutMs()
        && context.leadsWithin(window, context.getTargets().lastWindow() - window);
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
