package coop.cirrane.consensus.ordering;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.protocol.SubmittedRecord;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The weight whose records on each of a leader's newest blocks have reached it. No signature is
 * checked, since the result affects only the pace.
 */
final class BallotArrivals {
  /** Above the usual thresholds, so that a block decides nearly all of the batch. */
  private static final int COMPLETE_WEIGHT_PERCENT = 85;

  private static final int TRACKED_BLOCK_COUNT = 3;

  private static final class Voters {
    final BitSet nodeIndexes = new BitSet();
    long weight;
  }

  private final EpochContext context;
  private final Map<Long, Voters> votersByHeight = new HashMap<>();

  BallotArrivals(EpochContext context) {
    this.context = context;
  }

  void onBlockBuilt(long height) {
    votersByHeight.keySet().removeIf(old -> old <= height - TRACKED_BLOCK_COUNT || old > height);
    votersByHeight.put(height, new Voters());
  }

  /** Returns whether {@code records} complete the ballots on a block. */
  boolean addRecords(List<SubmittedRecord> records) {
    boolean isCompleted = false;
    for (SubmittedRecord submitted : records) {
      long height = submitted.record().anchor().height();
      Voters voters = votersByHeight.get(height);
      int nodeIndex =
          voters == null ? -1 : context.epoch.snapshot().indexOfVoter(submitted.getVoterNumber());
      if (voters == null || nodeIndex < 0 || voters.nodeIndexes.get(nodeIndex)) {
        continue;
      }
      voters.nodeIndexes.set(nodeIndex);
      voters.weight += context.getWeight(nodeIndex);
      if (100 * voters.weight >= COMPLETE_WEIGHT_PERCENT * context.epoch.snapshot().totalWeight()) {
        votersByHeight.remove(height);
        isCompleted = true;
      }
    }
    return isCompleted;
  }
}
