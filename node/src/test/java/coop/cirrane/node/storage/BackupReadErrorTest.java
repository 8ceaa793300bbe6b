package coop.cirrane.node.storage;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import coop.cirrane.node.audit.ArchiveWriter;
import coop.cirrane.node.disk.ReadErrorInjector;
import coop.cirrane.node.storage.segment.SegmentFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
    try {
      new ArchiveWriter(Path.of(arguments[0]), SampleLedger.createModelled().genesis().ledgerId())
          .close();
    } catch (IOException e) {
      System.out.println("the backup failed: " + e.getMessage());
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
