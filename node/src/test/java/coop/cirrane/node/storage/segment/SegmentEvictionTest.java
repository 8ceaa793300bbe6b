package coop.cirrane.node.storage.segment;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentEvictionTest {
  @TempDir private Path directory;

  private static boolean isCached(Path file) throws IOException {
    try (Arena arena = Arena.ofConfined();
        FileChannel channel = FileChannel.open(file)) {
      return channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena).isLoaded();
    }
  }

  @Test
  void evictsOnlyOldFilesAndStillReadsThem() throws IOException {
    assumeTrue(Set.of("ext4", "xfs").contains(Files.getFileStore(directory).type()));
    byte[] record = new byte[1 << 16];
    try (SegmentLog log = new SegmentLog(directory, record.length)) {
      SegmentLog.Appender appender = log.createAppender(1);
      for (long height = 1; height <= 4; height++) {
        appender.append(height, writer -> writer.writeFixed(record));
        log.sync();
        log.evictOldFile();
      }
      assertFalse(isCached(log.getPath(1)));
      assertTrue(isCached(log.getPath(2)));
      assertArrayEquals(record, log.read(1));
    }
  }
}
