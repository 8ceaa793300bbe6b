package coop.cirrane.node.disk;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.node.disk.UnreadableTornPageTest.LogType;
import coop.cirrane.node.storage.TestFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One start gets EIO for a page, and the next must load every synced record. */
@EnabledOnOs(OS.LINUX)
class TransientReadErrorTest {
  /** No file is this long, so a start with an error at this offset is the fault-free control. */
  private static final long UNUSED_OFFSET = 1L << 40;

  @TempDir private static Path libraryDirectory;
  private static ReadErrorInjector injector;
  @TempDir private Path directory;
  @TempDir private Path image;

  @BeforeAll
  static void compileLibrary() throws Exception {
    injector = new ReadErrorInjector(libraryDirectory);
  }

  /** Opens the log in {@link #image} and appends one record, and returns the output of that JVM. */
  private String runStart(LogType type, Path file, long offset, int expectedExitCode)
      throws Exception {
    return injector.runMain(
        file,
        offset,
        expectedExitCode,
        UnreadableTornPageTest.class,
        type.name(),
        image.toString());
  }

  private void assertStartStops(LogType type, Path file, long offset) throws Exception {
    String output = runStart(type, file, offset, 1);
    assertTrue(
        output
            .lines()
            .anyMatch(
                line -> line.contains("Exception: cannot read") && line.contains(file.toString())),
        output);
  }

  private void assertStartLoadsAll(LogType type, Path file, long offset) throws Exception {
    String output = runStart(type, file, offset, 0);
    assertTrue(output.contains("loaded 60 records"), output);
    // The block log has pruned the loaded blocks, but keeps them with an unreadable copy.
    boolean isPruned = type == LogType.BLOCKS && !file.endsWith(LastPage.FILE_NAME);
    assertEquals(isPruned ? 1 : 61, countRecords(type));
  }

  private long countRecords(LogType type) throws IOException {
    return type.appendRecords(image, 0, directory.resolve("last-image"));
  }

  @ParameterizedTest
  @CsvSource({"BLOCKS", "CLAIMS", "JOURNAL", "SEGMENTS"})
  void aStartWithoutAnErrorLoadsEveryRecord(LogType type) throws Exception {
    type.appendRecords(directory, 60, image);
    assertStartLoadsAll(type, type.findFile(image), UNUSED_OFFSET);
  }

  @ParameterizedTest
  @CsvSource({"BLOCKS, 4096", "CLAIMS, 4096", "JOURNAL, 0"})
  void anErrorBeforeTheCopiedPageStopsTheStart(LogType type, long offset) throws Exception {
    type.appendRecords(directory, 60, image);
    assertStartStops(type, type.findFile(image), offset);
    assertEquals(60, countRecords(type));
  }

  @ParameterizedTest
  @CsvSource({"previous", "current", "pending"})
  void anErrorInTheLastPageOfClosedClaimsStopsTheStart(String name) throws Exception {
    LogType.CLAIMS.appendRecords(image, 60, directory.resolve("open-image"));
    Path file =
        Files.move(
            image.resolve("current"), image.resolve(name), StandardCopyOption.REPLACE_EXISTING);
    assertStartStops(LogType.CLAIMS, file, Files.size(file) - 1);
    assertEquals(60, countRecords(LogType.CLAIMS));
  }

  /** A crash between a sync and its copy leaves a copy that lacks the last records. */
  @ParameterizedTest
  @CsvSource({"BLOCKS, last-page", "CLAIMS, last-page-current"})
  void recordsThatAStartHasLoadedCountAsSynced(LogType type, String copyName, @TempDir Path crashed)
      throws Exception {
    type.appendRecords(directory, 60, crashed);
    LastPage.readPage(type.findFile(crashed), 0).writeCopy(copyName);
    type.appendRecords(crashed, 0, image);
    assertStartStops(type, type.findFile(image), 4_096);
    assertEquals(60, countRecords(type));
  }

  @ParameterizedTest
  @CsvSource({"BLOCKS", "CLAIMS", "JOURNAL", "SEGMENTS"})
  void theCopyCoversTheLastSyncedPage(LogType type) throws Exception {
    type.appendRecords(directory, 60, image);
    Path file = type.findFile(image);
    assertStartLoadsAll(type, file, type.findEndOffset(file) - 1);
  }

  @ParameterizedTest
  @CsvSource({"BLOCKS, last-page", "CLAIMS, last-page-current", "JOURNAL, journal.doublewrite"})
  void anIntactLogOpensWithAnUnreadableCopy(LogType type, String copyName) throws Exception {
    type.appendRecords(directory, 60, image);
    assertStartLoadsAll(type, image.resolve(copyName), 0);
  }

  @ParameterizedTest
  @CsvSource({
    "CLAIMS, last-page-current, 0",
    "CLAIMS, last-page-current, 7",
    "JOURNAL, journal.doublewrite, 0",
    "JOURNAL, journal.doublewrite, 7"
  })
  void aTornLogWithAnUnreadableCopyStopsTheStart(LogType type, String copyName, byte fillByte)
      throws Exception {
    type.appendRecords(directory, 60, image);
    Path file = type.findFile(image);
    int endOffset = (int) type.findEndOffset(file);
    byte[] content = Files.readAllBytes(file);
    Arrays.fill(content, endOffset - endOffset % 4_096, endOffset, fillByte);
    Files.write(file, content);

    assertStartStops(type, image.resolve(copyName), 0);
    assertEquals(60, countRecords(type));
  }

  @Test
  void aTornBlockLogIsRepairedOnceItsCopyIsReadable() throws Exception {
    LogType.BLOCKS.appendRecords(directory, 60, image);
    Path file = LogType.BLOCKS.findFile(image);
    TestFiles.scramblePage(file, Files.size(file));

    // This start prunes the torn segment, and overwrites it with one of its blocks.
    String output = runStart(LogType.BLOCKS, image.resolve(LastPage.FILE_NAME), 0, 0);
    assertTrue(output.contains("each start tries it again"), output);
    assertEquals(60, countRecords(LogType.BLOCKS));
  }
}
