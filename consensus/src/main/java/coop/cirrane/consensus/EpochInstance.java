package coop.cirrane.consensus;

import coop.cirrane.consensus.casting.CastingEpoch;
import coop.cirrane.consensus.casting.ConsentCollector;
import coop.cirrane.consensus.casting.RecordCaster;
import coop.cirrane.consensus.dissemination.Disseminator;
import coop.cirrane.consensus.dissemination.PartReceiver;
import coop.cirrane.consensus.dissemination.Relay;
import coop.cirrane.consensus.evidence.CurrentEpoch;
import coop.cirrane.consensus.host.BlockStage;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.LeaderTargets;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.mempool.Outbox;
import coop.cirrane.consensus.mempool.SubmissionRouter;
import coop.cirrane.consensus.ordering.BlockReceiver;
import coop.cirrane.consensus.ordering.EscalatedInput;
import coop.cirrane.consensus.ordering.Escalator;
import coop.cirrane.consensus.ordering.Heartbeats;
import coop.cirrane.consensus.ordering.InputPipeline;
import coop.cirrane.consensus.ordering.Objector;
import coop.cirrane.consensus.ordering.ProgressMonitor;
import coop.cirrane.consensus.ordering.Proposer;
import coop.cirrane.consensus.ordering.VoteCollector;
import coop.cirrane.consensus.ordering.Voter;
import coop.cirrane.consensus.pacing.Availability;
import coop.cirrane.consensus.pacing.Pacemaker;
import coop.cirrane.consensus.protocol.Terms;
import coop.cirrane.consensus.records.RecordSender;
import coop.cirrane.consensus.recovery.Recovery;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.consensus.safety.PendingBlock;
import coop.cirrane.consensus.safety.VotingRules;
import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.consensus.signing.SigningHistory;
import coop.cirrane.consensus.sync.BlockFetcher;
import coop.cirrane.consensus.sync.CertificateFetcher;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.engine.EngineState;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * One epoch's consensus components. Messages change their state and request an advance, in which
 * {@link StepLoop} takes every action that the state allows: execute, vote, commit, propose.
 */
final class EpochInstance {

  final EpochContext context;
  final CertificateStore certificates;
  final BlockTree tree;
  final Pacemaker pacemaker;
  final VoteCollector collector;
  final BlockFetcher fetcher;
  final CertificateFetcher certificateFetcher;
  final Disseminator disseminator;
  final Relay relay;
  final PartReceiver parts;
  final ConsentCollector consents;
  final InputPipeline pipeline;
  final BlockReceiver receiver;
  final ProgressMonitor monitor;
  final Availability availability;
  final EscalatedInput escalatedInput;
  final Objector objector;
  final CertificateReceiver certificateReceiver;
  final EpochMessageHandler messages;
  final StatusReporter status;

  private final RecordCaster caster;
  private final Voter voter;
  private final SubmissionRouter submissions;
  private final SharedComponents shared;
  private final Recovery recovery;
  private final Outbox outbox;
  private final RecordSender recordSender;
  final Proposer proposer;
  private final Heartbeats heartbeats;
  private final Escalator escalator;

  private LeaderTargets targets = new LeaderTargets(-1, -1, -1, 0);
  private long followedWindow = -1;

  EpochInstance(EpochContext context, SharedComponents shared) {
    this.context = context;
    this.shared = shared;
    recovery = shared.recovery;
    outbox = shared.outbox;

    LedgerState finalized = context.replica.getFinalizedState();
    certificates = new CertificateStore(finalized.view());
    tree = new BlockTree(context.replica.ledger(), certificates, this::logInvalidBlock);
    pacemaker =
        new Pacemaker(
            context, certificates, tree, shared.viewTimeout, shared.windowHistory, shared.backlog);
    certificateReceiver = new CertificateReceiver(context, shared, certificates, pacemaker);
    availability =
        new Availability(
            context, certificates, shared.clockProbe, shared.clientShare, shared.backlog);
    fetcher = new BlockFetcher(context, certificates, tree, pacemaker);
    relay = new Relay(context, certificates, tree, availability);
    receiver =
        new BlockReceiver(context, certificates, tree, pacemaker, fetcher, relay, shared.offenses);
    parts =
        new PartReceiver(
            context, certificates, tree, relay, shared.offenses, this::onAssembledBlock);
    disseminator = new Disseminator(context, relay, parts);
    voter =
        new Voter(
            context, certificates, tree, pacemaker, shared.blockClock, parts::createSignatureCheck);
    collector =
        new VoteCollector(
            context,
            certificates,
            certificate -> {
              certificateReceiver.addVerifiedCertificate(certificate);
              context.requestAdvance();
            });
    certificateFetcher = new CertificateFetcher(context, certificates, tree);
    recordSender = new RecordSender(context);
    consents = new ConsentCollector(context, shared.fence);
    caster = shared.recordCaster;
    pipeline =
        new InputPipeline(
            context,
            tree,
            shared.blockClock,
            disseminator,
            outbox,
            recordSender,
            this::streamOverdueRecords,
            this::proposeSoon);
    proposer =
        new Proposer(
            context,
            certificates,
            tree,
            voter,
            pacemaker,
            availability,
            shared.blockClock,
            pipeline,
            consents);
    escalatedInput = new EscalatedInput(context, certificates, tree, pacemaker, pipeline);
    submissions = new SubmissionRouter(context, tree, pacemaker, pipeline.getMempool(), outbox);

    escalator = new Escalator(context, certificates, pacemaker, voter, pipeline, escalatedInput);
    objector =
        new Objector(
            context, certificates, tree, pacemaker, availability, pipeline, outbox, escalatedInput);
    heartbeats = new Heartbeats(context, certificates, pacemaker, availability, voter, proposer);
    monitor =
        new ProgressMonitor(
            context,
            certificates,
            tree,
            pacemaker,
            voter,
            fetcher,
            certificateFetcher,
            escalatedInput,
            consents);
    messages = new EpochMessageHandler(this, shared);
    status = new StatusReporter(this, shared);
  }

  private Stream<RangeRecord> streamOverdueRecords(long sentBeforeMs) {
    return Stream.concat(
        shared.offenses.streamOverdueRecords(sentBeforeMs),
        caster.streamOverdueRecords(sentBeforeMs));
  }

  /** Loads what this node stored in this epoch before it started. It verified all of it then. */
  void restoreState(List<SignedBlock> storedBlocks) {
    long epochNumber = context.getEpochNumber();
    Optional<Head> head =
        context.replica.ledger().findLatestHead().filter(it -> it.header().epoch() == epochNumber);
    head.ifPresent(latest -> certificates.add(latest.toCertificate()));
    Terms terms = context.schedule.getTerms();
    LedgerState finalized = context.replica.getFinalizedState();
    (finalized instanceof EngineState state ? state.findHeader() : head.map(Head::header))
        .filter(header -> header.epoch() == epochNumber)
        .ifPresent(header -> terms.restore(header, this::findStoredHeader));
    // Its code is warm, unlike that of a drawn leader.
    findBoundaryLeader(finalized).ifPresent(leaderIndex -> terms.assignLeader(0, leaderIndex));
    head.ifPresent(latest -> terms.onFinalized(latest.header().view()));
    for (JournalRecord.SignedVote vote : recovery.getHistory().getVotes(epochNumber)) {
      vote.notarization()
          .filter(notarization -> certificates.isNeeded(notarization.statement()))
          .ifPresent(certificates::add);
    }
    for (SignedBlock signed : storedBlocks) {
      if (signed.block().header().epoch() == epochNumber
          && signed.block().view() > certificates.getCommittedView()) {
        tree.add(PendingBlock.createStored(signed));
      }
    }
    pacemaker.updateView();
    context.setTargets(pacemaker.computeTargets());
  }

  /** Returns the leader of the last block, if that closed the previous epoch and it remains. */
  private Optional<Integer> findBoundaryLeader(LedgerState finalized) {
    Optional<BlockHeader> header =
        finalized instanceof EngineState state ? state.findHeader() : Optional.empty();
    return header
        .filter(BlockHeader::closesEpoch)
        .flatMap(
            boundary ->
                context
                    .replica
                    .ledger()
                    .findEpoch(boundary.epoch())
                    .map(closed -> closed.snapshot().getNode(boundary.leaderIndex()).nodeId()))
        .map(context.epoch.snapshot()::indexOf)
        .filter(leaderIndex -> leaderIndex >= 0);
  }

  private Optional<BlockHeader> findStoredHeader(long height) {
    return context
        .replica
        .ledger()
        .readChain(height, 0, 1)
        .map(segment -> segment.blocks().getFirst().header());
  }

  void startEpoch() {
    outbox.onEpochStarted(context, submissions);
    shared.offenses.onEpochStarted(new CurrentEpoch(context, certificates, recordSender));
    caster.onEpochStarted(
        new CastingEpoch(context, certificates, tree, recordSender, submissions::submitFence));
    recovery.onEpochStarted(context, certificates, tree, submissions::submitFence, voter::disable);
    if (recovery.isComplete()) {
      enableSigning(0);
    }
    pipeline.runTick(); // The first leader needs its stream key before the first tick.
    context.scheduleAdvance();
  }

  void enableSigning(long firstView) {
    if (context.selfIndex >= 0) {
      SigningHistory history = recovery.getHistory();
      long epochNumber = context.getEpochNumber();
      proposer.onEarlierProposal(
          VotingRules.computeFirstProposableWindow(history, epochNumber, firstView) - 1);
      voter.enable(firstView, history.getVotes(epochNumber));
      pacemaker.restartTimers();
      context.scheduleAdvance();
    }
  }

  /** The execution follows the queued messages, and is not charged to the sender. */
  private void onAssembledBlock(int senderIndex, SignedBlock signed) {
    receiver.onAssembledBlock(senderIndex, signed);
    context.scheduleAdvance();
  }

  private void logInvalidBlock(BlockHeader header, String cause) {
    context.log(
        "the block of "
            + context.getNodeId(header.leaderIndex())
            + " at view "
            + header.view()
            + " is invalid: "
            + cause);
  }

  void signDueVotes() {
    // Ballots go first: they take little time, and the check of the block would share their core.
    caster.castBallots(isSigningEnabled());
    voter.signDueVotes();
  }

  /** Executes one block, and returns whether there was one. */
  boolean executeNextBlock() {
    Optional<PendingBlock> next = tree.executeNext();
    next.filter(pending -> pending.getExecuted() != null && !pending.header().isTail())
        .ifPresent(
            pending ->
                context.replica.listener().onBlockStage(pending.view(), BlockStage.EXECUTED));
    next.ifPresent(_ -> parts.onBlockExecuted());
    return next.isPresent();
  }

  void proposeIfDue() {
    monitor.nullifyIfDue();
    proposer.propose();
  }

  /** Tells the components of a change of view, window or leader. */
  void followView() {
    if (pacemaker.updateView()) {
      collector.prune();
      if (!context.leadsWithin(certificates.getCurrentWindow(), Tuning.UPCOMING_WINDOW_COUNT)) {
        pipeline.getMempool().clear();
      }
    }
    LeaderTargets newTargets = pacemaker.computeTargets();
    if (!newTargets.equals(targets)) {
      targets = newTargets;
      context.setTargets(targets);
      outbox.onTargetsChanged();
      caster.resendBallots(targets);
    }
    if (followedWindow != certificates.getCurrentWindow()) {
      followedWindow = certificates.getCurrentWindow();
      recovery.onWindowChanged().ifPresent(this::enableSigning);
    }
  }

  private void proposeSoon() {
    if (context.isNextBlockOwn() && !proposer.isWaiting()) {
      context.scheduleAdvance();
    }
  }

  /** Follows a commit that does not close the epoch. */
  void onCommitted(ExecutedBlock executed, Optional<Head> head) {
    Block block = executed.block();
    certificates.onCommitted(block.view());
    context.schedule.getTerms().onCommitted(block.view(), block.header().leaderIndex());
    monitor.onCommitted(block.header());
    objector.onCommitted(block);
    tree.prune();
    caster.onCommitted(executed);
    submissions.onCommitted(block, head);
  }

  void tick() {
    monitor.tick();
    availability.tick();
    heartbeats.sendIfDue();
    pipeline.runTick();
    caster.resendBallots(targets);
    escalator.escalateIfDue();
    objector.objectIfDue();
    shared.clockProbe.tick(
        context,
        voter.hasRefusedBlockTime()
            || (context.leadsWithin(certificates.getCurrentWindow(), Tuning.UPCOMING_WINDOW_COUNT)
                && !heartbeats.isBusyLeader()),
        pacemaker.isViewOverdue()
            || (heartbeats.isBusyLeader() && pacemaker.getTermWorkMs() >= Tuning.TERM_WORK_MS)
            || objector.hasObjected()
            || caster.isMissingWindows(targets));
    context.requestAdvance();
  }

  void runMaintenance() {
    caster.runMaintenance();
    consents.runMaintenance();
    pipeline.runMaintenance();
    collector.prune();
  }

  void restartTimers() {
    objector.onResumed();
    pacemaker.restartTimers();
  }

  void onBoundaryCommitted(ExecutedBlock executed) {
    caster.onCommitted(executed);
    context.close();
  }

  boolean castChoices(RangeChoices choices) {
    context.scheduleAdvance();
    return context.isOpen() && caster.addChoices(choices);
  }

  void yieldLeadership() {
    if (context.isOpen() && context.isLeader(certificates.getCurrentWindow())) {
      voter.nullify(certificates.getCurrentView(), "this node is shutting down");
    }
  }

  /** A forced node votes before this holds. */
  boolean isSigningEnabled() {
    return voter.isEnabled() && recovery.isComplete();
  }

  /**
   * Returns false while this node waits for the nullification of a window, or recovers without new
   * commits, each of which adds signatures.
   */
  boolean isFollowingQuorum(boolean hasCommitted) {
    return (hasCommitted || status.getPhase() != ReplicaStatus.Phase.RECOVERING)
        && !voter.hasNullifiedCurrentView();
  }
}
