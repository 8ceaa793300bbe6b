package coop.cirrane.ledger.execution;

import coop.cirrane.core.Limits;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.SparseChoices;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.ledger.BallotLimits;
import coop.cirrane.ledger.Batch;
import coop.cirrane.ledger.state.BatchView;
import java.util.HashSet;
import java.util.Set;

/**
 * Sums {@link Batch#getExtraWork} over the proposals that one block's ballots decide. A record is
 * staged first, since the block may refuse it.
 */
final class DecisionWork {

  private final Epoch epoch;
  private final Set<Long> chargedPositions = new HashSet<>();
  private final Set<Long> stagedPositions = new HashSet<>();
  private long chargedWork;
  private long stagedWork;

  DecisionWork(Epoch epoch) {
    this.epoch = epoch;
  }

  void clearStaged() {
    stagedPositions.clear();
    stagedWork = 0;
  }

  /** Stages the open proposals that have an outcome once {@code choices} add {@code weight}. */
  void stageBallots(BatchUpdate update, SparseChoices choices, long weight) {
    Batch batch = new BatchView(update.batch, update.getTally());
    choices.forEachBallot(
        (position, choice) -> {
          int work = batch.getExtraWork(position);
          if (work > 0 && isDeciding(batch, position, choice, weight)) {
            long key = update.batch.height() * Limits.MAX_BATCH_SIZE + position;
            if (!chargedPositions.contains(key) && stagedPositions.add(key)) {
              stagedWork += work;
            }
          }
        });
  }

  private boolean isDeciding(Batch batch, int position, Choice choice, long weight) {
    long requiredWeight = batch.getRequiredWeight(position, epoch);
    if (choice == Choice.YES) {
      return batch.getRecordedWeight(position, Choice.YES) + weight >= requiredWeight;
    }
    long dissentWeight =
        batch.getRecordedWeight(position, Choice.NO)
            + batch.getRecordedWeight(position, Choice.ABSTAIN);
    return epoch.snapshot().totalWeight() - dissentWeight - weight < requiredWeight;
  }

  /**
   * Returns whether the block can take the staged work. One record that no block could hold within
   * {@code maxWork} may exceed it, as far as {@link BallotLimits#getMaxExtraWorkPerSet} allows.
   */
  boolean fitsLimit(long maxWork) {
    return stagedWork == 0
        || chargedWork + stagedWork <= maxWork
        || (chargedWork <= maxWork
            && stagedWork > maxWork
            && stagedWork <= BallotLimits.getMaxExtraWorkPerSet(epoch));
  }

  void chargeStaged() {
    if (stagedWork > 0) {
      chargedPositions.addAll(stagedPositions);
      chargedWork += stagedWork;
      clearStaged();
    }
  }
}
