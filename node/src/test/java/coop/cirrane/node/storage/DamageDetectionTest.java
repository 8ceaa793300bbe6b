package coop.cirrane.node.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;

import coop.cirrane.node.storage.StorageMessage.HoldingRequest;
import coop.cirrane.node.storage.StorageMessage.HoldingResponse;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Damage that no client's read has reached. */
class DamageDetectionTest {
  @TempDir private Path data;
  @TempDir private Path peerData;
  private final SampleLedger sample = SampleLedger.createModelled();

  @ParameterizedTest
  @CsvSource({"0, 5, false", "5, 0, false", "5, 5, false", "5, 0, true"})
  void repairsATruncatedActiveSegment(int lostCount, int laterCount, boolean isSealed)
      throws IOException {
    try (LedgerStorage storage =
            LedgerStorage.open(data, sample.genesis(), sample.scheme(), _ -> {});
        LedgerStorage peer = sample.openFilledStorage(peerData);
        StorageMaintenance maintenance =
            TestRepairs.createMaintenance(storage, sample.scheme(), peer)) {
      sample.copyTo(storage.getLedger(), sample.getHeight() - lostCount);
      storage.sync();
      Path file = TestFiles.listSegments(data).getLast();
      long length = Files.size(file);
      sample.copyTo(storage.getLedger(), sample.getHeight());
      storage.sync();
      TestFiles.truncateFile(file, length);
      for (int index = 0; index < laterCount; index++) {
        sample.chain().commitEmptyBlock();
      }
      sample.copyTo(storage.getLedger(), sample.getHeight());
      if (isSealed) {
        storage.getStore().sealSegments();
      }
      storage.sync();

      maintenance.repairReportedBlocks();
      assertEquals(lostCount, maintenance.getScrubber().getRepairedBlockCount());
      for (long height = 1; height <= sample.getHeight(); height++) {
        assertNotNull(storage.getLog().read(height), "block " + height);
      }
    }
  }

  @Test
  void aRestartRemembersADamagedBlockUntilItsRepair() throws IOException {
    HoldingRequest request = new HoldingRequest(sample.getHeight());
    try (LedgerStorage storage = sample.openFilledStorage(data)) {
      storage.sync();
      TestFiles.flipBit(TestFiles.listSegments(data).getFirst(), 40);
      assertNull(storage.getStore().getBlocks().readRecord(1));
      assertEquals(
          new HoldingResponse(0), new HistoryServer(storage, false).createResponse(request));
    }
    try (LedgerStorage storage = sample.openStorage(data);
        LedgerStorage peer = sample.openFilledStorage(peerData);
        StorageMaintenance maintenance =
            TestRepairs.createMaintenance(storage, sample.scheme(), peer)) {
      assertEquals(
          new HoldingResponse(0), new HistoryServer(storage, false).createResponse(request));
      maintenance.repairReportedBlocks();
    }
    try (LedgerStorage storage = sample.openStorage(data)) {
      assertEquals(
          new HoldingResponse(sample.getHeight()),
          new HistoryServer(storage, false).createResponse(request));
    }
  }
}
