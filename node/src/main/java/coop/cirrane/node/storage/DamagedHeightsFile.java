package coop.cirrane.node.storage;

import com.google.common.collect.Iterables;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.node.disk.AppendLog;
import coop.cirrane.node.disk.AppendLogReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the heights of damaged blocks across a restart, so that the node repairs them at once and
 * confirms no history that includes them. A scrub finds them again, so no failure of this file
 * stops the node. One thread uses an instance at a time.
 */
final class DamagedHeightsFile {
  private static final Logger LOG = LoggerFactory.getLogger(DamagedHeightsFile.class);

  private final Path file;
  private final DiskLedgerStore store;
  private Set<Long> storedHeights = new HashSet<>();

  /** Reads the listed blocks again, which reports those that are still damaged. */
  DamagedHeightsFile(Path segmentDirectory, DiskLedgerStore store) {
    file = segmentDirectory.resolve("damaged-heights");
    this.store = store;
    try {
      for (byte[] record : AppendLogReader.readRecords(file)) {
        long height = ByteReader.decode(record, ByteReader::readLong);
        storedHeights.add(height);
        if (store.getManifest().holdsBlock(height)) {
          var _ = store.getBlocks().readRecord(height);
        }
      }
    } catch (IOException e) {
      LOG.warn("Cannot read {}; a scrub finds any damaged block again: {}", file, e.toString());
    }
  }

  /** Writes the file if the heights have changed. */
  void saveHeights() {
    Set<Long> heights = Set.copyOf(store.getBlocks().getDamagedHeights());
    if (!heights.equals(storedHeights)) {
      try {
        AppendLog.create(file, Iterables.transform(heights, DamagedHeightsFile::toRecord)).close();
        storedHeights = heights;
      } catch (IOException e) {
        LOG.warn("Cannot write {}: {}", file, e.toString());
      }
    }
  }

  private static Encodable toRecord(long height) {
    return writer -> writer.writeLong(height);
  }
}
