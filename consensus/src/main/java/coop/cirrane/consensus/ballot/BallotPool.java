package coop.cirrane.consensus.ballot;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.protocol.SharedSet;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.core.ballot.BallotLeaf;
import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.LateBallots;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.ballot.SparseChoices;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.ledger.AddedBallots;
import coop.cirrane.ledger.Batch;
import coop.cirrane.ledger.BlockBuilder;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.LedgerState;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * The ballots that wait for this node's blocks. A set with few leaves waits in its batches until
 * one of them is due, and is then recorded through aggregates if enough others match. Any other set
 * is recorded whole, in the next block.
 */
public final class BallotPool {
  private static final long RETENTION_MS = 5_000;

  /** The wait of a set that a block refused. */
  private static final long RETRY_MS = 40;

  private static final int MAX_AGGREGATED_BATCHES_PER_BLOCK = 16;
  private static final int MAX_SETS_PER_BLOCK = 1_024;

  /**
   * Over twice the need at the peak. After a boundary, all nodes sign their choices again at once.
   */
  private static final int MAX_SET_BYTES_PER_BLOCK = 384 << 10;

  /** Proposals, votes and messages wait while the leader executes sets. */
  private static final long MAX_SET_TIME_MS_PER_BLOCK = 40;

  private static final int MAX_LATE_RECORDS_PER_BLOCK = 4;

  /** From this size on, an aggregate is smaller than its sets, although it is slower to check. */
  private static final int MIN_SMALL_GROUP_SIZE = 3;

  private static final int MAX_SMALL_GROUPS_PER_BLOCK = 6;

  /** A signature in a list of this size costs about a quarter of a single one. */
  private static final int VERIFICATION_CHUNK_SIZE = 32;

  private final EpochContext context;
  private final BlockTree tree;
  private final SignerShares shares = new SignerShares();

  /** All sets, in the order of their arrival. */
  private final Set<PooledSet> sets = new LinkedHashSet<>();

  /** The sets that wait for the tip to change. */
  private final Set<PooledSet> earlySets = new LinkedHashSet<>();

  private final Set<PooledSet> wholeSets = new LinkedHashSet<>();

  /** The waiting sets without shares. They gain nothing from waiting once a block is built. */
  private final Set<PooledSet> unsharedSets = new LinkedHashSet<>();

  private final Set<PooledSet> unverifiedSets = new LinkedHashSet<>();
  private final Map<Digest, PooledBatch> batches = new HashMap<>();
  private final Set<PooledBatch> changedBatches = new LinkedHashSet<>();
  private final NavigableSet<PooledBatch> queuedBatches =
      new TreeSet<>(
          Comparator.<PooledBatch>comparingLong(batch -> batch.dueMs)
              .thenComparing(batch -> batch.openingHash));

  /** The pairs of signer and sender from which an invalid share came. */
  private final Set<List<Integer>> invalidShareSources = new HashSet<>();

  private final Map<Integer, LateBallots> lateBallotsBySigner = new LinkedHashMap<>();
  private Digest earlyTipHash = Digest.ZERO;

  public BallotPool(EpochContext context, BlockTree tree) {
    this.context = context;
    this.tree = tree;
  }

  public void addSets(int senderIndex, List<SharedSet> received) {
    LedgerState tip = tree.getTipState();
    if (tip.epoch().number() != context.getEpochNumber()) {
      return;
    }
    for (SharedSet shared : received) {
      PooledSet pooled = new PooledSet(shared, senderIndex, context.getNowMs());
      if (pooled.signerIndex < context.getNodeCount() && admitSet(pooled, tip)) {
        sets.add(pooled);
        shares.addSet(pooled);
        if (isReady(pooled, tip)) {
          enqueueSet(pooled, tip);
        } else {
          earlySets.add(pooled);
        }
      }
    }
  }

  private boolean admitSet(PooledSet pooled, LedgerState tip) {
    Optional<PooledSet> copy = shares.findCopy(pooled.getSet());
    if (copy.isPresent()) {
      // A relay may have altered the shares, which the set's signature does not cover.
      if (pooled.isRelayed()
          || copy.get().shared.equals(pooled.shared)
          || !copy.get().isRelayed()) {
        return false;
      }
      removeSet(copy.get());
    }
    LedgerState finalized = context.replica.getFinalizedState();
    if (!shares.hasSpace(pooled) && pooled.isRelayed()) {
      shares.listSets(pooled.signerIndex).stream()
          .filter(held -> held.isRelayed() && !held.verifySignature(context))
          .forEach(this::removeSet);
    }
    int load = 0;
    for (BallotLeaf leaf : pooled.getSet().leaves()) {
      load += tip.findBatch(leaf.openingHash()).map(Batch::getLoad).orElse(0);
    }
    return shares.hasSpace(pooled)
        && load <= BallotTuning.MAX_LOAD_PER_SET
        && pooled.addsBallots(finalized, true);
  }

  /**
   * A leader has executed every block that honest nodes vote on, so a batch that it lacks has
   * closed or was abandoned. The next leader may still be a block behind.
   */
  private boolean isReady(PooledSet pooled, LedgerState tip) {
    return context.isNextBlockOwn()
        ? pooled.addsBallots(tip, false)
        : pooled.getSet().leaves().stream()
            .allMatch(leaf -> tip.findBatch(leaf.openingHash()).isPresent());
  }

  private void enqueueSet(PooledSet pooled, LedgerState tip) {
    boolean isShared = !pooled.shared.shares().isEmpty();
    boolean isLikelyWhole = !isShared;
    if (pooled.getSet().leaves().size() > SharedSet.MAX_SHARE_COUNT) {
      wholeSets.add(pooled);
    } else {
      for (BallotLeaf leaf : pooled.getSet().leaves()) {
        if (tip.findBatch(leaf.openingHash())
            .filter(batch -> leaf.fitsBatchSize(batch.size()))
            .isPresent()) {
          PooledBatch batch =
              batches.computeIfAbsent(
                  leaf.openingHash(), hash -> new PooledBatch(hash, context.getNowMs()));
          isLikelyWhole |=
              batch.addLeaf(pooled, leaf.choices(), context.getWeight(pooled.signerIndex));
          changedBatches.add(batch);
        }
      }
      if (!isShared) {
        unsharedSets.add(pooled);
      }
    }
    // A leader checks such a set while it waits, rather than while it builds a block.
    if (isLikelyWhole && context.isNextBlockOwn()) {
      unverifiedSets.add(pooled);
      if (unverifiedSets.size() >= VERIFICATION_CHUNK_SIZE) {
        verifySets(List.copyOf(unverifiedSets));
      }
    }
  }

  /** Removes those of {@code chunk} whose signature is invalid. */
  private void verifySets(List<PooledSet> chunk) {
    PooledSet.verifySignatures(context, chunk);
    for (PooledSet pooled : chunk) {
      unverifiedSets.remove(pooled);
      if (!pooled.verifySignature(context)) {
        removeSet(pooled);
      }
    }
  }

  /** Takes the sender's own record, in place of an earlier one. */
  public void addLateBallots(int senderIndex, LateBallots record) {
    if (record.signerIndex() == senderIndex) {
      lateBallotsBySigner.put(senderIndex, record);
    }
  }

  /** Returns when the next block should record ballots, or {@link Long#MAX_VALUE} if never. */
  public long getDueMs(LedgerState tip) {
    updateQueue(tip);
    long dueMs = queuedBatches.isEmpty() ? Long.MAX_VALUE : queuedBatches.first().dueMs;
    for (Iterator<PooledSet> whole = wholeSets.iterator();
        whole.hasNext() && dueMs > context.getNowMs(); ) {
      dueMs = Math.min(dueMs, whole.next().retryMs);
    }
    return lateBallotsBySigner.isEmpty() ? dueMs : ReplicaContext.NEVER_MS;
  }

  private void updateQueue(LedgerState tip) {
    if (!tip.blockHash().equals(earlyTipHash)) {
      earlyTipHash = tip.blockHash();
      for (PooledSet early : List.copyOf(earlySets)) {
        if (isReady(early, tip)) {
          earlySets.remove(early);
          enqueueSet(early, tip);
        } else if (!early.addsBallots(context.replica.getFinalizedState(), true)) {
          removeSet(early);
        }
      }
    }
    for (PooledBatch pooled : changedBatches) {
      queuedBatches.remove(pooled);
      Batch batch = tip.findBatch(pooled.openingHash).orElse(null);
      if (batch != null) {
        pooled.dueMs = pooled.computeDueMs(context, batch);
        queuedBatches.add(pooled);
      }
    }
    changedBatches.clear();
  }

  /**
   * Adds the aggregates of the batches that are due by {@code dueMs}, and returns whether there was
   * one. The other sets of these batches become due for {@link #takeSets}.
   */
  public boolean takeAggregates(BlockBuilder builder, LedgerState tip, long dueMs) {
    updateQueue(tip);
    List.copyOf(unsharedSets).forEach(this::makeWhole);
    List<PooledBatch> dueBatches =
        queuedBatches.stream()
            .limit(MAX_AGGREGATED_BATCHES_PER_BLOCK)
            .filter(batch -> batch.dueMs <= dueMs || batch.isComplete)
            .toList();
    List<AggregateBuilder.Group> groups = selectGroups(dueBatches, tip);
    Map<Sheet, BallotRecord> records =
        new AggregateBuilder(
                context,
                pooled -> invalidShareSources.add(List.of(pooled.signerIndex, pooled.senderIndex)))
            .buildRecords(groups);
    boolean hasAdded = false;
    for (AggregateBuilder.Group group : groups) {
      BallotRecord record = records.get(group.sheet());
      Digest openingHash = group.sheet().openingHash();
      boolean isAdded = record != null && builder.addBallots(openingHash, record);
      hasAdded |= isAdded;
      for (PooledSet pooled : group.sets()) {
        if (isAdded && requireNonNull(record).attestation().hasSigner(pooled.signerIndex)) {
          finishLeaf(pooled, openingHash);
        } else {
          makeWhole(pooled);
        }
      }
    }
    return hasAdded;
  }

  /** Returns the groups that are worth an aggregate. Every other leaf of the batches is settled. */
  private List<AggregateBuilder.Group> selectGroups(List<PooledBatch> dueBatches, LedgerState tip) {
    List<AggregateBuilder.Group> groups = new ArrayList<>();
    for (PooledBatch pooled : dueBatches) {
      Optional<Batch> batch = tip.findBatch(pooled.openingHash);
      for (Map.Entry<SparseChoices, PooledBatch.Group> group :
          List.copyOf(new LinkedHashMap<>(pooled.groups).entrySet())) {
        BallotLeaf leaf = new BallotLeaf(pooled.openingHash, group.getKey());
        List<PooledSet> members = listMembers(group.getValue(), leaf, batch);
        if (!members.isEmpty()) {
          groups.add(new AggregateBuilder.Group(leaf.toSheet(batch.orElseThrow().size()), members));
        }
      }
    }
    groups.sort(Comparator.comparingInt(group -> -group.sets().size()));
    int minGroupSize = context.replica.config().minBallotGroupSize();
    int smallGroupCount = 0;
    List<AggregateBuilder.Group> selected = new ArrayList<>();
    for (AggregateBuilder.Group group : groups) {
      if (group.sets().size() >= minGroupSize
          || (group.sets().size() >= MIN_SMALL_GROUP_SIZE
              && group.sheet().choices().size() <= BallotTuning.MAX_SMALL_BATCH_SIZE
              && smallGroupCount++ < MAX_SMALL_GROUPS_PER_BLOCK)) {
        selected.add(group);
      } else {
        group.sets().forEach(this::makeWhole);
      }
    }
    // A set that one leaf has made whole needs no aggregate for its other leaves.
    selected.forEach(group -> group.sets().removeIf(wholeSets::contains));
    selected.removeIf(group -> group.sets().isEmpty());
    return selected;
  }

  /** Returns one set per signer that gains a ballot and whose share may be valid. */
  private List<PooledSet> listMembers(
      PooledBatch.Group group, BallotLeaf leaf, Optional<Batch> batch) {
    List<PooledSet> members = new ArrayList<>();
    BitSet signers = new BitSet();
    for (PooledSet pooled : List.copyOf(group.sets)) {
      if (context.isIgnored(pooled.senderIndex)) {
        removeSet(pooled);
      } else if (batch.isEmpty() || !batch.get().lacksBallots(pooled.signerIndex, leaf)) {
        finishLeaf(pooled, leaf.openingHash());
      } else if (signers.get(pooled.signerIndex)
          || (!invalidShareSources.isEmpty()
              && invalidShareSources.contains(List.of(pooled.signerIndex, pooled.senderIndex)))) {
        makeWhole(pooled);
      } else {
        signers.set(pooled.signerIndex);
        members.add(pooled);
      }
    }
    return members;
  }

  /**
   * Adds the due sets, and returns whether there was one. Weight times waiting time orders the
   * sets, so that light nodes neither starve nor crowd out the others.
   */
  public boolean takeSets(BlockBuilder builder, LedgerState tip) {
    long nowMs = context.getNowMs();
    List<PooledSet> dueSets =
        wholeSets.stream()
            .filter(pooled -> pooled.retryMs <= nowMs)
            .sorted(
                Comparator.comparingLong(
                    pooled ->
                        -(nowMs - pooled.receivedMs + 1) * context.getWeight(pooled.signerIndex)))
            .limit(MAX_SETS_PER_BLOCK)
            .toList();
    int[] openBallotCounts = new int[context.getNodeCount()];
    int byteCount = 0;
    for (List<PooledSet> chunk : Lists.partition(dueSets, VERIFICATION_CHUNK_SIZE)) {
      if (byteCount >= MAX_SET_BYTES_PER_BLOCK
          || (byteCount > 0 && context.getNowMs() - nowMs >= MAX_SET_TIME_MS_PER_BLOCK)) {
        break;
      }
      chunk.stream().filter(pooled -> !pooled.addsBallots(tip, false)).forEach(this::removeSet);
      verifySets(chunk.stream().filter(sets::contains).toList());
      for (PooledSet pooled : chunk) {
        if (byteCount < MAX_SET_BYTES_PER_BLOCK
            && sets.contains(pooled)
            && takeSet(builder, tip, pooled, openBallotCounts)) {
          byteCount += pooled.getSet().getByteCount();
        }
      }
    }
    return byteCount > 0;
  }

  private boolean takeSet(
      BlockBuilder builder, LedgerState tip, PooledSet pooled, int[] openBallotCounts) {
    if (openBallotCounts[pooled.signerIndex] >= BallotTuning.MAX_BACKLOG_BALLOTS_PER_BLOCK
        || !builder.addBallotSet(pooled.getSet())) {
      pooled.retryMs = context.getNowMs() + RETRY_MS;
      return false;
    }
    removeSet(pooled);
    for (BallotLeaf leaf : pooled.getSet().leaves()) {
      openBallotCounts[pooled.signerIndex] +=
          tip.findBatch(leaf.openingHash())
              .map(batch -> batch.countOpenBallots(leaf.choices()))
              .orElse(0);
      markChanged(leaf.openingHash());
    }
    return true;
  }

  /** A record that the block refuses is resent by its signer. */
  public boolean takeLateBallots(BlockBuilder builder, LedgerState tip) {
    boolean hasAdded = false;
    Iterator<LateBallots> records = lateBallotsBySigner.values().iterator();
    for (int count = 0; records.hasNext() && count < MAX_LATE_RECORDS_PER_BLOCK; count++) {
      LateBallots record = records.next();
      records.remove();
      if (record.sequence() != tip.getLateBallotSequence(record.signerIndex())) {
        continue;
      }
      if (record.verify(context.replica.scheme(), context.epoch)) {
        hasAdded |= builder.addLateBallots(record);
      } else {
        context.ignoreNode(record.signerIndex(), "invalid signature on late ballots");
      }
    }
    return hasAdded;
  }

  /** Ballots that another leader recorded can make the pooled ones decisive, or redundant. */
  public void onCommitted(ExecutedBlock executed) {
    for (AddedBallots added : executed.addedBallots()) {
      PooledBatch pooled = batches.get(added.openingHash());
      if (pooled != null) {
        Batch batch = executed.state().findBatch(added.openingHash()).orElseThrow();
        List<PooledSet> recordedSets = new ArrayList<>();
        pooled.groups.forEach(
            (choices, group) -> {
              BallotLeaf leaf = new BallotLeaf(pooled.openingHash, choices);
              group.sets.stream()
                  .filter(
                      set ->
                          added.signers().get(set.signerIndex)
                              && !batch.lacksBallots(set.signerIndex, leaf))
                  .forEach(recordedSets::add);
            });
        recordedSets.forEach(set -> finishLeaf(set, pooled.openingHash));
        markChanged(pooled.openingHash);
      }
    }
  }

  /** Drops what no block has taken in time. A signer resends what is still unrecorded. */
  public void removeOldSets() {
    long cutoffMs = context.getNowMs() - RETENTION_MS;
    sets.stream()
        .takeWhile(pooled -> pooled.receivedMs < cutoffMs)
        .toList()
        .forEach(this::removeSet);
    if (!context.leadsWithin(tree.getCurrentWindow(), 1)) {
      lateBallotsBySigner.clear();
    }
  }

  private void markChanged(Digest openingHash) {
    PooledBatch batch = batches.get(openingHash);
    if (batch != null) {
      changedBatches.add(batch);
    }
  }

  private void makeWhole(PooledSet pooled) {
    if (sets.contains(pooled)) {
      removeLeaves(pooled);
      wholeSets.add(pooled);
    }
  }

  private void finishLeaf(PooledSet pooled, Digest openingHash) {
    BallotSet set = pooled.getSet();
    removeLeaf(pooled, set.leaves().get(set.findLeafIndex(openingHash)));
    if (pooled.waitingLeafCount == 0 && !wholeSets.contains(pooled)) {
      removeSet(pooled);
    }
  }

  private void removeSet(PooledSet pooled) {
    removeLeaves(pooled);
    sets.remove(pooled);
    earlySets.remove(pooled);
    wholeSets.remove(pooled);
    unverifiedSets.remove(pooled);
    shares.removeSet(pooled);
  }

  private void removeLeaves(PooledSet pooled) {
    unsharedSets.remove(pooled);
    if (pooled.waitingLeafCount > 0) {
      pooled.getSet().leaves().forEach(leaf -> removeLeaf(pooled, leaf));
    }
  }

  private void removeLeaf(PooledSet pooled, BallotLeaf leaf) {
    PooledBatch batch = batches.get(leaf.openingHash());
    if (batch == null) {
      return;
    }
    batch.removeLeaf(pooled, leaf.choices(), context.getWeight(pooled.signerIndex));
    if (batch.groups.isEmpty()) {
      batches.remove(batch.openingHash);
      queuedBatches.remove(batch);
      changedBatches.remove(batch);
    } else {
      changedBatches.add(batch);
    }
  }
}
