package coop.cirrane.node.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Lists;
import coop.cirrane.core.api.ReceiptPriority;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.block.HeaderExtension;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.receipt.BundleReader;
import coop.cirrane.core.receipt.LegacyReceipt;
import coop.cirrane.core.receipt.Receipt;
import coop.cirrane.core.receipt.ReceiptVerifier;
import coop.cirrane.core.receipt.VerifiedReceipt;
import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.ledger.DecidedProposal;
import coop.cirrane.ledger.archive.BundleStream;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.ledger.engine.BlockOutcome;
import coop.cirrane.ledger.engine.EngineChain;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Random;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The receipts of an upgraded ledger, from memory, the disk, a stream and a peer. */
class ReceiptSourcesTest {
  private static final RandomLedger LEDGER = RandomLedger.createUpgraded(2, 20, 120);
  private static final SignatureScheme SCHEME = LEDGER.getNetwork().scheme();

  @TempDir private Path directory;
  private final ReceiptVerifier verifier =
      new ReceiptVerifier(SCHEME, LEDGER.getNetwork().genesis());
  private final List<Entry> decisions =
      LEDGER.getChain().store().listEntries().stream()
          .filter(entry -> entry.content() instanceof Entry.Decision)
          .toList();

  private static Digest getProposalId(Entry entry) {
    return ((Entry.Decision) entry.content()).proposalId();
  }

  @Test
  void oneStreamProvesTheDecisionsOfAllRulesVersionsInAnyOrder() throws IOException {
    try (LedgerStorage storage = LEDGER.openFilledStorage(directory)) {
      Head head = storage.getArchive().findLatestHead().orElseThrow();
      BundleStream stream = storage.getArchive().openBundleStream(UnaryOperator.identity());
      BundleReader reader = verifier.createBundleReader();
      List<Entry> shuffled = new ArrayList<>(decisions);
      Collections.shuffle(shuffled, new Random(1));
      List<VerifiedReceipt> receipts = new ArrayList<>();
      for (List<Entry> part : Lists.partition(shuffled, 40)) {
        for (NavigableSet<Long> rest = new TreeSet<>(Lists.transform(part, Entry::index));
            !rest.isEmpty(); ) {
          receipts.addAll(
              verifier.verify(
                  reader.readAnyBundle(
                      stream.writeBundle(rest, head, verifier.getLatestEpoch().number()))));
        }
      }
      assertEquals(
          decisions,
          receipts.stream()
              .map(VerifiedReceipt::entry)
              .sorted(Comparator.comparingLong(Entry::index))
              .toList());
      assertEquals(2, receipts.stream().map(Object::getClass).distinct().count());
    }
  }

  @Test
  void aNodeAndItsPeerProveAgainstTheLastHeadOfTheEntrysOrTheKnownEpoch() throws IOException {
    try (LedgerStorage storage = LEDGER.openFilledStorage(directory)) {
      LedgerArchive archive = storage.getArchive();
      long lastEpoch = archive.findLatestHead().orElseThrow().header().epoch();
      assertTrue(lastEpoch >= 3, "lastEpoch " + lastEpoch);
      HistoryServer server = new HistoryServer(storage, false);
      for (int index = 0; index < decisions.size(); index += 5) {
        Entry entry = decisions.get(index);
        for (long knownEpoch :
            List.of(0L, entry.epoch(), Math.min(entry.epoch() + 1, lastEpoch), lastEpoch)) {
          var trusting = new ReceiptVerifier(SCHEME, archive.findEpoch(knownEpoch).orElseThrow());
          for (Receipt receipt :
              List.of(
                  archive.createReceipt(entry.index(), knownEpoch),
                  fetchReceipt(storage, server::createResponse, entry, knownEpoch).orElseThrow())) {
            assertEquals(Math.max(entry.epoch(), knownEpoch), receipt.head().header().epoch());
            assertEquals(
                receipt instanceof LegacyReceipt && entry.epoch() < knownEpoch ? 0 : knownEpoch,
                receipt.getFirstEpoch());
            assertEquals(entry, trusting.verify(receipt).entry());
          }
        }
      }
    }
  }

  /** Retired keys can sign any head of a closed epoch, so only the closing one is accepted. */
  @Test
  void refusesAPeersReceiptAgainstAnotherHeadOfAClosedEpoch() throws IOException {
    try (LedgerStorage storage = LEDGER.openFilledStorage(directory)) {
      BlockOutcome outcome =
          LEDGER.getChain().listOutcomes().stream()
              .filter(
                  block -> !block.decisions().isEmpty() && !block.block().header().closesEpoch())
              .findFirst()
              .orElseThrow();
      Entry entry = outcome.decisions().getFirst().entry();
      Head head = LEDGER.getChain().signHead(outcome.epoch(), outcome.block().header());
      byte[] bundle =
          storage
              .getArchive()
              .openBundleStream(_ -> List.of())
              .writeBundle(new TreeSet<>(List.of(entry.index())), head, entry.epoch());
      new ReceiptVerifier(SCHEME, outcome.epoch()).verify(new BundleReader().readBundle(bundle));
      for (byte[] response : List.of(bundle, Arrays.copyOf(bundle, bundle.length / 2))) {
        assertEquals(
            Optional.empty(),
            fetchReceipt(storage, _ -> new StorageMessage.ReceiptResponse(response), entry, 0));
      }
    }
  }

  private static Optional<Receipt> fetchReceipt(
      LedgerStorage storage,
      Function<StorageMessage.Request, StorageMessage.Body> respond,
      Entry entry,
      long knownEpoch) {
    AtomicReference<StoragePeers> self = new AtomicReference<>();
    BiConsumer<String, Encodable> send =
        (peerId, message) -> {
          var request = (StorageMessage) message;
          self.get()
              .onMessage(
                  peerId,
                  new StorageMessage(
                          request.requestId(),
                          respond.apply((StorageMessage.Request) request.body()))
                      .encode());
        };
    try (StoragePeers peers = new StoragePeers(send, new HistoryServer(storage, false))) {
      self.set(peers);
      return new ReceiptFetcher(storage, SCHEME, peers, "absent")
          .fetchReceipt(getProposalId(entry), knownEpoch);
    }
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3})
  void aReceiptIsTheSameWhateverBlocksWerePreparedOrRemoved(long seed) throws IOException {
    Random random = new Random(seed);
    Map<Long, Receipt> receiptsByIndex = new HashMap<>();
    try (LedgerStorage storage = LEDGER.openStorage(directory)) {
      LedgerArchive archive = storage.getArchive();
      for (BlockOutcome outcome : LEDGER.getChain().listOutcomes()) {
        LEDGER.copyBlocks(storage.getLedger(), outcome.state().height());
        if (random.nextInt(8) > 0) {
          archive
              .prepareReceipts(outcome, _ -> random.nextBoolean(), _ -> random.nextBoolean())
              .run();
        }
        if (random.nextInt(10) == 0) {
          storage
              .getStore()
              .getPreparedReceipts()
              .removeUnusedProposals(
                  outcome.state().timestampMs() + random.nextInt(115_000, 125_000));
        }
        for (DecidedProposal decided : outcome.decisions()) {
          Receipt receipt = archive.createReceipt(decided.entry().index(), 0);
          receiptsByIndex.put(
              decided.entry().index(), receipt.withTransitions(List.copyOf(receipt.transitions())));
        }
      }
    }
    try (LedgerStorage storage = LEDGER.openStorage(directory)) {
      assertTrue(receiptsByIndex.size() > 100, "receipts: " + receiptsByIndex.size());
      receiptsByIndex.forEach(
          (index, receipt) ->
              assertEquals(receipt, storage.getArchive().createReceipt(index, receipt.head(), 0)));
    }
  }

  @Test
  void aProposalThatIsOnlyWatchedLeavesSoonAfterItsDecision() throws IOException {
    RandomLedger ledger = RandomLedger.create(6, 40);
    Predicate<Digest> needsReceipt = id -> id.word0() > 0;
    try (LedgerStorage storage = ledger.openStorage(directory)) {
      PreparedReceipts prepared = storage.getStore().getPreparedReceipts();
      int checkedCount = 0;
      for (BlockOutcome outcome : ledger.getChain().listOutcomes()) {
        ledger.copyBlocks(storage.getLedger(), outcome.state().height());
        storage.getArchive().prepareReceipts(outcome, _ -> true, needsReceipt).run();
        for (DecidedProposal decided : outcome.decisions()) {
          assertNotNull(prepared.findDecided(decided.entry().index()));
        }
        prepared.removeUnusedProposals(outcome.state().timestampMs() + 3_000);
        for (DecidedProposal decided : outcome.decisions()) {
          assertEquals(
              needsReceipt.test(getProposalId(decided.entry())),
              prepared.findDecided(decided.entry().index()) != null);
          checkedCount++;
        }
      }
      assertTrue(checkedCount > 50, "decisions: " + checkedCount);
    }
  }

  @Test
  void aWatchedProposalOfABacklogOutlastsTheTimeoutOfItsClient() throws IOException {
    RandomLedger ledger = RandomLedger.create(6, 200);
    try (LedgerStorage storage = ledger.openStorage(directory)) {
      PreparedReceipts prepared = storage.getStore().getPreparedReceipts();
      int checkedCount = 0;
      for (BlockOutcome outcome : ledger.getChain().listOutcomes()) {
        ledger.copyBlocks(storage.getLedger(), outcome.state().height());
        storage.getArchive().prepareReceipts(outcome, _ -> true, _ -> false).run();
        long timeMs = outcome.state().timestampMs();
        List<Long> deferredIndexes =
            outcome.decisions().stream()
                .map(decided -> decided.entry().index())
                .filter(
                    index -> {
                      PreparedReceipts.Prepared found = prepared.findDecided(index);
                      return found != null
                          && ReceiptPriority.isDeferred(timeMs - found.opening().timestampMs());
                    })
                .toList();
        prepared.removeUnusedProposals(timeMs + ReceiptPriority.DEFERRED_RECEIPT_TIMEOUT_MS + 1);
        deferredIndexes.forEach(index -> assertNotNull(prepared.findDecided(index)));
        prepared.removeUnusedProposals(timeMs + 2 * ReceiptPriority.DEFERRED_RECEIPT_TIMEOUT_MS);
        deferredIndexes.forEach(index -> assertNull(prepared.findDecided(index)));
        checkedCount += deferredIndexes.size();
      }
      assertTrue(checkedCount > 0, "checkedCount " + checkedCount);
    }
  }

  @Test
  void preparationsThatRunLateSpareTheReceiptsAllReads() throws IOException {
    RandomLedger ledger = RandomLedger.create(6, 40);
    try (LedgerStorage storage = ledger.openStorage(directory)) {
      LedgerArchive archive = storage.getArchive();
      List<Runnable> preparations = new ArrayList<>();
      for (BlockOutcome outcome : ledger.getChain().listOutcomes()) {
        ledger.copyBlocks(storage.getLedger(), outcome.state().height());
        preparations.add(archive.prepareReceipts(outcome, _ -> true, _ -> true));
      }
      preparations.forEach(Runnable::run);
      long endTimeMs = ledger.getChain().getState().timestampMs();
      int preparedCount = 0;
      for (BlockOutcome outcome : ledger.getChain().listOutcomes()) {
        for (DecidedProposal decided : outcome.decisions()) {
          long readCount = storage.getStore().getDecodedBlocks().getBodyReadCount();
          Receipt receipt = archive.createReceipt(decided.entry().index(), 0);
          if (endTimeMs - receipt.openingHeader().timestampMs() <= 120_000) {
            assertEquals(readCount, storage.getStore().getDecodedBlocks().getBodyReadCount());
            preparedCount++;
          }
        }
      }
      assertTrue(preparedCount > 50, "receipts: " + preparedCount);
    }
  }

  @Test
  void preparedBlocksStayWithinTheirLimit() {
    EngineChain chain = EngineChain.createFenced(1, 1, 1, 1);
    PreparedReceipts prepared = new PreparedReceipts();
    String value = '"' + "v".repeat(16_000) + '"';
    BitSet positions = new BitSet();
    positions.set(0, 40);
    Block block =
        chain
            .commitBlock(
                executor ->
                    positions.stream()
                        .forEach(
                            index ->
                                assertEquals(
                                    Optional.empty(),
                                    executor.addProposal(
                                        chain.createProposal(
                                            ProposalType.DISPATCH_RULE, "key-" + index, value)))))
            .block();
    long blockCount = 2 * PreparedReceipts.MAX_BYTE_COUNT / block.getBodyByteCount();
    for (long height = 1; height <= blockCount; height++) {
      prepared.addBlock(
          copyToHeight(block, height),
          chain.getSnapshot(),
          List.of(),
          new PreparedReceipts.Demand(positions, new BitSet()));
      assertTrue(prepared.getByteCount() <= PreparedReceipts.MAX_BYTE_COUNT);
    }
    assertNull(prepared.findBatchTree(1));
    assertNotNull(prepared.findBatchTree(blockCount));
  }

  private static Block copyToHeight(Block block, long height) {
    BlockHeader header = block.header();
    HeaderExtension extension = header.extension().orElseThrow();
    return Block.create(
        block.getParts(),
        bodyHash ->
            new BlockHeader(
                header.epoch(),
                header.snapshotHash(),
                header.view(),
                height,
                header.parentView(),
                header.parentHash(),
                header.leaderIndex(),
                header.timestampMs(),
                bodyHash,
                header.batchSize(),
                header.batchRoot(),
                header.ledgerSize(),
                header.ledgerRoot(),
                header.stateHash(),
                header.nextSnapshotHash(),
                header.boundaryHash(),
                Optional.of(
                    new HeaderExtension(
                        height * header.batchSize(),
                        height,
                        extension.headerRoot(),
                        extension.valueRoot(),
                        true))));
  }
}
