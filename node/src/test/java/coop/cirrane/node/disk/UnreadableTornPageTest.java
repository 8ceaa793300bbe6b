package coop.cirrane.node.disk;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Bytes;
import coop.cirrane.consensus.host.ClaimChunk;
import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.node.storage.TestFiles;
import coop.cirrane.node.storage.segment.PageCopyFiles;
import coop.cirrane.node.storage.segment.SegmentLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A disk reports a torn sector as EIO. A C library injects that into a second JVM. */
@EnabledOnOs(OS.LINUX)
class UnreadableTornPageTest {
  @TempDir private static Path libraryDirectory;
  private static ReadErrorInjector injector;
  @TempDir private Path directory;
  @TempDir private Path image;

  /** A log with a page copy. */
  enum LogType {
    BLOCKS("*.log") {
      @Override
      long appendRecords(Path directory, int count, Path image) throws IOException {
        try (BlockLog log = new BlockLog(directory)) {
          int loadedCount = log.load().size();
          log.prune(new EpochView(1, 0)); // The appends reuse the file.
          for (int view = 1; view <= count; view++) {
            log.append(List.of(new BlockLogTest().createBlock(loadedCount + view, 1)));
          }
          copyLog(directory, image);
          return loadedCount;
        }
      }
    },
    SEGMENTS("*.seg") {
      @Override
      long appendRecords(Path directory, int count, Path image) throws IOException {
        try (SegmentLog log = new SegmentLog(directory, 1 << 20)) {
          log.restoreLastPage();
          return appendSegmentRecords(log, count, image);
        }
      }
    },
    CLAIMS("current") {
      @Override
      long appendRecords(Path directory, int count, Path image) throws IOException {
        try (ClaimFiles files = new ClaimFiles(directory)) {
          int loadedCount = Iterables.size(files.takeStoredChunks());
          for (int index = 0; index < count; index++) {
            files.append(new ClaimChunk(ClaimChunk.Target.CURRENT_GENERATION, new byte[500]));
          }
          files.sync();
          copyLog(directory, image);
          return loadedCount;
        }
      }
    },
    JOURNAL("journal") {
      @Override
      long appendRecords(Path directory, int count, Path image) throws IOException {
        Path file = directory.resolve("journal");
        if (!Files.exists(file)) {
          FileSigningJournal.create(file);
        }
        try (FileSigningJournal journal = new FileSigningJournal(file)) {
          int loadedCount = journal.load().size() - JournalRecord.NEW_JOURNAL.size();
          for (int view = 1; view <= count; view++) {
            journal.append(List.of(FileSigningJournalTest.createVote(view)));
          }
          copyLog(directory, image);
          return loadedCount;
        }
      }

      @Override
      long findEndOffset(Path file) throws IOException {
        return Bytes.indexOf(Files.readAllBytes(file), (byte) 0);
      }
    };

    private final String fileGlob;

    LogType(String fileGlob) {
      this.fileGlob = fileGlob;
    }

    /**
     * Syncs {@code count} more records, copies the open log to {@code image}, and returns the
     * number of records that it had loaded.
     */
    abstract long appendRecords(Path directory, int count, Path image) throws IOException;

    long findEndOffset(Path file) throws IOException {
      return Files.size(file);
    }

    Path findFile(Path directory) throws IOException {
      try (var files = Files.newDirectoryStream(directory, fileGlob)) {
        return Iterables.getOnlyElement(files);
      }
    }
  }

  private static long appendSegmentRecords(SegmentLog log, int count, Path image)
      throws IOException {
    SegmentLog.Appender appender =
        log.recover(1, 0, Long.MAX_VALUE, Long.MAX_VALUE, PageCopyFiles.TIP);
    long loadedCount = appender.getNextHeight() - 1;
    for (int index = 0; index < count; index++) {
      appender.append(appender.getNextHeight(), writer -> writer.writeFixed(new byte[500]));
    }
    log.sync();
    copyLog(log.getDirectory(), image);
    return loadedCount;
  }

  /** The second JVM makes no copy, since a file can stay unreadable for it. */
  private static void copyLog(Path directory, Path image) throws IOException {
    if (!directory.equals(image)) {
      TestFiles.copyDirectory(directory, image);
    }
  }

  /** Runs in the second JVM. */
  public static void main(String[] arguments) throws IOException {
    long loadedCount =
        LogType.valueOf(arguments[0])
            .appendRecords(Path.of(arguments[1]), 1, Path.of(arguments[1]));
    System.out.println("loaded " + loadedCount + " records");
  }

  @BeforeAll
  static void compileLibrary() throws Exception {
    injector = new ReadErrorInjector(libraryDirectory);
  }

  /** Opens the log in {@link #image} and appends to it, and returns the output of that JVM. */
  private String openWithUnreadablePage(LogType type, Path file, long offset, int expectedExitCode)
      throws Exception {
    return injector.runMain(
        file,
        offset,
        expectedExitCode,
        UnreadableTornPageTest.class,
        type.name(),
        image.toString());
  }

  private static void assertLoadedCount(int expectedCount, String output) {
    assertTrue(output.contains("loaded " + expectedCount + " records"), output);
  }

  /** The append tears two pages, and the one at {@code pageIndex} is unreadable. */
  @ParameterizedTest
  @CsvSource({
    "BLOCKS, 0, 0",
    "BLOCKS, 60, 0",
    "BLOCKS, 60, 1",
    "SEGMENTS, 60, 0",
    "SEGMENTS, 60, 1",
    "CLAIMS, 0, 0",
    "CLAIMS, 60, 0",
    "CLAIMS, 60, 1",
    "JOURNAL, 60, 0",
    "JOURNAL, 60, 1"
  })
  void anUnreadableTornPageLosesNoSyncedRecord(LogType type, int recordCount, int pageIndex)
      throws Exception {
    type.appendRecords(directory, recordCount, image);
    if (type == LogType.BLOCKS && recordCount == 0) {
      try (BlockLog log = new BlockLog(image)) {
        log.append(List.of()); // Starts the segment.
      }
    }
    Path file = type.findFile(image);
    long endOffset = type.findEndOffset(file);
    int redoneCount = type == LogType.JOURNAL ? 100 : 0;
    if (type == LogType.JOURNAL) {
      try (FileSigningJournal journal = new FileSigningJournal(file)) {
        journal.load();
        endOffset = type.findEndOffset(file);
        journal.append(Collections.nCopies(redoneCount, FileSigningJournalTest.createVote(99)));
      }
    }
    TestFiles.scramblePage(file, endOffset);
    TestFiles.scramblePage(file, endOffset + 4_096);

    assertLoadedCount(
        recordCount + redoneCount,
        openWithUnreadablePage(type, file, endOffset + pageIndex * 4_096L, 0));
  }

  @Test
  void anUnreadableJournalPageWithoutACopyIsNoTornTail() throws Exception {
    LogType.JOURNAL.appendRecords(directory, 60, image);
    Path file = LogType.JOURNAL.findFile(image);
    Files.delete(DoublewriteFile.getPath(file));
    byte[] content = Files.readAllBytes(file);

    String output =
        openWithUnreadablePage(LogType.JOURNAL, file, LogType.JOURNAL.findEndOffset(file) - 1, 1);
    assertTrue(output.contains("cannot read signing journal " + file), output);
    assertArrayEquals(content, Files.readAllBytes(file));
  }
}
