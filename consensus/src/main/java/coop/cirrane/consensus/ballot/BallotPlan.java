package coop.cirrane.consensus.ballot;

import coop.cirrane.consensus.ballot.PooledSet.State;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.core.ballot.BallotLeaf;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.ballot.SparseChoices;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.ledger.Batch;
import coop.cirrane.ledger.LedgerState;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The waiting sets grouped by batch and choices, for one parent block. It tells when a block is
 * due, and which groups are worth an aggregate. It takes further sets until the parent changes.
 */
final class BallotPlan {
  /** Ballots are recorded this long before a deadline, so that an expired entry counts them. */
  private static final long DEADLINE_MARGIN_MS = 500;

  private static final int MAX_BATCHES_PER_BLOCK = 16;

  /** From this size on, an aggregate costs a follower less time than its sets. */
  private static final int MIN_LARGE_GROUP_SIZE = 48;

  /** From this size on, it takes fewer bytes, which matters on the small batches of a low rate. */
  private static final int MIN_SMALL_GROUP_SIZE = 3;

  /** The smaller aggregates of one block. One on a large batch counts as three. */
  private static final int MAX_SMALL_GROUP_COUNT = 6;

  /** The sets of distinct signers with one identical leaf. */
  private static final class Group {
    final List<PooledSet> sets = new ArrayList<>(1);
    final BitSet signerIndexes = new BitSet(0);
    long weight;
  }

  private static final class PlannedBatch {
    final Batch batch;
    final Map<SparseChoices, Group> groups = new LinkedHashMap<>();
    long firstReceivedMs = Long.MAX_VALUE;
    long dueMs;
    boolean hasNewSets;

    /** Whether no further ballot can join these, so that any block may take them. */
    boolean isComplete;

    PlannedBatch(Batch batch) {
      this.batch = batch;
    }
  }

  private final EpochContext context;
  final LedgerState tip;
  private final Map<Digest, PlannedBatch> batches = new LinkedHashMap<>();
  private final List<PooledSet> sets;

  /** The first so many of {@link #sets} are in their groups. */
  private int groupedCount;

  /** Takes ownership of {@code waitingSets}. */
  BallotPlan(EpochContext context, LedgerState tip, List<PooledSet> waitingSets) {
    this.context = context;
    this.tip = tip;
    sets = waitingSets;
  }

  /** Reads no state, since {@link #tip} may no longer be valid. */
  void addSet(PooledSet pooled) {
    sets.add(pooled);
  }

  void groupSets() {
    while (groupedCount < sets.size()) {
      PooledSet pooled = sets.get(groupedCount++);
      pooled.unrecordedLeafCount = 0;
      for (BallotLeaf leaf : pooled.getSet().leaves()) {
        groupLeaf(pooled, leaf);
      }
    }
  }

  private void groupLeaf(PooledSet pooled, BallotLeaf leaf) {
    PlannedBatch planned =
        batches.computeIfAbsent(
            leaf.openingHash(), hash -> tip.findBatch(hash).map(PlannedBatch::new).orElse(null));
    if (planned == null) {
      return;
    }
    if (!planned.batch.isTallyLoaded()) {
      pooled.stopWaiting();
    } else if (planned.batch.lacksBallots(pooled.signerIndex, leaf)) {
      Group group = planned.groups.computeIfAbsent(leaf.choices(), _ -> new Group());
      if (group.signerIndexes.get(pooled.signerIndex)) {
        pooled.stopWaiting();
        return;
      }
      group.signerIndexes.set(pooled.signerIndex);
      group.sets.add(pooled);
      group.weight += context.getWeight(pooled.signerIndex);
      pooled.unrecordedLeafCount++;
      planned.firstReceivedMs = Math.min(planned.firstReceivedMs, pooled.receivedMs);
      planned.hasNewSets = true;
    }
  }

  /** Returns the batches with a group. Whole sets of {@code wholeWeight} count as yes. */
  private List<PlannedBatch> updateBatches(long wholeWeight) {
    groupSets();
    List<PlannedBatch> updated = new ArrayList<>();
    for (PlannedBatch planned : batches.values()) {
      if (!planned.groups.isEmpty()) {
        if (planned.hasNewSets || wholeWeight > 0) {
          planned.hasNewSets = false;
          computeDueMs(planned, wholeWeight);
        }
        updated.add(planned);
      }
    }
    return updated;
  }

  /**
   * Each aggregate costs every node a pairing, and each block a write, so ballots wait for each
   * other unless they decide a proposal. The newest batch that does is due first.
   */
  private void computeDueMs(PlannedBatch planned, long wholeWeight) {
    Batch batch = planned.batch;
    long[] weights = new long[4 * batch.size()];
    planned.groups.forEach((choices, group) -> choices.addWeight(weights, group.weight));
    long totalWeight = context.epoch.snapshot().totalWeight();
    boolean hasOpenBallot = false;
    planned.isComplete = true;
    for (int position = 0; position < batch.size(); position++) {
      long yesWeight = ChoiceVector.getWeight(weights, position, Choice.YES);
      long dissentWeight =
          ChoiceVector.getWeight(weights, position, Choice.NO)
              + ChoiceVector.getWeight(weights, position, Choice.ABSTAIN);
      if (yesWeight + dissentWeight == 0) {
        continue;
      }
      yesWeight += batch.getRecordedWeight(position, Choice.YES);
      dissentWeight +=
          batch.getRecordedWeight(position, Choice.NO)
              + batch.getRecordedWeight(position, Choice.ABSTAIN);
      planned.isComplete &= yesWeight + dissentWeight >= totalWeight;
      if (!batch.isDecided(position)) {
        hasOpenBallot = true;
        long requiredWeight = batch.getRequiredWeight(position, context.epoch);
        if (yesWeight + wholeWeight >= requiredWeight
            || totalWeight - dissentWeight < requiredWeight) {
          planned.dueMs = ReplicaContext.NEVER_MS - batch.openingHeader().height();
          return;
        }
      }
    }
    long holdMs =
        planned.isComplete
            ? BallotTuning.HOLD_MS
            : BallotTuning.getHoldMs(context.getNodeCount(), batch.size(), hasOpenBallot);
    long untilDeadlineMs = batch.getFirstDeadlineMs() - context.replica.host().getWallTimeMs();
    planned.dueMs =
        Math.min(
            planned.firstReceivedMs + holdMs,
            context.getNowMs() + Math.min(holdMs, untilDeadlineMs - DEADLINE_MARGIN_MS));
  }

  /** Returns when the first batch is due, or {@link Long#MAX_VALUE} if there is none. */
  long getDueMs() {
    return updateBatches(0).stream()
        .mapToLong(planned -> planned.dueMs)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /**
   * Returns the groups to aggregate, of the batches that are due by {@code dueMs} in a block with
   * {@code wholeSets}. Their other sets become whole. This ends the plan.
   */
  List<AggregateBuilder.Group> selectGroups(long dueMs, List<PooledSet> wholeSets) {
    List<PlannedBatch> dueBatches = updateBatches(sets.isEmpty() ? 0 : sumWeights(wholeSets));
    dueBatches.sort(Comparator.comparingLong(planned -> planned.dueMs));
    for (PooledSet pooled : sets) {
      if (pooled.state == State.WAITING && pooled.unrecordedLeafCount == 0) {
        pooled.state = State.DONE;
      } else if (pooled.shared.shares().isEmpty()) {
        pooled.stopWaiting(); // It gains nothing from waiting once a block is built.
      }
    }
    List<AggregateBuilder.Group> candidates = new ArrayList<>();
    int dueCount = 0;
    for (PlannedBatch planned : dueBatches) {
      boolean isDue =
          (planned.dueMs <= dueMs || planned.isComplete) && dueCount++ < MAX_BATCHES_PER_BLOCK;
      boolean isSmall = planned.batch.size() <= BallotTuning.MAX_SMALL_BATCH_SIZE;
      int minGroupSize = context.replica.config().minBallotGroupSize();
      planned.groups.forEach(
          (choices, group) -> {
            if (isDue
                && group.sets.size()
                    >= (isSmall ? Math.min(minGroupSize, MIN_SMALL_GROUP_SIZE) : minGroupSize)) {
              Sheet sheet =
                  new Sheet(planned.batch.openingHash(), choices.toVector(planned.batch.size()));
              candidates.add(new AggregateBuilder.Group(sheet, group.sets));
            } else if (isDue || (!isSmall && group.sets.size() == 1 && planned.groups.size() > 1)) {
              // Choices on a large batch that differ from all others are unlikely to find a match.
              group.sets.forEach(PooledSet::stopWaiting);
            }
          });
    }
    candidates.sort(Comparator.comparingInt(group -> -group.sets().size()));
    int smallGroupCount = 0;
    for (AggregateBuilder.Group group : candidates) {
      group.sets().removeIf(pooled -> pooled.state != State.WAITING);
      if (!group.sets().isEmpty() && group.sets().size() < MIN_LARGE_GROUP_SIZE) {
        smallGroupCount +=
            group.sheet().choices().size() <= BallotTuning.MAX_SMALL_BATCH_SIZE ? 1 : 3;
        if (smallGroupCount > MAX_SMALL_GROUP_COUNT) {
          group.sets().forEach(PooledSet::stopWaiting);
        }
      }
    }
    // A set that one leaf has made whole needs no aggregate for its other leaves.
    candidates.forEach(group -> group.sets().removeIf(pooled -> pooled.state != State.WAITING));
    candidates.removeIf(group -> group.sets().isEmpty());
    return candidates;
  }

  /** Requires that the sets of one signer are adjacent. */
  private long sumWeights(List<PooledSet> wholeSets) {
    long weight = 0;
    int lastSignerIndex = -1;
    for (PooledSet pooled : wholeSets) {
      weight += pooled.signerIndex == lastSignerIndex ? 0 : context.getWeight(pooled.signerIndex);
      lastSignerIndex = pooled.signerIndex;
    }
    return weight;
  }
}
