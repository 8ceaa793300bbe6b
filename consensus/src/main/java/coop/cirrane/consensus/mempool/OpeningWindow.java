package coop.cirrane.consensus.mempool;

import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.consensus.safety.PendingBlock;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.ledger.LedgerState;

/**
 * Limits the proposals in blocks that are not final to those that recently became final, like a
 * congestion window. Nodes that fall behind then get small blocks, and ballots keep their space,
 * while the backlog waits at the accepting nodes. See journal/fair-admission.md.
 */
final class OpeningWindow {
  /** The window is the count of about this time, so it stops growing at this commit latency. */
  private static final double TARGET_LATENCY_MS = 600;

  /** A longer gap between two commits is a stall, which says nothing about the capacity. */
  private static final long MAX_COMMIT_GAP_MS = 200;

  /** A block that took the whole window would keep a busy leader silent for a timeout. */
  private static final int MIN_BLOCK_COUNT = 4;

  private final BlockTree tree;
  private double recentCount;
  private long lastCommitMs = ReplicaContext.NEVER_MS;

  OpeningWindow(BlockTree tree) {
    this.tree = tree;
  }

  void onCommitted(BlockHeader header, long nowMs) {
    long gapMs = Math.min(nowMs - lastCommitMs, MAX_COMMIT_GAP_MS);
    recentCount = recentCount * StrictMath.exp(-gapMs / TARGET_LATENCY_MS) + header.batchSize();
    lastCommitMs = nowMs;
  }

  /** Returns how many proposals a child of {@code parent} may open. It may be negative. */
  int getFreeCount(LedgerState parent) {
    int windowCount = Math.max(Tuning.MAX_BLOCK_PROPOSAL_COUNT, (int) recentCount);
    int freeCount = windowCount;
    for (PendingBlock pending : tree.getExecutedPath(parent.blockHash())) {
      freeCount -= pending.header().batchSize();
    }
    return Math.min(
        freeCount, Math.min(windowCount / MIN_BLOCK_COUNT, Tuning.MAX_BLOCK_PROPOSAL_COUNT));
  }
}
