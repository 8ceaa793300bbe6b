package coop.cirrane.node.storage.segment;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentPartsTest {
  @ParameterizedTest(name = "isSealed={0}")
  @ValueSource(booleans = {false, true})
  void opensTheFileOnceForAllRangesOfARecord(boolean isSealed, @TempDir Path directory)
      throws IOException {
    try (SegmentLog log = new SegmentLog(directory, 1 << 20)) {
      SegmentLog.Appender appender = log.createAppender(1);
      appender.append(1, writer -> writer.writeFixed(new byte[] {1, 2}));
      appender.append(2, writer -> writer.writeFixed(new byte[] {3, 4, 5, 6}));
      if (isSealed) {
        appender.seal();
      }
      assertTrue(log.hasRecord(2));
      assertFalse(log.hasRecord(3));
      assertNull(log.readParts(3, record -> record.readRange(0, 1)));

      byte[] ranges =
          log.readParts(
              2,
              record -> {
                Files.delete(log.getPath(1)); // A second open would fail.
                return Bytes.concat(
                    record.readRange(2, 2), record.readRange(0, 1), record.readRange(1_000, 1));
              });
      assertArrayEquals(new byte[] {5, 6, 3}, ranges);
      assertFalse(log.hasRecord(2));
    }
  }
}
