package coop.cirrane.node.storage;

import static coop.cirrane.node.storage.RandomLedger.TYPE;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import coop.cirrane.core.api.KeyHistory;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.CodecAssertions;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.evidence.EpochRecord;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.receipt.BundleReader;
import coop.cirrane.core.receipt.ReceiptVerifier;
import coop.cirrane.core.receipt.VerifiedReceipt;
import coop.cirrane.ledger.DecidedProposal;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.archive.ArchivedBlock;
import coop.cirrane.ledger.archive.BundleStream;
import coop.cirrane.ledger.archive.Contradiction;
import coop.cirrane.ledger.archive.EntryDetails;
import coop.cirrane.ledger.archive.EntryFilter;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.ledger.engine.BlockOutcome;
import coop.cirrane.ledger.engine.EngineState;
import coop.cirrane.ledger.offense.RecordComparator;
import coop.cirrane.ledger.table.KeyValue;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The entries, values and proofs of rules version 4 on the real store. */
class ProofArchiveTest {
  @TempDir private Path directory;

  @ParameterizedTest(name = "seed={0}, isUpgraded={1}")
  @CsvSource({"1, false", "2, true"})
  void provesEveryEntryFromMemoryAfterRestartsAndFromARebuiltIndex(long seed, boolean isUpgraded)
      throws IOException {
    RandomLedger ledger =
        isUpgraded ? RandomLedger.createUpgraded(seed, 20, 200) : RandomLedger.create(seed, 200);
    Set<Object> kinds = new HashSet<>();
    for (Entry entry : ledger.getChain().store().listEntries()) {
      kinds.add(
          entry.content() instanceof Entry.Decision decision
              ? decision.outcome()
              : entry.content().getClass());
    }
    ledger.getChain().listOutcomes().stream()
        .flatMap(outcome -> outcome.evidence().stream())
        .forEach(evidence -> kinds.add(evidence.getClass()));
    assertTrue(
        kinds.containsAll(
            List.of(
                Outcome.PASSED,
                Outcome.REJECTED,
                Outcome.EXPIRED,
                Entry.Offense.class,
                Entry.Conflict.class,
                Evidence.OfRecords.class,
                Evidence.OfContradiction.class)),
        "the chain has only " + kinds);
    try (LedgerStorage storage = ledger.openFilledStorage(directory.resolve("running"))) {
      ledger.assertComplete(storage);
    }
    Path data = directory.resolve("restarted");
    // The upgrade is among the first heights.
    for (long height = 1; height < ledger.getHeight(); height += height < 18 ? 1 : 45) {
      try (LedgerStorage storage = ledger.openStorage(data)) {
        ledger.copyBlocks(storage.getLedger(), height);
      }
    }
    ledger.openFilledStorage(data).close();
    try (LedgerStorage storage = ledger.openStorage(data)) {
      ledger.assertComplete(storage);
    }
    LedgerStorage.deleteDirectory(data.resolve(LedgerStorage.INDEX_DIRECTORY));
    try (LedgerStorage storage = ledger.openStorage(data)) {
      ledger.assertComplete(storage);
    }
  }

  @Test
  void aRecordIsComparedWithTheOneThatTheTallyCounted() throws IOException {
    RandomLedger ledger = RandomLedger.create(3, 150);
    ledger.openFilledStorage(directory).close();
    try (LedgerStorage storage = ledger.openStorage(directory)) {
      Ledger stored = storage.getLedger();
      EngineState state = (EngineState) stored.getFinalizedState();
      assertFalse(ledger.countedRecords.isEmpty());
      for (var counted : ledger.countedRecords.cellSet()) {
        long number = counted.getRowKey();
        EpochRecord expected = counted.getValue();
        RangeRecord record = expected.record();
        var comparator =
            new RecordComparator(
                stored,
                state.getHeaderLog(),
                stored.findEpoch(expected.epoch()).orElseThrow(),
                counted.getColumnKey());
        RangeChoices opposite =
            RangeChoices.of(
                Map.of(number, record.choices().get(number) == Choice.NO ? Choice.YES : Choice.NO));
        EpochRecord held =
            new EpochRecord(
                expected.epoch(), new RangeRecord(record.anchor(), opposite, record.attestation()));
        assertTrue(comparator.compareWithPage(expected, number).isRecorded());
        assertTrue(
            comparator.compareWithPage(held, number).evidence().stream()
                .anyMatch(found -> ((Evidence.OfRecords) found).first().equals(expected)));
      }
      assertThrows(IllegalArgumentException.class, () -> stored.getPageHistory(state.nextNumber()));
    }
  }

  @ParameterizedTest(name = "subscribedPercent={0}")
  @ValueSource(ints = {0, 30, 100})
  void readsEachBlockAFewTimesForAllReceiptsAndNoneForSubscribedOnes(int subscribedPercent)
      throws IOException {
    RandomLedger ledger = RandomLedger.create(4, 100);
    Predicate<Digest> isSubscribed = id -> Math.floorMod(id.word0(), 100) < subscribedPercent;
    TestNetwork network = ledger.getChain().network();
    var verifier = new ReceiptVerifier(network.scheme(), network.genesis());
    BundleReader reader = verifier.createBundleReader();
    try (LedgerStorage storage = ledger.openStorage(directory)) {
      LedgerArchive archive = storage.getArchive();
      DecodedBlockCache cache = storage.getStore().getDecodedBlocks();
      BundleStream stream = archive.openBundleStream(UnaryOperator.identity());
      for (BlockOutcome outcome : ledger.getChain().listOutcomes()) {
        ledger.copyBlocks(storage.getLedger(), outcome.state().height());
        archive.prepareReceipts(outcome, isSubscribed, isSubscribed).run();
        Head head = archive.findLatestHead().orElseThrow();
        for (DecidedProposal decided : outcome.decisions()) {
          long readCount = cache.getBodyReadCount();
          byte[] bundle =
              stream.writeBundle(new TreeSet<>(List.of(decided.entry().index())), head, 0);
          VerifiedReceipt receipt = verifier.verify(reader.readBundle(bundle)).getFirst();
          assertEquals(decided.entry(), receipt.entry());
          assertTrue(
              !isSubscribed.test(receipt.proposalId()) || cache.getBodyReadCount() == readCount,
              "entry " + receipt.entry().index());
        }
      }
      // A paused test can see blocks expire, but not once per receipt.
      assertTrue(ledger.getChain().getState().ledgerSize() > 3 * ledger.getHeight());
      assertTrue(
          cache.getBodyReadCount() <= (3 + DecodedBlockCache.SCANS_PER_INDEX) * ledger.getHeight(),
          "" + cache.getBodyReadCount());
      storage.getStore().getPreparedReceipts().removeUnusedProposals(Long.MAX_VALUE);
      assertEquals(0, storage.getStore().getPreparedReceipts().getByteCount());
    }
  }

  @Test
  void listsEntriesAndHistoriesAcrossTheUpgrade() throws IOException {
    RandomLedger ledger = RandomLedger.createUpgraded(5, 20, 120);
    List<Entry> entries = ledger.getChain().store().listEntries();
    try (LedgerStorage storage = ledger.openFilledStorage(directory)) {
      LedgerArchive archive = storage.getArchive();
      for (EntryFilter.Kind kind : EntryFilter.Kind.values()) {
        assertEquals(
            entries.stream().filter(entry -> EntryFilter.Kind.of(entry) == kind).toList(),
            Lists.transform(
                archive
                    .listEntries(new EntryFilter(kind, null, null, null, null), 0, 10_000)
                    .entries(),
                EntryDetails::entry));
      }
      for (int index = 0; index < 20; index++) {
        String key = "key-" + index;
        List<Long> expected =
            entries.reversed().stream()
                .filter(
                    entry ->
                        entry.content() instanceof Entry.Decision decision
                            && decision.outcome() == Outcome.PASSED
                            && ledger
                                .getProposal(decision.proposalId())
                                .proposal()
                                .key()
                                .equals(key))
                .map(Entry::index)
                .toList();
        assertEquals(
            expected,
            Lists.transform(
                archive.readHistory(TYPE, key, Long.MAX_VALUE, 1_000, 0).versions(),
                KeyHistory.Version::ledgerIndex));
        KeyValue latest = archive.findLatestValue(TYPE, key).orElseThrow();
        assertEquals(
            Optional.of("0"),
            archive
                .findValueAtSize(TYPE, key, latest, expected.getLast() + 1)
                .map(KeyValue::value));
      }
    }
  }

  @Test
  void aConcurrentReaderSeesEveryKeyWhileTheValuesMoveIntoTheMap() throws Exception {
    int keyCount = 9_000;
    RandomLedger ledger = RandomLedger.createUpgraded(6, keyCount, 60);
    List<String> expected =
        IntStream.range(0, keyCount)
            .mapToObj(index -> "key-" + index)
            .filter(key -> key.startsWith("key-4") && key.compareTo("key-42") >= 0)
            .sorted()
            .toList();
    try (LedgerStorage storage = ledger.openStorage(directory);
        ExecutorService thread = Executors.newSingleThreadExecutor()) {
      Runnable checkKeys =
          () -> {
            LedgerArchive archive = storage.getArchive();
            expected.forEach(
                key -> assertTrue(archive.findLatestValue(TYPE, key).isPresent(), key));
          };
      for (long height = 7; height <= ledger.getHeight(); height++) {
        ledger.copyBlocks(storage.getLedger(), Math.max(6, height - 1));
        Future<?> reader = thread.submit(checkKeys);
        ledger.copyBlocks(storage.getLedger(), height);
        reader.get();
      }
    }
  }

  @Test
  void readsAnyRangeOfProposalsAcrossParts() throws IOException {
    RandomLedger ledger = RandomLedger.create(7, 60);
    Random random = new Random(7);
    int splitCount = 0;
    try (LedgerStorage storage = ledger.openFilledStorage(directory)) {
      for (BlockOutcome outcome : ledger.getChain().listOutcomes()) {
        Block block = outcome.block();
        byte[] all =
            Bytes.concat(
                block.listProposals().stream().map(SignedProposal::encode).toArray(byte[][]::new));
        long partCount =
            block.getParts().stream().filter(BodyPart.Proposals.class::isInstance).count();
        splitCount += partCount > 1 ? 1 : 0;
        for (int count = 0; count < 20 && all.length > 0; count++) {
          int start = count == 0 ? 0 : random.nextInt(all.length);
          int end = count == 0 ? all.length : random.nextInt(start, all.length) + 1;
          assertArrayEquals(
              Arrays.copyOfRange(all, start, end),
              storage
                  .getStore()
                  .findProposalBytes(block.header().height(), start, end - start)
                  .orElseThrow());
        }
        assertEquals(
            Optional.empty(),
            storage.getStore().findProposalBytes(block.header().height(), all.length, 1));
      }
    }
    assertTrue(splitCount > 0);
  }

  @Test
  void aStoredBlockHasOneEncodingAndOnlyTrueContradictions() {
    RandomLedger ledger = RandomLedger.create(8, 45);
    BlockOutcome outcome =
        ledger.getChain().listOutcomes().stream()
            .filter(
                item ->
                    item.evidence().stream().anyMatch(Evidence.OfContradiction.class::isInstance))
            .findFirst()
            .orElseThrow();
    ArchivedBlock archived = ArchivedBlock.create(outcome, Optional.empty());
    assertEquals(archived, ByteReader.decode(archived.encode(), ArchivedBlock::read));
    CodecAssertions.assertMutationsAreRejectedOrCanonical(
        archived, ArchivedBlock::read, new Random(8), 2_000);
    assertTrue(archived.hasAuthenticContradictions());
    Contradiction first = archived.contradictions().getFirst();
    for (Contradiction other :
        List.of(
            first,
            new Contradiction(1_000, 0, 0),
            new Contradiction(
                first.recordIndex(), first.offenderIndex() + 1, first.proposalNumber()))) {
      List<Contradiction> added = new ArrayList<>(archived.contradictions());
      added.add(other);
      for (List<Contradiction> list : List.of(added, added.subList(1, added.size() - 1))) {
        assertFalse(
            new ArchivedBlock(
                    archived.block(),
                    archived.head(),
                    archived.entries(),
                    List.of(),
                    List.of(),
                    list)
                .hasAuthenticContradictions());
      }
    }
  }
}
