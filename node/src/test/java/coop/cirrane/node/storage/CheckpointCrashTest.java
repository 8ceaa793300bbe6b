package coop.cirrane.node.storage;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.ledger.InMemoryLedgerStore;
import coop.cirrane.ledger.LedgerStore;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.ledger.checkpoint.HistoryBackfill;
import coop.cirrane.ledger.table.StateChange;
import coop.cirrane.node.disk.StorageException;
import coop.cirrane.node.storage.segment.SegmentFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sequences of checkpoints, backfills, prunes and crashes. */
class CheckpointCrashTest {
  private static final byte[] NAMESPACES_KEY = {0};

  @TempDir private Path directory;

  private static final class Crash extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private static RandomLedger createLedger(long seed, boolean isUpgraded) {
    return isUpgraded ? RandomLedger.createUpgraded(seed, 20, 15) : RandomLedger.create(seed, 15);
  }

  private static void importCheckpoint(RandomLedger ledger, LedgerStorage storage)
      throws Exception {
    SampleLedger.importCheckpoint(ledger.getChain().store(), storage);
  }

  /** Throws {@link Crash} right after it has stored the block at {@code crashHeight}. */
  private static void runBackfill(RandomLedger ledger, LedgerStorage storage, long crashHeight) {
    LedgerStore source = ledger.getChain().store();
    HistoryBackfill.open(
            storage.getLedger(),
            (block, head) -> {
              storage.getStore().backfill(block, head);
              if (block.state().height() == crashHeight) {
                throw new Crash();
              }
            })
        .ifPresent(backfill -> RecordHistoryTest.backfill(source, backfill, Long.MAX_VALUE));
  }

  /** Leaves a node that has crashed after the last block of a backfill, and is behind again. */
  private void crashAtTheEndOfABackfill(RandomLedger ledger) throws Exception {
    try (LedgerStorage storage = ledger.openStorage(directory)) {
      importCheckpoint(ledger, storage);
      long endHeight = ledger.getHeight();
      ledger.addBlocks(10);
      ledger.copyBlocks(storage.getLedger(), ledger.getHeight());
      assertThrows(Crash.class, () -> runBackfill(ledger, storage, endHeight));
    }
    ledger.addBlocks(10);
  }

  @ParameterizedTest(name = "isUpgraded={0}")
  @ValueSource(booleans = {false, true})
  void aCheckpointEndsTheBackfillThatACrashLeftComplete(boolean isUpgraded) throws Exception {
    RandomLedger ledger = createLedger(1, isUpgraded);
    crashAtTheEndOfABackfill(ledger);
    try (LedgerStorage storage = ledger.openStorage(directory)) {
      importCheckpoint(ledger, storage);
      assertEquals(
          storage.getStore().getContiguousHeight(),
          HistoryBackfill.open(storage.getLedger(), (_, _) -> {}).orElseThrow().getHeight());
      runBackfill(ledger, storage, -1);
      ledger.assertComplete(storage);
    }
  }

  @ParameterizedTest(name = "isUpgraded={0}")
  @ValueSource(booleans = {false, true})
  void backfillsFromAStateBelowTheGap(boolean isUpgraded) throws Exception {
    RandomLedger ledger = createLedger(2, isUpgraded);
    crashAtTheEndOfABackfill(ledger);
    long contiguousHeight;
    try (LedgerStorage storage = ledger.openStorage(directory)) {
      // With a later end height, the import keeps the obsolete state, as an earlier release did.
      byte[] row = requireNonNull(storage.getStore().getState(NAMESPACES_KEY)).clone();
      ByteBuffer.wrap(row).putLong(2, ledger.getHeight());
      storage.getStore().writeState(List.of(new StateChange.Put(NAMESPACES_KEY, row)));
      importCheckpoint(ledger, storage);
      contiguousHeight = storage.getStore().getContiguousHeight();
      assertThrows(Crash.class, () -> runBackfill(ledger, storage, contiguousHeight - 5));
    }
    try (LedgerStorage storage = ledger.openStorage(directory)) {
      runBackfill(ledger, storage, -1);
      assertEquals(0, storage.getArchive().getFirstHeldIndex());
      ledger.assertComplete(storage);
    }
  }

  @Test
  void aReaderDoesNotCountOnEntriesThatWereBackfilledDuringItsLookup() throws Exception {
    RandomLedger ledger = RandomLedger.create(3, 30);
    try (LedgerStorage storage = ledger.openStorage(directory)) {
      importCheckpoint(ledger, storage);
      long ledgerSize = storage.getArchive().getLedgerSize();
      assertTrue(ledgerSize > 0);
      EntryReader reader = new EntryReader(storage.getStore());
      runBackfill(ledger, storage, -1);
      assertThrows(HistoryUnavailableException.class, () -> reader.checkHeld(0, ledgerSize));
      new EntryReader(storage.getStore()).checkHeld(0, ledgerSize);
    }
  }

  @Test
  void keepsAnOrphanWhoseBlockHasUnnoticedDamageAtThePeers() throws Exception {
    RandomLedger ledger = RandomLedger.create(4, 60);
    Path data = directory.resolve("data");
    Path peerData = directory.resolve("peer");
    InMemoryLedgerStore checkpointSource = ledger.getChain().store().copy();
    ledger.addBlocks(30);
    ledger.openFilledStorage(data).close();
    ledger.openFilledStorage(peerData).close();
    long secondHeight = SegmentFile.listFiles(data.resolve("segments")).higherKey(1L);
    Files.delete(TestFiles.listSegments(data).getFirst());
    LedgerStorage.deleteDirectory(data.resolve(LedgerStorage.INDEX_DIRECTORY));
    try (LedgerStorage storage = ledger.openStorage(data);
        LedgerStorage peer = ledger.openStorage(peerData);
        StorageMaintenance maintenance =
            TestRepairs.createMaintenance(storage, ledger.getNetwork().scheme(), peer)) {
      SampleLedger.importCheckpoint(checkpointSource, storage);
      Path peerFile = TestFiles.listSegments(peerData).get(1);
      TestFiles.flipBit(peerFile, Files.size(peerFile) / 2);

      maintenance.freeSpaceForBackfill(0);

      assertTrue(storage.getStore().findOrphanedBlock(secondHeight).isPresent());
    }
  }

  @Test
  void deletesOnlyTheOrphansWhoseBlocksPeersConfirm() throws Exception {
    RandomLedger ledger = RandomLedger.create(4, 60);
    Path data = directory.resolve("data");
    InMemoryLedgerStore checkpointSource = ledger.getChain().store().copy();
    long checkpointHeight = ledger.getHeight();
    ledger.addBlocks(30);
    ledger.openFilledStorage(data).close();
    long secondHeight = SegmentFile.listFiles(data.resolve("segments")).higherKey(1L);
    long endHeight = SegmentFile.listFiles(data.resolve("segments")).higherKey(secondHeight) - 1;
    Files.delete(TestFiles.listSegments(data).getFirst());
    LedgerStorage.deleteDirectory(data.resolve(LedgerStorage.INDEX_DIRECTORY));
    try (LedgerStorage storage = ledger.openStorage(data);
        LedgerStorage peer = ledger.openStorage(directory.resolve("peer"));
        StorageMaintenance maintenance =
            TestRepairs.createMaintenance(storage, ledger.getNetwork().scheme(), peer)) {
      SampleLedger.importCheckpoint(checkpointSource, storage);
      for (long peerHeight : List.of(endHeight - 1, ledger.getHeight())) {
        ledger.copyBlocks(peer.getLedger(), peerHeight);
        maintenance.freeSpaceForBackfill(0);
        assertEquals(
            peerHeight < endHeight, storage.getStore().findOrphanedBlock(secondHeight).isPresent());
        assertTrue(storage.getStore().findOrphanedBlock(checkpointHeight + 1).isPresent());
      }
    }
  }

  @Test
  void deletesAConfirmedOrphanBeforePeersHaveCheckedTheLaterOnes() throws Exception {
    RandomLedger ledger = RandomLedger.create(4, 120);
    Path data = directory.resolve("data");
    ledger.openFilledStorage(data).close();
    List<Long> firstHeights = List.copyOf(SegmentFile.listFiles(data.resolve("segments")).keySet());
    Files.delete(TestFiles.listSegments(data).getFirst());
    LedgerStorage.deleteDirectory(data.resolve(LedgerStorage.INDEX_DIRECTORY));
    try (LedgerStorage storage = ledger.openStorage(data);
        LedgerStorage peer = ledger.openStorage(directory.resolve("peer"));
        StorageMaintenance maintenance =
            TestRepairs.createMaintenance(storage, ledger.getNetwork().scheme(), peer)) {
      importCheckpoint(ledger, storage);
      ledger.copyBlocks(peer.getLedger(), firstHeights.get(2));
      maintenance.freeSpaceForBackfill(0);
      assertTrue(storage.getStore().findOrphanedBlock(firstHeights.get(1)).isEmpty());
      assertTrue(storage.getStore().findOrphanedBlock(firstHeights.get(2)).isPresent());
    }
  }

  @Test
  void knownIssueNoBlockAfterAPausedBackfillIsPruned() throws Exception {
    RandomLedger ledger = RandomLedger.create(5, 15);
    try (LedgerStorage storage = ledger.openStorage(directory.resolve("data"))) {
      importCheckpoint(ledger, storage);
      long checkpointHeight = ledger.getHeight();
      assertThrows(Crash.class, () -> runBackfill(ledger, storage, 1));
      for (int round = 0; round < 2; round++) {
        ledger.addBlocks(30);
        ledger.getChain().advanceTime(100_000);
      }
      ledger.addBlocks(30);
      ledger.copyBlocks(storage.getLedger(), ledger.getHeight());
      pruneHistory(ledger, storage);
      assertEquals(0, storage.getStore().getManifest().pruned().height());

      runBackfill(ledger, storage, -1);
      // The next block tells the pruner which blocks the active state needs.
      ledger.addBlocks(1);
      ledger.copyBlocks(storage.getLedger(), ledger.getHeight());
      pruneHistory(ledger, storage);
      assertTrue(storage.getStore().getManifest().pruned().height() > checkpointHeight);
    }
  }

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("cirrane.seedCount", 3));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void endsCompleteAfterRandomCrashes(long seed) throws Exception {
    Random random = new Random(seed);
    RandomLedger ledger = createLedger(seed, seed % 2 == 0);
    for (int start = 0; start < 8; start++) {
      try (LedgerStorage storage = ledger.openStorage(directory.resolve("data"))) {
        runRandomSteps(ledger, storage, random);
        // The index loses its buffered rows.
        var _ = storage.getDatabase().recordFailure(new StorageException("crash"));
      }
    }
    try (LedgerStorage storage = ledger.openFilledStorage(directory.resolve("data"))) {
      runBackfill(ledger, storage, -1);
      assertEquals(ledger.getHeight(), storage.getStore().getContiguousHeight());
      ledger.assertComplete(storage);
    }
  }

  private void runRandomSteps(RandomLedger ledger, LedgerStorage storage, Random random)
      throws Exception {
    ledger.getChain().advanceTime(random.nextInt(30_000));
    ledger.addBlocks(1 + random.nextInt(15));
    if (random.nextBoolean()) {
      importCheckpoint(ledger, storage);
      ledger.addBlocks(random.nextInt(5));
    }
    ledger.copyBlocks(storage.getLedger(), ledger.getHeight() - random.nextInt(3));
    long endHeight = storage.getStore().getManifest().getLastMissing().height();
    try {
      runBackfill(ledger, storage, endHeight + 1 - random.nextInt(random.nextBoolean() ? 2 : 20));
    } catch (Crash _) {
      // The next start resumes.
    }
    if (random.nextInt(3) == 0) {
      pruneHistory(ledger, storage);
    }
    if (random.nextBoolean()) {
      storage.getDatabase().flush(false);
    }
  }

  private void pruneHistory(RandomLedger ledger, LedgerStorage storage) throws IOException {
    try (LedgerStorage peer = ledger.openFilledStorage(directory.resolve("peer"));
        StorageMaintenance maintenance =
            TestRepairs.createMaintenance(storage, ledger.getNetwork().scheme(), peer)) {
      maintenance.getPruner().pruneBefore(ledger.getChain().getTimeMs());
    }
  }
}
