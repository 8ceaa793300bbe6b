package coop.cirrane.consensus.pacing;

import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import org.jspecify.annotations.Nullable;

/**
 * Notices that large blocks are committed late. A change of leader adds to such a backlog, so this
 * node then avoids causing one. See journal/leader-terms.md.
 */
public final class BacklogMonitor {
  private static final int MIN_MEAN_BLOCK_BYTES = 32 << 10;

  private final ReplicaContext replica;
  private double meanByteCount;
  private long backlogMs = ReplicaContext.NEVER_MS;
  private @Nullable BlockHeader parent;

  public BacklogMonitor(ReplicaContext replica) {
    this.replica = replica;
  }

  public void onCommitted(Block block) {
    meanByteCount += (block.getBodyByteCount() - meanByteCount) / Tuning.AVERAGED_STEP_COUNT;
    long ageMs = replica.host().getWallTimeMs() - getWaitStartMs(block.header());
    parent = block.header();
    if (ageMs >= replica.config().viewTimeoutMs()) {
      renewBacklog();
    }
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
