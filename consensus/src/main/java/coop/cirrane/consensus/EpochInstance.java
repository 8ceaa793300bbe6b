package coop.cirrane.consensus;

import static java.util.Objects.requireNonNull;

import coop.cirrane.consensus.ballot.BallotCaster;
import coop.cirrane.consensus.ballot.SheetPool;
import coop.cirrane.consensus.dissemination.Disseminator;
import coop.cirrane.consensus.dissemination.LeaderRoute;
import coop.cirrane.consensus.dissemination.Relay;
import coop.cirrane.consensus.evidence.ClaimExchange;
import coop.cirrane.consensus.evidence.EquivocationDetector;
import coop.cirrane.consensus.evidence.RetentionClock;
import coop.cirrane.consensus.evidence.SheetClaims;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.mempool.Mempool;
import coop.cirrane.consensus.mempool.Outbox;
import coop.cirrane.consensus.mempool.SubmissionRouter;
import coop.cirrane.consensus.ordering.BlockReceiver;
import coop.cirrane.consensus.ordering.EvidenceEscalation;
import coop.cirrane.consensus.ordering.ProgressMonitor;
import coop.cirrane.consensus.ordering.Proposer;
import coop.cirrane.consensus.ordering.VoteCollector;
import coop.cirrane.consensus.ordering.Voter;
import coop.cirrane.consensus.pacing.LeaderTargets;
import coop.cirrane.consensus.pacing.Pacemaker;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.recovery.Recovery;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.consensus.safety.PendingBlock;
import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.consensus.signing.SigningHistory;
import coop.cirrane.consensus.sync.BlockFetcher;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.LedgerState;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * One epoch's consensus. Messages change its components' state; {@link #advance} then takes every
 * step that the state allows: execute, commit, vote, cast ballots, propose.
 */
public final class EpochInstance {

  /** What an instance needs from the parts of the replica that outlive an epoch. */
  interface Owner {
    /** Commits a child of the finalized state. A boundary block closes the calling instance. */
    void commit(ExecutedBlock block, Optional<Head> head, Optional<SignedBlock> signed);

    void onCertificate(Certificate certificate);

    void onViewChanged();

    void halt(Certificate first, Certificate second);

    /** Takes an unverified certificate of a view that is committed or skipped. */
    void onPastCertificate(int senderIndex, Certificate certificate);

    Recovery getRecovery();

    /** Returns the current and upcoming leaders of the newest epoch. */
    List<String> getAggregatorIds();

    RetentionClock getRetentionClock();
  }

  public final EpochContext context;
  public final CertificateStore certificates;
  public final BlockTree tree;
  public final EquivocationDetector detector;
  public final BallotCaster ballotCaster;
  public final Pacemaker pacemaker;
  public final Voter voter;
  public final SheetClaims sheetClaims;
  final ClaimExchange claimExchange;
  public final SubmissionRouter submissions;
  private final Owner owner;
  private final Outbox outbox;
  private final VoteCollector collector;
  private final BlockFetcher fetcher;
  private final Disseminator disseminator;
  private final Relay relay;
  private final Mempool mempool;
  private final SheetPool sheetPool;
  private final LeaderRoute leaderRoute;
  private final Proposer proposer;
  private final BlockReceiver receiver;
  private final ProgressMonitor monitor;
  private final EvidenceEscalation escalation;

  private LeaderTargets targets = new LeaderTargets(-1, -1);
  private boolean isAdvanceScheduled;

  EpochInstance(
      EpochContext context,
      Owner owner,
      Outbox outbox,
      long timeoutMs,
      Map<Digest, Choice> carriedChoices) {
    this.context = context;
    this.owner = owner;
    this.outbox = outbox;
    LedgerState finalized = context.replica.getFinalizedState();
    certificates = new CertificateStore(finalized.view());
    detector =
        new EquivocationDetector(
            context,
            owner.getRetentionClock(),
            evidence ->
                outbox
                    .addEvidence(evidence)
                    .ifPresent(rejection -> context.log(rejection.message())));
    tree = new BlockTree(context, certificates, this::onExecuted);
    pacemaker = new Pacemaker(context, certificates, timeoutMs);
    voter = new Voter(context, certificates, tree, this::advance);
    collector =
        new VoteCollector(
            context,
            certificates,
            certificate -> {
              addVerifiedCertificate(certificate);
              advance();
            });
    fetcher = new BlockFetcher(context, certificates, tree, pacemaker);
    leaderRoute = new LeaderRoute(context, this::getTargets);
    disseminator = new Disseminator(context, pacemaker);
    relay = new Relay(context, certificates, tree, leaderRoute);
    mempool = new Mempool(context, tree, this::proposeSoon);
    sheetPool = new SheetPool(context, tree);
    sheetClaims = new SheetClaims(context, detector, owner.getRetentionClock());
    claimExchange =
        new ClaimExchange(context, certificates, detector, sheetClaims, owner::getAggregatorIds);
    ballotCaster =
        new BallotCaster(
            context, certificates, tree, leaderRoute, owner.getRecovery(), carriedChoices);
    proposer =
        new Proposer(
            context,
            certificates,
            tree,
            voter,
            pacemaker,
            mempool,
            sheetPool,
            this::onProposed,
            this::advance);
    receiver =
        new BlockReceiver(
            context, certificates, tree, pacemaker, fetcher, relay, leaderRoute, detector);
    submissions =
        new SubmissionRouter(context, certificates, tree, pacemaker, mempool, outbox, leaderRoute);
    escalation = new EvidenceEscalation(context, pacemaker, voter, outbox);
    monitor =
        new ProgressMonitor(
            context,
            certificates,
            tree,
            pacemaker,
            voter,
            proposer,
            fetcher,
            disseminator,
            ballotCaster,
            outbox);
  }

  /** Loads what this node stored in this epoch before it started. It verified all of it then. */
  void restore(SigningHistory history, List<SignedBlock> storedBlocks) {
    long epochNumber = context.getEpochNumber();
    context
        .replica
        .ledger()
        .findLatestHead()
        .filter(head -> head.header().epoch() == epochNumber)
        .ifPresent(head -> certificates.add(head.toCertificate()));
    for (JournalRecord.SignedVote vote : history.getVotes(epochNumber)) {
      vote.notarization()
          .filter(notarization -> certificates.isNeeded(notarization.statement()))
          .ifPresent(certificates::add);
    }
    for (SignedBlock signed : storedBlocks) {
      if (signed.block().header().epoch() == epochNumber
          && signed.block().view() > certificates.getCommittedView()) {
        PendingBlock pending = new PendingBlock(signed);
        pending.isStoreRequested = true;
        pending.isStored = true;
        tree.add(pending);
      }
    }
    pacemaker.updateView();
  }

  public void enableSigning(long firstView, SigningHistory history) {
    if (context.selfIndex >= 0) {
      List<JournalRecord.SignedVote> votes = history.getVotes(context.getEpochNumber());
      votes.stream()
          .map(JournalRecord.SignedVote::statement)
          .filter(statement -> statement.kind() == VoteKind.PROPOSE)
          .forEach(statement -> proposer.onEarlierProposal(statement.window()));
      if (firstView > 0) {
        // A leader may propose one window early, so the rejoin does not rule out a proposal here.
        proposer.onEarlierProposal(Views.getWindow(firstView));
      }
      // The same holds for the rejoin of an earlier process.
      history
          .findLastUncoveredView(context.getEpochNumber())
          .ifPresent(view -> proposer.onEarlierProposal(Views.getWindow(view) + 1));
      voter.enable(firstView, votes);
      pacemaker.restartTimers();
      advanceSoon();
    }
  }

  public LeaderTargets getTargets() {
    return LeaderTargets.create(certificates, tree);
  }

  /** Requires a message of this epoch from one of its nodes. */
  public void onMessage(int senderIndex, Message message) {
    disseminator.onMessage(senderIndex);
    switch (message) {
      case Message.BlockProposal proposal -> {
        addCertificates(senderIndex, proposal.certificates());
        if (context.isOpen()) {
          receiver.onBlock(senderIndex, proposal);
          advance();
        }
      }
      case Message.RelayAssignment assignment -> relay.onAssignment(senderIndex, assignment);
      case Message.RelayAck ack -> disseminator.onAcknowledged(senderIndex, ack.view());
      case Message.Vote vote -> onVote(senderIndex, vote);
      case Message.Certificates batch -> {
        if (addCertificates(senderIndex, batch.certificates())) {
          advance();
        }
      }
      case Message.SheetVote sheet -> {
        sheetClaims.onSheet(senderIndex, sheet);
        if (!leaderRoute.onSheet(senderIndex, sheet)) {
          sheetPool.onSheet(senderIndex, sheet);
          proposeSoon();
        }
      }
      case Message.SheetBundle bundle -> {
        sheetClaims.onBundle(bundle);
        sheetPool.onBundle(bundle);
        proposeSoon();
      }
      case Message.Submission submission -> {
        submissions.onSubmission(senderIndex, submission.items());
        submission.items().evidence().stream()
            .findFirst()
            .ifPresent(evidence -> escalation.onEvidence(senderIndex, evidence));
      }
      case Message.Status status -> onStatus(senderIndex, status);
      case Message.CertificateRequest request ->
          context.send(
              senderIndex,
              new Message.Certificates(
                  context.getEpochNumber(),
                  certificates.getCertificatesFrom(
                      Math.clamp(request.fromView(), Views.BASE_VIEW, Views.MAX_VIEW))));
      case Message.Claims claims -> claimExchange.onClaims(senderIndex, claims.claims());
      default ->
          throw new IllegalArgumentException(
              "not a consensus message: " + message.getClass().getSimpleName());
    }
  }

  private void onProposed(PendingBlock pending) {
    BlockHeader header = pending.header();
    // A commit during the signing can have dropped the parent.
    boolean hasParent = tree.isChildOfCommitted(header) || tree.find(header.parentHash()) != null;
    if (hasParent && header.view() >= certificates.getCurrentView()) {
      disseminator.disseminate(pending.signed, certificates.getJustification(header));
      monitor.onBlockSent();
      tree.add(pending);
    }
    advance();
  }

  private void onExecuted(ExecutedBlock executed) {
    executed.openedBatch().ifPresent(ballotCaster::onBatchOpened);
  }

  private void onVote(int senderIndex, Message.Vote vote) {
    Statement statement = vote.statement();
    if (!claimExchange.holdVote(senderIndex, vote)) {
      return;
    }
    collector.onVote(senderIndex, vote);
    if (context.isOpen()
        && statement.kind() == VoteKind.NULLIFY
        && statement.window() == certificates.getCurrentWindow()) {
      pacemaker.requestWindowEnd(statement.window());
      if (senderIndex == context.schedule.getLeader(statement.window())) {
        pacemaker.onLeaderYielded();
        voter.nullify();
      }
      proposeSoon();
    }
  }

  private void onStatus(int senderIndex, Message.Status status) {
    pacemaker.onHeartbeat(senderIndex);
    if (addCertificates(senderIndex, status.certificates())) {
      advance();
    }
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

  /** Verifies and adds the certificates that this node lacks, and returns whether there was one. */
  public boolean addCertificates(int senderIndex, List<Certificate> received) {
    boolean hasAdded = false;
    for (Certificate certificate : received) {
      Statement statement = certificate.statement();
      if (context.isOpen() && statement.view() <= certificates.getCommittedView()) {
        owner.onPastCertificate(senderIndex, certificate);
      } else if (context.isOpen() && certificates.isNeeded(statement)) {
        if (!certificate.verify(context.replica.scheme(), context.epoch)) {
          context.ignoreNode(senderIndex, "invalid certificate for " + statement);
          break;
        }
        addVerifiedCertificate(certificate);
        hasAdded = true;
      }
    }
    return hasAdded;
  }

  void addVerifiedCertificate(Certificate certificate) {
    Optional<Certificate> rival =
        certificates
            .findFinalization(certificate.view())
            .filter(
                known ->
                    certificate.kind() == VoteKind.FINALIZE
                        && !known.blockHash().equals(certificate.blockHash()));
    if (rival.isPresent()) {
      owner.halt(rival.get(), certificate);
    } else if (certificates.isNeeded(certificate.statement())) {
      certificates.add(certificate);
      detector.addCertificate(certificate);
      owner.onCertificate(certificate);
      if (certificate.kind() == VoteKind.NULLIFY) {
        context.log(
            "view "
                + certificate.view()
                + " of leader "
                + context.getNodeId(context.schedule.getLeader(certificate.statement().window()))
                + " is nullified");
      }
    }
  }

  public void advance() {
    if (!context.isOpen()) {
      return;
    }
    followView();
    // Votes for what is ready leave before the next block takes this thread's time.
    do {
      voter.vote();
      if (voter.isEnabled()) {
        ballotCaster.castBallots();
      }
      commitFinalizedBlocks();
    } while (context.isOpen() && tree.executeNext());
    if (context.isOpen()) {
      followView();
      sheetPool.verifyEarlySheets();
      mempool.verifyNextChunk();
      proposer.propose();
    }
  }

  private void followView() {
    long previousWindow = targets.currentWindow();
    if (pacemaker.updateView()) {
      collector.prune();
      if (!context.leadsWithin(certificates.getCurrentWindow(), Pacemaker.UPCOMING_WINDOW_COUNT)) {
        mempool.clear();
      }
    }
    LeaderTargets newTargets = getTargets();
    if (!newTargets.equals(targets)) {
      targets = newTargets;
      if (context.isLeader(targets.lastWindow()) && !context.isLeader(targets.currentWindow())) {
        disseminator.prepareWindow(targets.lastWindow());
      }
      outbox.onTargetsChanged();
      ballotCaster.resendSheets(targets);
    }
    if (previousWindow != targets.currentWindow()) {
      owner.onViewChanged();
    }
  }

  private void proposeSoon() {
    if (tree.isNextBlockOwn() && !proposer.isWaiting()) {
      advanceSoon();
    }
  }

  void advanceSoon() {
    if (!isAdvanceScheduled) {
      isAdvanceScheduled = true;
      context.runLater(
          0,
          () -> {
            isAdvanceScheduled = false;
            advance();
          });
    }
  }

  private void commitFinalizedBlocks() {
    for (Certificate finalization : certificates.getUncommittedFinalizations()) {
      List<PendingBlock> path = tree.getExecutedPath(finalization.blockHash());
      if (!path.isEmpty()) {
        commitPath(path, Head.create(path.getLast().header(), finalization));
        return;
      }
    }
  }

  private void commitPath(List<PendingBlock> path, Head lastHead) {
    for (PendingBlock pending : path) {
      if (!context.isOpen()) {
        return;
      }
      Optional<Head> head =
          pending.header().height() == lastHead.header().height()
              ? Optional.of(lastHead)
              : certificates
                  .findFinalization(pending.view())
                  .filter(finalization -> finalization.blockHash().equals(pending.hash()))
                  .map(finalization -> Head.create(pending.header(), finalization));
      owner.commit(requireNonNull(pending.executed), head, Optional.of(pending.signed));
    }
  }

  /** Follows a commit that does not close the epoch. */
  public void onCommitted(ExecutedBlock executed, Optional<Head> head) {
    Block block = executed.block();
    certificates.onCommitted(block.view());
    claimExchange.onCommitted(block);
    tree.prune();
    onExecuted(executed);
    ballotCaster.onCommitted(block.hash());
    proposer.onCommitted(block);
    monitor.onCommitted(block);
    escalation.onCommitted(block);

    submissions.onCommitted(block, head);
  }

  void tick() {
    monitor.tick();
    escalation.tick(certificates.getCurrentWindow());
    advance();
  }

  /** Does the housekeeping that runs about twice a second. */
  public void sweep() {
    ballotCaster.sweep();
    ballotCaster.resendSheets(getTargets());
    sheetPool.sweep(context.replica.getFinalizedState());
    claimExchange.sweep();
    collector.prune();
    relay.prune();
  }
}
