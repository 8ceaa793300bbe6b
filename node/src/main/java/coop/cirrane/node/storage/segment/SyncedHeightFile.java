package coop.cirrane.node.storage.segment;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.receipt.VerificationException;
import coop.cirrane.node.disk.AppendLog;
import coop.cirrane.node.disk.AppendLogReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * Holds the greatest height that was synced at a clean stop, which deletes the {@link
 * PageCopyFiles}. Without it, a lost newest segment would look like a shorter ledger.
 */
public final class SyncedHeightFile {
  private static final String FILE_NAME = "synced-height";

  private SyncedHeightFile() {}

  /** A node that has lost blocks, and stops before it has fetched them, keeps the old height. */
  public static void raiseHeight(Path directory, long height) throws IOException {
    if (height > readHeight(directory)) {
      AppendLog.create(directory.resolve(FILE_NAME), List.of(writer -> writer.writeLong(height)))
          .close();
    }
  }

  private static long readHeight(Path directory) throws IOException {
    List<byte[]> records = AppendLogReader.readRecords(directory.resolve(FILE_NAME));
    return records.isEmpty() ? 0 : ByteReader.decode(records.getFirst(), ByteReader::readLong);
  }

  /** Throws if the segments of {@code directory} end before the height. */
  static void checkHeight(Path directory) throws IOException {
    long syncedHeight = readHeight(directory);
    long lastHeight = 0;
    Map.Entry<Long, Path> newest = SegmentFile.listFiles(directory).lastEntry();
    if (newest != null) {
      lastHeight = newest.getKey() - 1;
      if (lastHeight < syncedHeight) {
        try (SegmentContents contents = SegmentContents.readWholeFile(newest.getValue())) {
          lastHeight += contents.getCount();
        }
      }
    }
    VerificationException.check(
        lastHeight >= syncedHeight,
        "%s ends at block %s, but the node had synced block %s; start the node, let it fetch the newest blocks, and repeat the command",
        directory,
        lastHeight,
        syncedHeight);
  }
}
