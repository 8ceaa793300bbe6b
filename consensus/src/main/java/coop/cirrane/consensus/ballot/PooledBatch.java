package coop.cirrane.consensus.ballot;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.SparseChoices;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.ledger.Batch;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/** The pooled leaves of one batch, grouped by their choices. */
final class PooledBatch {
  /** Ballots are recorded this long before a deadline, so that an expired entry counts them. */
  private static final long DEADLINE_MARGIN_MS = 500;

  /** The sets with one identical leaf. */
  static final class Group {
    final Set<PooledSet> sets = new LinkedHashSet<>();
    long weight;
  }

  final Digest openingHash;
  final Map<SparseChoices, Group> groups = new LinkedHashMap<>();
  private final long createdMs;

  /** Changes only while the batch is outside the pool's queue. */
  long dueMs;

  /** Whether no further ballot can join these, so that any block may take them. */
  boolean isComplete;

  PooledBatch(Digest openingHash, long createdMs) {
    this.openingHash = openingHash;
    this.createdMs = createdMs;
  }

  /** Returns whether no other set has the same leaf. */
  boolean addLeaf(PooledSet pooled, SparseChoices choices, int weight) {
    Group group = groups.computeIfAbsent(choices, _ -> new Group());
    group.sets.add(pooled);
    group.weight += weight;
    pooled.waitingLeafCount++;
    return group.sets.size() == 1;
  }

  void removeLeaf(PooledSet pooled, SparseChoices choices, int weight) {
    Group group = groups.get(choices);
    if (group != null && group.sets.remove(pooled)) {
      group.weight -= weight;
      pooled.waitingLeafCount--;
      if (group.sets.isEmpty()) {
        groups.remove(choices);
      }
    }
  }

  /**
   * Returns when a block should record the ballots. Each aggregate costs every node a pairing, so
   * they wait for each other unless they decide a proposal. The newest batch that does is due
   * first.
   */
  long computeDueMs(EpochContext context, Batch batch) {
    long[] weights = new long[4 * batch.size()];
    groups.forEach((choices, group) -> choices.addWeight(weights, group.weight));
    long totalWeight = context.epoch.snapshot().totalWeight();
    isComplete = true;
    boolean isDeciding = false;
    boolean hasOpenBallot = false;
    for (int position = 0; position < batch.size() && !isDeciding; position++) {
      long pooledYesWeight = ChoiceVector.getWeight(weights, position, Choice.YES);
      long pooledDissentWeight =
          ChoiceVector.getWeight(weights, position, Choice.NO)
              + ChoiceVector.getWeight(weights, position, Choice.ABSTAIN);
      if (pooledYesWeight + pooledDissentWeight > 0) {
        long yesWeight = pooledYesWeight + batch.getRecordedWeight(position, Choice.YES);
        long dissentWeight =
            pooledDissentWeight
                + batch.getRecordedWeight(position, Choice.NO)
                + batch.getRecordedWeight(position, Choice.ABSTAIN);
        isComplete &= yesWeight + dissentWeight >= totalWeight;
        hasOpenBallot |= !batch.isDecided(position);
        long requiredWeight =
            batch.isDecided(position) ? -1 : batch.getRequiredWeight(position, context.epoch);
        isDeciding =
            requiredWeight >= 0
                && (yesWeight >= requiredWeight || totalWeight - dissentWeight < requiredWeight);
      }
    }
    if (isDeciding) {
      return ReplicaContext.NEVER_MS - batch.openingHeader().height();
    }
    long holdMs =
        isComplete
            ? BallotTuning.HOLD_MS
            : BallotTuning.getHoldMs(context.getNodeCount(), batch.size(), hasOpenBallot);
    long untilDeadlineMs = batch.getFirstDeadlineMs() - context.replica.host().getWallTimeMs();
    return Math.min(
        createdMs + holdMs,
        context.getNowMs() + Math.min(holdMs, untilDeadlineMs - DEADLINE_MARGIN_MS));
  }
}
