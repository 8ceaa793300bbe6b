package coop.cirrane.consensus.ballot;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.SparseChoices;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.ledger.BallotLimits;
import coop.cirrane.ledger.Batch;
import coop.cirrane.ledger.LedgerLimits;
import coop.cirrane.ledger.LedgerState;

/**
 * When nodes sign ballots and leaders record them. These values affect speed and disk use, never
 * safety. journal/ballot-sets.md holds the measurements behind them.
 */
final class BallotTuning {
  /** What a signer keeps in flight, and a leader keeps of the sets that it got from that signer. */
  static final int MAX_BYTES_PER_SIGNER = 96 << 10;

  /** Half of a block's limit, so that a set for old batches leaves space for the recent ones. */
  static final int MAX_LOAD_PER_SET = BallotLimits.MAX_LOAD_PER_BLOCK / 2;

  /** Spreads the decisions on a backlog over many blocks, which then stay quick to execute. */
  static final int MAX_BACKLOG_BALLOTS_PER_BLOCK = 2_048;

  /**
   * The extra work of one signer's ballots on expiring batches, per set and per block. The rest of
   * {@link BallotLimits#MAX_EXTRA_WORK_PER_BLOCK} is for its other ballots.
   */
  static final int MAX_EXPIRING_WORK_PER_BLOCK = 6 * MAX_BACKLOG_BALLOTS_PER_BLOCK;

  /**
   * The extra work that precedes expiring plain batches in a set, so that they cannot starve it.
   */
  static final int EXPIRING_WORK_PER_TURN = MAX_BACKLOG_BALLOTS_PER_BLOCK / 2;

  /** Two leaves take as much of a set as this many ballots, so splitting them saves no space. */
  static final int MAX_UNSPLIT_BALLOT_COUNT =
      2 * MAX_BACKLOG_BALLOTS_PER_BLOCK / BallotSet.MAX_LEAF_COUNT;

  /** Twice the margin with which a ballot must count. */
  private static final long EXPIRY_HORIZON_MS = 10_000;

  /** A block usually records a set within this time after its signing. */
  private static final long RECORDING_DELAY_MS = 1_000;

  private static final int LOAD_PER_BACKLOG_BALLOT =
      LedgerLimits.MAX_BATCH_BYTES
          / BallotLimits.PROPOSAL_BYTES_PER_LOAD
          / MAX_BACKLOG_BALLOTS_PER_BLOCK;

  /** Ballots on the open proposals of a batch of this age count as backlog. */
  private static final long BACKLOG_AGE_MS = 6_000;

  /** So do dense leaves of this age, which come from a node that has fallen behind. */
  private static final long DENSE_BACKLOG_AGE_MS = 1_500;

  /** Many nodes make the same later choices only on a batch of at most this size. */
  static final int MAX_SMALL_BATCH_SIZE = 16;

  /** How long a relay or a leader collects sets, whose signatures cost less in one list. */
  static final long LINGER_MS = 8;

  /** The weight of the newest sample in a moving average. */
  static final double SMOOTHING = 0.25;

  /** How long ballots that decide nothing wait for others. */
  static final long HOLD_MS = 150;

  private static final long SMALL_BATCH_HOLD_MS_PER_NODE = 2;
  private static final long MAX_HOLD_MS = 1_500;

  /** A longer hold would delay the escalation of ballots that a leader omits. */
  private static final long MAX_OPEN_HOLD_MS = 400;

  private BallotTuning() {}

  static boolean usesShares(EpochContext context) {
    return context.getNodeCount() >= context.replica.config().minBallotGroupSize();
  }

  static boolean isBacklog(BlockHeader opening, LedgerState tip) {
    return opening.timestampMs() < tip.timestampMs() - BACKLOG_AGE_MS;
  }

  /**
   * Returns whether a batch is old enough to wait for expiring ones and, if it has extra work, for
   * plain ones.
   */
  static boolean isCostlyBacklog(BlockHeader opening, long nextBlockTimeMs) {
    return opening.timestampMs() < nextBlockTimeMs - DENSE_BACKLOG_AGE_MS;
  }

  /** Returns whether a batch's ballots can miss its first deadline if they wait in a backlog. */
  static boolean isExpiring(long firstDeadlineMs, long nextBlockTimeMs) {
    return firstDeadlineMs <= nextBlockTimeMs + EXPIRY_HORIZON_MS;
  }

  /** Returns the sum of {@link Batch#getExtraWork} over the ballots of {@code choices}. */
  static int sumExtraWork(Batch batch, SparseChoices choices) {
    return batch.hasExtraWork()
        ? choices.listPositions().stream().map(batch::getExtraWork).sum()
        : 0;
  }

  /** Returns the first ballots of {@code choices}, up to the one whose work fills a block. */
  static ChoiceVector limitExtraWork(Batch batch, ChoiceVector choices) {
    int work = 0;
    for (int position = choices.findNextBallot(0);
        position >= 0 && batch.hasExtraWork();
        position = choices.findNextBallot(position + 1)) {
      if (work >= MAX_BACKLOG_BALLOTS_PER_BLOCK) {
        int endPosition = position;
        return ChoiceVector.create(
            choices.size(), index -> index < endPosition ? choices.get(index) : Choice.BLANK);
      }
      work += batch.getExtraWork(position);
    }
    return choices;
  }

  /**
   * A ballot on a proposal with extra work counts that much more, at any age, or a fraction of it
   * in an expiring batch. The age runs until the next block, since the tip of an idle chain is as
   * old as the batches.
   */
  static int countBacklogBallots(Batch batch, SparseChoices choices, long nextBlockTimeMs) {
    long ageMs = nextBlockTimeMs - batch.openingHeader().timestampMs();
    int workPerBallot =
        isExpiring(batch.getFirstDeadlineMs(), nextBlockTimeMs)
            ? MAX_EXPIRING_WORK_PER_BLOCK / MAX_BACKLOG_BALLOTS_PER_BLOCK
            : 1;
    return Math.max(
            Math.ceilDiv(sumExtraWork(batch, choices), workPerBallot),
            countExpiryBallots(batch, nextBlockTimeMs))
        + (ageMs > (choices.isRange() ? DENSE_BACKLOG_AGE_MS : BACKLOG_AGE_MS)
            ? batch.countOpenBallots(choices)
            : 0);
  }

  /**
   * A block that records any ballot on an overdue batch expires its proposals. For a batch with
   * extra work, 2 MiB of them count as one block's backlog.
   */
  private static int countExpiryBallots(Batch batch, long nextBlockTimeMs) {
    return batch.hasExtraWork() && batch.getFirstDeadlineMs() < nextBlockTimeMs + RECORDING_DELAY_MS
        ? batch.getLoad() / LOAD_PER_BACKLOG_BALLOT
        : 0;
  }

  /**
   * Small batches mean a low rate, at which each further record costs a decision's disk budget 125
   * bytes and a block. A large cluster therefore waits longer for its slow members.
   */
  static long getHoldMs(int nodeCount, int batchSize, boolean hasOpenBallot) {
    return batchSize > MAX_SMALL_BATCH_SIZE
        ? HOLD_MS
        : Math.min(
            hasOpenBallot ? MAX_OPEN_HOLD_MS : MAX_HOLD_MS,
            HOLD_MS + SMALL_BATCH_HOLD_MS_PER_NODE * nodeCount);
  }
}
