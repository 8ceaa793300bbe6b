package coop.cirrane.node.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.node.disk.ReadErrorInjector;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A second JVM starts and scrubs a store while one page of its only segment fails with EIO. */
@EnabledOnOs(OS.LINUX)
class SegmentReadErrorTest {
  private static final String COMPLETE_MESSAGE = "all blocks are readable";

  @TempDir private static Path libraryDirectory;
  private static ReadErrorInjector injector;
  @TempDir private Path directory;
  private final SampleLedger sample = createSample();

  enum StopType {
    CLEAN,
    /** The page copies remain, and the last page is torn. */
    POWER_LOSS,
    LOST_INDEX
  }

  enum FailingPage {
    NONE,
    MIDDLE,
    LAST
  }

  @BeforeAll
  static void compileLibrary() throws Exception {
    injector = new ReadErrorInjector(libraryDirectory);
  }

  /** The last state needs no earlier block. */
  private static SampleLedger createSample() {
    SampleLedger sample = SampleLedger.createModelled();
    sample.addRandomBatches(new Random(1), 10, 1);
    sample.chain().advanceTime(20_000);
    sample.chain().commitEmptyBlock();
    return sample;
  }

  /** Runs in the second JVM. */
  public static void main(String[] arguments) throws IOException {
    SampleLedger sample = createSample();
    try (LedgerStorage storage = openScrubbedStorage(sample, Path.of(arguments[0]))) {
      if (LongStream.rangeClosed(1, sample.getHeight())
          .allMatch(height -> storage.getStore().getBlocks().readRecord(height) != null)) {
        System.out.println(COMPLETE_MESSAGE);
      }
    }
  }

  private static LedgerStorage openStorage(SampleLedger sample, Path directory) throws IOException {
    return LedgerStorage.open(
        directory.resolve("data"), sample.genesis(), sample.scheme(), _ -> {});
  }

  private static LedgerStorage openScrubbedStorage(SampleLedger sample, Path directory)
      throws IOException {
    LedgerStorage storage = openStorage(sample, directory);
    try (LedgerStorage peer = sample.openStorage(directory.resolve("peer"));
        StorageMaintenance maintenance =
            TestRepairs.createMaintenance(storage, sample.scheme(), peer)) {
      maintenance.getScrubber().scrubSegment(1);
    }
    return storage;
  }

  /** Returns whether the second JVM ended with all blocks. */
  private boolean runWithReadError(StopType stopType, FailingPage page) throws Exception {
    Path data = directory.resolve("data");
    Path segments = data.resolve(LedgerStorage.SEGMENTS_DIRECTORY);
    try (LedgerStorage storage = openStorage(sample, directory)) {
      sample.copyTo(storage.getLedger(), sample.getHeight());
      storage.sync();
      TestFiles.copyDirectory(segments, directory.resolve("image"));
    }
    Path file = TestFiles.listSegments(data).getLast();
    long length = Files.size(file);
    switch (stopType) {
      case CLEAN -> {}
      case POWER_LOSS -> {
        TestFiles.copyDirectory(directory.resolve("image"), segments);
        TestFiles.scramblePage(file, length);
      }
      case LOST_INDEX -> LedgerStorage.deleteDirectory(data.resolve(LedgerStorage.INDEX_DIRECTORY));
    }
    long offset =
        switch (page) {
          case NONE -> Integer.MAX_VALUE;
          case MIDDLE -> length / 2;
          case LAST -> length - 1;
        };
    return injector
        .runMain(file, offset, 0, SegmentReadErrorTest.class, directory.toString())
        .contains(COMPLETE_MESSAGE);
  }

  @ParameterizedTest
  @CsvSource({
    "CLEAN, NONE",
    "CLEAN, MIDDLE",
    "CLEAN, LAST",
    "POWER_LOSS, NONE",
    "POWER_LOSS, MIDDLE",
    "LOST_INDEX, NONE",
    "LOST_INDEX, MIDDLE",
    "LOST_INDEX, LAST"
  })
  void aTransientErrorLosesNoBlockThatPeersLack(StopType stopType, FailingPage page)
      throws Exception {
    assertEquals(page == FailingPage.NONE, runWithReadError(stopType, page));

    try (LedgerStorage storage = openScrubbedStorage(sample, directory)) {
      for (long height = 1; height <= sample.getHeight(); height++) {
        assertNotNull(storage.getLog().read(height), "block " + height);
      }
      sample.assertComplete(storage);
    }
  }

  @ParameterizedTest
  @CsvSource({"CLEAN, MIDDLE", "CLEAN, LAST", "POWER_LOSS, MIDDLE"})
  void aPeerRepairsAPermanentError(StopType stopType, FailingPage page) throws Exception {
    sample.openFilledStorage(directory.resolve("peer")).close();
    assertTrue(runWithReadError(stopType, page));
  }
}
