package coop.cirrane.consensus.ordering;

import coop.cirrane.consensus.casting.ConsentCollector;
import coop.cirrane.consensus.host.BlockStage;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.LeaderTargets;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.mempool.Mempool;
import coop.cirrane.consensus.pacing.Availability;
import coop.cirrane.consensus.pacing.BlockClock;
import coop.cirrane.consensus.pacing.Pacemaker;
import coop.cirrane.consensus.protocol.SubmittedRecord;
import coop.cirrane.consensus.protocol.Terms;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.consensus.safety.PendingBlock;
import coop.cirrane.consensus.safety.TailBlocks;
import coop.cirrane.consensus.signing.SigningRequest;
import coop.cirrane.consensus.sync.BlockBudget;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.block.UpgradeConsent;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.engine.EngineState;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Builds this node's blocks while it leads, only when there is work, and without waiting for votes.
 */
public final class Proposer {

  private final EpochContext context;
  private final CertificateStore certificates;
  private final BlockTree tree;
  private final Voter voter;
  private final Pacemaker pacemaker;
  private final Availability availability;
  private final BlockClock clock;
  private final BlockPacer pacer;
  private final Mempool mempool;
  private final InputPipeline pipeline;
  private final ConsentCollector consents;

  private @Nullable Statement lastProposal;
  private long lastAbandonedWindow = -1;

  /** The first window of the last term in which this node has built its last block. */
  private long endedTermWindow = -1;

  private boolean isSigning;
  private boolean hasInheritedBacklog;

  private long wakeUpMs = Long.MAX_VALUE;

  /** Inputs are checked only in the step of a wake-up, so that no peer's message pays for that. */
  private boolean isWokenUp;

  private long lastBatchMs = ReplicaContext.NEVER_MS;

  public Proposer(
      EpochContext context,
      CertificateStore certificates,
      BlockTree tree,
      Voter voter,
      Pacemaker pacemaker,
      Availability availability,
      BlockClock clock,
      InputPipeline pipeline,
      ConsentCollector consents) {
    this.context = context;
    this.certificates = certificates;
    this.tree = tree;
    this.voter = voter;
    this.pacemaker = pacemaker;
    this.availability = availability;
    this.clock = clock;
    pacer = new BlockPacer(context, certificates);
    mempool = pipeline.getMempool();
    this.pipeline = pipeline;
    this.consents = consents;
  }

  /** Notes a possible proposal from before the restart. This node does not continue that window. */
  public void onEarlierProposal(long window) {
    lastAbandonedWindow = Math.max(lastAbandonedWindow, window);
  }

  /** Returns the newest proposal of this node while it awaits notarization. */
  Optional<Statement> findOutstandingProposal() {
    return Optional.ofNullable(lastProposal)
        .filter(proposal -> proposal.view() >= certificates.getCurrentView());
  }

  /**
   * Returns whether the next block is decided by a timer or the signer, whatever arrives meanwhile.
   */
  public boolean isWaiting() {
    return wakeUpMs != Long.MAX_VALUE || isSigning;
  }

  /** Takes records that have arrived for this node's blocks. */
  public void onRecords(List<SubmittedRecord> records) {
    if (pacer.onRecords(records)) {
      scheduleWakeUp(0);
    }
  }

  /** Proposes the next block if one is due, or ends the window if its time is over. */
  public void propose() {
    if (voter.isEnabled() && !isSigning) {
      proposeInWindow(certificates.getCurrentWindow());
    }
    isWokenUp = false;
  }

  private void proposeInWindow(long window) {
    if (context.isLeader(window) && !voter.hasNullifiedCurrentView() && pacemaker.isLeaderKnown()) {
      leadWindow(window);
    }
    // The next leader sends its inputs ahead while the last certificate forms.
    if ((context.getTargets().currentWindow() > window || voter.hasNullifiedCurrentView())
        && !context.isContinued(window + 1)
        && context.isLeader(window + 1)
        && !isSigning) {
      LedgerState tip = tree.getTipState();
      // The pools drop what the parent holds, so that must not be a block that will be abandoned.
      if (tip.epoch().number() == context.getEpochNumber() && !voter.hasNullified(tip.view())) {
        prepareBlock(tip, Views.getFirstView(window + 1), context.getNowMs());
        scheduleWakeUp(Math.ceilDiv(pacer.getBlockIntervalMs(), 4));
      }
    }
  }

  private void prepareBlock(LedgerState parent, long view, long buildMs) {
    pipeline.prepareBlock(
        parent, view, isWokenUp && allowsInputs(parent), buildMs, isBatchDue(buildMs));
  }

  private boolean allowsInputs(LedgerState parent) {
    return BlockBudget.allowsInputs(certificates)
        && tree.countRetainedBytes(parent.blockHash()) < BlockBudget.MAX_PROPOSED_RETAINED_BYTES;
  }

  private long getBatchDueMs() {
    return mempool.proposals.hasProposals()
        ? lastBatchMs + context.replica.config().batchIntervalMs()
        : Long.MAX_VALUE;
  }

  /** Waiting for the next block would delay the batch by more than opening it now advances it. */
  private boolean isBatchDue(long buildMs) {
    return buildMs + pacer.getBlockIntervalMs() / 2 >= getBatchDueMs();
  }

  private void leadWindow(long window) {
    long currentView = certificates.getCurrentView();
    long termWindow = pacemaker.getTermWindow();
    Statement previous =
        lastProposal != null
                && lastProposal.view() >= Views.getFirstView(window) - (termWindow < window ? 1 : 0)
            ? lastProposal
            : null;
    if (previous == null) {
      pacer.startTerm(pacemaker.getPace().getUsualGapMs());
      // After an outage, only this node's own blocks will show the backlog.
      long gapMs = context.replica.host().getWallTimeMs() - tree.getTipState().timestampMs();
      hasInheritedBacklog = availability.hasBacklog() || gapMs > Tuning.TERM_WORK_MS;
    }
    pacer.measureNotarizations();
    long view = previous == null ? currentView : previous.view() + 1;
    if (previous == null && (window <= lastAbandonedWindow || !Views.isWindowStart(view))) {
      voter.nullify(currentView, "this node may have led the window before");
    } else if (view < currentView || !isOwnView(view, window) || voter.hasNullified(view)) {
      return;
    } else if (endedTermWindow == termWindow
        || pacemaker.isLeaderTimeOver(
            -Tuning.PROMPT_NOTARIZATION_MS / 2, pacer.getNotarizationWaitMs())) {
      // No last block came, with which the vote would have traveled.
      endedTermWindow = termWindow;
      voter.nullify(view, Pacemaker.HANDOVER_REASON);
    } else if (previous != null) {
      extendBlock(previous.view(), previous.blockHash(), view, view - currentView);
    } else if (!isRenewalPending(window)) {
      // Only a notarized parent is certain to keep the window. See journal/leader-handoff.md.
      long parentView = certificates.getNotarizedView();
      extendBlock(
          parentView,
          certificates.findNotarization(parentView).map(Certificate::blockHash).orElse(Digest.ZERO),
          view,
          0);
    }
  }

  /** A continued term needs no notarization at the end of a window, so its pipeline stays full. */
  private boolean isOwnView(long view, long window) {
    long viewWindow = Views.getWindow(view);
    return viewWindow == window || (viewWindow == window + 1 && context.isContinued(viewWindow));
  }

  /** Returns whether a finalization is likely that shifts the draws, up to {@code window}. */
  private boolean isRenewalPending(long window) {
    long notarizedView = certificates.getNotarizedView();
    long renewedWindow = Views.getWindow(notarizedView) + 1;
    return Terms.isRenewalView(notarizedView)
        && renewedWindow <= window
        && !context.isContinued(renewedWindow)
        && pacemaker.getIdleMs() < pacemaker.getTimeoutMs() / 2;
  }

  private void extendBlock(long parentView, Digest parentHash, long view, long unnotarizedCount) {
    if (unnotarizedCount >= context.replica.config().pipelineDepth()) {
      pacer.onWait();
    }
    if (pacer.isPipelineFull(unnotarizedCount)) {
      return;
    }
    if (parentView == certificates.getCommittedView()) {
      proposeIfDue(context.replica.getFinalizedState(), parentView, view, unnotarizedCount);
      return;
    }
    PendingBlock parent = tree.find(parentHash);
    if (parent == null || parent.getExecuted() == null) {
      return;
    }
    if (!parent.header().closesEpoch()) {
      proposeIfDue(parent.getExecuted().state(), parentView, view, unnotarizedCount);
    } else if (isEmptyBlockDue(parentView, view)) {
      sign(TailBlocks.create(parent.header(), view, context.selfIndex), parent.getExecuted());
    }
  }

  private void proposeIfDue(LedgerState parent, long parentView, long view, long unnotarizedCount) {
    long allowedMs = pacer.getAllowedMs(unnotarizedCount);
    prepareBlock(parent, view, Math.max(allowedMs, context.getNowMs()));
    long nowMs = context.getNowMs();
    long blockIntervalMs = pacer.getBlockIntervalMs();
    if (nowMs < allowedMs) {
      // Inputs are sent ahead several times per interval.
      scheduleWakeUp(Math.clamp(blockIntervalMs / 4, 1, allowedMs - nowMs));
      return;
    }
    long timestampMs = clock.getProposalTimeMs(parent);
    boolean isRequired =
        parent.hasQueuedWork()
            || parent.hasDueExpiry(timestampMs)
            || mempool.proposals.isEmptyBlockDue(parent, timestampMs)
            || isEmptyBlockDue(parentView, view);
    if (!(parent instanceof EngineState state)) {
      proposeBeforeUpgrade(parent, view, timestampMs, isRequired);
      return;
    }
    long batchDueMs = getBatchDueMs();
    long workDueMs =
        isRequired || batchDueMs <= nowMs || mempool.hasOtherItems()
            ? ReplicaContext.NEVER_MS
            : Math.min(batchDueMs, pipeline.getDueMs(state));
    if (nowMs < workDueMs) {
      pacer.onWait();
      if (workDueMs != Long.MAX_VALUE) {
        // A ballot or proposal that arrives meanwhile can make a block due earlier.
        scheduleWakeUp(Math.min(workDueMs - nowMs, Tuning.POLL_INTERVAL_MS));
      }
      return;
    }
    if (!isWokenUp || (pipeline.hasOverdueRecords() && allowsInputs(parent))) {
      scheduleWakeUp(0);
      return;
    }
    boolean allowsInputs = allowsInputs(parent);
    BlockDraft draft = pipeline.startBlock(state, view, timestampMs, allowsInputs);
    boolean isTooSlow = pacer.updateLag(pacemaker.getPace().getUsualGapMs(), isPaceComparable());
    long spacingMs = pacer.estimateSpacingMs(unnotarizedCount);
    boolean isTimeOver =
        isTooSlow
            || pacemaker.isLeaderTimeOver(spacingMs, pacer.getNotarizationWaitMs())
            || pacemaker.isLastViewBeforeRenewal(view, spacingMs);
    boolean isLastBlock =
        isTimeOver
            || (Views.isWindowStart(view + 1) && Terms.isCycleStart(Views.getWindow(view + 1)));
    boolean hasContent = allowsInputs && draft.takeInputs(isLastBlock, isBatchDue(nowMs));
    if (!hasContent && !isRequired) {
      pacer.onWait();
      scheduleWakeUp(Tuning.POLL_INTERVAL_MS); // The block may have refused what was due.
    } else {
      ExecutedBlock executed = draft.buildBlock();
      if (executed.block().header().batchSize() > 0) {
        lastBatchMs = nowMs;
      }
      pacer.onBlockBuilt(executed.block(), nowMs);
      sign(executed.block(), executed);
      // The nullification forms while the block is being notarized.
      if (isTimeOver) {
        endedTermWindow = pacemaker.getTermWindow();
        voter.nullify(
            view + 1, isTooSlow ? "this node cannot keep the pace" : Pacemaker.HANDOVER_REASON);
      }
    }
  }

  /**
   * In an overload a successor would have the same load, and cold code. A new leader that inherited
   * no backlog may be the cause of one.
   */
  private boolean isPaceComparable() {
    boolean isTermNew = pacemaker.getTermWorkMs() < 2 * Tuning.TERM_WORK_MS;
    return hasInheritedBacklog
        ? !isTermNew && !availability.hasBacklog()
        : isTermNew || !availability.isOverloaded();
  }

  /**
   * Under rules versions 1 to 3, a block is the upgrade or has no input. The latter would take
   * version 1 to version 2, without the consent. So the upgrade, which is small, must also end a
   * long stall.
   */
  private void proposeBeforeUpgrade(
      LedgerState parent, long view, long timestampMs, boolean isRequired) {
    Ledger ledger = context.replica.ledger();
    Optional<UpgradeConsent> consent = consents.findConsent();
    if (consent.isPresent() || (isRequired && !context.epoch.isVersion1())) {
      ExecutedBlock executed =
          consent.isPresent()
              ? ledger.buildUpgrade(parent, view, context.selfIndex, timestampMs, consent.get())
              : ledger.startBlock(parent, view, context.selfIndex, timestampMs).build();
      pacer.onBlockBuilt(executed.block(), context.getNowMs());
      sign(executed.block(), executed);
    }
  }

  /**
   * A notarized block that gets no finalization becomes final through a child. Nodes keep each
   * child until then, so a long stall adds only one per window.
   */
  private boolean isEmptyBlockDue(long parentView, long view) {
    boolean isFinalizationLate =
        view == certificates.getCurrentView()
            && parentView > certificates.getFinalizedView()
            && (BlockBudget.allowsInputs(certificates) || Views.isWindowStart(view))
            && pacemaker.getIdleMs() >= pacemaker.getTimeoutMs() / 2;
    return isFinalizationLate
        || Views.getWindow(view) - Views.getWindow(parentView + 1)
            >= Tuning.MAX_SKIPPED_WINDOW_COUNT;
  }

  private void scheduleWakeUp(long delayMs) {
    long dueMs = context.getNowMs() + delayMs;
    if (dueMs < wakeUpMs) {
      wakeUpMs = dueMs;
      context.runLater(
          delayMs,
          () -> {
            if (wakeUpMs == dueMs) {
              wakeUpMs = Long.MAX_VALUE;
              isWokenUp = true;
              context.requestAdvance();
            }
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
          lastProposal = statement;
          pacer.onBlockSent();
          sendBlock(pending);
        },
        () -> {
          isSigning = false;
          onEarlierProposal(statement.window());
          lastProposal = null;
        });
  }

  private void sendBlock(PendingBlock pending) {
    BlockHeader header = pending.header();
    // A commit during the signing can have dropped the parent.
    boolean hasParent = tree.isChildOfCommitted(header) || tree.find(header.parentHash()) != null;
    if (hasParent && header.view() >= certificates.getCurrentView()) {
      List<Certificate> justification = certificates.getJustification(header);
      long window = Views.getWindow(header.view());
      LeaderTargets targets = context.getTargets();
      // The next leader needs the last block as soon as possible.
      long nextWindow = window + (context.isContinued(window + 1) ? 2 : 1);
      boolean isHandoff =
          (targets.lastWindow() >= nextWindow || endedTermWindow == pacemaker.getTermWindow())
              && !context.isLeader(nextWindow);
      pipeline.sendBlock(
          pending.signed, justification, isHandoff ? context.schedule.getLeader(nextWindow) : -1);
      context.replica.listener().onBlockReceived(header);
      tree.add(pending);
      if (!header.isTail()) {
        context.replica.listener().onBlockStage(header.view(), BlockStage.EXECUTED);
      }
    }
    context.requestAdvance();
  }
}
