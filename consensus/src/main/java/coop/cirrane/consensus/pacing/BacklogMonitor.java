package coop.cirrane.consensus.pacing;

import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.ledger.LedgerState;
import org.jspecify.annotations.Nullable;

/**
 * Notices that blocks are full, or large and committed late. A change of leader adds to such a
 * backlog, so this node then avoids causing one. See journal/leader-terms.md.
 */
public final class BacklogMonitor {
  private static final int MIN_MEAN_BLOCK_BYTES = 32 << 10;

  /** What the least opening window gives a block. */
  private static final int FULL_BATCH_SIZE = Tuning.MIN_OPENING_WINDOW / 3;

  /** So many full batches in a row show a backlog that waits for blocks, and delays no commit. */
  private static final int MIN_FULL_BATCH_COUNT = 3;

  private static final double RECENT_RATE_MS = 4_000;
  private static final double USUAL_RATE_MS = 60_000;

  private final ReplicaContext replica;

  /** That of the last block before this process started, if the ledger had one. */
  private final long storedTimestampMs;

  private final long startWallTimeMs;
  private double meanByteCount;
  private long fullBatchCount;

  /** The committed bytes per ms, averaged over about the two times above. */
  private double recentByteRate;

  private double usualByteRate;
  private long backlogMs = ReplicaContext.NEVER_MS;
  private @Nullable BlockHeader parent;

  public BacklogMonitor(ReplicaContext replica) {
    this.replica = replica;
    startWallTimeMs = replica.host().getWallTimeMs();
    LedgerState stored = replica.getFinalizedState();
    storedTimestampMs = stored.height() == 0 ? Long.MAX_VALUE : stored.timestampMs();
  }

  public void onCommitted(Block block) {
    meanByteCount += (block.getBodyByteCount() - meanByteCount) / Tuning.AVERAGED_STEP_COUNT;
    fullBatchCount = block.header().batchSize() >= FULL_BATCH_SIZE ? fullBatchCount + 1 : 0;
    // Block times keep a replay from raising the rates.
    long elapsedMs = parent == null ? 0 : block.header().timestampMs() - parent.timestampMs();
    recentByteRate = updateRate(recentByteRate, RECENT_RATE_MS, elapsedMs, block);
    usualByteRate = updateRate(usualByteRate, USUAL_RATE_MS, elapsedMs, block);
    long ageMs = replica.host().getWallTimeMs() - getWaitStartMs(block.header());
    // If the ledger stopped with this node, the blocks of cold leaders are too few to show it.
    long previousMs = parent == null ? storedTimestampMs : parent.timestampMs();
    boolean followsOutage =
        previousMs <= startWallTimeMs
            && block.header().timestampMs() >= startWallTimeMs
            && block.header().timestampMs() - previousMs >= Tuning.TERM_WORK_MS;
    parent = block.header();
    boolean isLate = ageMs >= replica.config().viewTimeoutMs();
    // After an outage, the mean would need several blocks.
    if (followsOutage || (isLate && fullBatchCount > 0)) {
      backlogMs = replica.getNowMs();
    } else if (isLate || fullBatchCount >= MIN_FULL_BATCH_COUNT) {
      renewBacklog();
    }
  }

  private static double updateRate(double rate, double averagedMs, long elapsedMs, Block block) {
    return rate * StrictMath.exp(-elapsedMs / averagedMs) + block.getBodyByteCount() / averagedMs;
  }

  /** Returns whether the load explains slow blocks, since the chain moves about as much as ever. */
  boolean isOverloaded() {
    return hasBacklog() && 3 * recentByteRate >= 2 * usualByteRate;
  }

  /**
   * Unlike {@link #isOverloaded}, this leaves a margin for a change of leader and for cold code.
   */
  boolean hasUsualRate() {
    return 2 * recentByteRate >= usualByteRate;
  }

  /** Has no effect unless the recent blocks are large. */
  void renewBacklog() {
    if (meanByteCount >= MIN_MEAN_BLOCK_BYTES) {
      backlogMs = replica.getNowMs();
    }
  }

  /** A new leader inherits the inputs that have waited since its predecessor's last block. */
  private long getWaitStartMs(BlockHeader header) {
    return parent != null && parent.leaderIndex() != header.leaderIndex()
        ? parent.timestampMs()
        : header.timestampMs();
  }

  public boolean hasBacklog() {
    return replica.getNowMs() - backlogMs < Tuning.BACKLOG_OBJECTION_DELAY_MS;
  }
}
