package coop.cirrane.node.storage.segment;

import com.google.common.collect.ImmutableList;
import coop.cirrane.core.receipt.VerificationException;
import coop.cirrane.node.disk.LastPage;
import java.io.IOException;
import java.nio.file.Path;

/**
 * The files with the {@link LastPage} of an appender. Appends continue during a sync, so syncs
 * alternate between two files, and the copy of the last completed sync is never being written.
 */
public enum PageCopyFiles {
  TIP(LastPage.FILE_NAME),
  BACKFILL(LastPage.FILE_NAME + "-backfill");

  final ImmutableList<String> names;

  PageCopyFiles(String firstName) {
    names = ImmutableList.of(firstName, firstName + "-2");
  }

  /** Throws if the newest segment is lost or truncated, which the records alone cannot show. */
  public static void checkSyncedEnd(Path directory) throws IOException {
    SyncedHeightFile.checkHeight(directory);
    for (String name : TIP.names) {
      LastPage copy = LastPage.readCopy(directory.resolve(name)).orElse(null);
      if (copy != null) {
        Path file = copy.getLogFile();
        // Compaction and pruning shorten or delete only files that have a successor.
        VerificationException.check(
            file.toFile().length() >= copy.getEndOffset()
                || SegmentFile.listFiles(directory).values().stream()
                    .anyMatch(other -> other.compareTo(file) > 0),
            "%s is missing or shorter than its %s synced bytes; start the node, let it fetch the newest blocks, and repeat the command",
            file,
            copy.getEndOffset());
      }
    }
  }
}
