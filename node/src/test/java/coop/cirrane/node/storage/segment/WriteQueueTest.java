package coop.cirrane.node.storage.segment;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WriteQueueTest {
  @TempDir private Path directory;

  private static void enqueueRecord(SegmentLog.Appender appender, long height) throws IOException {
    appender.enqueue(height, writer -> writer.writeLong(height));
  }

  @Test
  void producerWritesOnlyWhenTheQueueIsFull() throws IOException {
    try (SegmentLog log = new SegmentLog(directory, 1 << 20)) {
      SegmentLog.Appender appender = log.createAppender(1);
      for (long height = 1; height <= WriteQueue.MAX_RECORD_COUNT; height++) {
        enqueueRecord(appender, height);
      }
      assertEquals(Set.of(), log.listFirstHeights());
      enqueueRecord(appender, WriteQueue.MAX_RECORD_COUNT + 1);
      assertEquals(WriteQueue.MAX_RECORD_COUNT + 1, appender.getNextHeight());
    }
  }

  @Test
  void readsAndSyncsIncludeQueuedRecords() throws IOException {
    Random random = new Random(1);
    int recordCount = 200;
    try (SegmentLog log = new SegmentLog(directory, 1_000)) {
      SegmentLog.Appender appender = log.createAppender(1);
      for (long height = 1; height < recordCount; height++) {
        enqueueRecord(appender, height);
        if (random.nextInt(8) == 0) {
          long readHeight = Math.max(1, height - random.nextInt(12));
          assertArrayEquals(Longs.toByteArray(readHeight), log.read(readHeight));
        }
      }
      enqueueRecord(appender, recordCount);
      log.sync();
    }
    try (SegmentLog log = new SegmentLog(directory, 1_000)) {
      assertEquals(
          recordCount + 1, log.recover(1, 0, Long.MAX_VALUE, Long.MAX_VALUE).getNextHeight());
    }
  }

  @Test
  void failsEverySyncAfterAFailedWrite() throws IOException {
    try (SegmentLog log = new SegmentLog(directory, 1 << 20)) {
      Files.createDirectory(log.getPath(1));
      enqueueRecord(log.createAppender(1), 1);
      assertThrows(IOException.class, log::writeQueuedRecords);
      Files.delete(log.getPath(1));
      assertThrows(IOException.class, log::sync);
    }
  }

  @Test
  void failsEverySyncAfterAFailedSync() throws IOException {
    Path logDirectory = directory.resolve("log");
    try (SegmentLog log = new SegmentLog(logDirectory, 1 << 20)) {
      log.createAppender(1).append(1, writer -> writer.writeLong(1));
      Path movedDirectory = Files.move(logDirectory, directory.resolve("moved"));
      assertThrows(IOException.class, log::sync);
      Files.move(movedDirectory, logDirectory);
      assertThrows(IOException.class, log::sync);
    }
  }
}
