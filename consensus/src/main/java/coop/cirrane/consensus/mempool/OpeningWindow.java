package coop.cirrane.consensus.mempool;

import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.LedgerState;
import java.util.ArrayList;
import java.util.List;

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
  private static final double MIN_TARGET_LATENCY_MS = 500;

  /** With fewer intervals in the window, each block would be smaller than the one before it. */
  private static final int MIN_INTERVAL_COUNT = 5;

  /** Members exceed their shares only while the blocks that are not final hold less than this. */
  private static final double SPARE_LATENCY_MS = 100;

  /**
   * A block opens at most this fraction of the recent proposals. Batches therefore grow while
   * blocks are under 200 ms apart, and shrink beyond that, whatever takes the leader's time. Longer
   * views would cost heartbeats, and then escalations.
   */
  private static final int MIN_BLOCK_COUNT = 3;

  /** The unit of load is one proposal of about the usual size. */
  private static final int BYTES_PER_LOAD_UNIT = 512;

  /**
   * Up to this multiple of the least window, the window is this multiple of the recent load.
   * Commits of restarted nodes are slow at any load, and would otherwise leave every second block
   * empty.
   */
  private static final int SMALL_WINDOW_FACTOR = 2;

  /** This many proposals of any size fit in the blocks that are not final. */
  private static final int RESERVED_PROPOSAL_COUNT = 256;

  /**
   * What one block may open.
   *
   * @param maxCount may be negative
   * @param spareCount the size up to which members may exceed their shares. It leaves half of
   *     {@code maxCount} to proposals that arrive later.
   */
  record Allowance(int maxCount, int spareCount) {}

  private final BlockTree tree;
  private final double targetLatencyMs;

  private final double minLoad;
  private double recentLoad;
  private double recentProposalCount;
  private long lastCommitMs = ReplicaContext.NEVER_MS;

  OpeningWindow(BlockTree tree, int configuredIntervalMs) {
    targetLatencyMs =
        Math.max(MIN_TARGET_LATENCY_MS, (double) MIN_INTERVAL_COUNT * configuredIntervalMs);
    minLoad = Tuning.MIN_OPENING_WINDOW * targetLatencyMs / MIN_TARGET_LATENCY_MS;
    this.tree = tree;
  }

  void onCommitted(Block block, long nowMs) {
    double decay = StrictMath.exp((lastCommitMs - nowMs) / targetLatencyMs);
    recentLoad = recentLoad * decay + computeLoad(block);
    recentProposalCount = recentProposalCount * decay + block.header().batchSize();
    lastCommitMs = nowMs;
  }

  private static int computeLoad(Block block) {
    return Math.max(block.header().batchSize(), block.getBodyByteCount() / BYTES_PER_LOAD_UNIT);
  }

  /**
   * Ballots cannot take the least window from the proposals. Commits can be slow for other reasons
   * than the load, and a cluster with idle cores would then refuse most proposals.
   */
  private static int countFreeReserve(List<Block> pendingBlocks) {
    int proposalCount = 0;
    long byteCount = 0;
    for (Block block : pendingBlocks) {
      for (SignedProposal signed : block.listProposals()) {
        proposalCount++;
        byteCount += signed.byteCount();
      }
    }
    long load = Math.max(proposalCount, byteCount / BYTES_PER_LOAD_UNIT);
    return (int)
        Math.max(RESERVED_PROPOSAL_COUNT - proposalCount, Tuning.MIN_OPENING_WINDOW - load);
  }

  /** Returns the load that the blocks which are not final may hold. */
  int computeSize() {
    return (int)
        Math.max(
            recentLoad,
            Math.clamp(SMALL_WINDOW_FACTOR * recentLoad, minLoad, SMALL_WINDOW_FACTOR * minLoad));
  }

  /** Returns the limits of a child of {@code parent}. */
  Allowance computeAllowance(LedgerState parent) {
    List<Block> pendingBlocks = new ArrayList<>();
    tree.getExecutedPath(parent.blockHash()).forEach(pending -> pendingBlocks.add(pending.block()));
    int pendingLoad = pendingBlocks.stream().mapToInt(OpeningWindow::computeLoad).sum();
    int window = computeSize();
    int maxCount = (int) Math.max(minLoad, recentProposalCount) / MIN_BLOCK_COUNT;
    if (window - pendingLoad < maxCount) {
      maxCount =
          Math.min(maxCount, Math.max(window - pendingLoad, countFreeReserve(pendingBlocks)));
    }
    int spareWindow = (int) (recentLoad * SPARE_LATENCY_MS / targetLatencyMs);
    return new Allowance(maxCount, Math.min(spareWindow - pendingLoad, maxCount / 2));
  }
}
