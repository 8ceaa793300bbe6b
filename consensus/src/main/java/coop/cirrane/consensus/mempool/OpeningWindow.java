package coop.cirrane.consensus.mempool;

import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.consensus.safety.PendingBlock;
import coop.cirrane.core.block.Block;
import coop.cirrane.ledger.LedgerState;

/**
 * Limits the load in blocks that are not final to the load that recently became final, like a
 * congestion window. Ballots count toward it and are never held back, so proposals get what they
 * leave, and a backlog waits at the accepting nodes. See journal/fair-admission.md.
 */
final class OpeningWindow {
  /**
   * The window is the load of about this time. It stops growing when the commit latency and half
   * the time between two batches reach it.
   */
  private static final double TARGET_LATENCY_MS = 500;

  /** A block that took the whole window would keep a busy leader silent for a timeout. */
  private static final int MIN_BLOCK_COUNT = 3;

  /** The unit of load is one proposal of about the usual size. */
  private static final int BYTES_PER_LOAD_UNIT = 512;

  /** No amount of ballots can keep this many proposals out of the blocks that are not final. */
  private static final int RESERVED_PROPOSAL_COUNT = 256;

  private final BlockTree tree;

  private double recentLoad;
  private long lastCommitMs = ReplicaContext.NEVER_MS;

  OpeningWindow(BlockTree tree) {

    this.tree = tree;
  }

  void onCommitted(Block block, long nowMs) {
    recentLoad *= StrictMath.exp((lastCommitMs - nowMs) / TARGET_LATENCY_MS);
    recentLoad += computeLoad(block);
    lastCommitMs = nowMs;
  }

  private static int computeLoad(Block block) {
    return Math.max(block.header().batchSize(), block.getBodyByteCount() / BYTES_PER_LOAD_UNIT);
  }

  /** Returns how many proposals a child of {@code parent} may open. It may be negative. */
  int getFreeCount(LedgerState parent) {
    int window = Math.max(Tuning.MAX_BLOCK_PROPOSAL_COUNT, (int) recentLoad);
    int freeCount = window;
    int freeReservedCount = RESERVED_PROPOSAL_COUNT;
    for (PendingBlock pending : tree.getExecutedPath(parent.blockHash())) {
      freeCount -= computeLoad(pending.block());
      freeReservedCount -= pending.header().batchSize();
    }
    return Math.min(
        Math.max(freeCount, freeReservedCount),
        Math.min(window / MIN_BLOCK_COUNT, Tuning.MAX_BLOCK_PROPOSAL_COUNT));
  }
}
