package coop.cirrane.node.storage;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.block.ChainSegment;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.node.storage.segment.SegmentContents;
import coop.cirrane.node.storage.segment.SegmentFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Both nodes have damaged blocks, and each block has an intact copy. */
class ScatteredDamageTest {
  @TempDir private Path firstData;
  @TempDir private Path secondData;
  private final SampleLedger sample = SampleLedger.createModelled();

  @BeforeEach
  void addBatches() {
    sample.addRandomBatches(new Random(1), 70, 1);
  }

  /** A peer proves a block with the earlier blocks of the same group of 32 entries. */
  @Test
  void repairsInterleavedDamage() throws IOException {
    fillOneSegment(firstData);
    fillOneSegment(secondData);
    List<Long> heights;
    try (LedgerStorage storage = sample.openStorage(firstData)) {
      long firstIndex = (sample.chain().getState().ledgerSize() / 32 - 1) * 32;
      heights =
          LongStream.range(firstIndex, firstIndex + 4)
              .map(index -> new EntryReader(storage.getStore()).getBlockOfEntry(index).height())
              .boxed()
              .toList();
    }
    for (int index = 0; index < heights.size(); index++) {
      damageBlock(index % 2 == 0 ? firstData : secondData, heights.get(index));
    }
    try (LedgerStorage first = sample.openStorage(firstData);
        LedgerStorage second = sample.openStorage(secondData)) {
      long repairedCount = 0;
      for (int round = 0; round < 2; round++) {
        repairedCount += repairBlocks(first, second) + repairBlocks(second, first);
      }
      assertEquals(4, repairedCount);
      sample.assertComplete(first);
      sample.assertComplete(second);
    }
  }

  @Test
  void aRunningNodeReadsItsOrphanedBlocks() throws IOException {
    sample.openFilledStorage(firstData).close();
    try (LedgerStorage storage = rebuildWithDamage(firstData, 20)) {
      assertEquals(Optional.empty(), storage.getLedger().readOrphanedChain(20, 0));
      assertArrayEquals(
          sample.chain().ledger().readChain(40, 0).orElseThrow().encode(),
          storage.getLedger().readOrphanedChain(40, 0).orElseThrow().encode());
    }
  }

  /** Without a head at block 40, the second node can supply no chain that contains it. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void fetchesABlockThatDamageSeparatesFromItsHead(boolean hasHead) throws Exception {
    try (LedgerStorage storage = sample.openStorage(firstData)) {
      Ledger ledger = storage.getLedger();
      sample.copyTo(ledger, 39);
      ChainSegment segment = sample.chain().ledger().readChain(40, 0).orElseThrow();
      ledger.commit(
          ledger.execute(ledger.getFinalizedState(), segment.blocks().getFirst()),
          hasHead ? Optional.of(segment.head()) : Optional.empty());
      sample.copyTo(ledger, sample.getHeight());
    }
    TestFiles.copyDirectory(firstData, secondData);
    try (LedgerStorage first = rebuildWithDamage(firstData, 40);
        LedgerStorage second = rebuildWithDamage(secondData, 41)) {
      assertEquals(Optional.empty(), first.getLedger().readOrphanedChain(40, 0));
      assertEquals(40, second.getLedger().getFinalizedState().height());
      assertEquals(hasHead, second.getLedger().readChain(40, 0).isPresent());

      fetchOrphanGap(first, second);
      ChainSegment segment = first.getLedger().readOrphanedChain(40, 0).orElseThrow();
      assertEquals(
          sample.chain().ledger().readChain(40, 0).orElseThrow().blocks().getFirst().hash(),
          segment.blocks().getFirst().hash());
      assertTrue(segment.verify(sample.scheme(), first.getLedger().getFinalizedState().epoch()));

      // Only an orphan of the first node holds block 41.
      fetchOrphanGap(second, first);
      assertTrue(second.getLedger().readOrphanedChain(41, 0).isPresent());
    }
  }

  @Test
  void refusesAMissingBlockOfAnotherChain() throws IOException {
    SampleLedger other = SampleLedger.createModelled();
    other.addRandomBatches(new Random(2), 70, 3);
    sample.openFilledStorage(firstData).close();
    try (LedgerStorage first = rebuildWithDamage(firstData, 60);
        LedgerStorage second = other.openFilledStorage(secondData)) {
      fetchOrphanGap(first, second);
      assertEquals(Optional.empty(), first.getLedger().readOrphanedChain(60, 0));
    }
  }

  private void fetchOrphanGap(LedgerStorage storage, LedgerStorage peer) throws IOException {
    try (StorageMaintenance maintenance =
        TestRepairs.createMaintenance(storage, sample.scheme(), peer)) {
      maintenance.repairReportedBlocks();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 20, 21, 22, 23})
  void aStartExecutesTheBlocksAfterAFilledHole(long damagedHeight) throws IOException {
    sample.openFilledStorage(firstData).close();
    try (LedgerStorage storage = rebuildWithDamage(firstData, damagedHeight)) {
      sample.copyTo(storage.getLedger(), damagedHeight);
    }
    sample.openStorage(firstData).close();
    try (var orphans = Files.newDirectoryStream(firstData.resolve("segments"), "*.orphan")) {
      for (Path orphan : orphans) {
        Files.delete(orphan);
      }
    }
    try (LedgerStorage storage = sample.openStorage(firstData)) {
      sample.assertComplete(storage);
    }
  }

  @Test
  void aSecondHoleInAFileDestroysNoIntactBlock() throws IOException {
    fillOneSegment(firstData);
    rebuildWithDamage(firstData, 20).close();
    try (LedgerStorage storage = rebuildWithDamage(firstData, 10)) {
      sample.copyTo(storage.getLedger(), 20);
    }
    try (SegmentContents contents =
        new SegmentContents(
            firstData.resolve("segments").resolve(SegmentFile.formatName(1) + ".orphan"), 1)) {
      assertEquals(sample.getHeight(), contents.getCount());
    }
    try (LedgerStorage storage = sample.openStorage(firstData)) {
      sample.assertComplete(storage);
    }
  }

  @Test
  void ignoresTheOrphansOfAnotherChain() throws IOException {
    SampleLedger other = SampleLedger.createModelled();
    other.addRandomBatches(new Random(2), 5, 3);
    sample.openFilledStorage(firstData).close();
    rebuildWithDamage(firstData, 1).close();
    other.openFilledStorage(firstData).close();
    try (LedgerStorage storage = other.openStorage(firstData)) {
      other.assertComplete(storage);
      assertEquals(Optional.empty(), storage.getLedger().readChain(other.getHeight() + 1, 0));
    }
  }

  private void fillOneSegment(Path data) throws IOException {
    try (LedgerStorage storage =
        LedgerStorage.open(data, sample.genesis(), sample.scheme(), _ -> {})) {
      sample.copyTo(storage.getLedger(), sample.getHeight());
    }
  }

  private LedgerStorage rebuildWithDamage(Path data, long height) throws IOException {
    damageBlock(data, height);
    LedgerStorage.deleteDirectory(data.resolve(LedgerStorage.INDEX_DIRECTORY));
    return sample.openStorage(data);
  }

  private long repairBlocks(LedgerStorage storage, LedgerStorage peer) throws IOException {
    try (StorageMaintenance maintenance =
        TestRepairs.createMaintenance(storage, sample.scheme(), peer)) {
      maintenance.getScrubber().scrubSegment(1);
      return maintenance.getScrubber().getRepairedBlockCount();
    }
  }

  private static void damageBlock(Path data, long height) throws IOException {
    var entry =
        requireNonNull(
            SegmentFile.listFiles(data.resolve(LedgerStorage.SEGMENTS_DIRECTORY))
                .floorEntry(height));
    try (SegmentFile file = new SegmentFile(entry.getValue(), entry.getKey())) {
      TestFiles.flipBit(
          entry.getValue(), file.scan().offsets()[(int) (height - entry.getKey())] + 40L);
    }
  }
}
