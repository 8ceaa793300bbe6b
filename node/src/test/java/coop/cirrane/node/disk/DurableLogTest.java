package coop.cirrane.node.disk;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import coop.cirrane.node.disk.DiskImage.Page;
import coop.cirrane.node.disk.LogType.OpenLog;
import coop.cirrane.node.disk.ReadErrorInjector.Fault;
import coop.cirrane.node.disk.ReadErrorInjector.Result;
import coop.cirrane.node.storage.TestFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Crashes and read errors against every {@link LogType}. The tests know no file format: they damage
 * the pages that an append has changed, in any file of the log's directory.
 */
@EnabledOnOs(OS.LINUX)
class DurableLogTest {
  private static final int SYNCED_COUNT = 120;
  private static final String LOADED_PREFIX = "loaded records: ";

  @TempDir private static Path libraryDirectory;
  private static ReadErrorInjector injector;
  @TempDir private Path directory;

  /** The directory before and after the last synced append, and after one more. */
  private record History(DiskImage earlier, DiskImage synced, DiskImage next) {}

  @BeforeAll
  static void compileLibrary() throws Exception {
    injector = new ReadErrorInjector(libraryDirectory);
  }

  /** Runs in the second JVM. */
  public static void main(String[] arguments) throws Exception {
    try (OpenLog log = LogType.valueOf(arguments[0]).openLog(Path.of(arguments[1]))) {
      System.out.println(LOADED_PREFIX + log.getRecordCount());
      log.appendRecords(1);
    }
  }

  private History writeHistory(LogType type) throws Exception {
    try (OpenLog log = type.openLog(directory)) {
      while (log.getRecordCount() < SYNCED_COUNT - 5) {
        log.appendRecords(5);
      }
      DiskImage earlier = DiskImage.readDirectory(directory);
      log.appendRecords(5);
      DiskImage synced = DiskImage.readDirectory(directory);
      log.appendRecords(100);
      return new History(earlier, synced, DiskImage.readDirectory(directory));
    }
  }

  private int countRecords(LogType type) throws Exception {
    try (OpenLog log = type.openLog(directory)) {
      return log.getRecordCount();
    }
  }

  private Result runStart(LogType type, Page page, Fault fault) throws Exception {
    return injector.runMain(
        directory.resolve(page.fileName()),
        page.offset(),
        fault,
        DurableLogTest.class,
        type.name(),
        directory.toString());
  }

  private static int parseLoadedCount(Result result) {
    assertEquals(0, result.exitCode(), result.output());
    return Integer.parseInt(
        Splitter.on(LOADED_PREFIX).splitToList(result.output()).getLast().strip());
  }

  /** Returns the first and the last of {@code pages} in each file. */
  private static Set<Page> selectEndPages(List<Page> pages) {
    Set<Page> selected = new LinkedHashSet<>();
    for (List<Page> group :
        pages.stream().collect(Collectors.groupingBy(Page::fileName)).values()) {
      selected.addAll(List.of(group.getFirst(), group.getLast()));
    }
    return selected;
  }

  private static Stream<Arguments> combineWithTypes(Fault... faults) {
    return Arrays.stream(LogType.values())
        .flatMap(type -> Arrays.stream(faults).map(fault -> Arguments.of(type, fault)));
  }

  static Stream<Arguments> listSectorFaults() {
    return combineWithTypes(Fault.PAGE, Fault.FOLIO, Fault.FOLIO_ONCE);
  }

  static Stream<Arguments> listFolioFaults() {
    return combineWithTypes(Fault.FOLIO, Fault.FOLIO_ONCE, Fault.OUTAGE);
  }

  @ParameterizedTest
  @EnumSource
  void repeatedPowerLossesLoseNoSyncedRecord(LogType type) throws Exception {
    Random random = new Random(1);
    int syncedCount = 0;
    for (int round = 0; round < 60; round++) {
      DiskImage torn;
      try (OpenLog log = type.openLog(directory)) {
        assertTrue(log.getRecordCount() >= syncedCount, "round " + round);
        for (int count = random.nextInt(3); count > 0; count--) {
          log.appendRecords(1 + random.nextInt(3));
        }
        syncedCount = log.getRecordCount();
        DiskImage synced = DiskImage.readDirectory(directory);
        log.appendRecords(random.nextInt(4) == 0 ? 100 : 1);
        torn = DiskImage.readDirectory(directory).tearWrites(synced, random);
      }
      torn.replaceDirectory(directory);
    }
  }

  @ParameterizedTest
  @MethodSource("listSectorFaults")
  void aTornSectorThatFailsReadsStopsNoStart(LogType type, Fault fault) throws Exception {
    History history = writeHistory(type);
    List<Page> tornPages = history.next.listChangedPages(history.synced);
    for (Page page : selectEndPages(tornPages)) {
      history.next.replaceDirectory(directory);
      for (Page tornPage : tornPages) {
        TestFiles.scramblePage(directory.resolve(tornPage.fileName()), tornPage.offset());
      }
      int loadedCount = parseLoadedCount(runStart(type, page, fault));
      assertEquals(SYNCED_COUNT, loadedCount, page.toString());
      assertEquals(SYNCED_COUNT + 1, countRecords(type), page.toString());
    }
  }

  @Test
  void knownIssueTwoUnreadablePagesOfAnUnsyncedAppendStopTheStart() throws Exception {
    History history = writeHistory(LogType.JOURNAL);
    Page page = history.next.listChangedPages(history.synced).getFirst();
    history.next.replaceDirectory(directory);
    Result result = runStart(LogType.JOURNAL, page, new Fault(2, 2, Integer.MAX_VALUE));
    assertTrue(result.exitCode() != 0 && result.output().contains("cannot read"), result.output());
  }

  /** A start may stop, and the segments may leave records to peers and to the next start. */
  @ParameterizedTest
  @MethodSource("listFolioFaults")
  void aTransientErrorLosesNoSyncedRecord(LogType type, Fault fault) throws Exception {
    History history = writeHistory(type);
    Set<Page> pages = selectEndPages(history.synced.listChangedPages(history.earlier));
    pages.addAll(Lists.transform(List.copyOf(pages), page -> new Page(page.fileName(), 0)));
    for (Page page : pages) {
      history.synced.replaceDirectory(directory);
      Result result = runStart(type, page, fault);
      if (result.exitCode() != 0 && fault.equals(Fault.OUTAGE)) {
        assertTrue(
            result.output().contains("cannot read " + directory.resolve(page.fileName())),
            result.output());
      } else if (parseLoadedCount(result) != SYNCED_COUNT) {
        assertTrue(type == LogType.SEGMENTS && !fault.equals(Fault.FOLIO_ONCE), page.toString());
      }
      assertTrue(countRecords(type) >= SYNCED_COUNT, page.toString());
    }
  }

  /** The append has torn one file, and another file that could repair it is unreadable. */
  @ParameterizedTest
  @MethodSource("listFolioFaults")
  void anErrorInAnyFileAfterAPowerLossLosesNoSyncedRecord(LogType type, Fault fault)
      throws Exception {
    History history = writeHistory(type);
    List<Page> tornPages = history.next.listChangedPages(history.synced);
    for (String name : history.synced.files().keySet()) {
      history.next.replaceDirectory(directory);
      for (Page page : tornPages) {
        TestFiles.scramblePage(directory.resolve(page.fileName()), page.offset());
      }
      var _ = runStart(type, new Page(name, 0), fault);
      assertTrue(countRecords(type) >= SYNCED_COUNT, name);
    }
  }

  /** Zeros look like the unwritten end of a file, so nothing else may be needed to detect them. */
  @ParameterizedTest
  @EnumSource(names = "SEGMENTS", mode = EnumSource.Mode.EXCLUDE)
  void aZeroedPageOfTheLastAppendIsRepairedFromItsOwnFile(LogType type) throws Exception {
    History history = writeHistory(type);
    for (Page page : history.synced.listChangedPages(history.earlier)) {
      MoreFiles.deleteDirectoryContents(directory);
      byte[] content = history.synced.files().getOrDefault(page.fileName(), new byte[0]).clone();
      int endOffset = Math.min(content.length, page.offset() + PageReader.PAGE_BYTES);
      Arrays.fill(content, page.offset(), endOffset, (byte) 0);
      Files.write(directory.resolve(page.fileName()), content);
      assertEquals(SYNCED_COUNT, countRecords(type), page.toString());
    }
  }

  /** The older generation is dropped because the chunk that starts the new one repeats it. */
  @Test
  void chunksThatPrecedeANewGenerationSurviveAReadError() throws Exception {
    DiskImage before;
    DiskImage after;
    try (SignatureFiles files = new SignatureFiles(directory)) {
      before = DiskImage.readDirectory(directory);
      for (int number = 1; number <= 20; number++) {
        files.append(LogType.createBytes(number), false);
      }
      files.append(LogType.createBytes(21), true);
      after = DiskImage.readDirectory(directory);
    }
    for (Page page : selectEndPages(after.listChangedPages(before))) {
      after.replaceDirectory(directory);
      assertEquals(21, parseLoadedCount(runStart(LogType.CURRENT_CLAIMS, page, Fault.PAGE)));
    }
  }
}
