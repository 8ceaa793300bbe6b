package coop.cirrane.consensus.ordering;

import coop.cirrane.consensus.ballot.BallotPool;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.mempool.Mempool;
import coop.cirrane.consensus.pacing.Pacemaker;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.consensus.safety.PendingBlock;
import coop.cirrane.consensus.safety.TailBlocks;
import coop.cirrane.consensus.signing.SigningRequest;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.ledger.BlockBuilder;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.LedgerState;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Builds this node's blocks while it leads, only when there is work, and without waiting for votes.
 */
public final class Proposer {
  /** After this many nullified windows an empty block shortens the next leader's justification. */
  private static final int MAX_EMPTY_WINDOW_COUNT = 4;

  private static final long POLL_INTERVAL_MS = 5;

  private final EpochContext context;
  private final CertificateStore certificates;
  private final BlockTree tree;
  private final Voter voter;
  private final Pacemaker pacemaker;
  private final Mempool mempool;
  private final BallotPool ballotPool;
  private final Consumer<PendingBlock> onProposed;

  private @Nullable PendingBlock lastProposal;
  private long lastAbandonedWindow = -1;
  private boolean isSigning;

  private boolean isWakeUpScheduled;
  private long lastBlockMs = ReplicaContext.NEVER_MS;
  private long lastSignedMs = ReplicaContext.NEVER_MS;

  /** When the blocks so far would have ended at one per block interval. */
  private long paidUntilMs = ReplicaContext.NEVER_MS;

  private long lastBatchMs = ReplicaContext.NEVER_MS;

  public Proposer(
      EpochContext context,
      CertificateStore certificates,
      BlockTree tree,
      Voter voter,
      Pacemaker pacemaker,
      Mempool mempool,
      BallotPool ballotPool,
      Consumer<PendingBlock> onProposed) {
    this.context = context;
    this.certificates = certificates;
    this.tree = tree;
    this.voter = voter;
    this.pacemaker = pacemaker;
    this.mempool = mempool;
    this.ballotPool = ballotPool;
    this.onProposed = onProposed;
  }

  /** Notes a possible proposal from before the restart. This node does not continue that window. */
  public void onEarlierProposal(long window) {
    lastAbandonedWindow = Math.max(lastAbandonedWindow, window);
  }

  /** Returns the newest proposal of this node while it awaits notarization. */
  Optional<Statement> findOutstandingProposal() {
    return Optional.ofNullable(lastProposal)
        .filter(proposal -> proposal.view() >= certificates.getCurrentView())
        .map(proposal -> proposal.signed.toClaim().statement());
  }

  /**
   * Returns whether the next block is decided by a timer or the signer, whatever arrives meanwhile.
   */
  public boolean isWaiting() {
    return isWakeUpScheduled || isSigning;
  }

  /** Proposes the next block if one is due, or ends the window if that is all there is to do. */
  public void propose() {
    if (!voter.isEnabled() || voter.hasNullifiedCurrentWindow() || isSigning) {
      return;
    }
    long window = certificates.getCurrentWindow();
    if (!context.isLeader(window)) {
      return;
    }
    // A block signed before its parent's notarization would let the previous leader, which can
    // prevent that notarization, void this window. See journal/bad-leaders.md.
    PendingBlock previous = findLastProposal(window);
    if (previous != null
        || (window > lastAbandonedWindow && Views.isWindowStart(certificates.getCurrentView()))) {
      extendChain(window, previous);
    } else {
      voter.nullify();
    }
  }

  /** Returns this node's newest proposal, unless it precedes {@code window}. */
  private @Nullable PendingBlock findLastProposal(long window) {
    return lastProposal != null && Views.getWindow(lastProposal.view()) >= window
        ? lastProposal
        : null;
  }

  /** Extends {@code previous}, or the highest notarized block if it is null. */
  private void extendChain(long window, @Nullable PendingBlock previous) {
    long view = previous == null ? certificates.getCurrentView() : previous.view() + 1;
    if (view > Views.getLastView(window)
        || view < certificates.getCurrentView()
        || view - certificates.getCurrentView() >= context.replica.config().pipelineDepth()) {
      return;
    }
    long parentView = previous == null ? certificates.getNotarizedView() : previous.view();
    if (parentView == certificates.getCommittedView()) {
      proposeIfDue(context.replica.getFinalizedState(), parentView, view);
      return;
    }
    PendingBlock parent =
        tree.find(
            previous != null
                ? previous.hash()
                : certificates.findNotarization(parentView).orElseThrow().blockHash());
    if (parent == null || parent.getExecuted() == null) {
      return;
    }
    if (!parent.header().closesEpoch()) {
      proposeIfDue(parent.getExecuted().state(), parentView, view);
    } else if (isEmptyBlockDue(parentView, view)) {
      sign(TailBlocks.create(parent.header(), view, context.selfIndex), parent.getExecuted());
    }
  }

  private void proposeIfDue(LedgerState parent, long parentView, long view) {
    long timestampMs = context.replica.getBlockTimeMs(parent);
    boolean isRequired =
        parent.hasQueuedWork()
            || parent.hasDueExpiry(timestampMs)
            || isEmptyBlockDue(parentView, view);
    long batchDueMs =
        mempool.proposals.hasProposals()
            ? lastBatchMs + context.replica.config().batchIntervalMs()
            : Long.MAX_VALUE;
    long workDueMs =
        isRequired || mempool.hasOtherItems()
            ? ReplicaContext.NEVER_MS
            : Math.min(
                Math.min(batchDueMs, mempool.escalatedInputs.getDueMs()),
                ballotPool.getDueMs(parent));
    if (workDueMs == Long.MAX_VALUE) {
      boolean isSettled = parentView == certificates.getCommittedView();
      if (isSettled && pacemaker.isWindowEndRequested()) {
        voter.nullify();
      }
      return;
    }
    long nowMs = context.getNowMs();
    long blockIntervalMs = pacemaker.getBlockIntervalMs();
    // At a low rate the two blocks of a decision follow at once. Under load they are evenly spaced.
    long allowedMs =
        Math.max(
            lastBlockMs + blockIntervalMs / Tuning.BURST_BLOCK_COUNT,
            paidUntilMs - (Tuning.BURST_BLOCK_COUNT - 1) * blockIntervalMs);
    if (context.load.isHigh()) {
      // Late notarizations mean busy cores, which fewer and larger blocks relieve. A leader whose
      // last block took long must first read the inputs that arrived meanwhile.
      allowedMs =
          Math.max(
              lastBlockMs + Math.max(1, view - certificates.getCurrentView()) * blockIntervalMs,
              lastSignedMs + blockIntervalMs / 2);
    }
    long dueMs = Math.max(allowedMs, workDueMs);
    if (nowMs < dueMs) {
      // After that time, a ballot or proposal that arrives can make a block due earlier.
      scheduleWakeUp(
          nowMs < allowedMs
              ? Math.min(allowedMs - nowMs, Math.max(POLL_INTERVAL_MS, blockIntervalMs / 4))
              : Math.min(dueMs - nowMs, POLL_INTERVAL_MS));
      return;
    }
    BlockBuilder builder =
        context.replica.ledger().startBlock(parent, view, context.selfIndex, timestampMs);
    // The next leader lacks the ballots that were sent before the handoff began.
    boolean isLastBlock = view == Views.getLastView(Views.getWindow(view));
    boolean hasContent =
        ballotPool.takeAggregates(builder, parent, isLastBlock ? Long.MAX_VALUE : nowMs);
    hasContent |= mempool.escalatedInputs.takeInputs(builder, parent, timestampMs);
    hasContent |= mempool.takeOtherItems(builder);
    hasContent |= ballotPool.takeSets(builder, parent);
    // Waiting for the next block would delay the batch by more than opening it now advances it.
    if (!builder.isBoundary()
        && nowMs + blockIntervalMs / 2 >= batchDueMs
        && mempool.proposals.takeProposals(builder, parent, timestampMs)) {
      hasContent = true;
      lastBatchMs = nowMs;
    }
    hasContent |= ballotPool.takeLateBallots(builder, parent);
    if (!hasContent && !isRequired) {
      scheduleWakeUp(POLL_INTERVAL_MS); // The block may have refused what was due.
    } else {
      lastBlockMs = nowMs;
      ExecutedBlock executed = builder.build();
      // Without the work of a large block, nodes have the time for twice as many.
      boolean isSmall = executed.block().getBodyByteCount() < Tuning.QUICK_BLOCK_BYTES;
      paidUntilMs =
          Math.max(paidUntilMs, nowMs) + (isSmall ? blockIntervalMs / 2 : blockIntervalMs);
      sign(executed.block(), executed);
    }
  }

  /** A notarized block that gets no finalization becomes final through a child. */
  private boolean isEmptyBlockDue(long parentView, long view) {
    boolean isFinalizationLate =
        view == certificates.getCurrentView()
            && parentView > certificates.getFinalizedView()
            && (view > parentView + 1 || pacemaker.getWaitMs() >= pacemaker.getTimeoutMs() / 2);
    return isFinalizationLate
        || Views.getWindow(view) - Views.getWindow(parentView + 1) >= MAX_EMPTY_WINDOW_COUNT;
  }

  private void scheduleWakeUp(long delayMs) {
    if (!isWakeUpScheduled) {
      isWakeUpScheduled = true;
      context.runLater(
          delayMs,
          () -> {
            isWakeUpScheduled = false;
            context.requestAdvance();
          });
    }
  }

  private void sign(Block block, ExecutedBlock executed) {
    isSigning = true;
    Statement statement = new Statement(VoteKind.PROPOSE, block.view(), block.hash());
    context.sign(
        new SigningRequest.SignVote(context.epoch.id(), statement, Optional.empty()),
        result -> {
          isSigning = false;
          PendingBlock pending =
              PendingBlock.createOwn(
                  new SignedBlock(block, result.ed25519().orElseThrow()), executed);
          lastProposal = pending;
          lastSignedMs = context.getNowMs();
          onProposed.accept(pending);
        },
        () -> {
          isSigning = false;
          onEarlierProposal(statement.window());
          lastProposal = null;
        });
  }
}
