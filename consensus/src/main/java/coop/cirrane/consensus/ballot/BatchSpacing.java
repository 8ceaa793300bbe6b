package coop.cirrane.consensus.ballot;

import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.ledger.ExecutedBlock;

/**
 * Spaces the batches by the leaves that each one costs. Answers that trickle in for seconds make
 * every node sign a leaf per batch in each of its sets, so fewer batches mean fewer leaves. See
 * journal/ballot-path.md.
 */
final class BatchSpacing {
  /** About 5% of a follower's core. Prompt votes of 600 nodes allow a batch every 15 ms. */
  private static final double LEAVES_PER_MS = 40;

  private static final long MAX_INTERVAL_MS = 150;

  /** Each batch scales both counts by this, so they reflect about the last 32. */
  private static final double DECAY = 31.0 / 32;

  private double leafCount;
  private double batchCount;

  void onCommitted(ExecutedBlock executed) {
    for (BallotSet set : executed.block().getBody().ballotSets()) {
      leafCount += set.getLeafCount();
    }
    if (executed.openedBatch().isPresent()) {
      // The limit keeps the leaves of a long backlog from counting for many more batches.
      batchCount = batchCount * DECAY + 1;
      leafCount = Math.min(leafCount * DECAY, 2 * MAX_INTERVAL_MS * LEAVES_PER_MS * batchCount);
    }
  }

  long getIntervalMs() {
    return Math.min(MAX_INTERVAL_MS, (long) (leafCount / Math.max(1, batchCount) / LEAVES_PER_MS));
  }
}
