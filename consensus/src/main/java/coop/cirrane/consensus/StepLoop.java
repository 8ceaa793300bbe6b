package coop.cirrane.consensus;

import com.google.common.collect.ImmutableList;
import coop.cirrane.consensus.evidence.ClaimExchange;
import coop.cirrane.consensus.evidence.RetentionClock;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.VerificationOrder;
import coop.cirrane.consensus.mempool.Outbox;
import coop.cirrane.consensus.pacing.Pacemaker;
import coop.cirrane.consensus.protocol.EpochCertificate;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.read.ReadBarriers;
import coop.cirrane.consensus.recovery.Recovery;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.consensus.safety.PendingBlock;
import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.consensus.sync.BlockServer;
import coop.cirrane.consensus.sync.ChainComparator;
import coop.cirrane.consensus.sync.ChainSync;
import coop.cirrane.consensus.sync.ForkDetector;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.ChainSegment;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.InvalidBlockException;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.Rejection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Routes messages, commits blocks, and replaces the consensus instance at each epoch boundary. */
final class StepLoop implements EpochInstance.Owner {
  private static final long TICK_INTERVAL_MS = 40;
  private static final long SWEEP_INTERVAL_MS = 500;

  /** A tick that is later than this shows that the process itself was stopped or starved. */
  private static final long MAX_TICK_DELAY_MS = 250;

  private static final int RECOVERY_CLAIM_COUNT = 1;
  private static final int MAX_CLOSED_EPOCH_COUNT = 8;

  final ReadBarriers barriers;
  private final ReplicaContext replica;
  private final Outbox outbox;
  private final Recovery recovery;
  private final ChainSync chainSync;
  private final BlockServer blockServer;
  private final Pruner pruner;
  private final VerificationOrder verificationOrder;
  private final ForkDetector forkDetector;
  private final EarlyMessages earlyMessages = new EarlyMessages();
  private final RetentionClock retentionClock = new RetentionClock();
  private final List<SignedBlock> storedBlocks;

  private EpochInstance instance;

  /** What a closed epoch keeps for the evidence retention period. */
  private record ClosedEpoch(ClaimExchange claimExchange, long closedMs) {}

  private final NavigableMap<Long, ClosedEpoch> closedEpochs = new TreeMap<>();

  private boolean isHalted;
  private long tickMs;
  private long sweepMs;
  private long nullifiedWindowCount;

  StepLoop(
      ReplicaContext replica, List<JournalRecord> journalRecords, List<SignedBlock> storedBlocks) {
    this.replica = replica;
    this.storedBlocks = new ArrayList<>(storedBlocks);
    outbox = new Outbox(replica, this::getInstance);
    recovery = new Recovery(replica, this::getInstance, journalRecords);
    barriers = new ReadBarriers(replica, this::getInstance);
    blockServer = new BlockServer(replica);
    pruner = new Pruner(replica);
    verificationOrder = new VerificationOrder(replica);
    forkDetector = new ForkDetector(replica, this::halt);
    chainSync = new ChainSync(replica, this::getInstance, forkDetector, this::commitSegment);
    instance = createInstance(replica.config().viewTimeoutMs(), new HashMap<>());
  }

  void start() {
    tickMs = replica.getNowMs();
    // Nodes that start together must not do their housekeeping at the same moment.
    sweepMs = tickMs - replica.host().getRandom().nextLong(SWEEP_INTERVAL_MS);
    startInstance();
    replica.host().schedule(0, this::tick);
  }

  EpochInstance getInstance() {
    return instance;
  }

  private EpochInstance createInstance(long timeoutMs, Map<Digest, Choice> carriedChoices) {
    EpochContext context =
        new EpochContext(
            replica,
            replica.getFinalizedState().epoch(),
            verificationOrder,
            message -> onMessage(replica.identity().nodeId(), message));
    return new EpochInstance(context, this, outbox, timeoutMs, carriedChoices);
  }

  /**
   * A power loss can keep commits and lose the head that covered them. Catch-up cannot serve those
   * blocks, and peers need them to finalize the chain again.
   */
  private void serveBlocksWithoutHead() {
    long headHeight =
        replica.ledger().findLatestHead().map(head -> head.header().height()).orElse(0L);
    for (SignedBlock signed : storedBlocks) {
      long height = signed.block().header().height();
      if (height > headHeight && height <= replica.getFinalizedState().height()) {
        blockServer.addCommitted(signed);
      }
    }
  }

  private void startInstance() {
    replica.listener().onEpochStarted(instance.context.epoch);
    instance.restore(recovery.getHistory(), storedBlocks);
    serveBlocksWithoutHead();
    storedBlocks.removeIf(
        signed -> signed.block().header().epoch() <= instance.context.getEpochNumber());
    outbox.onEpochStarted();
    recovery.onEpochStarted();
    instance.advanceSoon();
    instance.context.runLater(0, () -> earlyMessages.drain(this::onMessage));
  }

  Optional<Rejection> submit(Function<Outbox, Optional<Rejection>> addToOutbox) {
    ReplicaStatus.Phase phase = getPhase();
    return phase == ReplicaStatus.Phase.READY
        ? addToOutbox.apply(outbox)
        : Optional.of(
            new Rejection(
                Rejection.Code.UNAVAILABLE,
                "this node accepts no submissions while it is "
                    + phase.name().toLowerCase(Locale.ROOT)));
  }

  void onMessage(String peerId, Message message) {
    EpochContext context = instance.context;
    int senderIndex = context.epoch.snapshot().indexOf(peerId);
    if (!isHalted && message instanceof Message.HeadAnnouncement announcement) {
      // A node on another branch can be ignored, because it signs under another snapshot.
      forkDetector.onAnnouncement(peerId, announcement);
      return;
    }
    if (isHalted || (senderIndex >= 0 && context.isIgnored(senderIndex))) {
      return;
    }
    long epochNumber = context.getEpochNumber();
    if (message.epoch() > epochNumber) {
      chainSync.onLaterEpochClaimed(peerId);
    }
    switch (message) {
      case Message.ChainRequest request -> blockServer.serveChain(peerId, request.fromHeight());
      case Message.ChainResponse response -> chainSync.onResponse(peerId, response.segment());
      case Message.BlockRequest request ->
          blockServer.serveBlock(peerId, request.blockHash(), instance.tree);
      case Message.BarrierQuery query -> answerBarrier(peerId, query);
      case Message.RecoveryQuery query -> answerRecovery(peerId, senderIndex, query);
      default -> {
        if (message.epoch() == epochNumber && senderIndex >= 0) {
          onCurrentMessage(peerId, senderIndex, message);
        } else if (message.epoch() == epochNumber + 1) {
          earlyMessages.add(peerId, message);
        } else if (message.epoch() < epochNumber) {
          onOldMessage(peerId, message);
        }
      }
    }
  }

  private void onCurrentMessage(String peerId, int senderIndex, Message message) {
    switch (message) {
      case Message.BarrierReply reply -> barriers.onReply(senderIndex, reply);
      case Message.RecoveryReply reply -> recovery.onReply(senderIndex, reply);
      default -> {
        if (message instanceof Message.Status status) {
          chainSync.onHeightClaimed(peerId, status.finalizedHeight());
        }
        instance.onMessage(senderIndex, message);
      }
    }
  }

  private void onOldMessage(String peerId, Message message) {
    message
        .certificates()
        .forEach(
            certificate -> forkDetector.onPastCertificate(peerId, message.epoch(), certificate));
    if (message instanceof Message.CertificateRequest) {
      replica.send(peerId, new Message.Certificates(instance.context.getEpochNumber(), List.of()));
      return;
    }
    ClosedEpoch closed = closedEpochs.get(message.epoch());
    if (closed != null) {
      EpochContext context = closed.claimExchange().context;
      int senderIndex = context.epoch.snapshot().indexOf(peerId);
      if (senderIndex >= 0 && !context.isIgnored(senderIndex)) {
        closed.claimExchange().onLateMessage(senderIndex, message);
      }
    }
  }

  private void answerBarrier(String peerId, Message.BarrierQuery query) {
    if (isVoting()) {
      reply(
          peerId,
          new Message.BarrierReply(
              instance.context.getEpochNumber(),
              query.nonce(),
              instance.certificates.findHighestNotarization()));
    }
  }

  private void answerRecovery(String peerId, int senderIndex, Message.RecoveryQuery query) {
    reply(
        peerId,
        new Message.RecoveryReply(
            instance.context.getEpochNumber(),
            query.nonce(),
            isVoting(),
            instance.certificates.getHighestCertificates(),
            ImmutableList.<SignedClaim>builder()
                .addAll(instance.detector.findNewestVotes(senderIndex, RECOVERY_CLAIM_COUNT))
                .addAll(instance.sheetClaims.findSheets(senderIndex))
                .build()));
  }

  private void reply(String peerId, Message message) {
    if (peerId.equals(replica.identity().nodeId())) {
      instance.context.send(instance.context.selfIndex, message);
    } else {
      replica.send(peerId, message);
    }
  }

  private void tick() {
    replica.host().schedule(TICK_INTERVAL_MS, this::tick);
    barriers.tick();
    if (isHalted) {
      return;
    }
    long nowMs = replica.getNowMs();
    if (nowMs - tickMs > MAX_TICK_DELAY_MS) {
      instance.pacemaker.restartTimers();
    }
    tickMs = nowMs;
    chainSync.tick(getPhase() != ReplicaStatus.Phase.READY);
    recovery.tick();
    forkDetector.tick(instance.context);
    if (nowMs - sweepMs >= SWEEP_INTERVAL_MS) {
      sweepMs = nowMs;
      if (getPhase() != ReplicaStatus.Phase.RECOVERING
          && !instance.voter.hasNullifiedCurrentWindow()) {
        retentionClock.advance(SWEEP_INTERVAL_MS);
      }
      outbox.sweep();
      instance.sweep();
      pruner.prune(instance);
      closedEpochs.values().removeIf(closed -> retentionClock.hasExpired(closed.closedMs()));
      closedEpochs.values().forEach(closed -> closed.claimExchange().sweep());
    }
    instance.tick();
  }

  /** Requires a segment that the current epoch has finalized. */
  private void commitSegment(ChainSegment segment) {
    EpochInstance current = instance;
    Certificate finalization = segment.head().toCertificate();
    current.addVerifiedCertificate(finalization);
    for (Block block : segment.blocks()) {
      LedgerState state = replica.getFinalizedState();
      if (!current.context.isOpen() || block.header().height() > state.height() + 1) {
        break;
      }
      if (block.header().height() <= state.height()) {
        continue;
      }
      if (!block.header().parentHash().equals(state.blockHash())) {
        Ledger ledger = replica.ledger();
        halt(
            new ChainComparator.Fork(
                EpochCertificate.fromStoredHead(ledger, ledger.findLatestHead().orElseThrow()),
                new EpochCertificate(current.context.epoch, finalization),
                List.of(new Message.HeadAnnouncement(segment))));
        return;
      }
      PendingBlock pending = current.tree.find(block.hash());
      commit(
          pending != null && pending.executed != null
              ? pending.executed
              : executeFinalized(state, block),
          segment.findHead(block),
          Optional.empty());
    }
    instance.advance();
  }

  private ExecutedBlock executeFinalized(LedgerState parent, Block block) {
    try {
      return replica.ledger().execute(parent, block);
    } catch (InvalidBlockException e) {
      throw new IllegalStateException(
          "the finalized block at height "
              + block.header().height()
              + " is invalid: "
              + e.getMessage(),
          e);
    }
  }

  @Override
  public void commit(ExecutedBlock block, Optional<Head> head, Optional<SignedBlock> signed) {
    if (block.block().header().closesEpoch()) {
      instance.claimExchange.onCommitted(block.block());
    }
    replica.ledger().commit(block, head);
    signed.ifPresent(blockServer::addCommitted);
    forkDetector.onCommitted(block.block(), instance.certificates.getUncommittedFinalizations());
    outbox.onCommitted(block);
    verificationOrder.onCommitted(block.block());
    recovery.onCommitted(block, head);
    replica.listener().onCommitted(block, head);
    if (block.block().header().closesEpoch()) {
      instance.context.close();
      closedEpochs.put(
          instance.context.getEpochNumber(),
          new ClosedEpoch(instance.claimExchange, retentionClock.getTimeMs()));
      closedEpochs
          .headMap(instance.context.getEpochNumber() - MAX_CLOSED_EPOCH_COUNT, true)
          .clear();
      instance =
          createInstance(instance.pacemaker.getTimeoutMs(), instance.ballotCaster.exportChoices());
      startInstance();
    } else {
      instance.onCommitted(block, head);
    }
    barriers.completeRounds();
  }

  @Override
  public void onCertificate(Certificate certificate) {
    recovery.checkCertificate(certificate);
    if (certificate.kind() == VoteKind.NULLIFY) {
      nullifiedWindowCount++;
    }
  }

  @Override
  public void onPastCertificate(int senderIndex, Certificate certificate) {
    EpochContext context = instance.context;
    forkDetector.onPastCertificate(
        context.getNodeId(senderIndex), context.getEpochNumber(), certificate);
  }

  @Override
  public void onViewChanged() {
    recovery.onViewChanged();
  }

  @Override
  public void halt(Certificate first, Certificate second) {
    Epoch epoch = instance.context.epoch;
    halt(
        new ChainComparator.Fork(
            new EpochCertificate(epoch, first), new EpochCertificate(epoch, second), List.of()));
  }

  private void halt(ChainComparator.Fork fork) {
    if (isHalted) {
      return;
    }
    isHalted = true;
    // The peers would otherwise go on serving their branches.
    List<Message> proofs = new ArrayList<>(fork.proofs());
    for (EpochCertificate finalization : List.of(fork.own(), fork.other())) {
      proofs.add(
          new Message.Certificates(
              finalization.epoch().number(), List.of(finalization.certificate())));
    }
    replica.ledger().findLatestHead().map(Message.HeadAnnouncement::new).ifPresent(proofs::add);
    EpochContext context = instance.context;
    proofs.forEach(proof -> context.send(context.streamPeers(), proof));
    context.close();
    replica.listener().onFork(fork.own(), fork.other());
  }

  @Override
  public Recovery getRecovery() {
    return recovery;
  }

  @Override
  public List<String> getAggregatorIds() {
    return IntStream.rangeClosed(0, Pacemaker.UPCOMING_WINDOW_COUNT)
        .map(
            offset ->
                instance.context.schedule.getLeader(
                    instance.certificates.getCurrentWindow() + offset))
        .mapToObj(instance.context::getNodeId)
        .toList();
  }

  @Override
  public RetentionClock getRetentionClock() {
    return retentionClock;
  }

  boolean isLeaderSoon() {
    return instance.context.leadsWithin(instance.certificates.getCurrentWindow(), 1);
  }

  ReplicaStatus getStatus() {
    EpochContext context = instance.context;
    CertificateStore certificates = instance.certificates;
    return new ReplicaStatus(
        getPhase(),
        context.getEpochNumber(),
        certificates.getCurrentView(),
        context.getNodeId(context.schedule.getLeader(certificates.getCurrentWindow())),
        certificates.getCommittedView(),
        replica.getFinalizedState().height(),
        outbox.getProposalCount(),
        nullifiedWindowCount);
  }

  private boolean isVoting() {
    ReplicaStatus.Phase phase = getPhase();
    return phase == ReplicaStatus.Phase.READY || phase == ReplicaStatus.Phase.CATCHING_UP;
  }

  private ReplicaStatus.Phase getPhase() {
    if (isHalted) {
      return ReplicaStatus.Phase.HALTED;
    }
    if (instance.context.selfIndex < 0) {
      return ReplicaStatus.Phase.OBSERVING;
    }
    if (!recovery.isComplete()) {
      return ReplicaStatus.Phase.RECOVERING;
    }
    return instance.certificates.isLagging()
        ? ReplicaStatus.Phase.CATCHING_UP
        : ReplicaStatus.Phase.READY;
  }
}
