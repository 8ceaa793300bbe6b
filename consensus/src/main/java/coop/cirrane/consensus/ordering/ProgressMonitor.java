package coop.cirrane.consensus.ordering;

import coop.cirrane.consensus.casting.ConsentCollector;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.pacing.Pacemaker;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.consensus.sync.BlockFetcher;
import coop.cirrane.consensus.sync.CertificateFetcher;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.ledger.LedgerState;

/** Does what a timer triggers: nullify votes, resends and requests for what is missing. */
public final class ProgressMonitor {
  private final EpochContext context;
  private final CertificateStore certificates;
  private final BlockTree tree;
  private final Pacemaker pacemaker;
  private final Voter voter;
  private final BlockFetcher fetcher;
  private final CertificateFetcher certificateFetcher;
  private final EscalatedInput escalatedInput;
  private final ConsentCollector consents;
  private long stallHandledMs = ReplicaContext.NEVER_MS;
  private long lastVoidWindow = -1;

  public ProgressMonitor(
      EpochContext context,
      CertificateStore certificates,
      BlockTree tree,
      Pacemaker pacemaker,
      Voter voter,
      BlockFetcher fetcher,
      CertificateFetcher certificateFetcher,
      EscalatedInput escalatedInput,
      ConsentCollector consents) {
    this.context = context;
    this.certificates = certificates;
    this.tree = tree;
    this.pacemaker = pacemaker;
    this.voter = voter;
    this.fetcher = fetcher;
    this.certificateFetcher = certificateFetcher;
    this.escalatedInput = escalatedInput;
    this.consents = consents;
  }

  public void nullifyIfDue() {
    pacemaker
        .findDueNullify(escalatedInput.isIgnored())
        .ifPresent(due -> voter.nullify(due.view(), due.reason()));
    if (pacemaker.isWindowVoid() && certificates.getCurrentWindow() > lastVoidWindow) {
      lastVoidWindow = certificates.getCurrentWindow();
      informSuccessor();
    }
  }

  /** A successor that lacks the renewing finalization would propose in the void window. */
  private void informSuccessor() {
    if (context.schedule.streamHeavyNodes().anyMatch(index -> index == context.selfIndex)) {
      context.send(
          context.schedule.getLeader(lastVoidWindow + 1),
          new Message.Certificates(
              context.getEpochNumber(), certificates.getHighestCertificates()));
    }
  }

  /**
   * A commit of inputs or of queued work gives the leader more time, unless it has left the upgrade
   * or an expiry undone. {@link Objector} answers for omitted inputs.
   */
  public void onCommitted(BlockHeader header) {
    LedgerState state = context.replica.getFinalizedState();
    // A block does as much of this work as the rules allow, whoever leads.
    boolean isExpiring = state.hasDueExpiry(header.timestampMs());
    if ((!header.hasEmptyBody() || isExpiring || state.hasQueuedWork())
        && !consents.hasRequiredWeight()
        && (isExpiring || !hasOverdueExpiry())) {
      pacemaker.renewTerm();
    }
  }

  public void tick() {
    long timeoutMs = pacemaker.getTimeoutMs();
    escalatedInput.updateInput();
    pacemaker.runTimers(isWaiting());
    if (context.isReplaying()) {
      pacemaker.restartTimers(); // This node drops the leader's blocks.
    } else {
      pacemaker.getPace().scheduleStallCheck(this::nullifyIfDue);
    }
    voter.resendVotes();
    fetcher.requestMissingBlocks();
    long waitMs = pacemaker.getWaitMs();
    boolean isLeader = context.isLeader(certificates.getCurrentWindow());
    boolean awaitsFinalization = certificates.getNotarizedView() > certificates.getFinalizedView();
    // A leader answers a late finalization with an empty block. If only its own zone's collectors
    // are down, the finalization of that block is late too, so it asks first.
    if (certificateFetcher.isMissingCertificates()
        || (isLeader && awaitsFinalization && waitMs >= timeoutMs / 4)) {
      certificateFetcher.requestCertificates(timeoutMs / 4, waitMs >= timeoutMs);
    } else if (waitMs >= timeoutMs / 2) {
      certificateFetcher.requestCertificates(timeoutMs / 2, waitMs >= timeoutMs);
    }
    if (!isLeader && Math.max(waitMs, pacemaker.getLeaderSilenceMs()) >= timeoutMs / 2) {
      certificateFetcher.informLeader();
    }
    if (!isLeader
        && waitMs >= timeoutMs
        && context.getNowMs() - stallHandledMs >= timeoutMs
        && (awaitsFinalization || voter.hasNullifiedCurrentView())) {
      stallHandledMs = context.getNowMs();
      context.send(
          context.schedule.getLeader(certificates.getCurrentWindow()),
          new Message.Certificates(
              context.getEpochNumber(), certificates.getHighestCertificates()));
    }
  }

  /** An expiry counts only when every honest leader's clock has passed the deadline. */
  private boolean hasOverdueExpiry() {
    return context
        .replica
        .getFinalizedState()
        .hasDueExpiry(context.replica.host().getWallTimeMs() - Tuning.MAX_CLOCK_SKEW_MS);
  }

  private boolean isWaiting() {
    return tree.hasBlockAt(certificates.getCurrentView())
        || fetcher.isProposalMissing()
        || certificates.getNotarizedView() > certificates.getFinalizedView()
        || voter.hasNullifiedCurrentView()
        || escalatedInput.isPresent()
        || consents.hasRequiredWeight()
        || (certificates.getFinalizedView() == certificates.getCommittedView()
            && !context.epoch.isVersion1()
            && (context.replica.getFinalizedState().hasQueuedWork() || hasOverdueExpiry()));
  }
}
