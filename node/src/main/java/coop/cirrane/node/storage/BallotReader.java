package coop.cirrane.node.storage;

import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.ledger.AddedBallots;
import coop.cirrane.ledger.archive.BallotCollector;
import coop.cirrane.ledger.archive.BlockBallots;
import coop.cirrane.ledger.archive.BundleTooLargeException;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import java.util.BitSet;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/** Reads the signed ballots at given positions of a batch, from the blocks that added one. */
final class BallotReader {

  private final DiskLedgerStore store;

  private final BallotCache loadedBallots = new BallotCache(8);

  BallotReader(DiskLedgerStore store) {
    this.store = store;
  }

  /**
   * Collects the ballots that the blocks of one epoch hold at each position, up to that position's
   * height, which is in that epoch or {@link Long#MAX_VALUE}.
   *
   * @throws BundleTooLargeException if they exceed {@code maxByteCount}
   */
  BallotCollector collectBallots(
      BlockHeader opening,
      Snapshot snapshot,
      Map<Integer, Long> lastHeightsByPosition,
      long maxByteCount,
      ByteWriter buffer) {
    BallotCollector collector =
        new BallotCollector(opening, snapshot.nodeCount(), lastHeightsByPosition, buffer);
    scanHeights(
        opening,
        snapshot.epoch(),
        lastHeightsByPosition,
        height -> {
          store.countBallotBlockRead();
          readBallots(height, ballots -> collector.addBlock(height, ballots));
          return collector.getByteCount() <= maxByteCount;
        });
    if (collector.getByteCount() > maxByteCount) {
      throw new BundleTooLargeException(
          "the ballots of a bundle exceed " + maxByteCount + " bytes");
    }
    return collector;
  }

  private void scanHeights(
      BlockHeader opening,
      long epoch,
      Map<Integer, Long> lastHeightsByPosition,
      LongPredicate visitor) {
    Manifest manifest = store.getManifest();
    long fromHeight = opening.epoch() >= epoch ? opening.height() + 1 : store.getFirstHeight(epoch);
    long lastHeight = Collections.max(lastHeightsByPosition.values());
    if (lastHeight > manifest.tip().height()) {
      lastHeight = Math.min(manifest.tip().height(), store.getFirstHeight(epoch + 1) - 1);
    }
    if (fromHeight <= manifest.getLastMissing().height()
        && lastHeight > manifest.getContiguous().height()) {
      throw new HistoryUnavailableException(
          "the blocks after " + manifest.getContiguous().height() + " are not backfilled yet");
    }
    BitSet positions = new BitSet();
    lastHeightsByPosition.keySet().forEach(positions::set);
    Digest openingHash = opening.computeHash();
    Optional<RecentBatchIndex.BatchBlocks> recent = store.getRecentBatches().find(openingHash);
    if (recent.isPresent()) {
      recent.get().scanHeights(positions, fromHeight, lastHeight + 1, visitor);
    } else {
      BallotIndex.scanHeights(
          store.getIndex(),
          AddedBallots.forPositions(openingHash, positions),
          fromHeight,
          lastHeight + 1,
          visitor);
    }
  }

  private void readBallots(long height, Consumer<BlockBallots> reader) {
    if (!loadedBallots.tryRead(height, reader)) {
      loadedBallots.addBlock(height, readBody(height), reader);
    }
  }

  private BlockBody readBody(long height) {
    return Optional.of(height)
        .filter(store.getManifest()::holdsBlock)
        .flatMap(store.getBlocks()::findBody)
        .orElseThrow(() -> EntryReader.createMissingBlockError(height));
  }

  void trimCaches() {

    loadedBallots.trim();
  }
}
