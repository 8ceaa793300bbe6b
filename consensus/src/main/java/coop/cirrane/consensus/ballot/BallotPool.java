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
import coop.cirrane.core.codec.Digest;
import coop.cirrane.ledger.BlockBuilder;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.LedgerState;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The ballots that wait for this node's blocks: one list of sets per signer. An arrival reads no
 * ledger state, so it is cheap, and the next leader can hold sets for batches that it has yet to
 * see.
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

  /** A sender may make this node read one tally in this time for sets that prove useless. */
  private static final long TALLY_LOAD_INTERVAL_MS = 5_000;

  private static final int TALLY_LOAD_BURST_COUNT = 8;

  /** What the pool knows of one node, as a signer and as a sender. */
  private static final class Peer {
    final List<PooledSet> sets = new ArrayList<>(2);

    /** The copy from a backup relay can arrive after a block has taken the first. */
    @Nullable PooledSet lastRecordedSet;

    long lastRecordedWindow;
    long retryMs = ReplicaContext.NEVER_MS;

    /** When the useless tally loads of this sender would have ended at one per interval. */
    long tallyLoadEndMs = ReplicaContext.NEVER_MS;

    /** The senders from which an invalid share of this signer came. */
    final BitSet invalidShareSenders = new BitSet(0);
  }

  private final EpochContext context;
  private final LateRecordPool lateRecords;
  private final List<Peer> peers;

  /** Sets that this node verifies while it waits, rather than while it builds a block. */
  private final List<PooledSet> unverifiedSets = new ArrayList<>();

  private boolean isEmpty = true;
  private boolean wereSharesUseful = true;

  /** The parent for which {@link #dueMs} holds, unless sets have arrived since. */
  private @Nullable Digest dueTipHash;

  private boolean hasNewSets;
  private long dueMs;

  public BallotPool(EpochContext context) {
    this.context = context;
    lateRecords = new LateRecordPool(context);
    peers = Stream.generate(Peer::new).limit(context.getNodeCount()).toList();
  }

  public void addSets(int senderIndex, List<SharedSet> received) {
    long nowMs = context.getNowMs();
    boolean isLeader = context.isNextBlockOwn();
    for (SharedSet shared : received) {
      PooledSet pooled = new PooledSet(shared, senderIndex, nowMs);
      if (pooled.signerIndex < peers.size() && admitSet(peers.get(pooled.signerIndex), pooled)) {
        isEmpty = false;
        hasNewSets = true;
        if (isLeader && (shared.shares().isEmpty() || !wereSharesUseful)) {
          unverifiedSets.add(pooled);
        }
      }
    }
    if (unverifiedSets.size() >= PooledSet.VERIFICATION_CHUNK_SIZE / 2) {
      PooledSet.verifySignatures(context, unverifiedSets);
      unverifiedSets.clear();
    }
  }

  private boolean admitSet(Peer signer, PooledSet pooled) {
    if (signer.lastRecordedSet != null
        && signer.lastRecordedWindow == context.getTargets().currentWindow()
        && pooled.hasSameSet(signer.lastRecordedSet)) {
      return false;
    }
    for (PooledSet held : signer.sets) {
      if (held.state != State.DONE && pooled.hasSameSet(held)) {
        if (pooled.isRelayed() || !held.isRelayed()) {
          return false;
        }
        held.state = State.DONE; // A relay may have altered the shares, or may get itself ignored.
      }
    }
    if (!hasSpace(signer, pooled) && pooled.isRelayed()) {
      PooledSet.verifySignatures(context, signer.sets); // Anyone can send forgeries in its name.
    }
    if (signer.invalidShareSenders.get(pooled.senderIndex)) {
      pooled.stopWaiting();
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

  /** Takes the sender's own record, in place of an earlier one. */
  public void addLateBallots(int senderIndex, LateBallots record) {
    lateRecords.addRecord(senderIndex, record);
  }

  /**
   * Returns when a child of {@code tip} should record ballots, or {@link Long#MAX_VALUE} if never.
   */
  public long getDueMs(LedgerState tip) {
    if (lateRecords.needsBlock()) {
      return ReplicaContext.NEVER_MS;
    }
    if (isEmpty) {
      return Long.MAX_VALUE;
    }
    if (!tip.blockHash().equals(dueTipHash) || (hasNewSets && dueMs > context.getNowMs())) {
      dueTipHash = tip.blockHash();
      hasNewSets = false;
      dueMs = new BallotPlan(context, new BatchLookup(tip), listSets(State.WAITING)).getDueMs();
      for (PooledSet pooled : listSets(State.WHOLE)) {
        dueMs = Math.min(dueMs, peers.get(pooled.signerIndex).retryMs);
      }
    }
    return dueMs;
  }

  /** Lists the sets by signer, and drops those that are done or whose sender is ignored. */
  private List<PooledSet> listSets(State state) {
    List<PooledSet> sets = new ArrayList<>();
    isEmpty = true;
    for (Peer signer : peers) {
      if (!signer.sets.isEmpty()) {
        signer.sets.removeIf(
            pooled -> pooled.state == State.DONE || context.isIgnored(pooled.senderIndex));
        for (PooledSet pooled : signer.sets) {
          isEmpty = false;
          if (pooled.state == state) {
            sets.add(pooled);
          }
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
    if (isEmpty) {
      return false;
    }
    List<PooledSet> waitingSets = listSets(State.WAITING);
    BallotPlan plan = new BallotPlan(context, new BatchLookup(tip), waitingSets);
    int sharedCount = 0;
    for (PooledSet pooled : waitingSets) {
      if (pooled.shared.shares().isEmpty()) {
        pooled.stopWaiting(); // It gains nothing from waiting once a block is built.
      }
    }
    List<AggregateBuilder.Group> groups = plan.selectGroups(limitMs);
    Map<Sheet, BallotRecord> records =
        new AggregateBuilder(
                context,
                pooled -> peers.get(pooled.signerIndex).invalidShareSenders.set(pooled.senderIndex))
            .buildRecords(groups);
    for (AggregateBuilder.Group group : groups) {
      BallotRecord record = records.get(group.sheet());
      boolean isAdded = record != null && builder.addBallots(group.sheet().openingHash(), record);
      for (PooledSet pooled : group.sets()) {
        if (record == null || !isAdded || !record.attestation().hasSigner(pooled.signerIndex)) {
          pooled.stopWaiting();
          continue;
        }
        sharedCount++;
        if (--pooled.unrecordedLeafCount == 0) {
          onRecorded(pooled);
        }
      }
    }
    wereSharesUseful =
        sharedCount >= waitingSets.stream().filter(pooled -> pooled.state == State.WHOLE).count();
    return sharedCount > 0;
  }

  private void onRecorded(PooledSet pooled) {
    pooled.state = State.DONE;
    Peer signer = peers.get(pooled.signerIndex);
    signer.lastRecordedSet = pooled;
    signer.lastRecordedWindow = context.getTargets().currentWindow();
  }

  /**
   * Adds the whole sets, and returns whether there was one. Weight times waiting time orders them,
   * so that light nodes neither starve nor crowd out the others.
   */
  public boolean takeSets(BlockBuilder builder, LedgerState tip) {
    if (isEmpty) {
      return false;
    }
    long nowMs = context.getNowMs();
    BatchLookup batches = new BatchLookup(tip);
    dueTipHash = null;
    unverifiedSets.clear();
    List<PooledSet> dueSets = listSets(State.WHOLE);
    dueSets.removeIf(pooled -> peers.get(pooled.signerIndex).retryMs > nowMs);
    dueSets.sort(
        Comparator.comparingLong(
            pooled -> -(nowMs - pooled.receivedMs + 1) * context.getWeight(pooled.signerIndex)));
    int[] backlogBallotCounts = new int[peers.size()];
    int byteCount = 0;
    int setCount = 0;
    for (List<PooledSet> chunk : Lists.partition(dueSets, PooledSet.VERIFICATION_CHUNK_SIZE)) {
      if (byteCount >= MAX_SET_BYTES_PER_BLOCK || setCount >= MAX_SETS_PER_BLOCK) {
        break;
      }
      chunk.forEach(pooled -> dropIfRedundant(pooled, batches));
      PooledSet.verifySignatures(context, chunk);
      for (PooledSet pooled : chunk) {
        if (byteCount < MAX_SET_BYTES_PER_BLOCK
            && takeSet(builder, batches, pooled, backlogBallotCounts)) {
          byteCount +=
              pooled.getSet().getByteCount() + LEAF_COST_BYTES * pooled.getSet().leaves().size();
          setCount++;
        }
      }
    }
    return setCount > 0;
  }

  private void dropIfRedundant(PooledSet pooled, BatchLookup batches) {
    if (!batches.mayAddBallots(pooled.getSet(), mayLoadTallies(pooled.senderIndex))) {
      pooled.state = State.DONE;
    }
  }

  /** Returns whether a leader would record an escalated set in a child of {@code tip}. */
  public boolean isSetUseful(int senderIndex, BallotSet set, LedgerState tip) {
    BatchLookup batches = new BatchLookup(tip);
    if (set.signerIndex() >= peers.size()
        || !batches.mayAddBallots(set, mayLoadTallies(senderIndex))) {
      return false;
    }
    BatchLookup.Effect effect = batches.computeEffect(set);
    if (!effect.isUseful()) {
      chargeTallyLoads(senderIndex, effect);
    }
    return effect.isUseful();
  }

  private void chargeTallyLoads(int senderIndex, BatchLookup.Effect effect) {
    Peer sender = peers.get(senderIndex);
    sender.tallyLoadEndMs =
        Math.max(sender.tallyLoadEndMs, context.getNowMs())
            + effect.loadedTallyCount() * TALLY_LOAD_INTERVAL_MS;
  }

  private boolean mayLoadTallies(int senderIndex) {
    return peers.get(senderIndex).tallyLoadEndMs
        < context.getNowMs() + TALLY_LOAD_BURST_COUNT * TALLY_LOAD_INTERVAL_MS;
  }

  private boolean takeSet(
      BlockBuilder builder, BatchLookup batches, PooledSet pooled, int[] backlogBallotCounts) {
    long nowMs = context.getNowMs();
    Peer signer = peers.get(pooled.signerIndex);
    if (!mayLoadTallies(pooled.senderIndex)) {
      dropIfRedundant(pooled, batches); // An earlier set of the chunk may have spent the budget.
    }
    if (pooled.state == State.DONE
        || signer.retryMs > nowMs
        || backlogBallotCounts[pooled.signerIndex] >= BallotTuning.MAX_BACKLOG_BALLOTS_PER_BLOCK) {
      return false;
    }
    BatchLookup.Effect effect = batches.computeEffect(pooled.getSet());
    if (!effect.isUseful()) {
      pooled.state = State.DONE;
      chargeTallyLoads(pooled.senderIndex, effect);
      return false;
    }
    if (!builder.addBallotSet(pooled.getSet())) {
      signer.retryMs =
          nowMs + Tuning.TICK_INTERVAL_MS; // It lacks a token, or the block lacks space.
      return false;
    }
    backlogBallotCounts[pooled.signerIndex] += effect.backlogBallotCount();
    onRecorded(pooled);
    return true;
  }

  /**
   * Returns whether the records need the block. A record that it refuses is resent by its signer.
   */
  public boolean takeLateBallots(BlockBuilder builder, LedgerState tip) {
    return lateRecords.takeRecords(builder, tip);
  }

  public void onCommitted(ExecutedBlock executed) {
    lateRecords.onCommitted(executed);
  }

  /** Drops what no block has taken in time. A signer resends what is still unrecorded. */
  public void removeOldSets() {
    long cutoffMs = context.getNowMs() - RETENTION_MS;
    for (Peer signer : peers) {
      signer.sets.removeIf(pooled -> pooled.receivedMs < cutoffMs);
      signer.lastRecordedSet = null;
    }
    unverifiedSets.clear();
    dueTipHash = null;
    if (!context.leadsWithin(context.getTargets().currentWindow(), 1)) {
      lateRecords.clear();
    }
  }
}
