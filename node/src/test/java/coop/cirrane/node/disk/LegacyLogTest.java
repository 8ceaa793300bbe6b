package coop.cirrane.node.disk;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.io.MoreFiles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.node.disk.LogType.OpenLog;
import coop.cirrane.node.disk.ReadErrorInjector.Fault;
import coop.cirrane.node.disk.ReadErrorInjector.Result;
import coop.cirrane.node.storage.TestFiles;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Opens the logs that a killed process of 0.3.0 left, with their page copies. */
@EnabledOnOs(OS.LINUX)
class LegacyLogTest {
  private static final int RECORD_COUNT = 60;

  @TempDir private static Path libraryDirectory;
  private static ReadErrorInjector injector;
  @TempDir private Path directory;

  @BeforeAll
  static void compileLibrary() throws Exception {
    injector = new ReadErrorInjector(libraryDirectory);
  }

  static DiskImage readFixture(LogType type) throws IOException {
    Path archive =
        Path.of(System.getProperty("cirrane.root"), "node/src/test/fixtures/logs-12e01976.zip");
    try (FileSystem files = FileSystems.newFileSystem(archive)) {
      return DiskImage.readDirectory(files.getPath(type.name()));
    }
  }

  private static boolean isPageCopy(Path file) {
    return file.toString().endsWith(".doublewrite")
        || file.getFileName().toString().startsWith(LastPage.FILE_NAME);
  }

  /** Restores the fixture, and returns the file that holds the records. */
  @CanIgnoreReturnValue
  private Path restoreFixture(LogType type) throws IOException {
    readFixture(type).replaceDirectory(directory);
    return MoreFiles.listFiles(directory).stream()
        .filter(file -> !isPageCopy(file) && file.toFile().length() > 0)
        .findFirst()
        .orElseThrow();
  }

  /** Zeroes the page that the next append would rewrite, and returns an offset in it. */
  @CanIgnoreReturnValue
  private static int tearLastPage(Path file) throws IOException {
    byte[] content = Files.readAllBytes(file);
    int offset = content.length - 1;
    while (content[offset] == 0) {
      offset--;
    }
    Arrays.fill(content, offset - offset % PageReader.PAGE_BYTES, offset + 1, (byte) 0);
    Files.write(file, content);
    return offset;
  }

  private void assertComplete(LogType type, int expectedCount) throws Exception {
    for (int extraCount = 0; extraCount < 2; extraCount++) {
      try (OpenLog log = type.openLog(directory)) {
        assertEquals(expectedCount + extraCount, log.getRecordCount());
        log.appendRecords(1);
      }
    }
    assertTrue(
        type == LogType.SEGMENTS
            || MoreFiles.listFiles(directory).stream().noneMatch(LegacyLogTest::isPageCopy));
  }

  private Result runStart(LogType type, Path file, long offset, Fault fault) throws Exception {
    return injector.runMain(
        file, offset, fault, DurableLogTest.class, type.name(), directory.toString());
  }

  @ParameterizedTest
  @EnumSource
  void anIntactOrTornLogOpensWhole(LogType type) throws Exception {
    restoreFixture(type);
    assertComplete(type, RECORD_COUNT);
    tearLastPage(restoreFixture(type));
    assertComplete(type, RECORD_COUNT);
  }

  @ParameterizedTest
  @EnumSource
  void aTornSectorThatFailsItsFolioIsRepaired(LogType type) throws Exception {
    Path file = restoreFixture(type);
    Result result = runStart(type, file, tearLastPage(file), Fault.FOLIO);
    assertEquals(0, result.exitCode(), result.output());
    assertComplete(type, RECORD_COUNT + 1);
  }

  @ParameterizedTest
  @EnumSource
  void aTransientErrorInATornLogOrItsCopyLosesNoRecord(LogType type) throws Exception {
    for (String name : readFixture(type).files().keySet()) {
      tearLastPage(restoreFixture(type));
      Result result = runStart(type, directory.resolve(name), 0, Fault.OUTAGE);
      assertTrue(result.exitCode() == 0 || result.output().contains(name), result.output());
      assertComplete(type, RECORD_COUNT + (result.exitCode() == 0 ? 1 : 0));
    }
  }

  /** The new files exist, and the old ones are not deleted yet. */
  @ParameterizedTest
  @EnumSource(names = {"BLOCKS", "CURRENT_CLAIMS", "PENDING_CLAIMS"})
  void anInterruptedConversionIsRepeated(LogType type) throws Exception {
    restoreFixture(type);
    type.openLog(directory).close();
    DiskImage image = DiskImage.readDirectory(directory);
    image.files().putAll(readFixture(type).files());
    image.replaceDirectory(directory);
    assertComplete(type, RECORD_COUNT);
  }

  @Test
  void blocksThatAStartKeptWithAnUnreadableCopyAreRepaired(@TempDir Path snapshot)
      throws Exception {
    tearLastPage(restoreFixture(LogType.BLOCKS));
    TestFiles.copyDirectory(directory, snapshot);
    Files.delete(directory.resolve(LastPage.FILE_NAME));
    TestFiles.copyDirectory(snapshot, directory.resolve("unrepaired-1"));
    assertComplete(LogType.BLOCKS, RECORD_COUNT);
    assertEquals(
        List.of(), MoreFiles.listFiles(directory).stream().filter(Files::isDirectory).toList());
  }
}
