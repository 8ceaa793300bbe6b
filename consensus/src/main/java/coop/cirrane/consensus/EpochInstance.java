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
import coop.cirrane.consensus.ordering.ProgressMonitor;
import coop.cirrane.consensus.ordering.Proposer;
import coop.cirrane.consensus.ordering.VoteCollector;
import coop.cirrane.consensus.ordering.Voter;
import coop.cirrane.consensus.pacing.Availability;
import coop.cirrane.consensus.pacing.CatchUpRules;
import coop.cirrane.consensus.pacing.Pacemaker;
import coop.cirrane.consensus.protocol.EpochCertificate;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.records.RecordSender;
import coop.cirrane.consensus.recovery.QueryLimiter;
import coop.cirrane.consensus.recovery.Recovery;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.consensus.safety.CommitRule;
import coop.cirrane.consensus.safety.PendingBlock;
import coop.cirrane.consensus.safety.VotingRules;
import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.consensus.signing.SigningHistory;
import coop.cirrane.consensus.sync.BlockFetcher;
import coop.cirrane.consensus.sync.CertificateFetcher;
import coop.cirrane.consensus.sync.ChainComparator;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.LedgerState;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * One epoch's consensus components. Messages change their state and request an advance, in which
 * {@link StepLoop} takes every action that the state allows: execute, vote, commit, propose.
 */
final class EpochInstance {
  /** What an epoch passes to the next one. */
  record CarriedState(long nullifiedWindowCount) {
    static CarriedState createInitial() {
      return new CarriedState(0);
    }
  }

  final EpochContext context;
  final CertificateStore certificates;
  final BlockTree tree;

  private final RecordCaster caster;

  private final Pacemaker pacemaker;
  private final Voter voter;

  private final SubmissionRouter submissions;
  private final SharedComponents shared;
  private final Recovery recovery;
  private final Outbox outbox;
  private final VoteCollector collector;
  private final BlockFetcher fetcher;
  private final CertificateFetcher certificateFetcher;
  private final Disseminator disseminator;
  private final Relay relay;
  private final PartReceiver parts;
  private final RecordSender recordSender;
  private final ConsentCollector consents;
  private final InputPipeline pipeline;

  private final QueryLimiter queryLimiter;
  private final Proposer proposer;
  private final BlockReceiver receiver;
  private final ProgressMonitor monitor;
  private final Availability availability;
  private final Heartbeats heartbeats;
  private final EscalatedInput escalatedInput;
  private final Escalator escalator;

  private LeaderTargets targets = new LeaderTargets(-1, -1, 0);
  private long followedWindow = -1;
  private boolean isAdvanceScheduled;
  private long nullifiedWindowCount;

  EpochInstance(EpochContext context, SharedComponents shared, CarriedState carried) {

    this.context = context;
    this.shared = shared;
    recovery = shared.recovery;
    outbox = shared.outbox;
    nullifiedWindowCount = carried.nullifiedWindowCount();
    LedgerState finalized = context.replica.getFinalizedState();
    certificates = new CertificateStore(finalized.view());
    tree = new BlockTree(context.replica.ledger(), certificates, this::logInvalidBlock);
    pacemaker =
        new Pacemaker(context, certificates, tree, shared.viewTimeout, shared.windowHistory);
    availability = new Availability(context, certificates, shared.clockProbe);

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
              addVerifiedCertificate(certificate);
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
            shared.blockClock,
            pipeline,
            consents,
            this::onProposed);
    escalatedInput = new EscalatedInput(context, certificates, tree, pacemaker, pipeline);
    submissions = new SubmissionRouter(context, tree, pacemaker, pipeline.getMempool(), outbox);
    queryLimiter = new QueryLimiter(context);

    escalator = new Escalator(context, certificates, pacemaker, voter, pipeline, escalatedInput);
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
  }

  private Stream<RangeRecord> streamOverdueRecords(long sentBeforeMs) {
    return Stream.concat(
        shared.recordCaster.streamOverdueRecords(sentBeforeMs),
        shared.offenses.streamOverdueRecords(sentBeforeMs));
  }

  /** Loads what this node stored in this epoch before it started. It verified all of it then. */
  void restoreState(List<SignedBlock> storedBlocks) {
    long epochNumber = context.getEpochNumber();
    context
        .replica
        .ledger()
        .findLatestHead()
        .filter(head -> head.header().epoch() == epochNumber)
        .ifPresent(head -> certificates.add(head.toCertificate()));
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

  void startEpoch() {
    outbox.onEpochStarted(context, submissions);
    shared.offenses.onEpochStarted(new CurrentEpoch(context, certificates, recordSender));
    caster.onEpochStarted(new CastingEpoch(context, tree, recordSender, submissions::submitFence));
    recovery.onEpochStarted(context, certificates, tree, submissions::submitFence, voter::disable);

    if (recovery.isComplete()) {
      enableSigning(0);
    }
    scheduleAdvance();
  }

  CarriedState exportCarriedState() {
    return new CarriedState(nullifiedWindowCount);
  }

  void enableSigning(long firstView) {
    if (context.selfIndex >= 0) {
      SigningHistory history = recovery.getHistory();
      long epochNumber = context.getEpochNumber();
      proposer.onEarlierProposal(
          VotingRules.computeFirstProposableWindow(history, epochNumber, firstView) - 1);
      voter.enable(firstView, history.getVotes(epochNumber));
      pacemaker.restartTimers();
      scheduleAdvance();
    }
  }

  /** Requires a message of this epoch from one of its nodes. */
  void onMessage(int senderIndex, Message message) {

    switch (message) {
      case Message.BlockProposal proposal -> {
        addCertificates(senderIndex, proposal.certificates());
        receiver.onBlock(senderIndex, proposal);
        scheduleAdvance();
      }
      case Message.BlockAnnouncement announcement -> {
        addCertificates(senderIndex, announcement.certificates());
        relay.onAnnouncement(senderIndex, announcement);
      }
      case Message.Part part -> {
        addCertificates(senderIndex, part.certificates());
        parts.onPart(senderIndex, part);
      }
      case Message.PartRequest request -> parts.onRequest(senderIndex, request);
      case Message.RelayAck ack -> disseminator.onAcknowledged(senderIndex, ack.view());
      case Message.Vote vote -> onVote(senderIndex, vote);
      case Message.Certificates batch -> {
        addCertificates(senderIndex, batch.certificates());
        certificateFetcher.continueRequest(senderIndex, batch);
      }
      case Message.Records records -> pipeline.onRecords(senderIndex, records);
      case Message.InputSubmission submission ->
          pipeline.onSubmission(senderIndex, submission.inputs());
      case Message.InputEscalation escalation ->
          escalatedInput.onEscalation(senderIndex, escalation.input());
      case Message.Consent consent -> consents.onConsent(senderIndex, consent.signature());
      case Message.Decline decline -> {
        pacemaker.onDecline(senderIndex, decline.window());
        monitor.nullifyIfDue();
      }
      case Message.Status status -> onStatus(senderIndex, status);
      case Message.CertificateRequest request ->
          context.send(
              senderIndex,
              new Message.Certificates(
                  context.getEpochNumber(),
                  certificates.getCertificatesFrom(
                      Math.clamp(request.fromView(), Views.BASE_VIEW, Views.MAX_VIEW))));
      case Message.ForwardedVotes _ -> {} // The offense detector has taken them.

      default ->
          throw new IllegalArgumentException(
              "not a consensus message: " + message.getClass().getSimpleName());
    }
  }

  /** The execution follows the queued messages, and is not charged to the sender. */
  private void onAssembledBlock(int senderIndex, SignedBlock signed) {
    receiver.onAssembledBlock(senderIndex, signed);
    scheduleAdvance();
  }

  private void onProposed(PendingBlock pending) {
    BlockHeader header = pending.header();
    // A commit during the signing can have dropped the parent.
    boolean hasParent = tree.isChildOfCommitted(header) || tree.find(header.parentHash()) != null;
    if (hasParent && header.view() >= certificates.getCurrentView()) {
      List<Certificate> justification = certificates.getJustification(header);
      long window = Views.getWindow(header.view());
      // The next leader needs the last block as soon as possible.
      boolean isHandoff =
          window == targets.currentWindow()
              && targets.lastWindow() > window
              && !context.isLeader(window + 1);
      pipeline.sendBlock(
          pending.signed, justification, isHandoff ? context.schedule.getLeader(window + 1) : -1);
      context.replica.listener().onBlockReceived(header);
      tree.add(pending);
      onExecuted(pending);
    }
    context.requestAdvance();
  }

  private void onExecuted(PendingBlock pending) {
    if (pending.getExecuted() != null && !pending.header().isTail()) {
      context.replica.listener().onBlockStage(pending.view(), BlockStage.EXECUTED);
    }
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

  private void onVote(int senderIndex, Message.Vote vote) {
    Statement statement = vote.statement();
    if (statement.kind() == VoteKind.PROPOSE
        || !shared.offenses.isCollectable(statement.window())) {
      return;
    }
    collector.onVote(senderIndex, vote);
    recovery.onVote(senderIndex, statement);
    if (statement.kind() == VoteKind.NULLIFY) {
      pacemaker.onNullifyVote(senderIndex, statement.view());
      monitor.nullifyIfDue();
    }
  }

  private void onStatus(int senderIndex, Message.Status status) {
    pacemaker.onHeartbeat(senderIndex);
    addCertificates(senderIndex, status.certificates());
    pacemaker.getPace().onHeartbeat(senderIndex);
    long window = certificates.getCurrentWindow();
    status
        .proposal()
        .filter(
            proposal ->
                proposal.kind() == VoteKind.PROPOSE
                    && proposal.window() == window
                    && senderIndex == context.schedule.getLeader(window))
        .ifPresent(fetcher::onProposalAnnounced);
  }

  /** Verifies and adds the certificates that this node lacks. */
  void addCertificates(int senderIndex, List<Certificate> received) {
    for (Certificate certificate : received) {
      Statement statement = certificate.statement();
      if (statement.view() <= certificates.getCommittedView()) {
        shared.forkDetector.onPastCertificate(
            context.getNodeId(senderIndex), context.getEpochNumber(), certificate);
      } else if (certificates.isNeeded(statement)
          && CatchUpRules.isUseful(statement, certificates, context.isReplaying())) {
        if (!certificate.verify(context.replica.scheme(), context.epoch)) {
          context.ignoreNode(senderIndex, "invalid certificate for " + statement);
          return;
        }
        addVerifiedCertificate(certificate);
        context.requestAdvance();
      }
    }
  }

  void addVerifiedCertificate(Certificate certificate) {
    Optional<Certificate> rival = CommitRule.findRivalFinalization(certificate, certificates);
    if (rival.isPresent()) {
      shared.reportFork(
          new ChainComparator.Fork(
              new EpochCertificate(context.epoch, rival.get()),
              new EpochCertificate(context.epoch, certificate),
              List.of()));
    } else if (certificates.isNeeded(certificate.statement())) {
      certificates.add(certificate);
      shared.offenses.addCertificate(certificate);
      recovery.checkCertificate(certificate);
      if (certificate.kind() != VoteKind.NULLIFY) {
        context
            .replica
            .listener()
            .onBlockStage(
                certificate.view(),
                certificate.kind() == VoteKind.NOTARIZE
                    ? BlockStage.NOTARIZED
                    : BlockStage.FINALIZED);
      } else if (pacemaker.onNullification(certificate)) {
        context.replica.listener().onWindowNullified(certificate.statement().window());
        nullifiedWindowCount++;
        context.log(
            "view "
                + certificate.view()
                + " of leader "
                + context.getNodeId(context.schedule.getLeader(certificate.statement().window()))
                + " is nullified");
      }
    }
  }

  void signDueVotes() {
    // Ballots go first: they take little time, and the check of the block would share their core.
    caster.castBallots(isSigningEnabled());
    voter.signDueVotes();
  }

  /** Executes one block, and returns whether there was one. */
  boolean executeNextBlock() {
    Optional<PendingBlock> next = tree.executeNext();
    next.ifPresent(this::onExecuted);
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
      scheduleAdvance();
    }
  }

  /** Advances in a later step, so that one advance follows all the messages that are queued. */
  private void scheduleAdvance() {
    if (!isAdvanceScheduled) {
      isAdvanceScheduled = true;
      context.runLater(
          0,
          () -> {
            isAdvanceScheduled = false;
            context.requestAdvance();
          });
    }
  }

  /** Follows a commit that does not close the epoch. */
  void onCommitted(ExecutedBlock executed, Optional<Head> head) {
    Block block = executed.block();
    certificates.onCommitted(block.view());

    tree.prune();
    caster.onCommitted(executed);

    submissions.onCommitted(block, head);
  }

  void tick() {
    monitor.tick();
    availability.tick();
    heartbeats.sendIfDue();
    pipeline.runTick();
    if (!CatchUpRules.isLagging(certificates) && context.selfIndex >= 0) {
      caster.resendBallots(targets);
    }
    escalator.escalateIfDue();
    shared.clockProbe.tick(
        context,
        voter.hasRefusedBlockTime()
            || pacemaker.isViewOverdue()
            || caster.isMissingWindows(targets)
            || (context.leadsWithin(certificates.getCurrentWindow(), Tuning.UPCOMING_WINDOW_COUNT)
                && !heartbeats.isBusyLeader()));
    context.requestAdvance();
  }

  void runMaintenance() {
    caster.runMaintenance();
    consents.runMaintenance();
    pipeline.runMaintenance();

    collector.prune();
  }

  void restartTimers() {
    pacemaker.restartTimers();
  }

  void onBoundaryCommitted(ExecutedBlock executed) {
    caster.onCommitted(executed);
    context.close();
  }

  boolean castChoices(RangeChoices choices) {
    scheduleAdvance();
    return context.isOpen() && shared.recordCaster.addChoices(choices);
  }

  void yieldLeadership() {
    if (context.isOpen() && context.isLeader(certificates.getCurrentWindow())) {
      voter.nullify(certificates.getCurrentView(), "this node is shutting down");
    }
  }

  Optional<Message> answerBarrier(Message.BarrierQuery query) {
    return getPhase().isVoting()
        ? Optional.of(
            new Message.BarrierReply(
                context.getEpochNumber(), query.nonce(), certificates.findHighestNotarization()))
        : Optional.empty();
  }

  Optional<Message> answerRecovery(int senderIndex, Message.RecoveryQuery query) {
    if (senderIndex >= 0 && query.epoch() == context.getEpochNumber()) {
      recovery.onQuery(senderIndex, query);
    }
    if (senderIndex >= 0 && !queryLimiter.tryAcquire(senderIndex)) {
      return Optional.empty();
    }
    return Optional.of(
        new Message.RecoveryReply(
            context.getEpochNumber(),
            query.nonce(),
            getPhase().isVoting(),
            recovery.getHighestWindow(context.getEpochNumber(), certificates.getCurrentWindow()),
            certificates.getHighestCertificates(),
            shared.offenses.listHighestVotes(senderIndex)));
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
    return (hasCommitted || getPhase() != ReplicaStatus.Phase.RECOVERING)
        && !voter.hasNullifiedCurrentView();
  }

  ReplicaStatus getStatus() {
    return new ReplicaStatus(
        getPhase(),
        context.getEpochNumber(),
        certificates.getCurrentView(),
        context.getNodeId(context.schedule.getLeader(certificates.getCurrentWindow())),
        certificates.getCommittedView(),
        context.replica.getFinalizedState().height(),
        outbox.getProposalCount(),
        nullifiedWindowCount,
        pacemaker.getTimeoutMs(),
        shared.clockProbe.getOffsetMs(),
        availability.findDeclineReason(),
        consents.findStatus());
  }

  ReplicaStatus.Phase getPhase() {
    if (shared.findFork().isPresent() || !context.replica.getFinalizedState().isSupported()) {
      return ReplicaStatus.Phase.HALTED;
    }
    if (context.selfIndex < 0) {
      return ReplicaStatus.Phase.OBSERVING;
    }
    if (!recovery.isComplete()) {
      return ReplicaStatus.Phase.RECOVERING;
    }
    if (CatchUpRules.isLagging(certificates) || recovery.isLedgerBehindJournal()) {
      return ReplicaStatus.Phase.CATCHING_UP;
    }
    if (consents.isActive()) {
      return ReplicaStatus.Phase.UPGRADING;
    }
    return caster.needsFence() ? ReplicaStatus.Phase.FENCING : ReplicaStatus.Phase.READY;
  }
}
