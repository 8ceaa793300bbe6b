package coop.cirrane.node.runtime;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.epoch.UnsupportedRulesException;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.node.disk.DataDirectory;
import coop.cirrane.node.storage.SampleLedger;
import coop.cirrane.node.storage.TestFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

class StartupChecksTest {
  @Test
  void theLedgerIdFileAppearsOnlyAfterItsContentIsSynced(@TempDir Path root) throws IOException {
    SampleLedger sample = SampleLedger.createModelled();
    try (DataDirectory directory = DataDirectory.lock(root)) {
      Executable check =
          () -> StartupChecks.checkGenesis(directory, sample.genesis(), sample.scheme());
      Path temporaryFile = Files.createDirectory(root.resolve("ledger-id.tmp"));
      assertThrows(IOException.class, check);
      assertFalse(Files.exists(directory.getLedgerIdFile()));

      // A full disk or a power loss can leave an empty temporary file.
      Files.delete(temporaryFile);
      Files.createFile(temporaryFile);
      assertEquals(
          List.of(temporaryFile.toString(), root.toString()),
          TestFiles.recordSyncedPaths(root.resolve("events.jfr"), check).stream()
              .filter(path -> path.startsWith(root.toString()))
              .toList());
      assertEquals(
          sample.genesis().ledgerId().toHex(),
          Files.readAllLines(directory.getLedgerIdFile()).getFirst());
    }
  }

  @Test
  void aGenesisOfALaterRulesVersionIsRefused(@TempDir Path root) throws IOException {
    TestNetwork network =
        TestNetwork.createModelled(1, 1, 1, 1).withRulesVersion(RulesVersion.LATEST + 1);
    try (DataDirectory directory = DataDirectory.lock(root)) {
      assertThrows(
          UnsupportedRulesException.class,
          () -> StartupChecks.checkGenesis(directory, network.genesis(), network.scheme()));
      assertFalse(Files.exists(directory.getLedgerIdFile()));
    }
  }

  /** 0.3.0 would take the converted journal for a corrupt one, and would not see the other logs. */
  @Test
  void aStartReplacesTheDataFormatThatEarlierReleasesAccept(@TempDir Path root) throws IOException {
    SampleLedger sample = SampleLedger.createModelled();
    try (DataDirectory directory = DataDirectory.lock(root)) {
      Path file = directory.getLedgerIdFile();
      Files.write(
          file,
          List.of(
              sample.genesis().ledgerId().toHex(),
              "data format 2, which needs rules version 2 or later"));
      StartupChecks.checkGenesis(directory, sample.genesis(), sample.scheme());
      assertEquals(
          "data format 3, which needs release 0.4.0 or later", Files.readAllLines(file).getLast());
    }
  }
}
