package coop.cirrane.node.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.block.ReadPoint;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.InMemoryLedgerStore;
import coop.cirrane.ledger.LedgerStore;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.ledger.checkpoint.HistoryBackfill;
import coop.cirrane.ledger.engine.EngineChain;
import coop.cirrane.ledger.engine.HeaderLogStore;
import coop.cirrane.node.disk.StorageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pruning, compaction, repair and the backfill of a chain of rules version 4. */
class RecordHistoryTest {
  @TempDir private Path directory;

  private static RandomLedger createLedger(boolean isUpgraded, int blockCount) {
    return isUpgraded
        ? RandomLedger.createUpgraded(11, 20, blockCount)
        : RandomLedger.create(12, blockCount);
  }

  private static int countRows(LedgerStorage storage, char prefix) {
    List<byte[]> keys = new ArrayList<>();
    storage
        .getStore()
        .getIndex()
        .scanState(
            new byte[] {(byte) prefix},
            new byte[] {(byte) (prefix + 1)},
            (key, _) -> keys.add(key));
    return keys.size();
  }

  @ParameterizedTest(name = "isUpgraded={0}")
  @ValueSource(booleans = {false, true})
  void provesTheEntriesThatPruningKeeps(boolean isUpgraded) throws IOException {
    RandomLedger ledger = createLedger(isUpgraded, 300);
    ledger.getChain().advanceTime(100_000);
    ledger.addBlocks(80);
    Path data = directory.resolve("data");
    try (LedgerStorage peer = ledger.openFilledStorage(directory.resolve("peer"));
        LedgerStorage storage = ledger.openFilledStorage(data);
        StorageMaintenance maintenance =
            TestRepairs.createMaintenance(storage, ledger.getNetwork().scheme(), peer)) {
      maintenance.getPruner().pruneBefore(ledger.getChain().getTimeMs());
      assertTrue(storage.getArchive().getFirstHeldIndex() > 0);
      for (char prefix : new char[] {'G', 'Q', 'W'}) {
        assertTrue(countRows(storage, prefix) < countRows(peer, prefix), "rows " + prefix);
      }
      assertEquals(0, countRows(storage, 'K'));
      ledger.assertComplete(storage);
      assertThrows(HistoryUnavailableException.class, () -> storage.getLedger().getPageHistory(1));
    }
    try (LedgerStorage storage = ledger.openStorage(data)) {
      ledger.assertComplete(storage);
    }
  }

  @Test
  void knownIssuePruningKeepsTheHeaderLog() throws IOException {
    RandomLedger ledger = createLedger(false, 60);
    ledger.getChain().advanceTime(100_000);
    ledger.addBlocks(30);
    try (LedgerStorage peer = ledger.openFilledStorage(directory.resolve("peer"));
        LedgerStorage storage = ledger.openFilledStorage(directory.resolve("data"));
        StorageMaintenance maintenance =
            TestRepairs.createMaintenance(storage, ledger.getNetwork().scheme(), peer)) {
      maintenance.getPruner().pruneBefore(ledger.getChain().getTimeMs());
      assertTrue(storage.getStore().getManifest().pruned().height() > 2);
      assertEquals(
          peer.getStore().getHeaderLogNode(0, 0),
          new HeaderLogStore(storage.getStore()).getNode(0, 0));
    }
  }

  @ParameterizedTest(name = "isUpgraded={0}")
  @ValueSource(booleans = {false, true})
  void keepsTheEvidenceThroughRepairAndCompaction(boolean isUpgraded) throws IOException {
    RandomLedger ledger = createLedger(isUpgraded, 70);
    // Only a file of small blocks is worth compacting.
    IntStream.range(0, 20).forEach(_ -> ledger.getChain().commitEmptyBlock());
    ledger.addKeyConflict();
    IntStream.range(0, 30).forEach(_ -> ledger.getChain().commitEmptyBlock());
    Path data = directory.resolve("data");
    ledger.openFilledStorage(data).close();
    try (LedgerStorage peer = ledger.openFilledStorage(directory.resolve("peer"));
        LedgerStorage storage = ledger.openStorage(data);
        StorageMaintenance maintenance =
            TestRepairs.createMaintenance(storage, ledger.getNetwork().scheme(), peer)) {
      List<Path> files = TestFiles.listSegments(data);
      for (Path file : files.subList(0, files.size() - 1)) {
        Files.write(file, new byte[0]);
      }
      long height = 1;
      do {
        height = maintenance.getScrubber().scrubSegment(height);
      } while (height != 1);
      assertTrue(maintenance.getScrubber().getRepairedBlockCount() > 60);
      for (long firstHeight : storage.getLog().listFirstHeights()) {
        new SegmentCompactor(storage).compactSegment(firstHeight);
      }
    }
    try (LedgerStorage storage = ledger.openStorage(data)) {
      assertTrue(
          LongStream.rangeClosed(1, ledger.getHeight())
              .mapToObj(height -> storage.getStore().findArchivedBlock(height).orElseThrow())
              .anyMatch(block -> block.head().isEmpty() && !block.contradictions().isEmpty()));
      ledger.assertComplete(storage);
    }
  }

  @ParameterizedTest(name = "isUpgraded={0}")
  @ValueSource(booleans = {false, true})
  void refusesWhatAGapCouldChangeAndProvesAllAfterTheBackfill(boolean isUpgraded) throws Exception {
    RandomLedger ledger = createLedger(isUpgraded, 90);
    InMemoryLedgerStore source = ledger.getChain().store();
    try (LedgerStorage storage = ledger.openStorage(directory)) {
      SampleLedger.importCheckpoint(source, storage);
      ledger.addBlocks(30);
      ledger.copyBlocks(storage.getLedger(), ledger.getHeight());
      backfill(source, storage, 40);
      LedgerArchive archive = storage.getArchive();
      Entry beforeGap =
          source.listEntries().stream()
              .filter(
                  entry ->
                      entry.content() instanceof Entry.Decision decision
                          && decision.count().isPresent()
                          && decision.outcome() == Outcome.PASSED
                          && ledger.getProposal(decision.proposalId()).proposal().deadlineMs()
                              > ledger.getChain().getHeader(41).timestampMs())
              .findFirst()
              .orElseThrow();
      assertTrue(archive.readEntryDetails(beforeGap.index(), 1).getFirst().proposal().isPresent());
      long number = ((Entry.Decision) beforeGap.content()).count().orElseThrow().proposalNumber();
      assertThrows(
          HistoryUnavailableException.class, () -> storage.getLedger().getPageHistory(number));
    }
    try (LedgerStorage storage = ledger.openStorage(directory)) {
      backfill(source, storage, Long.MAX_VALUE);
      assertEquals(0, storage.getArchive().getFirstHeldIndex());
      ledger.assertComplete(storage);
    }
  }

  @ParameterizedTest(name = "isAfterBoundary={0}")
  @ValueSource(booleans = {false, true})
  void neverOmitsTheLateBallotOfADamagedBlock(boolean isAfterBoundary) throws IOException {
    EngineChain chain = EngineChain.createFenced(10, 10, 10, 10, 10);
    SignedProposal proposal =
        isAfterBoundary
            ? chain.createProposal(ProposalType.WEIGHT_CHANGE, TestNetwork.getNodeId(1), "11")
            : chain.createPlainProposal(60_000);
    long number = chain.openProposals(proposal);
    chain.vote(number, "y", 0, 1, 2, 3);
    assertEquals(isAfterBoundary, chain.commitEmptyBlock().block().header().closesEpoch());
    RandomLedger ledger = RandomLedger.wrapChain(chain);
    List<Entry> decisions = chain.store().listEntries().subList(0, 1);
    try (LedgerStorage storage = ledger.openFilledStorage(directory)) {
      storage.getStore().sealSegments();
      chain.vote(number, "n", 4);
      // The state needs the block until the page has left it.
      chain.advanceTime(proposal.proposal().deadlineMs() - chain.getTimeMs() + 20_000);
      chain.commitEmptyBlock();
      chain.commitEmptyBlock();
      ledger.copyBlocks(storage.getLedger(), ledger.getHeight());
      assertEquals(Choice.NO, storage.getArchive().readRecordedChoices(0).get(4));
    }
    TestFiles.flipBit(TestFiles.listSegments(directory).getLast(), 40);
    try (LedgerStorage storage = ledger.openStorage(directory)) {
      LedgerArchive archive = storage.getArchive();
      Head head = archive.findLatestHead().orElseThrow();
      ReadPoint point = archive.getTallies().getReadPoint(ledger.getHeight());
      List<Executable> reads =
          List.of(
              () -> archive.getTallies().createFinalTally(decisions.getFirst(), point, 0),
              () -> archive.readBallots(decisions),
              () -> archive.readRecordedChoices(0),
              () -> archive.getProofs().createReceipt(0, head, 0, true));
      reads.forEach(read -> assertThrows(HistoryUnavailableException.class, read));
    }
  }

  @Test
  void opensBeforeADamagedBlockThatHoldsTheBallotsOfAHotPage() throws IOException {
    RandomLedger ledger = createLedger(false, 30);
    long damagedHeight = ledger.getHeight() + 1;
    try (LedgerStorage storage = ledger.openFilledStorage(directory)) {
      storage.getStore().sealSegments();
      ledger.getChain().commitEmptyBlock();
      ledger.getChain().commitEmptyBlock();
      ledger.copyBlocks(storage.getLedger(), ledger.getHeight());
    }
    TestFiles.flipBit(TestFiles.listSegments(directory).getLast(), 40);
    try (LedgerStorage storage = ledger.openStorage(directory)) {
      assertEquals(damagedHeight - 1, storage.getLedger().getFinalizedState().height());
      ledger.copyBlocks(storage.getLedger(), ledger.getHeight());
      ledger.assertComplete(storage);
    }
  }

  @Test
  void stopsIfTheRunningStateNeedsADamagedBlockAndRefetchesItAfterARestart() throws IOException {
    RandomLedger ledger = createLedger(false, 30);
    ledger.openFilledStorage(directory).close();
    // Block 1 holds only fences, so a start does not read it.
    TestFiles.flipBit(TestFiles.listSegments(directory).getFirst(), 40);
    try (LedgerStorage storage = ledger.openStorage(directory)) {
      String message =
          assertThrows(StorageException.class, () -> storage.getStore().findBlock(1)).getMessage();
      assertTrue(message.startsWith("block 1 "), message);
      assertThrows(StorageException.class, storage::sync);
    }
    try (LedgerStorage storage = ledger.openFilledStorage(directory)) {
      assertTrue(storage.getStore().findBlock(1).isPresent());
      ledger.assertComplete(storage);
    }
  }

  private static void backfill(LedgerStore source, LedgerStorage storage, long lastHeight) {
    backfill(
        source,
        HistoryBackfill.open(storage.getLedger(), storage.getStore()::backfill).orElseThrow(),
        lastHeight);
  }

  static void backfill(LedgerStore source, HistoryBackfill backfill, long lastHeight) {
    while (!backfill.isComplete() && backfill.getHeight() < lastHeight) {
      while (backfill.countMissingHeaders() > 0) {
        Block block = source.findBlock(backfill.getNextHeaderHeight()).orElseThrow();
        assertTrue(backfill.applyHeaders(List.of(block.header())));
      }
      assertTrue(
          backfill.applySegment(source.readChain(backfill.getHeight() + 1, 0, 1).orElseThrow()));
    }
  }
}
