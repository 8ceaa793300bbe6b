package coop.cirrane.node.storage;

import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.ledger.AddedBallots;
import coop.cirrane.ledger.ExecutedBlock;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;

/**
 * What {@link BallotIndex} holds for the last minute's batches that are still in the state, in
 * memory, so that their receipts need no scan of the database. One thread writes, and any thread
 * reads.
 */
final class RecentBatchIndex {
  /** Covers the proposals that wait while heavy nodes pause, whose receipts are due at once. */
  private static final long MAX_AGE_MS = 60_000;

  private static final int MAX_BATCH_COUNT = 2_048;

  /** A batch with more than this, about 1,000 blocks at the peak, is left to the database. */
  private static final int MAX_WORDS_PER_BATCH = 4_096;

  /** One batch, with every later block that has added a ballot to it. */
  static final class BatchBlocks {
    final BlockHeader opening;
    private final int rowLength;

    /** Per block, its height and then the bitmap of its positions. */
    private volatile long[] rows;

    private volatile int usedWordCount;

    private BatchBlocks(BlockHeader opening) {
      this.opening = opening;
      rowLength = 1 + Math.ceilDiv(opening.batchSize(), Long.SIZE);
      rows = new long[8 * rowLength];
    }

    private void addRow(long height, BitSet positions) {
      int offset = usedWordCount;
      if (offset == rows.length) {
        rows = Arrays.copyOf(rows, 2 * offset);
      }
      long[] words = positions.toLongArray();
      long[] target = rows;
      target[offset] = height;
      System.arraycopy(words, 0, target, offset + 1, words.length);
      usedWordCount = offset + rowLength;
    }

    /** Like {@link BallotIndex#scanHeights}, for any signer. */
    void scanHeights(BitSet positions, long fromHeight, long endHeight, LongPredicate visitor) {
      int wordCount = usedWordCount;
      long[] current = rows;
      long[] filter = positions.toLongArray();
      for (int offset = 0; offset < wordCount && current[offset] < endHeight; offset += rowLength) {
        long matches = 0;
        for (int word = 0; word < Math.min(filter.length, rowLength - 1); word++) {
          matches |= filter[word] & current[offset + 1 + word];
        }
        if (matches != 0 && current[offset] >= fromHeight && !visitor.test(current[offset])) {
          return;
        }
      }
    }
  }

  private final Map<Digest, BatchBlocks> batchesByHash = new ConcurrentHashMap<>();

  /** The keys of {@link #batchesByHash}, oldest first, with their opening times. */
  private final SequencedMap<Digest, Long> openedMsByHash = new LinkedHashMap<>();

  /** Requires consecutive blocks since the last {@link #clear}, each before readers can see it. */
  void addBlock(ExecutedBlock executed) {
    BlockHeader header = executed.block().header();
    for (AddedBallots added : executed.addedBallots()) {
      BatchBlocks batch = batchesByHash.get(added.openingHash());
      if (batch != null && batch.usedWordCount < MAX_WORDS_PER_BATCH) {
        batch.addRow(header.height(), added.positions());
      } else if (batch != null) {
        removeBatch(added.openingHash());
      }
    }
    executed.closedBatches().forEach(this::removeBatch);
    if (header.batchSize() > 0) {
      openedMsByHash.put(executed.block().hash(), header.timestampMs());
      batchesByHash.put(executed.block().hash(), new BatchBlocks(header));
    }
    while (openedMsByHash.size() > MAX_BATCH_COUNT
        || (!openedMsByHash.isEmpty()
            && openedMsByHash.firstEntry().getValue() < header.timestampMs() - MAX_AGE_MS)) {
      removeBatch(openedMsByHash.firstEntry().getKey());
    }
  }

  private void removeBatch(Digest openingHash) {
    batchesByHash.remove(openingHash);
    openedMsByHash.remove(openingHash);
  }

  /** The result is complete up to the height that was stored before the call. */
  Optional<BatchBlocks> find(Digest openingHash) {
    return Optional.ofNullable(batchesByHash.get(openingHash));
  }

  void clear() {
    batchesByHash.clear();
    openedMsByHash.clear();
  }
}
