package coop.cirrane.node.storage;

import coop.cirrane.core.block.ChainSegment;
import coop.cirrane.ledger.archive.ArchivedBlock;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Fetches the damaged blocks between the tip and the next head in this node's orphans. A peer
 * supplies a chain only with every block up to a head, so without this, different damage on every
 * node would halt the ledger. Consensus then verifies and commits the orphaned chain. One thread
 * calls it. See journal/unindexed-damage-drops-history.md.
 */
final class OrphanGapFetcher {
  /** Bounds the blocks in memory. It is the size of a segment. */
  private static final int MAX_FETCHED_BYTES = LedgerStorage.MAX_SEGMENT_BYTES;

  private final LedgerStorage storage;
  private final DiskLedgerStore store;
  private final RepairFetcher fetcher;
  private final Map<Long, ArchivedBlock> fetchedBlocks = new HashMap<>();
  private long lastTipHeight;

  OrphanGapFetcher(LedgerStorage storage, RepairFetcher fetcher) {
    this.storage = storage;
    this.fetcher = fetcher;
    store = storage.getStore();
    lastTipHeight = store.getManifest().tip().height();
  }

  /** Reads and sends nothing while the tip advances between calls. */
  void fetchMissingBlocks() {
    long tipHeight = store.getManifest().tip().height();
    fetchedBlocks.keySet().removeIf(height -> height <= tipHeight);
    if (tipHeight == lastTipHeight) {
      findNextHead(tipHeight).ifPresent(anchor -> fetchAncestors(anchor, tipHeight));
    }
    lastTipHeight = tipHeight;
    store.setOrphanGapBlocks(fetchedBlocks);
  }

  private Optional<ArchivedBlock> findNextHead(long tipHeight) {
    long lastHeight =
        Math.min(
            storage.getLog().getOrphans().findLastHeightAbove(tipHeight),
            tipHeight + ChainSegment.MAX_HEADER_COUNT);
    for (long height = tipHeight + 1; height <= lastHeight; height++) {
      Optional<ArchivedBlock> archived = store.findOrphanedBlock(height);
      if (archived.flatMap(ArchivedBlock::head).isPresent()) {
        return archived;
      }
    }
    return Optional.empty();
  }

  /** Works downward, because a block authenticates its parent. */
  private void fetchAncestors(ArchivedBlock anchor, long tipHeight) {
    Optional<ArchivedBlock> child = Optional.of(anchor);
    for (long height = anchor.height() - 1; height > tipHeight && child.isPresent(); height--) {
      Optional<ArchivedBlock> parent = Optional.ofNullable(fetchedBlocks.get(height));
      if (parent.isEmpty()) {
        parent = store.findOrphanedBlock(height);
      }
      if (parent.isEmpty() && countFetchedBytes() < MAX_FETCHED_BYTES) {
        parent = fetcher.fetchParent(child.get());
        parent.ifPresent(archived -> fetchedBlocks.put(archived.height(), archived));
      }
      child = parent;
    }
  }

  private long countFetchedBytes() {
    return fetchedBlocks.values().stream()
        .mapToLong(archived -> archived.block().getBodyByteCount())
        .sum();
  }
}
