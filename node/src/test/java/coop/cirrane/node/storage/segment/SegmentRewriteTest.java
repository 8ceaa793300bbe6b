package coop.cirrane.node.storage.segment;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.google.common.io.MoreFiles;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.node.disk.LastPage;
import coop.cirrane.node.storage.TestFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentRewriteTest {
  @TempDir private Path directory;

  private static SegmentLog.Appender recoverLog(SegmentLog log) throws IOException {
    return log.recover(1, 0, Long.MAX_VALUE, Long.MAX_VALUE, PageCopyFiles.TIP);
  }

  /** A power loss during such a write could tear a page of synced records. */
  @Test
  void aStartOverwritesNoRecordThatWasSyncedWithItsFooter() throws IOException {
    try (SegmentLog log = new SegmentLog(directory, 1 << 20)) {
      SegmentLog.Appender appender = recoverLog(log);
      appender.append(1, Digest.ZERO);
      log.sync();
      appender.append(2, Digest.ZERO);
      appender.seal();
      log.sync();
    }
    Path link =
        Files.createLink(directory.resolve("link"), directory.resolve(SegmentFile.formatName(1)));
    Files.setLastModifiedTime(link, FileTime.fromMillis(0));

    try (SegmentLog log = new SegmentLog(directory, 1 << 20)) {
      assertEquals(3, recoverLog(log).getNextHeight());
      assertArrayEquals(Digest.ZERO.toBytes(), log.read(2));
    }
    assertEquals(FileTime.fromMillis(0), Files.getLastModifiedTime(link));
  }

  @Test
  void aFailedReplacementLeavesNoTemporaryFile() throws IOException {
    try (SegmentLog log = new SegmentLog(directory, 1 << 20)) {
      assertThrows(
          IOException.class,
          () ->
              log.replaceFile(
                  1,
                  2,
                  _ -> {
                    throw new IOException("Input/output error");
                  }));
    }
    assertEquals(List.of(), MoreFiles.listFiles(directory));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStartKeepsAnUnreadablePageCopy(boolean hasError) throws IOException {
    try (SegmentLog log = new SegmentLog(directory, 1 << 20)) {
      recoverLog(log).append(1, Digest.ZERO);
      log.sync();
      TestFiles.scramblePage(log.getPath(1), 0);
    }
    Path copy = directory.resolve(LastPage.FILE_NAME);
    byte[] content = Files.readAllBytes(copy);
    if (hasError) {
      Files.delete(copy);
      Files.createDirectory(copy); // A directory opens, and then fails each read.
      try (SegmentLog log = new SegmentLog(directory, 1 << 20)) {
        assertThrows(IOException.class, log::restoreLastPage);
      }
      Files.delete(copy);
      Files.write(copy, content);
    }

    try (SegmentLog log = new SegmentLog(directory, 1 << 20)) {
      log.restoreLastPage();
      assertEquals(2, recoverLog(log).getNextHeight());
    }
  }
}
