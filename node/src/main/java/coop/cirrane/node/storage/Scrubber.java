package coop.cirrane.node.storage;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.ledger.archive.ArchivedBlock;
import coop.cirrane.node.storage.segment.SegmentContents;
import coop.cirrane.node.storage.segment.SegmentFile;
import coop.cirrane.node.storage.segment.SegmentLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks segment files against their checksums, and replaces damaged ones. One thread calls it. */
final class Scrubber {
  private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);
  private static final int MAX_FETCHED_BYTES = 32 << 20;

  private final DiskLedgerStore store;
  private final SegmentLog log;
  private final RepairFetcher fetcher;
  private final BooleanSupplier isDiskSpaceLow;
  private final AtomicLong repairedBlockCount = new AtomicLong();

  Scrubber(LedgerStorage storage, RepairFetcher fetcher, BooleanSupplier isDiskSpaceLow) {
    this.isDiskSpaceLow = isDiskSpaceLow;
    store = storage.getStore();
    log = storage.getLog();
    this.fetcher = fetcher;
  }

  long getRepairedBlockCount() {
    return repairedBlockCount.get();
  }

  /**
   * Finds the runs of blocks that the manifest lists and no file covers, from the names and footers
   * of the files. Reports the last block of each run as damaged, and returns the highest, or 0.
   */
  long reportLostFiles() {
    Manifest manifest = store.getManifest();
    NavigableSet<Long> endHeights = listFirstHeights();
    endHeights.add(manifest.getContiguous().height() + 1);
    endHeights.add(manifest.tip().height() + 1);
    Set<Long> truncatedHeights = log.listTruncatedHeights();
    truncatedHeights.forEach(height -> endHeights.add(height + 1));
    long lastLostHeight = 0;
    for (long endHeight : endHeights) {
      long height = endHeight - 1;
      if (manifest.holdsBlock(height)
          && store.getBlocks().getArchived().findFirstHeight(height).isEmpty()
          && (truncatedHeights.contains(height) || !hasFrameOffset(height))
          && store.getBlocks().readRecord(height) == null) {
        lastLostHeight = height;
      }
    }
    return lastLostHeight;
  }

  private NavigableSet<Long> listFirstHeights() {
    NavigableSet<Long> firstHeights = log.listFirstHeights();
    firstHeights.addAll(store.getBlocks().getArchived().listFirstHeights());
    return firstHeights;
  }

  private boolean hasFrameOffset(long height) {
    try {
      return log.hasRecord(height);
    } catch (IOException _) {
      return false;
    }
  }

  /** Repairs the blocks whose read has failed. */
  void repairReportedBlocks() throws IOException {
    Set<Long> damagedHeights = store.getBlocks().getDamagedHeights();
    long checkedFromHeight = Long.MAX_VALUE;
    for (long height : new TreeSet<>(damagedHeights).descendingSet()) {
      if (height < checkedFromHeight && store.getManifest().holdsBlock(height)) {
        checkedFromHeight = getFirstHeight(height, store.getManifest());
        scrubSegment(height);
      }
      if (!store.getManifest().holdsBlock(height)
          || store.getBlocks().readFromDisk(height).isPresent()) {
        damagedHeights.remove(height);
      }
    }
  }

  /** Returns the first height of the file that should hold {@code height}. */
  private long getFirstHeight(long height, Manifest manifest) {
    long missingHeight =
        height > manifest.getLastMissing().height()
            ? manifest.getLastMissing().height()
            : manifest.pruned().height();
    return Math.max(
        missingHeight + 1, Objects.requireNonNullElse(listFirstHeights().floor(height), 0L));
  }

  private long getEndHeight(long height, Manifest manifest) {
    long lastHeight =
        height > manifest.getLastMissing().height()
            ? manifest.tip().height()
            : manifest.getContiguous().height();
    return Math.min(
        lastHeight + 1,
        Objects.requireNonNullElse(listFirstHeights().higher(height), Long.MAX_VALUE));
  }

  /**
   * Checks the file that should hold {@code height}, or else the next held block, and repairs it as
   * far as peers deliver. Returns the height after that file, or 1 if no block is held from {@code
   * height} on.
   */
  @CanIgnoreReturnValue
  long scrubSegment(long height) throws IOException {
    Manifest manifest = store.getManifest();
    if (height > manifest.tip().height()) {
      return 1;
    }
    if (!manifest.holdsBlock(height)) {
      return scrubSegment(
          height <= manifest.pruned().height()
              ? manifest.pruned().height() + 1
              : manifest.getLastMissing().height() + 1);
    }
    // The archive tier checks its own segments.
    long localHeight = store.getBlocks().getArchived().skipIntactSegments(height);
    if (localHeight > height) {
      return scrubSegment(localHeight);
    }
    long firstHeight = getFirstHeight(height, manifest);
    long endHeight = getEndHeight(height, manifest);
    if (findLastDamagedHeight(firstHeight, endHeight) >= firstHeight) {
      store.sealSegments();
      // After the sync, the file of each block of this manifest exists and bounds the repair.
      Manifest synced = store.getManifest();
      log.sync();
      for (long fileHeight : listFilesToRepair(firstHeight, synced).reversed()) {
        // A run of lost objects can exceed the disk. A later call continues, after their upload.
        if (store.getBlocks().getArchived().findFirstHeight(fileHeight).isPresent()
            && isDiskSpaceLow.getAsBoolean()) {
          LOG.warn("The repair of archived block {} waits for free disk space", fileHeight);
          break;
        }
        try {
          repairSegment(fileHeight, getEndHeight(fileHeight, synced));
        } catch (IOException e) {
          LOG.error(
              "Cannot repair {}; continuing with the other files", log.getPath(fileHeight), e);
        }
      }
    }
    return endHeight;
  }

  /**
   * Returns {@code firstHeight}, and the first heights of the next files while a run of damaged
   * blocks continues into them. Only the block after such a run authenticates it.
   */
  private List<Long> listFilesToRepair(long firstHeight, Manifest manifest) {
    List<Long> firstHeights = new ArrayList<>();
    long height = firstHeight;
    do {
      firstHeights.add(height);
      height = getEndHeight(height, manifest);
    } while (manifest.holdsBlock(height)
        && store.getBlocks().readRecord(height - 1) == null
        && store.getBlocks().readRecord(height) == null);
    return firstHeights;
  }

  private long findLastDamagedHeight(long firstHeight, long endHeight) {
    long height = endHeight - 1;
    while (height >= firstHeight && store.getBlocks().readRecord(height) != null) {
      height--;
    }
    return height;
  }

  /** Works downward, because a block authenticates its parent. */
  private void repairSegment(long firstHeight, long endHeight) throws IOException {
    NavigableMap<Long, byte[]> fetched;
    long remainingEndHeight = endHeight;
    do {
      try (SegmentContents contents = new SegmentContents(log.getPath(firstHeight), firstHeight)) {
        fetched = fetchMissingBlocks(contents, firstHeight, remainingEndHeight);
        if (fetched.isEmpty() && servesAllRecords(contents, firstHeight, remainingEndHeight)) {
          return;
        }
        // A read error can be transient, so a record without a replacement must stay on the disk.
        if (contents.hasReadFailure()
            && fetched.size() < countMissingRecords(contents, firstHeight, remainingEndHeight)) {
          log.getOrphans().linkFile(log.getPath(firstHeight));
        }
        long intactEndHeight = firstHeight + contents.getCount();
        Map<Long, byte[]> replacements = fetched;
        SegmentLog.RecordSource source =
            height ->
                replacements.containsKey(height)
                    ? replacements.get(height)
                    : contents.readRecord(height);
        // Blocks past the file's last intact one may belong to a lost file, so they get a file of
        // their own.
        Long splitHeight = fetched.ceilingKey(intactEndHeight);
        if (splitHeight != null) {
          log.replaceFile(splitHeight, remainingEndHeight, source);
          remainingEndHeight = splitHeight;
        }
        if (intactEndHeight > firstHeight
            || (contents.hasReadFailure() && remainingEndHeight > firstHeight)) {
          log.replaceFile(firstHeight, intactEndHeight, source);
        }
      }
      repairedBlockCount.addAndGet(fetched.size());
      LOG.warn("Rewrote {} with {} repaired blocks", log.getPath(firstHeight), fetched.size());
    } while (!fetched.isEmpty()
        && findLastDamagedHeight(firstHeight, remainingEndHeight) >= firstHeight);
  }

  /** A damaged footer hides intact records, which a rewrite restores without a peer. */
  private boolean servesAllRecords(SegmentContents contents, long firstHeight, long endHeight) {
    return LongStream.range(firstHeight, endHeight)
        .filter(contents::hasRecord)
        .allMatch(height -> store.getBlocks().readRecord(height) != null);
  }

  private static long countMissingRecords(
      SegmentContents contents, long firstHeight, long endHeight) {
    return LongStream.range(firstHeight, endHeight)
        .filter(height -> !contents.hasRecord(height))
        .count();
  }

  /** The state authenticates its last block. Without {@code child}, any other block passes. */
  private boolean isParent(byte @Nullable [] record, long height, Optional<ArchivedBlock> child) {
    Optional<Digest> expectedHash =
        child
            .map(archived -> archived.header().parentHash())
            .or(
                () ->
                    store
                        .findTipHeader()
                        .filter(header -> header.height() == height)
                        .map(BlockHeader::computeHash));
    return DiskLedgerStore.decodeScannedRecord(record, height)
        .filter(archived -> expectedHash.map(archived.block().hash()::equals).orElse(true))
        .isPresent();
  }

  private NavigableMap<Long, byte[]> fetchMissingBlocks(
      SegmentContents contents, long firstHeight, long endHeight) throws IOException {
    NavigableMap<Long, byte[]> fetched = new TreeMap<>();
    // The scan can have found any later record inside a damaged one.
    long firstMissingHeight =
        LongStream.range(firstHeight, endHeight)
            .filter(height -> !contents.hasRecord(height))
            .findFirst()
            .orElse(endHeight);
    long byteCount = 0;
    long height = endHeight - 1;
    while (height >= firstHeight
        && byteCount < MAX_FETCHED_BYTES
        && fetched.size() <= SegmentFile.MAX_RECORD_COUNT - StorageMessage.MAX_BLOCK_COUNT) {
      int missingCount = 0;
      while (missingCount < StorageMessage.MAX_BLOCK_COUNT
          && height - missingCount >= firstHeight
          && !contents.hasRecord(height - missingCount)) {
        missingCount++;
      }
      if (missingCount == 0 && height < firstMissingHeight) {
        break;
      }
      byte[] childRecord =
          fetched.containsKey(height + 1)
              ? fetched.get(height + 1)
              : contents.readRecord(height + 1);
      Optional<ArchivedBlock> child =
          childRecord == null
              ? store.findArchivedBlock(height + 1)
              : DiskLedgerStore.decodeScannedRecord(childRecord, height + 1);
      if (missingCount == 0 && isParent(contents.readRecord(height), height, child)) {
        height--;
        continue;
      }
      Optional<ArchivedBlock> orphaned = fetcher.findOrphanedBlock(height, child);
      List<ArchivedBlock> blocks =
          orphaned.isPresent()
              ? List.of(orphaned.get())
              : fetcher.fetchBlocks(height, Math.max(1, missingCount), child);
      if (blocks.isEmpty()) {
        LOG.error("No peer delivered block {}; it stays unavailable on this node", height);
        // The rest of this run needs that block's hash. Earlier runs do not, and a peer may be
        // unable to prove that block until it has fetched the blocks after them from this node.
        do {
          height--;
        } while (height >= firstHeight && !contents.hasRecord(height));
      }
      for (ArchivedBlock archived : blocks) {
        byte[] record = archived.encode();
        fetched.put(height--, record);
        byteCount += record.length;
      }
    }
    return fetched;
  }
}
