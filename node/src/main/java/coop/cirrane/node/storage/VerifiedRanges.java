package coop.cirrane.node.storage;

import com.google.common.base.Suppliers;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.time.Duration;
import java.util.function.Supplier;

/** Reads blocks before this node confirms them, once for all pruning peers. Not thread-safe. */
final class VerifiedRanges {
  private static final Duration MAX_AGE = Duration.ofHours(1);
  private static final int MAX_READ_BYTES = 32 << 20;

  private final BlockCache blocks;
  private final Supplier<RangeSet<Long>> recentRanges =
      Suppliers.memoizeWithExpiration(TreeRangeSet::create, MAX_AGE);

  VerifiedRanges(BlockCache blocks) {
    this.blocks = blocks;
  }

  /**
   * Returns a height of at most {@code maxHeight} up to which the blocks from {@code fromHeight} on
   * passed their checksums within {@link #MAX_AGE}. Stops after {@link #MAX_READ_BYTES}.
   */
  long verifyBlocks(long fromHeight, long maxHeight) {
    RangeSet<Long> ranges = recentRanges.get();
    long height = fromHeight;
    long byteCount = 0;
    while (height <= maxHeight && byteCount < MAX_READ_BYTES) {
      Range<Long> range = ranges.rangeContaining(height);
      if (range != null) {
        height = range.upperEndpoint();
        continue;
      }
      byte[] record = blocks.readRecord(height);
      if (record == null) {
        break;
      }
      byteCount += record.length;
      height++;
    }
    ranges.add(Range.closedOpen(fromHeight, height));
    return Math.min(maxHeight, height - 1);
  }
}
