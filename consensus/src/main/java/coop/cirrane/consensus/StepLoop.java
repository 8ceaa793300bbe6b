package coop.cirrane.consensus;

import static com.google.common.base.Preconditions.checkState;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.protocol.EpochCertificate;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.consensus.sync.ChainComparator;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.epoch.Epoch;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Runs the replica as a sequence of steps. A step handles one input: a message, a timer, a host
 * callback or a client call. The handler only changes state. When it has returned, the loop halts
 * on a fork, takes the actions that the state allows, and replaces a closed epoch. Steps never
 * nest, so no component sees the epoch change during one of its methods.
 */
final class StepLoop {
  private final ReplicaContext replica;
  private final SharedComponents shared;
  private final Committer committer;
  private final MessageRouter router;

  private final Pruner pruner;

  private final List<SignedBlock> storedBlocks;
  private EpochInstance instance;

  private boolean isInStep;
  private boolean isHalted;
  private long tickMs;
  private long maintenanceMs;
  private long maintenanceHeight = Long.MAX_VALUE;

  StepLoop(
      ReplicaContext given, List<JournalRecord> journalRecords, List<SignedBlock> storedBlocks) {
    this.storedBlocks = new ArrayList<>(storedBlocks);
    replica =
        given.withHost(
            new SteppingHost(
                given.host(),
                this::runStep,
                request -> getShared().recovery.onSigningRequest(request)));
    shared = new SharedComponents(replica, journalRecords);
    committer = new Committer(shared);

    router = new MessageRouter(shared, committer);
    pruner = new Pruner(replica, shared.recovery);

    instance = createInstance();
  }

  void start() {
    runStep(
        () -> {
          tickMs = replica.getNowMs();
          // Nodes that start together must not do their maintenance at the same moment.
          maintenanceMs =
              tickMs - replica.host().getRandom().nextLong(Tuning.MAINTENANCE_INTERVAL_MS);
          startInstance();
          replica.host().schedule(0, this::tick);
        });
  }

  /** Returns the current epoch's instance. Change it only inside {@link #runStep}. */
  EpochInstance getInstance() {
    return instance;
  }

  /** Returns the components that outlive an epoch. Change them only inside {@link #runStep}. */
  SharedComponents getShared() {
    return shared;
  }

  void onMessage(String peerId, Message message) {
    if (replica.getFinalizedState().isSupported()) {
      runStep(() -> router.routeMessage(instance, peerId, message));
    }
  }

  void onPeerDisconnected(String peerId) {
    if (!isHalted) {
      runStep(() -> shared.offenses.scheduleResend(peerId));
    }
  }

  void runStep(Runnable handler) {
    computeInStep(
        () -> {
          handler.run();
          return true;
        });
  }

  /** Like {@link #runStep}, and returns the result of {@code handler}. */
  @CanIgnoreReturnValue
  <T> T computeInStep(Supplier<T> handler) {
    checkState(!isInStep, "a callback of the replica called back into it");
    isInStep = true;
    long startMs = replica.getNowMs();
    try {
      T result = handler.get();
      if (!isHalted) {
        finishStep();
      }
      shared.offenses.onStepEnded();
      return result;
    } finally {
      isInStep = false;
      shared.delays.onStepEnded(replica.getNowMs() - startMs);
    }
  }

  private void finishStep() {
    if (instance.context.isAdvanceRequested() && instance.context.isOpen()) {
      instance.certificateReceiver.verifyQueuedCertificates();
    }
    Optional<ChainComparator.Fork> fork = shared.findFork();
    if (fork.isPresent()) {
      haltOnFork(fork.get());
      return;
    }
    boolean isAdvanceDue = instance.context.takeAdvanceRequest();
    if (isAdvanceDue && instance.context.isOpen()) {
      advanceEpoch();
    }
    if (!instance.context.isOpen()) {
      instance = createInstance();
      startInstance();
    } else if (isAdvanceDue) {
      shared.barriers.completeRounds();
    }
  }

  /** Votes for what is ready leave before the next block takes this thread's time. */
  private void advanceEpoch() {
    instance.followView();
    do {
      instance.signDueVotes();
      committer.commitFinalizedBlocks(instance);
      if (!instance.context.isOpen()) {
        return;
      }
    } while (instance.executeNextBlock());
    instance.followView();
    instance.proposeIfDue();
  }

  private EpochInstance createInstance() {
    EpochContext context = createContext(replica.getFinalizedState().epoch());
    return new EpochInstance(context, shared);
  }

  private EpochContext createContext(Epoch epoch) {
    return new EpochContext(
        replica,
        epoch,
        shared.delays,
        message -> router.routeMessage(instance, replica.identity().nodeId(), message));
  }

  /** Hands over the window and writes the held signatures, before the process stops. */
  void prepareShutdown() {
    instance.yieldLeadership();
    shared.offenses.prepareShutdown();
  }

  private void startInstance() {
    if (!replica.getFinalizedState().isSupported()) {
      isHalted = true;
      shared.barriers.onEpochStarted(instance.context);
      instance.context.close();
      replica.listener().onUnsupportedRules(instance.context.epoch);
      return;
    }
    replica.listener().onEpochStarted(instance.context.epoch);
    shared.chainSync.onEpochStarted();
    instance.restoreState(storedBlocks);
    serveBlocksWithoutHead();
    storedBlocks.removeIf(
        signed -> signed.block().header().epoch() <= instance.context.getEpochNumber());
    instance.startEpoch();

    instance.context.runLater(0, () -> router.routeEarlyMessages(instance));
    shared.barriers.onEpochStarted(instance.context);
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
        shared.blockServer.addCommitted(signed, false);
      }
    }
  }

  private void tick() {
    replica.host().schedule(Tuning.TICK_INTERVAL_MS, this::tick);
    shared.barriers.tick();
    if (isHalted) {
      return;
    }
    long nowMs = replica.getNowMs();
    if (nowMs - tickMs > Tuning.MAX_TICK_DELAY_MS) {
      instance.restartTimers();
      shared.clockProbe.cancelRound();
    }
    shared.viewTimeout.onTick(nowMs - tickMs);
    shared.delays.onTick(
        nowMs - tickMs, instance.context.isLeader(instance.certificates.getCurrentWindow()));
    tickMs = nowMs;
    shared.chainSync.tick(
        instance.context, instance.certificates, !instance.status.getPhase().isUpToDate());
    shared.recovery.tick().ifPresent(instance::enableSigning);
    shared.forkDetector.tick(instance.context);
    if (nowMs - maintenanceMs >= Tuning.MAINTENANCE_INTERVAL_MS) {
      maintenanceMs = nowMs;
      long previousHeight = maintenanceHeight;
      maintenanceHeight = replica.getFinalizedState().height();

      shared.outbox.runMaintenance();
      instance.runMaintenance();

      pruner.prune(instance);
      shared.offenses.runMaintenance(
          instance.isFollowingQuorum(maintenanceHeight > previousHeight));
    }
    instance.tick();
  }

  private void haltOnFork(ChainComparator.Fork fork) {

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
}
