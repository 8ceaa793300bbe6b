package coop.cirrane.consensus.sync;

import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.consensus.safety.PendingBlock;
import coop.cirrane.core.Limits;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.vote.Views;
import java.util.HashSet;
import java.util.Set;

/**
 * Bounds the memory that leaders can fill with blocks, whether they send them or this node fetches
 * them. A block is <em>certified</em> if it or a descendant is notarized. Honest nodes have
 * validated such a block, so only the other blocks are charged, to their window. See
 * journal/block-memory.md.
 */
public final class BlockBudget {
  /** Covers the header, the signature and the tree's entries. */
  static final int BLOCK_OVERHEAD_BYTES = 1 << 10;

  /** Holds a leader's default pipeline of full blocks. This node fetches later ones when due. */
  static final long MAX_WINDOW_BYTES = 4L * (Limits.MAX_BODY_BYTES + BLOCK_OVERHEAD_BYTES);

  /** Two blocks of one view prove their leader's equivocation. */
  static final int MAX_BLOCKS_PER_VIEW = 2;

  /** The limits on final blocks that wait for an ancestor. Catch-up fetches the evicted ones. */
  static final int MAX_UNEXECUTED_COUNT = 32;

  static final long MAX_UNEXECUTED_BYTES = 32 << 20;

  /**
   * While the ancestors of a block that are not final retain this much, a node votes for it only if
   * it has no inputs. Small records can change large tallies, so no limit on bodies covers that.
   */
  public static final long MAX_RETAINED_BYTES = 96 << 20;

  /** A leader stops sooner, since its voters may see a commit later than it does. */
  public static final long MAX_PROPOSED_RETAINED_BYTES = MAX_RETAINED_BYTES / 2;

  /** The windows after the last finalization in which blocks may hold inputs. */
  private static final int MAX_UNFINALIZED_WINDOW_COUNT = 8;

  private final CertificateStore certificates;
  private final BlockTree tree;

  public BlockBudget(CertificateStore certificates, BlockTree tree) {
    this.certificates = certificates;
    this.tree = tree;
  }

  /**
   * Returns whether this node proposes and votes for blocks with inputs. It must keep each block
   * that it has voted for until a commit, so a long stall has to end with an empty block.
   */
  public static boolean allowsInputs(CertificateStore certificates) {
    return certificates.getCurrentWindow() - Views.getWindow(certificates.getFinalizedView() + 1)
        <= MAX_UNFINALIZED_WINDOW_COUNT;
  }

  /** Returns whether the tree has space for {@code block}, which it does not hold. */
  public boolean hasSpace(Block block) {
    Set<Digest> certifiedHashes = tree.computeCertifiedHashes();
    long view = block.view();
    if (certifiedHashes.contains(block.hash())) {
      return true;
    }
    // Later blocks must not exclude the one that the next vote needs.
    if (view == certificates.getCurrentView() && !tree.hasBlockAt(view)) {
      return true;
    }
    long window = Views.getWindow(view);
    long byteCount = countBytes(block);
    int rivalCount = 0;
    for (PendingBlock held : tree.getBlocksFrom(Views.getFirstView(window))) {
      if (Views.getWindow(held.view()) == window && !certifiedHashes.contains(held.hash())) {
        byteCount += countBytes(held.block());
        rivalCount += held.view() == view ? 1 : 0;
      }
    }
    return window <= certificates.getCurrentWindow() + 1
        && rivalCount < MAX_BLOCKS_PER_VIEW
        && byteCount <= MAX_WINDOW_BYTES;
  }

  /**
   * Evicts what exceeds the limits and can be fetched again. A block that this node has written to
   * disk stays, since a notarization that this node has not seen may depend on its copy.
   */
  public void evictExcessBlocks() {
    evictUnexecutedBlocks();
    evictAbandonedBlocks();
  }

  private void evictUnexecutedBlocks() {
    int count = 0;
    long byteCount = 0;
    for (PendingBlock held : tree.getBlocksFrom(0).reversed()) {
      if (held.getExecuted() == null
          && !held.isStorageRequested()
          && held.view() <= certificates.getFinalizedView()) {
        count++;
        byteCount += countBytes(held.block());
        if (count > MAX_UNEXECUTED_COUNT || byteCount > MAX_UNEXECUTED_BYTES) {
          tree.evict(held);
        }
      }
    }
  }

  /** The uncertified blocks of all past windows share one window's budget. */
  private void evictAbandonedBlocks() {
    long windowStartView = Views.getFirstView(certificates.getCurrentWindow());
    Set<Digest> certifiedHashes = tree.computeCertifiedHashes();
    Set<Digest> executedParentHashes = new HashSet<>();
    long byteCount = 0;
    for (PendingBlock held : tree.getBlocksFrom(0).reversed()) {
      boolean isEvictable =
          held.view() < windowStartView
              && !held.isStorageRequested()
              && !certifiedHashes.contains(held.hash())
              && !executedParentHashes.contains(held.hash());
      byteCount += isEvictable ? countBytes(held.block()) : 0;
      if (isEvictable && byteCount > MAX_WINDOW_BYTES) {
        tree.evict(held);
      } else if (held.getExecuted() != null) {
        executedParentHashes.add(held.header().parentHash());
      }
    }
  }

  static long countBytes(Block block) {
    return BLOCK_OVERHEAD_BYTES + (long) block.getBodyByteCount();
  }
}
