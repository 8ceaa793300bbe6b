package coop.cirrane.node.storage;

import coop.cirrane.ledger.archive.ArchivedBlock;
import coop.cirrane.node.storage.segment.SegmentFile;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks again in each epoch who holds the blocks that this node has pruned, since a boundary can
 * remove the nodes that confirmed them. Without a confirmation it fetches the blocks again from any
 * peer that has them, and keeps them until the next one. One thread calls it. See
 * journal/limit-pruned-copies.md.
 */
final class PrunedHistoryMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(PrunedHistoryMonitor.class);
  private static final int MAX_FILE_BYTES = 32 << 20;

  /** Leaves the thread to repairs between calls. */
  private static final int MAX_FILES_PER_CALL = 8;

  private final LedgerStorage storage;
  private final DiskLedgerStore store;
  private final HistoryHolders holders;
  private final RepairFetcher fetcher;
  private long confirmedEpochNumber = -1;
  private volatile long unconfirmedBlockCount;

  PrunedHistoryMonitor(LedgerStorage storage, HistoryHolders holders, RepairFetcher fetcher) {
    this.storage = storage;
    this.holders = holders;
    this.fetcher = fetcher;
    store = storage.getStore();
  }

  /** Returns the number of pruned blocks if the last query did not confirm them, else 0. */
  long getUnconfirmedBlockCount() {
    return unconfirmedBlockCount;
  }

  /** Fetches blocks only while more than {@code minFreePercent} of the disk is free. */
  void checkHolders(int minFreePercent) throws IOException {
    long prunedHeight = store.getManifest().pruned().height();
    long epochNumber = storage.getLatestEpoch().number();
    if (prunedHeight == 0 || epochNumber == confirmedEpochNumber) {
      return;
    }
    if (holders.queryConfirmedHeight(prunedHeight, 1) >= prunedHeight) {
      confirmedEpochNumber = epochNumber;
      unconfirmedBlockCount = 0;
      store.getRefetchedBlocks().deleteFiles();
      return;
    }
    unconfirmedBlockCount = prunedHeight;
    long missingHeight = store.getRefetchedBlocks().findLastMissingHeight(prunedHeight);
    for (int count = 0; count < MAX_FILES_PER_CALL && hasFreeSpace(minFreePercent); count++) {
      if (fetchFile(missingHeight) == 0) {
        break;
      }
      missingHeight = store.getRefetchedBlocks().findLastMissingHeight(missingHeight);
    }
    LOG.warn(
        "Nodes with over a third of the weight no longer confirm the {} blocks that this node has pruned; it has fetched {} of them again",
        prunedHeight,
        prunedHeight - missingHeight);
  }

  private boolean hasFreeSpace(int minFreePercent) throws IOException {
    FileStore disk = Files.getFileStore(storage.getLog().getDirectory());
    return disk.getUsableSpace() > disk.getTotalSpace() / 100 * minFreePercent;
  }

  /**
   * Stores the missing blocks from {@code lastHeight} down in one file, and returns their count.
   */
  private int fetchFile(long lastHeight) throws IOException {
    List<byte[]> records = new ArrayList<>();
    Optional<ArchivedBlock> child = store.findChainBlock(lastHeight + 1);
    long lowestHeight = store.getRefetchedBlocks().findRunStart(lastHeight);
    lowestHeight = Math.max(lowestHeight, lastHeight + 1 - SegmentFile.MAX_RECORD_COUNT);
    long height = lastHeight;
    long byteCount = 0;
    while (height >= lowestHeight && byteCount < MAX_FILE_BYTES) {
      List<ArchivedBlock> blocks =
          fetcher.fetchBlocks(height, (int) (height + 1 - lowestHeight), child);
      if (blocks.isEmpty()) {
        break;
      }
      for (ArchivedBlock archived : blocks) {
        records.add(archived.encode());
        byteCount += records.getLast().length;
      }
      child = Optional.of(blocks.getLast());
      height -= blocks.size();
    }
    if (!records.isEmpty()) {
      store.getRefetchedBlocks().addFile(height + 1, records.reversed());
    }
    return records.size();
  }
}
