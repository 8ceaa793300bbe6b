package coop.cirrane.node.storage;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.ledger.archive.ArchivedBlock;
import coop.cirrane.node.disk.DurableFiles;
import coop.cirrane.node.storage.segment.SegmentFile;
import coop.cirrane.node.storage.segment.SegmentLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Pruned blocks that the node has fetched again, in sealed segment files without an index. They
 * serve only the backfills of peers. One thread writes, and any thread reads.
 */
final class RefetchedBlocks {
  private final Path directory;

  /** Null while the directory does not exist. It has no appender, so it holds no file open. */
  private volatile @Nullable SegmentLog log;

  RefetchedBlocks(Path segmentDirectory) throws IOException {
    directory = segmentDirectory.resolve("refetched");
    log = Files.isDirectory(directory) ? openLog() : null;
  }

  private SegmentLog openLog() throws IOException {
    DurableFiles.createDirectories(directory);
    return new SegmentLog(directory, LedgerStorage.MAX_SEGMENT_BYTES);
  }

  /** A damaged or unreadable block counts as absent. */
  Optional<ArchivedBlock> findBlock(long height) {
    SegmentLog current = log;
    try {
      return Optional.ofNullable(current == null ? null : current.read(height))
          .map(record -> ByteReader.decode(record, ArchivedBlock::read));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /**
   * Returns the greatest height up to {@code maxHeight} that no file covers, or 0. It reads one
   * block per file.
   */
  long findLastMissingHeight(long maxHeight) {
    SegmentLog current = log;
    long height = maxHeight;
    if (current != null) {
      for (long firstHeight : current.listFirstHeights().headSet(maxHeight, true).reversed()) {
        if (findBlock(height).isEmpty()) {
          break;
        }
        height = firstHeight - 1;
      }
    }
    return height;
  }

  /**
   * Returns the height after the next lower block, or 1. A new file that ends at the missing {@code
   * height} must not start before it, since a read looks only in the nearest file.
   */
  long findRunStart(long height) {
    SegmentLog current = log;
    Long firstHeight = current == null ? null : current.listFirstHeights().floor(height);
    if (firstHeight == null) {
      return 1;
    }
    long startHeight = Math.min(height, firstHeight + SegmentFile.MAX_RECORD_COUNT);
    while (startHeight > firstHeight && findBlock(startHeight - 1).isEmpty()) {
      startHeight--;
    }
    return startHeight;
  }

  /** Durably adds the encodings of the blocks from {@code firstHeight} on. */
  void addFile(long firstHeight, List<byte[]> records) throws IOException {
    SegmentLog current = log;
    if (current == null) {
      current = openLog();
      log = current;
    }
    current.replaceFile(
        firstHeight,
        firstHeight + records.size(),
        height -> records.get((int) (height - firstHeight)));
  }

  void deleteFiles() throws IOException {
    log = null;
    LedgerStorage.deleteDirectory(directory);
  }
}
