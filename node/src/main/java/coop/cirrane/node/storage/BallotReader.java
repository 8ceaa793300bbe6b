package coop.cirrane.node.storage;

import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.ledger.archive.BallotCollector;
import coop.cirrane.ledger.archive.BlockBallots;
import coop.cirrane.ledger.archive.BundleTooLargeException;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import java.util.Collections;
import java.util.Map;

/** Reads the signed ballots at given positions of a batch, from the blocks that added one. */
final class BallotReader {

  private final DiskLedgerStore store;

  BallotReader(DiskLedgerStore store) {
    this.store = store;
  }

  /**
   * Collects the ballots that the blocks of one epoch hold at each position, up to that position's
   * height.
   *
   * @throws BundleTooLargeException if they exceed {@code maxByteCount}
   */
  BallotCollector collectBallots(
      BlockHeader opening,
      Snapshot snapshot,
      Map<Integer, Long> lastHeightsByPosition,
      long maxByteCount) {
    Manifest manifest = store.getManifest();
    long fromHeight = Math.max(opening.height() + 1, store.getFirstHeight(snapshot.epoch()));
    long lastHeight =
        Math.min(
            Collections.max(lastHeightsByPosition.values()),
            Math.min(manifest.tip().height(), store.getFirstHeight(snapshot.epoch() + 1) - 1));
    if (fromHeight <= manifest.getLastMissing().height()
        && lastHeight > manifest.getContiguous().height()) {
      throw new HistoryUnavailableException(
          "the blocks after " + manifest.getContiguous().height() + " are not backfilled yet");
    }
    BallotCollector collector =
        new BallotCollector(opening, snapshot.nodeCount(), lastHeightsByPosition);
    BallotIndex.scanHeights(
        store.getIndex(),
        collector.createFilter(),
        fromHeight,
        lastHeight + 1,
        height -> {
          store.countBallotBlockRead();
          collector.addBlock(height, getBallots(height));
          return collector.getByteCount() <= maxByteCount;
        });
    if (collector.getByteCount() > maxByteCount) {
      throw new BundleTooLargeException(
          "the ballots of a bundle exceed " + maxByteCount + " bytes");
    }
    return collector;
  }

  private BlockBallots getBallots(long height) {
    return store
        .getBallots()
        .getBallots(height, () -> new EntryReader(store).getBlock(height).block());
  }
}
