package coop.cirrane.node.storage.segment;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnreadablePageTest {
  @TempDir private Path directory;

  @Test
  void scanAndCopyKeepTheFramesAroundAnUnreadablePage() throws IOException {
    try (SegmentLog log = new SegmentLog(directory, 1 << 20)) {
      SegmentLog.Appender appender = log.createAppender(1);
      for (long height = 1; height <= 5; height++) {
        appender.append(
            height,
            writer ->
                writer.writeFixed(
                    "x"
                        .repeat(3_000 - SegmentFile.FRAME_HEADER_BYTES)
                        .getBytes(StandardCharsets.UTF_8)));
      }
    }
    RandomAccessFile failingFile =
        new RandomAccessFile(directory.resolve(SegmentFile.formatName(1)).toFile(), "r") {
          @Override
          public int read(byte[] bytes, int offset, int length) throws IOException {
            if (getFilePointer() < 8_192 && getFilePointer() + length > 4_096) {
              throw new IOException("Input/output error");
            }
            return super.read(bytes, offset, length);
          }
        };
    int[] expectedOffsets = {
      0, SegmentFile.MISSING_OFFSET, SegmentFile.MISSING_OFFSET, 9_000, 12_000
    };
    try (SegmentFile file = new SegmentFile(failingFile, 1)) {
      assertArrayEquals(expectedOffsets, file.scan().offsets());
      assertFalse(file.copyTo(directory.resolve("copy")));
    }
    try (SegmentFile copy = new SegmentFile(directory.resolve("copy"), 1)) {
      assertArrayEquals(expectedOffsets, copy.scan().offsets());
    }
  }
}
