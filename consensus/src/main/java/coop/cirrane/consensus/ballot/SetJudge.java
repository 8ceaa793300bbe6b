package coop.cirrane.consensus.ballot;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.protocol.SharedSet;
import coop.cirrane.core.ballot.BallotLeaf;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.SparseChoices;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.ledger.BallotLimits;
import coop.cirrane.ledger.Batch;
import coop.cirrane.ledger.LedgerState;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Tells whether a set is worth recording whole, and limits the tally reads that this causes. */
final class SetJudge {
  /**
   * The bytes without a new ballot that a set may have beyond its other bytes. They allow for a few
   * leaves on abandoned or aggregated batches. The ledger would accept 17 KB of padding per set.
   */
  private static final int MAX_WASTED_BYTES = 384;

  /** No encoding of a ballot is longer. */
  private static final int MAX_BYTES_PER_BALLOT = 4;

  /** Up to this size, the ledger's surcharge limits repeated ballots as much as this class does. */
  private static final int MAX_SAMPLED_CHOICE_BYTES = 2 << 10;

  /** A sender may make this node read one tally in this time for sets that prove useless. */
  private static final long TALLY_LOAD_INTERVAL_MS = 5_000;

  private static final int TALLY_LOAD_BURST_COUNT = 8;

  private final EpochContext context;

  /** By sender, when its useless tally loads would have ended at one per interval. */
  private final long[] tallyLoadEndMs;

  private final Map<Digest, Batch> batches = new HashMap<>();

  /** The state whose views {@link #batches} holds. */
  private @Nullable LedgerState batchesState;

  SetJudge(EpochContext context) {
    this.context = context;
    tallyLoadEndMs = new long[context.getNodeCount()];
    Arrays.fill(tallyLoadEndMs, ReplicaContext.NEVER_MS);
  }

  /**
   * Sets and returns {@link PooledSet#isUseful}: whether the set adds ballots to {@code state},
   * without much padding and within the limits on load and work. It stops at the first leaf that
   * makes the set useless. Only an authentic set, and only with {@code mayLoadTallies}, makes it
   * read the store.
   */
  boolean judgeSet(PooledSet pooled, LedgerState state, boolean mayLoadTallies) {
    if (!state.equals(batchesState)) {
      batchesState = state;
      batches.clear();
    }
    BallotSet set = pooled.getSet();
    long loadEndMs = Math.max(tallyLoadEndMs[pooled.senderIndex], context.getNowMs());
    boolean hasLoadBudget =
        loadEndMs < context.getNowMs() + TALLY_LOAD_BURST_COUNT * TALLY_LOAD_INTERVAL_MS;
    int balanceBytes = MAX_WASTED_BYTES;
    int load = 0;
    int extraWork = 0;
    pooled.isUseful = false;
    pooled.isJudged = true;
    pooled.backlogBallotCount = 0;
    pooled.expiringDeadlineMs = Long.MIN_VALUE;
    long blockTimeMs = context.replica.getBlockTimeMs(state);
    // Reading a tally per leaf would cost a leader as much as executing the set.
    boolean areBallotsNew =
        set.getLeafCount() > SharedSet.MAX_SHARE_COUNT
            && set.getChoiceByteCount() <= MAX_SAMPLED_CHOICE_BYTES
            && isWhollyNew(pooled, 0, state)
            && isWhollyNew(pooled, set.getLeafCount() - 1, state);
    for (int index = 0; index < set.getLeafCount(); index++) {
      Batch batch = findBatch(set.getOpeningHash(index), state);
      SparseChoices choices = set.getChoices(index);
      int newBallotCount = 0;
      if (batch != null && choices.getEndPosition() <= batch.size()) {
        if (!batch.isTallyLoaded()) {
          if (!mayLoadTallies || !hasLoadBudget || !pooled.verifySignature(context)) {
            pooled.isUseful = false;
            break;
          }
          loadEndMs += TALLY_LOAD_INTERVAL_MS;
        }
        load += batch.getLoad();
        extraWork += BallotTuning.sumExtraWork(batch, choices);
        newBallotCount =
            areBallotsNew
                ? choices.countBallots()
                : batch.countNewBallots(pooled.signerIndex, set.leaves().get(index));
        pooled.backlogBallotCount += BallotTuning.countBacklogBallots(batch, choices, blockTimeMs);
        if (BallotTuning.isExpiring(batch.getFirstDeadlineMs(), blockTimeMs)) {
          pooled.expiringDeadlineMs =
              Math.max(pooled.expiringDeadlineMs, batch.getFirstDeadlineMs());
        }
      }
      int byteCount = choices.getByteCount();
      int usefulBytes = Math.min(byteCount, MAX_BYTES_PER_BALLOT * newBallotCount);
      balanceBytes += 2 * usefulBytes - byteCount - (newBallotCount == 0 ? Digest.LENGTH : 0);
      pooled.isUseful |= newBallotCount > 0;
      if (balanceBytes < 0
          || load > BallotTuning.MAX_LOAD_PER_SET
          || extraWork > BallotLimits.getMaxExtraWorkPerSet(state.epoch())) {
        pooled.isUseful = false;
        break;
      }
    }
    if (!pooled.isUseful) {
      tallyLoadEndMs[pooled.senderIndex] = loadEndMs;
    }
    return pooled.isUseful;
  }

  private boolean isWhollyNew(PooledSet pooled, int leafIndex, LedgerState state) {
    BallotLeaf leaf = pooled.getSet().leaves().get(leafIndex);
    Batch batch = findBatch(leaf.openingHash(), state);
    return batch != null
        && batch.isTallyLoaded()
        && batch.countNewBallots(pooled.signerIndex, leaf) == leaf.choices().countBallots();
  }

  private @Nullable Batch findBatch(Digest openingHash, LedgerState state) {
    Batch batch = batches.get(openingHash);
    if (batch == null) {
      batch = state.findBatch(openingHash).orElse(null);
      if (batch != null) {
        batches.put(openingHash, batch);
      }
    }
    return batch;
  }

  /** Lets go of the state, which holds the changes of its block. */
  void releaseState() {
    batchesState = null;
    batches.clear();
  }
}
