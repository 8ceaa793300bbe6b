package coop.cirrane.consensus.ordering;

import coop.cirrane.consensus.ballot.BallotCaster;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.mempool.InputMonitor;
import coop.cirrane.consensus.mempool.Outbox;
import coop.cirrane.consensus.pacing.Pacemaker;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.consensus.sync.BlockFetcher;
import coop.cirrane.consensus.sync.CertificateFetcher;
import coop.cirrane.ledger.LedgerState;
import java.util.Optional;

/** Does what a timer triggers: timeouts, resends and requests for what is missing. */
public final class ProgressMonitor {

  private final EpochContext context;
  private final CertificateStore certificates;
  private final BlockTree tree;
  private final Pacemaker pacemaker;
  private final Voter voter;
  private final Heartbeats heartbeats;
  private final BlockFetcher fetcher;
  private final CertificateFetcher certificateFetcher;

  private final BallotCaster ballotCaster;
  private final Outbox outbox;
  private final InputMonitor inputMonitor;
  private long stallHandledMs = ReplicaContext.NEVER_MS;

  public ProgressMonitor(
      EpochContext context,
      CertificateStore certificates,
      BlockTree tree,
      Pacemaker pacemaker,
      Voter voter,
      Heartbeats heartbeats,
      BlockFetcher fetcher,
      CertificateFetcher certificateFetcher,
      BallotCaster ballotCaster,
      Outbox outbox,
      InputMonitor inputMonitor) {
    this.context = context;
    this.certificates = certificates;
    this.tree = tree;
    this.pacemaker = pacemaker;
    this.voter = voter;
    this.heartbeats = heartbeats;
    this.inputMonitor = inputMonitor;
    this.fetcher = fetcher;
    this.certificateFetcher = certificateFetcher;

    this.ballotCaster = ballotCaster;
    this.outbox = outbox;
  }

  /** Nullifies the current view if the leader is absent or late, or omits an input. */
  public void nullifyIfDue() {
    Optional<String> reason = pacemaker.findNullifyReason();
    if (reason.isPresent()) {
      logNullify(context, certificates, voter, reason.get());
      voter.nullify();
    } else if (inputMonitor.isInputOmitted()) {
      logNullify(context, certificates, voter, "its leader omits a monitored input");
      pacemaker.onInputOmitted();
      voter.nullifyAndBroadcast();
    }
  }

  /** Logs the first nullify vote of a window. */
  static void logNullify(
      EpochContext context, CertificateStore certificates, Voter voter, String reason) {
    if (voter.isEnabled() && !voter.hasNullifiedCurrentWindow()) {
      context.replica.listener().onNullifyVote(certificates.getCurrentWindow(), reason);
      context.log(
          "this node nullifies view " + certificates.getCurrentView() + ", because " + reason);
    }
  }

  public void tick() {
    long nowMs = context.getNowMs();
    long timeoutMs = pacemaker.getTimeoutMs();
    pacemaker.runTimers(getWait(), inputMonitor.hasOverdueInputs());
    voter.resendVotes(timeoutMs);

    fetcher.requestMissingBlocks();
    requestMissingCertificates();
    boolean isLeader = context.isLeader(certificates.getCurrentWindow());
    if (pacemaker.getWaitMs() >= timeoutMs / 2 && nowMs - stallHandledMs >= timeoutMs) {
      stallHandledMs = nowMs;
      if (isLeader) {

        heartbeats.onStalled();
      } else if (certificates.getNotarizedView() > certificates.getFinalizedView()
          || voter.hasNullifiedCurrentWindow()) {
        context.send(
            context.schedule.getLeader(certificates.getCurrentWindow()),
            new Message.Certificates(
                context.getEpochNumber(), certificates.getHighestCertificates()));
      }
    }
  }

  private void requestMissingCertificates() {
    long timeoutMs = pacemaker.getTimeoutMs();
    boolean isMissing = certificateFetcher.isMissingCertificates();
    // A leader answers a late finalization with an empty block. If only its own zone's collectors
    // are down, the finalization of that block is late too, so it asks first.
    isMissing |=
        context.isLeader(certificates.getCurrentWindow())
            && certificates.getNotarizedView() > certificates.getFinalizedView()
            && pacemaker.getWaitMs() >= timeoutMs / 4;
    if (isMissing || pacemaker.getWaitMs() >= timeoutMs / 2 || pacemaker.hasTimedOut()) {
      certificateFetcher.requestCertificates(
          isMissing ? timeoutMs / 4 : timeoutMs / 2, pacemaker.hasTimedOut());
    }
  }

  /** An expiry counts only when every honest leader's clock has passed the deadline. */
  private Pacemaker.Wait getWait() {
    LedgerState finalized = context.replica.getFinalizedState();
    boolean isCaughtUp = certificates.getFinalizedView() == certificates.getCommittedView();
    long expiryTimeMs = context.replica.host().getWallTimeMs() - Tuning.MAX_CLOCK_SKEW_MS;
    if (tree.hasBlockAt(certificates.getCurrentView())
        || fetcher.isProposalMissing()
        || (isCaughtUp && (finalized.hasQueuedWork() || finalized.hasDueExpiry(expiryTimeMs)))) {
      return Pacemaker.Wait.BLOCK;
    }
    if (certificates.getNotarizedView() > certificates.getFinalizedView()
        || voter.hasNullifiedCurrentWindow()) {
      return Pacemaker.Wait.CERTIFICATE;
    }
    return isCaughtUp && (outbox.hasWork() || ballotCaster.hasWork())
        ? Pacemaker.Wait.OWN_INPUT
        : Pacemaker.Wait.NOTHING;
  }
}
