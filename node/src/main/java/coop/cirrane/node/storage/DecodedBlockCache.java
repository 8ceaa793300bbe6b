package coop.cirrane.node.storage;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.core.block.BlockHeader;
import java.time.Duration;

/**
 * Keeps the blocks that receipts are using, so that each is decoded once, and the last headers. It
 * is empty on a node that serves no receipt, except for the headers. Thread-safe.
 */
final class DecodedBlockCache {
  /** Holds the 5 s over which the delayed ballots of 600 nodes at the peak are spread. */
  static final int MAX_BYTE_COUNT = 64 << 20;

  private static final int MAX_HEADER_COUNT = 2_048;

  private final DiskLedgerStore store;
  private final Cache<Long, DecodedBlock> blocksByHeight =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MAX_BYTE_COUNT)
          .expireAfterAccess(Duration.ofSeconds(10))
          .<Long, DecodedBlock>weigher((_, block) -> block.getEstimatedByteCount())
          .recordStats()
          .build();
  private final Cache<Long, BlockHeader> headersByHeight =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(MAX_HEADER_COUNT).build();

  DecodedBlockCache(DiskLedgerStore store) {
    this.store = store;
  }

  void addHeader(BlockHeader header) {
    headersByHeight.put(header.height(), header);
  }

  BlockHeader getHeader(long height) {
    BlockHeader header = headersByHeight.getIfPresent(height);
    if (header == null) {
      header = new EntryReader(store).getBlock(height).header();
      addHeader(header);
    }
    return header;
  }

  /** Throws {@link HistoryUnavailableException} if the block is not held, or is damaged. */
  @CanIgnoreReturnValue
  DecodedBlock getBlock(long height) {
    DecodedBlock block =
        store.getManifest().holdsBlock(height) ? blocksByHeight.getIfPresent(height) : null;
    if (block == null) {
      block = new DecodedBlock(new EntryReader(store).getBlock(height));
      blocksByHeight.put(height, block);
      addHeader(block.getHeader());
    }
    return block;
  }

  long getMissCount() {
    return blocksByHeight.stats().missCount();
  }

  void removeExpiredBlocks() {
    blocksByHeight.cleanUp();
  }
}
