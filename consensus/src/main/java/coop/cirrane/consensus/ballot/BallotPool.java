package coop.cirrane.consensus.ballot;

import com.google.common.collect.Lists;
import coop.cirrane.consensus.ballot.PooledSet.State;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.protocol.SharedSet;
import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.LateBallots;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.ledger.BlockBuilder;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.LedgerState;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The ballots that wait for this node's blocks: one list of sets per signer. An arrival reads no
 * ledger state, so the next leader can hold sets for batches that it has yet to see. The current
 * leader groups, judges and verifies the arrivals while it waits for its next block.
 */
public final class BallotPool {
  private static final long RETENTION_MS = 5_000;
  private static final int MAX_SETS_PER_BLOCK = 1_024;

  /**
   * About three times the need at the peak. After a boundary, all nodes sign their choices again at
   * once.
   */
  private static final int MAX_SET_BYTES_PER_BLOCK = 384 << 10;

  /** Counts toward that limit for each leaf, whose execution costs more than its few bytes. */
  private static final int LEAF_COST_BYTES = 12;

  /** What the pool knows of one node, as a signer and as a sender. */
  private static final class Peer {
    final List<PooledSet> sets = new ArrayList<>(2);

    @Nullable PooledSet escalatedSet;
    long retryMs = ReplicaContext.NEVER_MS;

    /** The senders from which an invalid share of this signer came. */
    final BitSet invalidShareSenders = new BitSet(0);
  }

  private final EpochContext context;
  private final Supplier<LedgerState> getTip;
  private final Consumer<List<BallotSet>> onVerified;
  private final LateRecordPool lateRecords;
  private final SetJudge judge;
  private final BatchSpacing batchSpacing = new BatchSpacing();
  private final List<Peer> peers;

  /** The signers that may have a set here. */
  private final BitSet signerIndexes = new BitSet();

  private @Nullable BallotPlan plan;
  private boolean isPreparationScheduled;

  /**
   * {@code onVerified} gets valid and useful sets that the next blocks will very likely hold whole,
   * and again those that a block takes.
   */
  public BallotPool(
      EpochContext context, Supplier<LedgerState> getTip, Consumer<List<BallotSet>> onVerified) {
    this.context = context;
    this.getTip = getTip;
    this.onVerified = onVerified;
    lateRecords = new LateRecordPool(context);
    judge = new SetJudge(context);
    peers = Stream.generate(Peer::new).limit(context.getNodeCount()).toList();
  }

  public void addSets(int senderIndex, List<SharedSet> received) {
    long nowMs = context.getNowMs();
    for (SharedSet shared : received) {
      PooledSet pooled = new PooledSet(shared, senderIndex, nowMs);
      if (pooled.signerIndex >= peers.size() || !admitSet(peers.get(pooled.signerIndex), pooled)) {
        continue;
      }
      signerIndexes.set(pooled.signerIndex);
      if (pooled.state == State.WAITING && plan != null) {
        plan.addSet(pooled);
      }
    }
    if (context.isNextBlockOwn() && !isPreparationScheduled) {
      isPreparationScheduled = true;
      context.runLater(BallotTuning.LINGER_MS, this::prepareSets);
    }
  }

  /**
   * The sender's window clock runs until a block holds {@code set}. So it takes the sender's own
   * slot, which no other node can fill, and waits for nothing.
   */
  public void addEscalatedSet(int senderIndex, BallotSet set) {
    Peer sender = peers.get(senderIndex);
    if (sender.escalatedSet != null) {
      peers.get(sender.escalatedSet.signerIndex).sets.remove(sender.escalatedSet);
    }
    if (set.signerIndex() < peers.size()) {
      sender.escalatedSet = new PooledSet(new SharedSet(set), senderIndex, context.getNowMs());
      sender.escalatedSet.stopWaiting();
      peers.get(set.signerIndex()).sets.add(sender.escalatedSet);
      signerIndexes.set(set.signerIndex());
    }
  }

  private boolean admitSet(Peer signer, PooledSet pooled) {
    for (PooledSet held : signer.sets) {
      // The sender of an escalated copy can withdraw it.
      if (held.state != State.DONE
          && pooled.hasSameSet(held)
          && !held.equals(peers.get(held.senderIndex).escalatedSet)) {
        if (pooled.isRelayed() || !held.isRelayed()) {
          return false;
        }
        pooled.replaceCopy(held); // A relay may have altered the shares, or may get itself ignored.
        plan = null;
      }
    }
    // In a cluster without shares, sets wait for each other so that they need fewer blocks.
    if (signer.invalidShareSenders.get(pooled.senderIndex)
        || (pooled.shared.shares().isEmpty() && BallotTuning.usesShares(context))) {
      pooled.stopWaiting();
    }
    if (pooled.isRelayed() && !hasSpace(signer, pooled)) {
      // Anyone can relay forgeries in the signer's name, or replay its recorded sets.
      LedgerState tip = getTip.get();
      for (PooledSet held : PooledSet.verifySignatures(context, signer.sets)) {
        if (held.isRelayed() && !judge.judgeSet(held, tip, false)) {
          held.state = State.DONE;
          plan = null;
        }
      }
    }
    return hasSpace(signer, pooled) && signer.sets.add(pooled);
  }

  /** A signer has two limits, so that what a relay replays cannot displace its own sets. */
  private static boolean hasSpace(Peer signer, PooledSet pooled) {
    signer.sets.removeIf(held -> held.state == State.DONE);
    int byteCount = 0;
    for (PooledSet held : signer.sets) {
      byteCount += held.isRelayed() == pooled.isRelayed() ? held.byteCount : 0;
    }
    return byteCount < BallotTuning.MAX_BYTES_PER_SIGNER / (pooled.isRelayed() ? 3 : 1);
  }

  /** Does ahead of a block what needs no builder. A set that seems useless is left to the block. */
  public void prepareSets() {
    isPreparationScheduled = false;
    LedgerState tip = getTip.get();
    if (tip.epoch().number() != context.getEpochNumber()) {
      return;
    }
    getPlan(tip).groupSets();
    List<PooledSet> usefulSets = new ArrayList<>();
    for (PooledSet pooled : listSets(State.WHOLE)) {
      if (!pooled.isJudged && judge.judgeSet(pooled, tip, false)) {
        usefulSets.add(pooled);
      }
    }
    List<PooledSet> validSets = PooledSet.verifySignatures(context, usefulSets);
    if (!validSets.isEmpty()) {
      onVerified.accept(validSets.stream().map(PooledSet::getSet).toList());
    }
  }

  private BallotPlan getPlan(LedgerState tip) {
    if (plan == null || !plan.tip.equals(tip)) {
      plan = new BallotPlan(context, tip, listSets(State.WAITING));
    }
    return plan;
  }

  /** Takes the sender's own record, in place of an earlier one. */
  public void addLateBallots(int senderIndex, LateBallots record) {
    lateRecords.addRecord(senderIndex, record);
  }

  public void addEscalatedLateBallots(int senderIndex, LateBallots record, LedgerState tip) {
    lateRecords.addEscalatedRecord(senderIndex, record, tip);
  }

  public boolean isLateRecordUseful(LateBallots record, LedgerState tip) {
    return lateRecords.isUseful(record, tip);
  }

  /**
   * Returns when a child of {@code tip} should record ballots, or {@link Long#MAX_VALUE} if never.
   */
  public long getDueMs(LedgerState tip) {
    if (lateRecords.needsBlock()) {
      return ReplicaContext.NEVER_MS;
    }
    long dueMs = getPlan(tip).getDueMs();
    for (PooledSet pooled : listSets(State.WHOLE)) {
      dueMs = Math.min(dueMs, peers.get(pooled.signerIndex).retryMs);
    }
    return dueMs;
  }

  /** Returns the least time between two batches at which their ballots stay affordable. */
  public long getBatchIntervalMs() {
    return batchSpacing.getIntervalMs();
  }

  /** Lists the sets by signer, and drops those that are done or whose sender is ignored. */
  private List<PooledSet> listSets(State state) {
    List<PooledSet> sets = new ArrayList<>();
    for (int index = signerIndexes.nextSetBit(0);
        index >= 0;
        index = signerIndexes.nextSetBit(index + 1)) {
      List<PooledSet> signerSets = peers.get(index).sets;
      signerSets.removeIf(
          pooled -> pooled.state == State.DONE || context.isIgnored(pooled.senderIndex));
      signerIndexes.set(index, !signerSets.isEmpty());
      for (PooledSet pooled : signerSets) {
        if (pooled.state == state) {
          sets.add(pooled);
        }
      }
    }
    return sets;
  }

  /**
   * Adds the aggregates of the batches that are due by {@code limitMs}, and returns whether there
   * was one. The other sets of these batches become due for {@link #takeSets}, which must follow.
   */
  public boolean takeAggregates(BlockBuilder builder, LedgerState tip, long limitMs) {
    List<AggregateBuilder.Group> groups = getPlan(tip).selectGroups(limitMs, listSets(State.WHOLE));
    plan = null;
    Map<Sheet, BallotRecord> records =
        new AggregateBuilder(
                context,
                pooled -> peers.get(pooled.signerIndex).invalidShareSenders.set(pooled.senderIndex))
            .buildRecords(groups);
    boolean hasAggregate = false;
    for (AggregateBuilder.Group group : groups) {
      BallotRecord record = records.get(group.sheet());
      boolean isAdded = record != null && builder.addBallots(group.sheet().openingHash(), record);
      hasAggregate |= isAdded;
      for (PooledSet pooled : group.sets()) {
        if (record == null || !isAdded || !record.attestation().hasSigner(pooled.signerIndex)) {
          pooled.stopWaiting();
        } else if (--pooled.unrecordedLeafCount == 0) {
          onRecorded(pooled);
        }
      }
    }
    return hasAggregate;
  }

  /** The signer's other sets may repeat these ballots, so they need a new judgement. */
  private void onRecorded(PooledSet pooled) {
    pooled.state = State.DONE;
    for (PooledSet other : peers.get(pooled.signerIndex).sets) {
      other.isUseful = false;
    }
  }

  /**
   * Adds the whole sets, and returns whether there was one. Weight times waiting time orders them,
   * so that light nodes neither starve nor crowd out the others.
   */
  public boolean takeSets(BlockBuilder builder, LedgerState tip) {
    long nowMs = context.getNowMs();
    List<PooledSet> dueSets = listSets(State.WHOLE);
    dueSets.removeIf(pooled -> peers.get(pooled.signerIndex).retryMs > nowMs);
    dueSets.sort(
        Comparator.comparingLong(
            pooled -> -(nowMs - pooled.receivedMs + 1) * context.getWeight(pooled.signerIndex)));
    long blockTimeMs = context.replica.getBlockTimeMs(tip);
    // Sets on expiring batches have their own limit, which later and overdue ones cannot use.
    int[] expiringBallotCounts = new int[peers.size()];
    int[] backlogBallotCounts = new int[peers.size()];
    int byteCount = 0;
    List<BallotSet> takenSets = new ArrayList<>();
    for (List<PooledSet> chunk : Lists.partition(dueSets, PooledSet.VERIFICATION_CHUNK_SIZE)) {
      if (byteCount >= MAX_SET_BYTES_PER_BLOCK || takenSets.size() >= MAX_SETS_PER_BLOCK) {
        break;
      }
      for (PooledSet pooled : chunk) {
        if (!pooled.isUseful && !judge.judgeSet(pooled, tip, true)) {
          pooled.state = State.DONE;
        }
      }
      for (PooledSet pooled : PooledSet.verifySignatures(context, chunk)) {
        if (byteCount < MAX_SET_BYTES_PER_BLOCK
            && takeSet(
                builder,
                tip,
                pooled,
                pooled.expiringDeadlineMs >= blockTimeMs
                    ? expiringBallotCounts
                    : backlogBallotCounts)) {
          byteCount +=
              pooled.getSet().getByteCount() + LEAF_COST_BYTES * pooled.getSet().getLeafCount();
          takenSets.add(pooled.getSet());
        }
      }
    }
    onVerified.accept(takenSets);
    return !takenSets.isEmpty();
  }

  private boolean takeSet(
      BlockBuilder builder, LedgerState tip, PooledSet pooled, int[] backlogBallotCounts) {
    Peer signer = peers.get(pooled.signerIndex);
    int backlogBallotCount = backlogBallotCounts[pooled.signerIndex];
    if (signer.retryMs > context.getNowMs()
        || (Math.min(backlogBallotCount, pooled.backlogBallotCount) > 0
            && backlogBallotCount + pooled.backlogBallotCount
                > BallotTuning.MAX_BACKLOG_BALLOTS_PER_BLOCK)) {
      return false;
    }
    if (!builder.addBallotSet(pooled.getSet())) {
      if (judge.judgeSet(pooled, tip, true)) {
        // It lacks a token, or the block lacks space.
        signer.retryMs = context.getNowMs() + Tuning.TICK_INTERVAL_MS;
      } else {
        pooled.state = State.DONE; // The previous leader's last blocks have recorded it.
      }
      return false;
    }
    backlogBallotCounts[pooled.signerIndex] += pooled.backlogBallotCount;
    onRecorded(pooled);
    return true;
  }

  /** Returns whether a leader would record an escalated set in a child of {@code tip}. */
  public boolean isSetUseful(int senderIndex, BallotSet set, LedgerState tip) {
    PooledSet pooled = new PooledSet(new SharedSet(set), senderIndex, context.getNowMs());
    return pooled.signerIndex < peers.size() && judge.judgeSet(pooled, tip, true);
  }

  /**
   * Returns whether the records need the block. A record that it refuses is resent by its signer.
   */
  public boolean takeLateBallots(BlockBuilder builder, LedgerState tip) {
    return lateRecords.takeRecords(builder, tip);
  }

  public void onCommitted(ExecutedBlock executed) {
    lateRecords.onCommitted(executed);
    batchSpacing.onCommitted(executed);
  }

  /** Drops what no block has taken in time. A signer resends what is still unrecorded. */
  public void removeOldSets() {
    long cutoffMs = context.getNowMs() - RETENTION_MS;
    for (Peer signer : peers) {
      signer.sets.removeIf(pooled -> pooled.receivedMs < cutoffMs);
      if (signer.escalatedSet != null && signer.escalatedSet.receivedMs < cutoffMs) {
        signer.escalatedSet = null;
      }
    }
    plan = null;
    judge.releaseState();
    if (!context.leadsWithin(context.getTargets().currentWindow(), 1)) {
      lateRecords.clear();
    }
  }
}
