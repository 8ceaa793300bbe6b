package coop.cirrane.simulation.cluster;

import static java.util.Objects.requireNonNull;

import coop.cirrane.consensus.Replica;
import coop.cirrane.consensus.ReplicaStatus;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.read.BarrierResult;
import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.LedgerStore;
import coop.cirrane.ledger.checkpoint.CheckpointException;
import coop.cirrane.ledger.checkpoint.CheckpointExport;
import coop.cirrane.ledger.checkpoint.CheckpointImport;
import coop.cirrane.ledger.execution.StateMachine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A machine with a key, a disk, a clock and at most one process. Its methods inject faults. */
public final class SimulatedNode {
  private final SimulatedCluster cluster;
  private final ClusterOptions options;
  private final int index;
  private final String id;
  private final Keys keys;
  private final Behavior behavior;
  private SimulatedDisk disk = SimulatedDisk.createInitialized();
  private @Nullable SimulatedProcess process;

  private long clockOffsetMs;
  private int maxStallMs;
  private int signerDelayMs;
  private long sentByteCount;
  private boolean trustsOldKeys;

  SimulatedNode(
      SimulatedCluster cluster,
      ClusterOptions options,
      int index,
      String id,
      Keys keys,
      Behavior behavior) {
    this.cluster = cluster;
    this.options = options;
    this.index = index;
    this.id = id;
    this.keys = keys;
    this.behavior = behavior;
  }

  /** Returns the index in the cluster, which for a genesis node is its index in epoch 0. */
  public int getIndex() {
    return index;
  }

  public String getId() {
    return id;
  }

  public Keys getKeys() {
    return keys;
  }

  boolean trustsOldKeys() {
    return trustsOldKeys;
  }

  /** Takes effect at the next start. */
  public void setTrustsOldKeys(boolean isTrusted) {
    trustsOldKeys = isTrusted;
  }

  public Behavior getBehavior() {
    return behavior;
  }

  public SimulatedDisk getDisk() {
    return disk;
  }

  public boolean isHonest() {
    return behavior.equals(Behavior.HONEST);
  }

  public boolean isStarted() {
    return process != null;
  }

  public boolean isRunning() {
    return process != null && !process.getProcessor().isPaused();
  }

  public boolean isReady() {
    return isStarted() && getStatus().phase() == ReplicaStatus.Phase.READY;
  }

  /** Returns whether the node votes on blocks. It may still lack its fence. */
  public boolean isVoting() {
    return isStarted() && getStatus().phase().isVoting();
  }

  public SimulatedProcess getProcess() {
    return requireNonNull(process, () -> this + " is not started");
  }

  public ReplicaStatus getStatus() {
    return getProcess().getReplica().getStatus();
  }

  /** Returns the height of the head that the node would show to a client. */
  public long getHeadHeight() {
    return getProcess().getLedger().findLatestHead().map(head -> head.header().height()).orElse(0L);
  }

  public long getBusyTimeNs() {
    return getProcess().getProcessor().getTotalBusyNs();
  }

  public long getSentByteCount() {
    return sentByteCount;
  }

  /** Starts a process, or resumes a paused one. */
  public void start() {
    if (process == null) {
      log("starts");
      process = new SimulatedProcess(cluster, this, options);
      process.start();
    } else if (!isRunning()) {
      log("resumes");
      process.getProcessor().setPaused(false);
    }
  }

  public void pause() {
    log("pauses");
    if (process != null) {
      process.getProcessor().setPaused(true);
    }
  }

  /** Ends the process. Unsynced ledger commits survive in the page cache. */
  public void crash() {
    if (process != null) {
      log("crashes");
      process.getProcessor().stop();
      process = null;
      cluster.getInvariants().onProcessEnded(this);
    }
  }

  public void losePower() {
    RandomGenerator random = cluster.getRandom();
    losePower(random.nextBoolean() ? 0 : random.nextInt(disk.getUnsyncedCommitCount() + 1));
  }

  public void losePower(int survivingCommitCount) {
    crash();
    log("loses power");
    disk.dropUnsyncedWrites(survivingCommitCount);
  }

  public void wipeDisk() {
    crash();
    log("loses its disk");
    disk = new SimulatedDisk();
    cluster.getInvariants().onJournalLost(this);
  }

  public void loseJournal() {
    crash();
    log("loses its journal");
    disk.replace(List.of());
    disk.setBallotJournal(new SimulatedBallotJournal());
    cluster.getInvariants().onJournalLost(this);
  }

  /** Replaces the disk with an earlier {@link SimulatedDisk#copy}. */
  public void rollBackDisk(SimulatedDisk image) {
    crash();
    log("is rolled back");
    disk = image.copy();
    cluster.getInvariants().onRollback(this);
  }

  /** Ends the process of {@code other}, and continues with its disk under this node's keys. */
  public void takeOverDisk(SimulatedNode other) {
    other.crash();
    disk = other.disk.copy();
  }

  /** Replaces the ledger and the stored blocks with those of an image. The journal survives. */
  public void restoreLedger(SimulatedDisk image) {
    crash();
    log("restores an older ledger");
    List<JournalRecord> journalRecords = disk.load();
    SimulatedBallotJournal ballotJournal = disk.getBallotJournal();
    disk = image.copy();
    disk.setBallotJournal(ballotJournal);
    disk.replace(journalRecords);
  }

  /**
   * Ends the process, and moves its ledger to the checkpoint of {@code peer}, if that is ahead. The
   * blocks in between stay missing.
   */
  public void importCheckpoint(SimulatedNode peer) {
    crash();
    StateMachine ledger =
        new StateMachine(cluster.getGenesis(), cluster.getScheme(), disk.getStore());
    LedgerStore source = peer.disk.getStore();
    CheckpointExport export = CheckpointExport.open(source).orElse(null);
    if (export != null
        && export.getOffer().head().header().height() > ledger.getFinalizedState().height()) {
      log("imports the checkpoint of " + peer);
      try {
        CheckpointImport.importCheckpoint(
            ledger, export.getOffer(), new StoreCheckpointSource(source, export));
      } catch (CheckpointException e) {
        throw new IllegalStateException("cannot import the checkpoint of " + peer, e);
      }
    }
  }

  public void setClockOffsetMs(long clockOffsetMs) {
    log("has a clock offset of " + clockOffsetMs + " ms");
    this.clockOffsetMs = clockOffsetMs;
  }

  /** Delays a quarter of the disk writes and worker tasks by up to {@code maxStallMs}. */
  public void setMaxStallMs(int maxStallMs) {
    log("stalls for up to " + maxStallMs + " ms");
    this.maxStallMs = maxStallMs;
  }

  /** Delays each answer of the signer. */
  public void setSignerDelayMs(int signerDelayMs) {
    this.signerDelayMs = signerDelayMs;
  }

  int getSignerDelayMs() {
    return signerDelayMs;
  }

  /** Calls the replica on its own thread, as the API does. Does nothing if the node is down. */
  public void execute(Consumer<Replica> action) {
    if (process != null) {
      Replica replica = process.getReplica();
      process.getProcessor().enqueue(() -> action.accept(replica));
    }
  }

  /** Casts what the vote pattern now says about the ballots that it has deferred. */
  public void reevaluateBallots() {
    if (process != null) {
      process.reevaluateBallots();
    }
  }

  /** Casts a deferred choice on an opened proposal, whatever the vote pattern says. */
  public void castChoice(SignedProposal proposal, Choice choice) {
    castChoices(List.of(proposal), choice);
  }

  /** Like {@link #castChoice}, in one call of the replica. */
  public void castChoices(List<SignedProposal> proposals, Choice choice) {
    getProcess().castChoices(proposals, choice);
  }

  /** Starts a read barrier, whose result is checked against the commits that exist now. */
  public void startBarrier(Consumer<BarrierResult> onResult) {
    execute(
        replica -> {
          long requiredHeight = cluster.getInvariants().getProvableHeight();
          log("starts a barrier at provable height " + requiredHeight);
          replica.startBarrier(
              result -> {
                log("ends a barrier, isComplete " + result.isComplete());
                cluster.getInvariants().onBarrier(this, requiredHeight, result);
                onResult.accept(result);
              });
        });
  }

  /** Runs the cluster and repeats the read barrier, as a client would, until one completes. */
  public void readUntilComplete(Duration timeout) {
    List<BarrierResult> results = new ArrayList<>();
    startBarrier(results::add);
    cluster.runUntil(
        this + " completes a barrier",
        timeout,
        () -> {
          if (!results.isEmpty() && !results.getFirst().isComplete()) {
            results.clear();
            startBarrier(results::add);
            return false;
          }
          return !results.isEmpty();
        });
  }

  public int getRegionIndex() {
    return options.regionIndexes.apply(index);
  }

  long getClockOffsetMs() {
    return clockOffsetMs;
  }

  long drawStallUs(RandomGenerator random) {
    return maxStallMs > 0 && random.nextInt(4) == 0 ? random.nextLong(maxStallMs * 1_000L) : 0;
  }

  void countSentBytes(int byteCount) {
    sentByteCount += byteCount;
  }

  void receive(SimulatedNode sender, Message message, int byteCount) {
    if (process != null) {
      process.receive(sender, message, byteCount);
    }
  }

  private void log(String description) {
    cluster.getTrace().log(this, () -> description);
  }

  @Override
  public String toString() {
    return id.equals(SimulatedCluster.formatNodeId(index)) ? id : id + "/" + index;
  }
}
