package coop.cirrane.consensus.ballot;

import coop.cirrane.core.ballot.BallotLeaf;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.ledger.Batch;
import coop.cirrane.ledger.LedgerState;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Tells what a set would add to one state. It returns one view per batch, and lives for one step.
 */
final class BatchLookup {
  /**
   * The bytes without a new ballot that a set may have beyond its other bytes. They allow for a few
   * leaves on abandoned or aggregated batches. The ledger would accept 17 KB of padding per set.
   */
  private static final int MAX_WASTED_BYTES = 384;

  /** No encoding of a ballot is longer. */
  private static final int MAX_BYTES_PER_BALLOT = 4;

  /**
   * What recording a set would do.
   *
   * @param isUseful whether it adds ballots, without much padding and within the limit on load
   * @param backlogBallotCount its ballots on the open proposals of old batches
   * @param loadedTallyCount the tallies that this judgement read from the store
   */
  record Effect(boolean isUseful, int backlogBallotCount, int loadedTallyCount) {}

  private final LedgerState state;
  private final Map<Digest, Batch> batches = new HashMap<>();

  BatchLookup(LedgerState state) {
    this.state = state;
  }

  @Nullable Batch findBatch(Digest openingHash) {
    Batch batch = batches.get(openingHash);
    if (batch == null) {
      batch = state.findBatch(openingHash).orElse(null);
      if (batch != null) {
        batches.put(openingHash, batch);
      }
    }
    return batch;
  }

  /** Returns false if the tallies in memory show that the set adds no ballot. Reads no other. */
  boolean mayAddBallots(BallotSet set, boolean mayLoadTallies) {
    boolean addsBallots = false;
    for (BallotLeaf leaf : set.leaves()) {
      Batch batch = findBatch(leaf.openingHash());
      if (batch != null && !batch.isTallyLoaded()) {
        return mayLoadTallies;
      }
      addsBallots |= batch != null && batch.lacksBallots(set.signerIndex(), leaf);
      if (addsBallots && mayLoadTallies) {
        break;
      }
    }
    return addsBallots;
  }

  /** Stops at the first leaf that makes the set useless, so a redundant set loads few tallies. */
  Effect computeEffect(BallotSet set) {
    int balanceBytes = MAX_WASTED_BYTES;
    int load = 0;
    int backlogBallotCount = 0;
    int loadedTallyCount = 0;
    boolean addsBallots = false;
    for (BallotLeaf leaf : set.leaves()) {
      Batch batch = findBatch(leaf.openingHash());
      int newBallotCount = 0;
      if (batch != null && leaf.fitsBatchSize(batch.size())) {
        load += batch.getLoad();
        loadedTallyCount += batch.isTallyLoaded() ? 0 : 1;
        newBallotCount = batch.countNewBallots(set.signerIndex(), leaf);
        backlogBallotCount += BallotTuning.countBacklogBallots(batch, leaf.choices(), state);
      }
      int byteCount = leaf.choices().getByteCount();
      int usefulBytes = Math.min(byteCount, MAX_BYTES_PER_BALLOT * newBallotCount);
      balanceBytes += 2 * usefulBytes - byteCount - (newBallotCount == 0 ? Digest.LENGTH : 0);
      addsBallots |= newBallotCount > 0;
      if (balanceBytes < 0 || load > BallotTuning.MAX_LOAD_PER_SET) {
        return new Effect(false, 0, loadedTallyCount);
      }
    }
    return new Effect(addsBallots, backlogBallotCount, loadedTallyCount);
  }
}
