package coop.cirrane.consensus.ordering;

import coop.cirrane.consensus.ballot.BallotCaster;
import coop.cirrane.consensus.dissemination.Disseminator;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.mempool.Outbox;
import coop.cirrane.consensus.pacing.LeaderTargets;
import coop.cirrane.consensus.pacing.Pacemaker;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.consensus.safety.PendingBlock;
import coop.cirrane.consensus.sync.BlockFetcher;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.vote.Views;
import coop.cirrane.ledger.LedgerState;
import java.util.OptionalLong;

/** Does what a timer triggers: timeouts, heartbeats, resends and requests for what is missing. */
public final class ProgressMonitor {
  /**
   * Followers count an expiry as work only after every honest leader's clock has passed the
   * deadline.
   */
  private static final long EXPIRY_GRACE_MS = 5_000;

  private final EpochContext context;
  private final CertificateStore certificates;
  private final BlockTree tree;
  private final Pacemaker pacemaker;
  private final Voter voter;
  private final Proposer proposer;
  private final BlockFetcher fetcher;
  private final Disseminator disseminator;
  private final BallotCaster ballotCaster;
  private final Outbox outbox;
  private long announcedMs = ReplicaContext.NEVER_MS;
  private long stallHandledMs = ReplicaContext.NEVER_MS;

  /** Block time minus this node's monotonic time, while the last block is empty. */
  private OptionalLong blockTimeOffsetMs = OptionalLong.empty();

  public ProgressMonitor(
      EpochContext context,
      CertificateStore certificates,
      BlockTree tree,
      Pacemaker pacemaker,
      Voter voter,
      Proposer proposer,
      BlockFetcher fetcher,
      Disseminator disseminator,
      BallotCaster ballotCaster,
      Outbox outbox) {
    this.context = context;
    this.certificates = certificates;
    this.tree = tree;
    this.pacemaker = pacemaker;
    this.voter = voter;
    this.proposer = proposer;
    this.fetcher = fetcher;
    this.disseminator = disseminator;
    this.ballotCaster = ballotCaster;
    this.outbox = outbox;
  }

  /** A block serves as a heartbeat. */
  public void onBlockSent() {
    announcedMs = context.getNowMs();
  }

  /**
   * A node whose clock is past a deadline replaces leaders until one adds an empty block. That
   * block shows the other nodes' time, so the node then waits until the deadline has passed for
   * them.
   */
  public void onCommitted(Block block) {
    blockTimeOffsetMs =
        block.getBody().equals(BlockBody.EMPTY)
            ? OptionalLong.of(block.header().timestampMs() - context.getNowMs())
            : OptionalLong.empty();
  }

  private long estimateBlockTimeMs() {
    long wallTimeMs = context.replica.host().getWallTimeMs();
    return blockTimeOffsetMs.isPresent()
        ? Math.min(wallTimeMs, context.getNowMs() + blockTimeOffsetMs.getAsLong())
        : wallTimeMs;
  }

  public void tick() {
    long nowMs = context.getNowMs();
    long timeoutMs = pacemaker.getTimeoutMs();
    if (pacemaker.checkTimeout(hasWork())) {
      voter.nullify();
    }
    voter.resendVotes(timeoutMs);

    fetcher.requestMissingBlocks();
    requestMissingCertificates();
    boolean isLeader = context.isLeader(certificates.getCurrentWindow());
    if (pacemaker.getWaitMs() >= timeoutMs / 2 && nowMs - stallHandledMs >= timeoutMs) {
      stallHandledMs = nowMs;
      if (isLeader) {
        disseminator.onStalled(
            tree.getCandidates().stream()
                .map(
                    pending ->
                        new Message.BlockProposal(
                            context.getEpochNumber(),
                            pending.signed,
                            certificates.getJustification(pending.header())))
                .toList());
        announcedMs = ReplicaContext.NEVER_MS;
      } else if (certificates.getNotarizedView() > certificates.getFinalizedView()
          || voter.hasNullifiedCurrentWindow()) {
        context.send(
            context.schedule.getLeader(certificates.getCurrentWindow()),
            new Message.Certificates(
                context.getEpochNumber(), certificates.getHighestCertificates()));
      }
    }
    if (voter.isEnabled()
        && isHeartbeatExpected()
        && !certificates.isLagging()
        && nowMs - announcedMs
            >= (isLeader || pacemaker.isViewLate()
                ? Pacemaker.HEARTBEAT_INTERVAL_MS
                : context.replica.config().viewTimeoutMs())) {
      announcedMs = nowMs;
      context.send(context.streamPeers(), createStatus());
    }
  }

  private Message.Status createStatus() {
    return new Message.Status(
        context.getEpochNumber(),
        context.replica.getFinalizedState().height(),
        certificates.getHighestCertificates(),
        proposer.findOutstandingProposal());
  }

  /**
   * A heartbeat costs a message to every node, so later leaders send none while the window runs
   * well.
   */
  private boolean isHeartbeatExpected() {
    if (pacemaker.isViewLate() || voter.hasNullifiedCurrentWindow()) {
      return context.leadsWithin(certificates.getCurrentWindow(), Pacemaker.UPCOMING_WINDOW_COUNT);
    }
    LeaderTargets targets = LeaderTargets.create(certificates, tree);
    return context.isLeader(targets.currentWindow()) || context.isLeader(targets.lastWindow());
  }

  private void requestMissingCertificates() {
    long timeoutMs = pacemaker.getTimeoutMs();
    long fromView = certificates.getNotarizedView();
    boolean isMissing = certificates.isMissingCertificates();
    for (PendingBlock pending : tree.getCandidates()) {
      if (Views.isWindowStart(pending.view())
          && !voter.hasSafeParent(pending.header())
          && pending.header().parentView() >= certificates.getCommittedView()) {
        fromView = Math.min(fromView, pending.header().parentView());
        isMissing = true;
      }
    }
    // A leader answers a late finalization with an empty block. If only its own zone's collectors
    // are down, the finalization of that block is late too, so it asks first.
    isMissing |=
        context.isLeader(certificates.getCurrentWindow())
            && certificates.getNotarizedView() > certificates.getFinalizedView()
            && pacemaker.getWaitMs() >= timeoutMs / 4;
    if (isMissing || pacemaker.getWaitMs() >= timeoutMs / 2 || pacemaker.hasTimedOut()) {
      fetcher.requestCertificates(
          fromView, isMissing ? timeoutMs / 4 : timeoutMs / 2, pacemaker.hasTimedOut());
    }
  }

  private boolean hasWork() {
    LedgerState finalized = context.replica.getFinalizedState();
    return certificates.getNotarizedView() > certificates.getFinalizedView()
        || tree.hasBlockAt(certificates.getCurrentView())
        || fetcher.isProposalMissing()
        || (certificates.getFinalizedView() == certificates.getCommittedView()
            && (outbox.hasWork()
                || ballotCaster.hasWork()
                || finalized.hasQueuedWork()
                || finalized.hasDueExpiry(estimateBlockTimeMs() - EXPIRY_GRACE_MS)));
  }
}
