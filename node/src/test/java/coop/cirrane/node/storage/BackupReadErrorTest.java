package coop.cirrane.node.storage;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.node.audit.ArchiveWriter;
import coop.cirrane.node.disk.ReadErrorInjector;
import coop.cirrane.node.storage.segment.SegmentFile;
import coop.cirrane.node.storage.segment.SegmentLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledOnOs(OS.LINUX)
class BackupReadErrorTest {
  @TempDir private Path libraryDirectory;
  @TempDir private Path data;
  @TempDir private Path backup;

  /** Runs in the second JVM. */
  public static void main(String[] arguments) {
    try (ArchiveWriter writer =
        new ArchiveWriter(
            Path.of(arguments[0]), SampleLedger.createModelled().genesis().ledgerId())) {
      if (arguments.length > 1) {
        writer.copyFrom(Path.of(arguments[1]));
        System.out.println("copied up to block " + (writer.getNextHeight() - 1) + ".");
      }
    } catch (IOException e) {
      System.out.println("the backup failed: " + e.getMessage());
    }
  }

  /** The error ends during the search for the last head, or after it. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 6, 9, 12, 15, 20})
  void aTransientErrorInTheSourceDoesNotShortenTheBackup(int failureCount) throws Exception {
    SampleLedger sample = SampleLedger.createModelled();
    sample.openFilledStorage(data).close();
    Path file = TestFiles.listSegments(data).getLast();
    String output =
        new ReadErrorInjector(libraryDirectory)
            .runMain(
                file,
                Files.size(file) - 1,
                new ReadErrorInjector.Fault(1, 1, failureCount),
                BackupReadErrorTest.class,
                backup.toString(),
                data.toString())
            .output();
    assertTrue(
        output.contains("copied up to block " + sample.getHeight() + ".")
            || (failureCount > 1 && output.contains("the backup failed")),
        output);
  }

  /** A repair has written the second part of a file, and has failed to shorten the first. */
  @Test
  void copiesSegmentsThatOverlap() throws Exception {
    SampleLedger sample = SampleLedger.createModelled();
    try (LedgerStorage storage = sample.openFilledStorage(data)) {
      storage.sync();
      SegmentLog log = storage.getLog();
      log.replaceFile(3, requireNonNull(log.listFirstHeights().higher(3L)), log::read);
    }
    try (ArchiveWriter writer = new ArchiveWriter(backup, sample.genesis().ledgerId())) {
      writer.copyFrom(data);
      assertEquals(sample.getHeight() + 1, writer.getNextHeight());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anUnreadableStagedFileDoesNotShortenTheBackup(boolean hasError) throws Exception {
    SampleLedger sample = SampleLedger.createModelled();
    sample.openFilledStorage(data).close();
    try (ArchiveWriter writer = new ArchiveWriter(backup, sample.genesis().ledgerId())) {
      writer.copyFrom(data);
    }
    String name = SegmentFile.formatName(1);
    byte[] content = Files.readAllBytes(backup.resolve(name));

    String output =
        new ReadErrorInjector(libraryDirectory)
            .runMain(
                backup.resolve("staging.tmp").resolve(name),
                hasError ? content.length - 1 : Integer.MAX_VALUE,
                0,
                BackupReadErrorTest.class,
                backup.toString());
    assertArrayEquals(content, Files.readAllBytes(backup.resolve(name)));
    assertEquals(hasError, output.contains("the backup failed"), output);
  }
}
