package coop.cirrane.node.disk;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Iterables;
import com.google.common.io.Resources;
import com.google.common.primitives.Bytes;
import coop.cirrane.consensus.host.ClaimChunk;
import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.node.storage.TestFiles;
import coop.cirrane.node.storage.segment.OrphanFiles;
import coop.cirrane.node.storage.segment.PageCopyFiles;
import coop.cirrane.node.storage.segment.SegmentLog;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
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
            log.append(List.of(new BlockLogTest().createBlock(view, 1)));
          }
          log.copyLastPage();
          TestFiles.copyDirectory(directory, image);
          return loadedCount;
        }
      }
    },
    SEGMENTS("*.seg") {
      @Override
      long appendRecords(Path directory, int count, Path image) throws IOException {
        try (SegmentLog log = new SegmentLog(directory, 1 << 20)) {
          log.restoreLastPage();
          return appendSegmentRecords(log, 0, count, image);
        }
      }
    },
    /** The index holds the first 60 records, and a clean stop has deleted the page copies. */
    INDEXED_SEGMENTS("*.seg") {
      @Override
      long appendRecords(Path directory, int count, Path image) throws IOException {
        try (SegmentLog log = new SegmentLog(directory, 1 << 20)) {
          log.deletePageCopies(PageCopyFiles.TIP);
          return appendSegmentRecords(log, 60, count, image);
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
          TestFiles.copyDirectory(directory, image);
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
          TestFiles.copyDirectory(directory, image);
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

  private static long appendSegmentRecords(
      SegmentLog log, long indexedHeight, int count, Path image) throws IOException {
    SegmentLog.Appender appender =
        log.recover(1, indexedHeight, Long.MAX_VALUE, Long.MAX_VALUE, PageCopyFiles.TIP);
    long loadedCount = appender.getNextHeight() - 1;
    for (int index = 0; index < count; index++) {
      appender.append(appender.getNextHeight(), writer -> writer.writeFixed(new byte[500]));
    }
    log.sync();
    TestFiles.copyDirectory(log.getDirectory(), image);
    return loadedCount;
  }

  /** Runs in the second JVM. */
  public static void main(String[] arguments) throws IOException {
    long loadedCount =
        LogType.valueOf(arguments[0])
            .appendRecords(Path.of(arguments[1]), 1, Path.of(arguments[2]));
    System.out.println("loaded " + loadedCount + " records");
  }

  private static String runProcess(ProcessBuilder builder, int expectedExitCode) throws Exception {
    Process process = builder.redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertEquals(expectedExitCode, process.waitFor(), output);
    return output;
  }

  @BeforeAll
  static void compileLibrary() throws Exception {
    Files.write(
        libraryDirectory.resolve("library.c"),
        Resources.toByteArray(
            Resources.getResource(UnreadableTornPageTest.class, "unreadable_page.c")));
    runProcess(
        new ProcessBuilder("gcc", "-shared", "-fPIC", "-o", "library.so", "library.c")
            .directory(libraryDirectory.toFile()),
        0);
  }

  /** Opens the log in {@link #image} and appends to it, and returns the output of that JVM. */
  private String openWithUnreadablePage(LogType type, Path file, long offset, int expectedExitCode)
      throws Exception {
    ProcessBuilder builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-XX:+UseSerialGC",
            "-cp",
            System.getProperty("java.class.path"),
            UnreadableTornPageTest.class.getName(),
            type.name(),
            image.toString(),
            directory.resolve("next-image").toString());
    // The link prevents the reuse of the inode number.
    Path link = Files.createLink(directory.resolve("link"), file);
    builder.environment().put("LD_PRELOAD", libraryDirectory.resolve("library.so").toString());
    builder.environment().put("UNREADABLE_FILE", link.toString());
    builder.environment().put("UNREADABLE_OFFSET", Long.toString(offset));
    return runProcess(builder, expectedExitCode);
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
    if (type == LogType.BLOCKS) {
      Files.createFile(directory.resolve("free.log"));
    }
    type.appendRecords(directory, recordCount, image);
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

  /** The read error can be transient, so the original file must remain. */
  @Test
  void anUnreadablePageOfOlderClaimsEndsTheirFile() throws Exception {
    LogType.CLAIMS.appendRecords(directory, 60, image);
    Path file = Files.move(image.resolve("current"), image.resolve("previous"));
    byte[] content = Files.readAllBytes(file);

    String output = openWithUnreadablePage(LogType.CLAIMS, file, 4_096, 0);
    assertLoadedCount(8, output);
    assertArrayEquals(content, Files.readAllBytes(image.resolve("previous.unreadable")));
  }

  /** Expected failure: the second start should load 60 records. */
  @ParameterizedTest
  @CsvSource({"BLOCKS", "CLAIMS"})
  void knownIssueATransientReadErrorDropsLaterRecords(LogType type) throws Exception {
    type.appendRecords(directory, 60, image);
    openWithUnreadablePage(type, type.findFile(image), 4_096, 0);

    long loadedCount = type.appendRecords(image, 0, directory.resolve("last-image"));
    assertTrue(loadedCount > 0 && loadedCount < 60, "loaded " + loadedCount + " records");
  }

  /** Expected failure: the second start should find record 60. */
  @Test
  void knownIssueATransientReadErrorTruncatesIndexedBlocks() throws Exception {
    LogType.SEGMENTS.appendRecords(directory, 60, image);
    Path file = LogType.SEGMENTS.findFile(image);
    openWithUnreadablePage(LogType.INDEXED_SEGMENTS, file, Files.size(file) - 1, 0);

    try (SegmentLog log = new SegmentLog(image, 1 << 20)) {
      log.recover(1, 60, Long.MAX_VALUE, Long.MAX_VALUE, PageCopyFiles.TIP);
      assertArrayEquals(new byte[500], log.read(1));
      assertNull(log.read(60));
      assertNull(new OrphanFiles(image).readRecord(60));
    }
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
