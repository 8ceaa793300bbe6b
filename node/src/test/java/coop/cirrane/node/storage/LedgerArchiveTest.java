package coop.cirrane.node.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.ChainSegment;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.CodecAssertions;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.merkle.MerkleProofs;
import coop.cirrane.core.receipt.Receipt;
import coop.cirrane.core.receipt.ReceiptBundle;
import coop.cirrane.core.receipt.ReceiptVerifier;
import coop.cirrane.core.receipt.VerificationException;
import coop.cirrane.core.receipt.VerifiedReceipt;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.TestChain;
import coop.cirrane.ledger.archive.ArchivedBlock;
import coop.cirrane.ledger.archive.EntryDetails;
import coop.cirrane.ledger.archive.EntryFilter;
import coop.cirrane.ledger.archive.EntryPage;
import coop.cirrane.ledger.archive.LedgerArchive;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LedgerArchiveTest {
  @TempDir private Path directory;
  private final SampleLedger sample = SampleLedger.createModelled();

  @Test
  void servesEveryReceiptFromMemoryAndFromDisk() throws IOException {
    sample.addRandomBatches(new Random(1), 20, 30);
    try (LedgerStorage storage = sample.openFilledStorage(directory)) {
      sample.assertComplete(storage);
    }
    try (LedgerStorage storage = sample.openStorage(directory)) {
      sample.assertComplete(storage);
      assertEquals(OptionalLong.empty(), storage.getArchive().findDecisionIndex(Digest.ZERO));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void bundleHoldsTheSameReceiptsAsSingleRequests(long seed) throws IOException {
    Random random = new Random(seed);
    try (LedgerStorage storage = sample.openFilledStorage(directory)) {
      LedgerArchive archive = storage.getArchive();
      Head head = archive.findLatestHead().orElseThrow();
      List<Long> indexes =
          archive.readEntries(0, 100).stream()
              .filter(entry -> entry.content() instanceof Entry.Decision && random.nextInt(4) > 0)
              .map(Entry::index)
              .toList();
      ReceiptBundle bundle = archive.createBundle(indexes, head, 0);
      CodecAssertions.assertRoundTrip(bundle, ReceiptBundle::read, random);
      CodecAssertions.assertMutationsAreRejectedOrCanonical(
          bundle, ReceiptBundle::read, random, 500);
      List<VerifiedReceipt> receipts =
          new ReceiptVerifier(sample.scheme(), sample.genesis()).verify(bundle);
      assertEquals(indexes.size(), receipts.size());
      receipts.forEach(
          receipt ->
              assertEquals(
                  archive.createReceipt(receipt.entry().index(), head, 0), receipt.toReceipt()));

      ArchivedBlock archived =
          storage
              .getStore()
              .findArchivedBlock(1 + random.nextLong(sample.getHeight()))
              .orElseThrow();
      CodecAssertions.assertRoundTrip(archived, ArchivedBlock::read, random);
      CodecAssertions.assertMutationsAreRejectedOrCanonical(
          archived, ArchivedBlock::read, random, 2_000);
      for (StorageMessage.Body body :
          List.of(
              new StorageMessage.BlocksRequest(5, 2),
              new StorageMessage.HoldingResponse(7),
              new StorageMessage.BlocksResponse(
                  List.of(new StorageMessage.ProvedBlock(archived, List.of(Digest.ZERO)))),
              new StorageMessage.ReceiptRequest(Digest.ZERO, 3),
              new StorageMessage.ReceiptResponse(bundle.encode()))) {
        CodecAssertions.assertMutationsAreRejectedOrCanonical(
            new StorageMessage(seed, body), StorageMessage::read, random, 500);
      }
    }
  }

  @Test
  void provesAgainstEveryLaterHeadAndOmitsKnownTransitions() throws IOException {
    try (LedgerStorage storage = sample.openFilledStorage(directory)) {
      LedgerArchive archive = storage.getArchive();
      BlockHeader latest = archive.findLatestHead().orElseThrow().header();
      for (long height = 2; height <= sample.getHeight(); height++) {
        Head head = storage.getStore().readChain(height, 0).orElseThrow().head();
        assertEquals(
            head,
            new ReceiptVerifier(sample.scheme(), sample.genesis())
                .verify(archive.createReceipt(0, head, 2))
                .head());
        long size = head.header().ledgerSize();
        assertTrue(
            MerkleProofs.verifyConsistency(
                size,
                head.header().ledgerRoot(),
                latest.ledgerSize(),
                latest.ledgerRoot(),
                archive.proveConsistency(size, latest.ledgerSize())));
      }
      Receipt newest =
          archive.createReceipt(latest.ledgerSize() - 1, archive.findLatestHead().orElseThrow(), 2);
      assertEquals(List.of(), newest.transitions());
      assertThrows(
          VerificationException.class,
          () -> new ReceiptVerifier(sample.scheme(), sample.genesis()).verify(newest));
      assertEquals(
          Outcome.PASSED,
          new ReceiptVerifier(sample.scheme(), archive.findEpoch(2).orElseThrow())
              .verify(newest)
              .outcome());
    }
  }

  @Test
  void refusesHeadOfAnotherLedger() throws IOException {
    TestChain other = new TestChain(sample.chain().network());
    other.approveProposals(other.createProposal(ProposalType.DISPATCH_RULE, "other", "1"));
    try (LedgerStorage storage = sample.openFilledStorage(directory)) {
      assertThrows(
          IllegalArgumentException.class,
          () ->
              storage
                  .getArchive()
                  .createReceipt(0, other.ledger().findLatestHead().orElseThrow(), 0));
    }
  }

  @Test
  void listsTheSameEntriesAsAFullScanAcrossChunks() throws IOException {
    sample.addRandomBatches(new Random(2), 40, 1_000);
    List<EntryDetails> allEntries;
    try (LedgerStorage storage = sample.openStorage(directory)) {
      allEntries = sample.copyTo(storage.getLedger(), sample.getHeight());
    }
    assertTrue(allEntries.size() > EntryTags.CHUNK_ENTRY_COUNT);
    try (LedgerStorage storage = sample.openStorage(directory)) {
      for (EntryFilter filter :
          List.of(
              EntryFilter.OFFENSES,
              new EntryFilter(null, null, null, null, null),
              EntryFilter.forKeyHistory(ProposalType.DISPATCH_RULE, "reserve"),
              EntryFilter.forKeyHistory(ProposalType.DISPATCH_RULE, "key-3"),
              new EntryFilter(null, "member-2", null, null, Outcome.REJECTED),
              new EntryFilter(null, "nobody", null, null, null),
              new EntryFilter(null, null, ProposalType.WEIGHT_CHANGE, null, null))) {
        List<EntryDetails> listed = new ArrayList<>();
        for (OptionalLong next = OptionalLong.of(0); next.isPresent(); ) {
          EntryPage page = storage.getArchive().listEntries(filter, next.getAsLong(), 333);
          listed.addAll(page.entries());
          next = page.nextIndex();
        }
        assertEquals(
            allEntries.stream().filter(filter::matches).toList(), listed, filter.toString());
      }
    }
  }

  @Test
  void recordedChoicesIncludeLateBallots() throws IOException {
    try (LedgerStorage storage = sample.openFilledStorage(directory)) {
      LedgerArchive archive = storage.getArchive();
      long index =
          archive
              .findDecisionIndex(sample.proposalsByName().get("at-threshold").id())
              .orElseThrow();
      Receipt receipt = archive.createReceipt(index, archive.findLatestHead().orElseThrow(), 0);
      assertEquals(
          "yyyynn-",
          new ReceiptVerifier(sample.scheme(), sample.genesis())
              .verify(receipt)
              .choicesByNode()
              .toString());
      assertEquals("yyyynnn", archive.readRecordedChoices(index).toString());
    }
  }

  @Test
  void readChainLinksBlocksWithoutHeadsToALaterHead() throws Exception {
    try (LedgerStorage storage = sample.openStorage(directory)) {
      Ledger ledger = storage.getLedger();
      for (long height = 1; height <= 6; height++) {
        ChainSegment segment = sample.chain().ledger().readChain(height, 0).orElseThrow();
        ledger.commit(
            ledger.execute(ledger.getFinalizedState(), segment.blocks().getFirst()),
            height == 4 ? Optional.of(segment.head()) : Optional.empty());
      }
      ChainSegment shortest = ledger.readChain(1, 0).orElseThrow();
      assertEquals(3, shortest.laterHeaders().size());
      assertTrue(shortest.verify(sample.scheme(), Epoch.createFirst(sample.genesis())));
      assertEquals(4, ledger.readChain(1, 1 << 20).orElseThrow().blocks().size());
      assertEquals(1, ledger.readChain(1, 1 << 20, 1).orElseThrow().blocks().size());
      assertEquals(Optional.empty(), ledger.readChain(5, 1 << 20));
    }
  }
}
