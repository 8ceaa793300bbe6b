package coop.cirrane.node.storage;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.Limits;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.ChainSegment;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.epoch.SnapshotChange;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.receipt.VerificationException;
import coop.cirrane.ledger.BallotLimits;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.TestChain;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.archive.ArchivedBlock;
import coop.cirrane.ledger.archive.EntryFilter;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.ledger.checkpoint.HistoryBackfill;
import coop.cirrane.ledger.table.KeyValue;
import coop.cirrane.node.audit.ArchiveWriter;
import coop.cirrane.node.audit.Auditor;
import coop.cirrane.node.storage.segment.SegmentFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 0 is the node under test. One store stands for the disks of all of its peers. */
class StorageMaintenanceTest {
  private static final String NODE_ID = TestNetwork.getNodeId(0);

  @TempDir private Path directory;
  private final SampleLedger sample = SampleLedger.createModelled();
  private Path data;
  private LedgerStorage peerStorage;
  private LedgerStorage storage;
  private StorageMaintenance maintenance;
  private Optional<Duration> retention = Optional.empty();
  private Predicate<String> hasRetention = _ -> false;
  private UnaryOperator<StorageMessage.Body> editResponse = UnaryOperator.identity();

  @BeforeEach
  void createStores() throws IOException {
    sample.addRandomBatches(new Random(1), 30, 20);
    data = directory.resolve("data");
    peerStorage = sample.openFilledStorage(directory.resolve("peer"));
    sample.openFilledStorage(data).close();
  }

  private void startNode() throws IOException {
    storage = sample.openFilledStorage(data);
    maintenance =
        new StorageMaintenance(
            storage,
            sample.scheme(),
            NODE_ID,
            retention,
            (peerId, message) -> {
              StorageMessage request = ByteReader.decode(message.encode(), StorageMessage::read);
              StorageMessage.Body response =
                  new HistoryServer(peerStorage, hasRetention.test(peerId))
                      .createResponse((StorageMessage.Request) request.body());
              byte[] frame =
                  new StorageMessage(request.requestId(), editResponse.apply(response)).encode();
              assertTrue(frame.length <= Message.MAX_BYTE_COUNT, "frame.length=" + frame.length);
              maintenance.onMessage(peerId, frame);
            });
  }

  private void stopNode() throws IOException {
    maintenance.close();
    storage.close();
  }

  @AfterEach
  void closeStores() throws IOException {
    stopNode();
    peerStorage.close();
  }

  private void scrubAll() throws IOException {
    long height = 1;
    do {
      height = maintenance.getScrubber().scrubSegment(height);
    } while (height != 1);
  }

  private void assertRepaired() throws IOException {
    stopNode();
    startNode();
    sample.assertComplete(storage);
    try (Auditor auditor = Auditor.create(sample.genesis(), sample.scheme(), (_, _) -> {})) {
      auditor.addDirectory(data);
      assertEquals(sample.getHeight(), auditor.awaitChecks().blockCount());
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void scrubRepairsFlippedTruncatedAndDeletedSegments(long seed) throws IOException {
    Random random = new Random(seed);
    startNode();
    stopNode();
    List<Path> files = TestFiles.listSegments(data);
    // The blocks of open batches, in the last files, are covered by a separate test.
    for (Path file : files.subList(0, files.size() - 8)) {
      switch (random.nextInt(5)) {
        case 0 -> TestFiles.flipBit(file, random.nextLong(Files.size(file)));
        case 1 -> TestFiles.flipBit(file, Files.size(file) - 1 - random.nextInt(12));
        case 2 -> TestFiles.truncateFile(file, random.nextLong(Files.size(file)));
        case 3 -> Files.delete(file);
        default -> {}
      }
    }
    startNode();
    scrubAll();
    assertTrue(maintenance.getScrubber().getRepairedBlockCount() > 0);
    assertRepaired();
  }

  @Test
  void repairsABlockWhoseEntriesExceedAFrame() throws IOException {
    TestChain chain = sample.chain();
    List<Digest> openingHashes = new ArrayList<>();
    while (openingHashes.size() < BallotLimits.MAX_LOAD_PER_BLOCK / Limits.MAX_BATCH_SIZE) {
      chain.advanceTime(10_000);
      openingHashes.add(
          chain.openBatch(
              IntStream.range(0, Limits.MAX_BATCH_SIZE)
                  .mapToObj(
                      _ ->
                          chain
                              .network()
                              .createProposal(
                                  TestNetwork.getMemberId(0),
                                  ProposalType.DISPATCH_RULE,
                                  "superseded",
                                  "1",
                                  chain.getTimeMs() + 3_600_000,
                                  Limits.MAX_JSON_INTEGER))
                  .toArray(SignedProposal[]::new)));
    }
    int[] nodeIndexes =
        IntStream.range(0, chain.getState().epoch().snapshot().nodeCount()).toArray();
    long height =
        chain
            .commitBlock(
                builder ->
                    openingHashes.forEach(
                        hash ->
                            assertTrue(
                                builder.addBallots(
                                    hash,
                                    chain.signSheet(
                                        hash, "y".repeat(Limits.MAX_BATCH_SIZE), nodeIndexes)))))
            .state()
            .height();
    sample.addRandomBatches(new Random(2), 10, 5);
    sample.copyTo(peerStorage.getLedger(), sample.getHeight());
    startNode();
    Path file = storage.getLog().getPath(storage.getLog().listFirstHeights().floor(height));
    stopNode();
    assertTrue(Files.size(file) > Message.MAX_BYTE_COUNT, "file size: " + Files.size(file));
    TestFiles.flipBit(file, Files.size(file) / 2);
    startNode();

    scrubAll();

    assertEquals(1, maintenance.getScrubber().getRepairedBlockCount());
    assertArrayEquals(peerStorage.getLog().read(height), storage.getLog().read(height));
  }

  @Test
  void repairsTheOpenSegmentWhileBlocksArrive() throws IOException {
    startNode();
    TestFiles.flipBit(TestFiles.listSegments(data).getLast(), 40);
    scrubAll();
    sample.addRandomBatches(new Random(2), 2, 5);
    sample.copyTo(storage.getLedger(), sample.getHeight());
    assertEquals(1, maintenance.getScrubber().getRepairedBlockCount());
    assertRepaired();
  }

  @Test
  void bypassesPeersThatServeFalseBlocks() throws IOException {
    TestFiles.truncateFile(TestFiles.listSegments(data).getFirst(), 0);
    startNode();
    assertThrows(HistoryUnavailableException.class, () -> storage.getArchive().readEntries(0, 1));
    List<UnaryOperator<ArchivedBlock>> forgeries =
        List.of(
            block ->
                new ArchivedBlock(
                    block.block(),
                    block.head(),
                    block.entries().stream().skip(1).toList(),
                    List.of(),
                    List.of()),
            block ->
                new ArchivedBlock(
                    block.block(),
                    block.head(),
                    block.entries().stream()
                        .map(
                            entry ->
                                new Entry(
                                    entry.index(),
                                    entry.previousHash(),
                                    entry.epoch(),
                                    entry.timestampMs(),
                                    new Entry.EpochChange(Digest.ZERO)))
                        .toList(),
                    List.of(),
                    List.of()),
            block ->
                new ArchivedBlock(
                    block.block(),
                    peerStorage.getStore().findLatestHead(),
                    block.entries(),
                    List.of(),
                    List.of()),
            block ->
                new ArchivedBlock(
                    block.block(),
                    block.head(),
                    block.entries(),
                    List.copyOf(sample.proposalsByName().values()),
                    List.of()),
            block ->
                new ArchivedBlock(
                    block.block(),
                    block.head(),
                    block.entries(),
                    List.of(),
                    List.of(new SnapshotChange.RemoveNode(NODE_ID))));
    for (UnaryOperator<ArchivedBlock> forge : forgeries) {
      editResponse =
          response ->
              new StorageMessage.BlocksResponse(
                  ((StorageMessage.BlocksResponse) response)
                      .blocks().stream()
                          .map(
                              proved ->
                                  new StorageMessage.ProvedBlock(
                                      forge.apply(proved.archived()), proved.lastEntryPath()))
                          .toList());
      maintenance.getScrubber().repairReportedBlocks();
      assertThrows(HistoryUnavailableException.class, () -> storage.getArchive().readEntries(0, 1));
    }
    editResponse = UnaryOperator.identity();
    maintenance.getScrubber().repairReportedBlocks();
    assertEquals(Set.of(), storage.getStore().getBlocks().getDamagedHeights());
    assertRepaired();
  }

  @Test
  void compactionKeepsEveryBlockProvable() throws IOException {
    startNode();
    long byteCount = TestFiles.countBytes(data.resolve("segments"));
    for (long firstHeight : storage.getLog().listFirstHeights()) {
      new SegmentCompactor(storage).compactSegment(firstHeight);
    }
    assertTrue(TestFiles.countBytes(data.resolve("segments")) < byteCount);
    assertRepaired();
    for (long height = 1; height <= sample.getHeight(); height++) {
      ChainSegment segment = storage.getLedger().readChain(height, 0).orElseThrow();
      assertTrue(
          segment.verify(
              sample.scheme(),
              storage.getLedger().findEpoch(segment.head().header().epoch()).orElseThrow()));
    }
  }

  private void pruneAll() throws IOException {
    sample.addRandomBatches(new Random(3), 1, 1);
    sample.copyTo(storage.getLedger(), sample.getHeight());
    sample.copyTo(peerStorage.getLedger(), sample.getHeight());
    maintenance.getPruner().pruneBefore(sample.chain().getTimeMs() - 50_000);
  }

  @Test
  void prunesOnlyAfterMoreThanAThirdOfTheWeightConfirms() throws IOException {
    startNode();
    // The total weight is 115. These hold 25 + 12 = 37, and with node 4 they hold 45.
    Set<String> archivalNodeIds =
        new HashSet<>(Set.of(TestNetwork.getNodeId(1), TestNetwork.getNodeId(2)));
    hasRetention = peerId -> !archivalNodeIds.contains(peerId);
    pruneAll();
    assertEquals(0, storage.getArchive().getFirstHeldIndex());
    archivalNodeIds.add(TestNetwork.getNodeId(4));
    int fileCount = TestFiles.listSegments(data).size();
    pruneAll();
    assertTrue(storage.getArchive().getFirstHeldIndex() > 0);
    assertTrue(TestFiles.listSegments(data).size() < fileCount / 2);
    assertEquals(
        new StorageMessage.HoldingResponse(0),
        new HistoryServer(storage, false).createResponse(new StorageMessage.HoldingRequest(1)));
  }

  @Test
  void fetchesPrunedBlocksAgainWhileTheirHoldersHaveTooLittleWeight() throws Exception {
    startNode();
    pruneAll();
    long prunedHeight = storage.getStore().getManifest().pruned().height();
    PrunedHistoryMonitor monitor = maintenance.getPrunedHistoryMonitor();
    monitor.checkHolders(0);
    hasRetention = peerId -> !peerId.equals(TestNetwork.getNodeId(2));
    monitor.checkHolders(0);
    assertEquals(0, monitor.getUnconfirmedBlockCount(), "a confirmation lasts for its epoch");

    changeEpoch();
    monitor.checkHolders(100);
    assertEquals(prunedHeight, monitor.getUnconfirmedBlockCount());
    assertEquals(Optional.empty(), storage.getLedger().readChain(prunedHeight, 0), "a full disk");
    // The first call gets three blocks, and the process after a restart gets the others.
    editResponse =
        response ->
            response instanceof StorageMessage.BlocksResponse(var blocks)
                ? new StorageMessage.BlocksResponse(
                    blocks.stream()
                        .filter(proved -> proved.archived().height() > prunedHeight - 3)
                        .toList())
                : response;
    monitor.checkHolders(0);
    assertEquals(Optional.empty(), storage.getLedger().readChain(1, 0));
    editResponse = UnaryOperator.identity();
    stopNode();
    startNode();
    maintenance.getPrunedHistoryMonitor().checkHolders(0);

    try (LedgerStorage newHolder = sample.openStorage(directory.resolve("new"))) {
      Ledger ledger = newHolder.getLedger();
      for (long height = 1; height <= sample.getHeight(); height++) {
        ChainSegment segment = storage.getLedger().readChain(height, 0).orElseThrow();
        Block block = segment.blocks().getFirst();
        assertTrue(segment.verify(sample.scheme(), ledger.getFinalizedState().epoch()));
        assertEquals(block.hash(), storage.getStore().findIntactBlock(height).orElseThrow().hash());
        ledger.commit(ledger.execute(ledger.getFinalizedState(), block), segment.findHead(block));
      }
      sample.assertComplete(newHolder);
    }

    hasRetention = _ -> false;
    maintenance.getPrunedHistoryMonitor().checkHolders(0);
    assertEquals(0, maintenance.getPrunedHistoryMonitor().getUnconfirmedBlockCount());
    assertFalse(Files.exists(data.resolve("segments/refetched")));
  }

  @Test
  void keepsRecentEntriesThatWereAddedWhileAnOldProposalWasOpen() throws IOException {
    TestChain chain = sample.chain();
    var openBatch =
        chain.openBatch(
            chain
                .network()
                .createProposal(
                    TestNetwork.getMemberId(0),
                    ProposalType.DISPATCH_RULE,
                    "slow",
                    "1",
                    chain.getTimeMs() + 3_600_000,
                    Proposal.ANY_VERSION));
    sample.addRandomBatches(new Random(4), 20, 20);
    long firstRecentIndex = chain.getState().ledgerSize();
    long cutoffMs = chain.getTimeMs() + 1;
    sample.addRandomBatches(new Random(5), 2, 5);
    chain.vote(
        openBatch,
        "y",
        IntStream.range(0, chain.getState().epoch().snapshot().nodeCount()).toArray());
    sample.addRandomBatches(new Random(6), 20, 5);
    startNode();
    sample.copyTo(peerStorage.getLedger(), sample.getHeight());
    maintenance.getPruner().pruneBefore(cutoffMs);

    long heldIndex = storage.getArchive().getFirstHeldIndex();
    assertTrue(
        heldIndex > 0 && heldIndex <= firstRecentIndex, heldIndex + " of " + firstRecentIndex);
  }

  @Test
  void aWallClockThatIsAheadShortensNoRetention() throws IOException {
    startNode();
    maintenance.pruneHistory(Duration.ofDays(1), Long.MAX_VALUE);
    assertEquals(0, storage.getArchive().getFirstHeldIndex());
    maintenance.pruneHistory(Duration.ofSeconds(50), Long.MAX_VALUE);
    assertTrue(storage.getArchive().getFirstHeldIndex() > 0);
  }

  @Test
  void prunedNodeServesHeldReceiptsAndFetchesTheOthers() throws IOException {
    startNode();
    pruneAll();
    stopNode();
    startNode();
    assertFalse(maintenance.isBackfillUrgent());
    sample.assertComplete(storage);
    scrubAll();
    assertEquals(Set.of(), storage.getStore().getBlocks().getDamagedHeights());
    LedgerArchive archive = storage.getArchive();
    Digest proposalId = sample.proposalsByName().get("unanimous").id();
    Head head = peerStorage.getArchive().selectHead(0, 0);
    assertEquals(OptionalLong.empty(), archive.findDecisionIndex(proposalId));
    assertThrows(
        HistoryUnavailableException.class, () -> archive.listEntries(EntryFilter.OFFENSES, 0, 1));
    assertEquals(
        Optional.of(peerStorage.getArchive().createReceipt(0, head, 0)),
        maintenance.fetchReceipt(proposalId, 0));

    editResponse =
        _ ->
            new StorageMessage.ReceiptResponse(
                peerStorage.getArchive().createBundle(List.of(1L), head, 0).encode());
    assertEquals(Optional.empty(), maintenance.fetchReceipt(proposalId, 0));
  }

  @Test
  void prunedNodeNeverAnswersForATimeOrARangeThatItLacks() throws IOException {
    startNode();
    pruneAll();
    LedgerArchive archive = storage.getArchive();
    Proposal pruned = sample.proposalsByName().get("unanimous").proposal();
    KeyValue latest = archive.findLatestValue(pruned.type(), pruned.key()).orElseThrow();
    long heldIndex = archive.getFirstHeldIndex();

    assertEquals(
        Optional.of(latest),
        archive.findValueInForce(pruned.type(), pruned.key(), latest, Long.MAX_VALUE, 0));
    assertEquals(
        OptionalLong.of(heldIndex),
        archive
            .listLastEntries(
                new EntryFilter(null, null, null, "absent", null), 0, Long.MAX_VALUE, 1)
            .nextIndex());
    for (Executable query :
        List.<Executable>of(
            () -> archive.findValueInForce(pruned.type(), pruned.key(), latest, 1, 1),
            () -> archive.findFirstIndexAt(1),
            () -> archive.listLastEntries(EntryFilter.OFFENSES, 0, heldIndex, 1),
            () -> archive.findDecisions(pruned.computeId().toHex(), 1))) {
      assertThrows(HistoryUnavailableException.class, query);
    }
  }

  @Test
  void prunedNodeDoesNotListTheMatchesOfAPrefixAsComplete() throws IOException {
    startNode();
    pruneAll();
    LedgerArchive archive = storage.getArchive();
    Entry last = archive.readEntries(archive.getLedgerSize() - 1, 1).getFirst();
    String id = ((Entry.Decision) last.content()).proposalId().toHex();
    assertEquals(1, archive.findDecisions(id, 10).size());
    assertThrows(
        HistoryUnavailableException.class, () -> archive.findDecisions(id.substring(0, 8), 10));
  }

  @Test
  void knownIssueNoNodeFetchesPrunedBlocksFromHoldersThatABoundaryRemoved() throws IOException {
    startNode();
    pruneAll();
    changeEpoch();
    // No node of the new snapshot holds the blocks.
    hasRetention = _ -> true;
    editResponse =
        response ->
            response instanceof StorageMessage.BlocksResponse
                ? new StorageMessage.BlocksResponse(List.of())
                : response;
    maintenance.getPrunedHistoryMonitor().checkHolders(0);
    assertTrue(maintenance.getPrunedHistoryMonitor().getUnconfirmedBlockCount() > 0);
    assertEquals(Optional.empty(), storage.getLedger().readChain(1, 0));
  }

  @Test
  void knownIssueAPrunedNodeCannotFindTheValueBeforeAScheduledOneOfEarlierRules()
      throws IOException {
    TestChain chain = sample.chain();
    long effectiveMs = chain.getTimeMs() + Duration.ofDays(1).toMillis();
    chain.approveProposals(
        chain
            .network()
            .createProposal(
                List.of(
                    new KeyChange(
                        ProposalType.DISPATCH_RULE, "reserve", "8", Proposal.ANY_VERSION)),
                "",
                OptionalLong.of(effectiveMs),
                chain.getTimeMs() + 60_000));
    startNode();
    LedgerArchive archive = storage.getArchive();
    KeyValue latest = archive.findLatestValue(ProposalType.DISPATCH_RULE, "reserve").orElseThrow();
    Supplier<Optional<KeyValue>> findValue =
        () ->
            archive.findValueInForce(
                ProposalType.DISPATCH_RULE, "reserve", latest, Long.MAX_VALUE, effectiveMs - 1);
    assertEquals("7", findValue.get().orElseThrow().value());
    pruneAll();
    assertThrows(HistoryUnavailableException.class, findValue::get);
  }

  /** Starts a wiped node from a checkpoint at the tip. */
  private HistoryBackfill startBackfillingNode() throws Exception {
    LedgerStorage.deleteDirectory(data);
    try (LedgerStorage wiped = sample.openStorage(data)) {
      sample.importCheckpoint(wiped);
    }
    startNode();
    return HistoryBackfill.open(storage.getLedger(), storage.getStore()::backfill).orElseThrow();
  }

  /** The rival chain stands for blocks that the retired keys of epoch 0 have signed. */
  @Test
  void repairRefusesABlockThatOnlyRetiredKeysProve() throws Exception {
    sample.backfillTo(startBackfillingNode(), 1);
    TestFiles.flipBit(TestFiles.listSegments(data).getFirst(), 40);
    TestChain rival = new TestChain(sample.chain().network());
    ArchivedBlock forged =
        ArchivedBlock.create(rival.commitEmptyBlock(), rival.store().findLatestHead());
    editResponse =
        _ ->
            new StorageMessage.BlocksResponse(
                List.of(new StorageMessage.ProvedBlock(forged, List.of())));

    maintenance.getScrubber().scrubSegment(1);

    assertEquals(
        Optional.empty(), storage.getStore().getBlocks().readFromDisk(1).map(ArchivedBlock::block));
  }

  @Test
  void theHoldersOfAGapMustConfirmItInEachEpoch() throws Exception {
    var _ = startBackfillingNode();
    maintenance.queryGapHolders();
    assertFalse(maintenance.isBackfillUrgent());

    changeEpoch();
    hasRetention = _ -> true;
    maintenance.queryGapHolders();
    assertTrue(maintenance.isBackfillUrgent());
  }

  private void changeEpoch() {
    TestChain chain = sample.chain();
    long epochNumber = storage.getLatestEpoch().number();
    chain.approveProposals(
        chain.createProposal(ProposalType.WEIGHT_CHANGE, TestNetwork.getNodeId(4), "9"));
    chain.advanceTime(10_000);
    chain.commitEmptyBlock();
    sample.copyTo(storage.getLedger(), sample.getHeight());
    assertEquals(epochNumber + 1, storage.getLatestEpoch().number());
  }

  @ParameterizedTest(name = "backfilledHeight={0}")
  @ValueSource(ints = {0, 10})
  void aBackupAndAnAuditDetectTheGapBeforeACheckpointAtTheTip(int backfilledHeight)
      throws Exception {
    LedgerStorage.deleteDirectory(data);
    try (LedgerStorage wiped = sample.openStorage(data)) {
      sample.importCheckpoint(wiped);
      sample.backfillTo(
          HistoryBackfill.open(wiped.getLedger(), wiped.getStore()::backfill).orElseThrow(),
          backfilledHeight);
      wiped.getStore().sealSegments();
      assertGapIsDetected();
    } finally {
      startNode();
    }

    // An earlier release created no file after the checkpoint.
    stopNode();
    Files.delete(TestFiles.listSegments(data).getLast());
    startNode();
    assertGapIsDetected();

    sample.backfillTo(
        HistoryBackfill.open(storage.getLedger(), storage.getStore()::backfill).orElseThrow(),
        sample.getHeight());
    assertRepaired();
    storage.getStore().sealSegments();
    sample.addRandomBatches(new Random(2), 2, 5);
    sample.copyTo(storage.getLedger(), sample.getHeight());
    assertRepaired();
  }

  private void assertGapIsDetected() throws IOException {
    try (Auditor auditor = Auditor.create(sample.genesis(), sample.scheme(), (_, _) -> {});
        ArchiveWriter backup =
            new ArchiveWriter(directory.resolve("backup"), sample.genesis().ledgerId())) {
      for (Executable read :
          List.<Executable>of(() -> auditor.addDirectory(data), () -> backup.copyFrom(data))) {
        String message = assertThrows(VerificationException.class, read).getMessage();
        assertTrue(message.contains("to " + sample.getHeight() + " are missing"), message);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBackfillIsUrgentUntilTwoThirdsConfirmTheHistoryOrItEnds(boolean hasOwnRetention)
      throws Exception {
    retention = hasOwnRetention ? Optional.of(Duration.ofDays(3_650)) : Optional.empty();
    var _ = startBackfillingNode();
    Snapshot snapshot = storage.getLatestEpoch().snapshot();
    Set<String> holderIds = new HashSet<>();
    hasRetention = peerId -> !holderIds.contains(peerId);
    long heldWeight = 0;
    for (NodeInfo node : snapshot.nodes().subList(1, snapshot.nodeCount())) {
      holderIds.add(node.nodeId());
      heldWeight += node.weight();
      maintenance.queryGapHolders();
      assertEquals(3 * heldWeight <= 2 * snapshot.totalWeight(), maintenance.isBackfillUrgent());
    }
    assertFalse(maintenance.isBackfillUrgent());

    stopNode();
    HistoryBackfill backfill = startBackfillingNode();
    holderIds.clear();
    maintenance.queryGapHolders();
    assertTrue(maintenance.isBackfillUrgent());
    sample.backfillTo(backfill, sample.getHeight());
    assertFalse(maintenance.isBackfillUrgent());
  }

  @ParameterizedTest
  @ValueSource(strings = {"all", "first", "middle", "truncated", "last"})
  void lostSegmentsAreUrgentUntilTwoThirdsConfirmThemOrTheyAreFetched(String loss)
      throws IOException {
    // The state then needs no block, so the node starts without any.
    sample.chain().advanceTime(7_200_000);
    sample.chain().commitEmptyBlock();
    sample.chain().advanceTime(60_000);
    sample.chain().commitEmptyBlock();
    sample.copyTo(peerStorage.getLedger(), sample.getHeight());
    sample.openFilledStorage(data).close();
    List<Path> files = TestFiles.listSegments(data);
    switch (loss) {
      case "all" -> LedgerStorage.deleteDirectory(data.resolve(LedgerStorage.SEGMENTS_DIRECTORY));
      case "first" -> Files.delete(files.getFirst());
      case "middle" -> Files.delete(files.get(5));
      case "truncated" -> TestFiles.truncateFile(files.get(5), 100);
      default -> Files.delete(files.getLast());
    }
    startNode();
    assertTrue(maintenance.isBackfillUrgent());
    assertNotEquals(
        new StorageMessage.HoldingResponse(sample.getHeight()),
        new HistoryServer(storage, false)
            .createResponse(new StorageMessage.HoldingRequest(sample.getHeight())));
    maintenance.queryGapHolders();
    assertFalse(maintenance.isBackfillUrgent());

    stopNode();
    hasRetention = _ -> true;
    editResponse =
        response ->
            response instanceof StorageMessage.BlocksResponse
                ? new StorageMessage.BlocksResponse(List.of())
                : response;
    startNode();
    maintenance.queryGapHolders();
    maintenance.repairReportedBlocks();
    assertTrue(maintenance.isBackfillUrgent());
    editResponse = UnaryOperator.identity();
    maintenance.repairReportedBlocks();
    assertFalse(maintenance.isBackfillUrgent());
    assertRepaired();
    assertFalse(maintenance.isBackfillUrgent());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void keepsConfirmedBackfilledBlocksInACrash(int missingBlockCount) throws Exception {
    sample.backfillTo(startBackfillingNode(), sample.getHeight() - missingBlockCount);
    long confirmedHeight =
        ((StorageMessage.HoldingResponse)
                new HistoryServer(storage, false)
                    .createResponse(new StorageMessage.HoldingRequest(1)))
            .archivedHeight();
    assertEquals(missingBlockCount == 0, confirmedHeight == sample.getHeight());

    TestFiles.copyDirectory(data, directory.resolve("crashed"));
    try (LedgerStorage crashed = sample.openStorage(directory.resolve("crashed"))) {
      assertTrue(crashed.getStore().getContiguousHeight() >= confirmedHeight);
    }
  }

  @Test
  void aRunningNodeFetchesADeletedFileWithoutAFailedRead() throws IOException {
    startNode();
    Files.delete(TestFiles.listSegments(data).get(5));
    maintenance.repairReportedBlocks();
    assertTrue(maintenance.getScrubber().getRepairedBlockCount() > 0);
    assertRepaired();
  }

  @Test
  void keepsAFinishedBackfillInACrash() throws Exception {
    sample.backfillTo(startBackfillingNode(), sample.getHeight());
    assertFalse(maintenance.isBackfillUrgent());

    TestFiles.copyDirectory(data, directory.resolve("crashed"));
    try (LedgerStorage crashed = sample.openStorage(directory.resolve("crashed"))) {
      assertEquals(sample.getHeight(), crashed.getStore().getContiguousHeight());
    }
  }

  @Test
  void prunesBehindARunningBackfill() throws Exception {
    HistoryBackfill backfill = startBackfillingNode();
    long endHeight = sample.getHeight();
    // Until then, the sample's carried batch keeps a block of the first segment.
    for (long height = 40; height < endHeight - 20; height += 10) {
      long prunedHeight = storage.getStore().getManifest().pruned().height();
      sample.backfillTo(backfill, height);
      pruneAll();
      assertTrue(storage.getStore().getManifest().pruned().height() > prunedHeight);
      stopNode();
      startNode();
      backfill =
          HistoryBackfill.open(storage.getLedger(), storage.getStore()::backfill).orElseThrow();
    }
    sample.backfillTo(backfill, endHeight);
    assertEquals(sample.getHeight(), storage.getStore().getContiguousHeight());
    sample.assertComplete(storage);
  }

  @Test
  void finishesAnInterruptedPruning() throws IOException {
    startNode();
    TestFiles.copyDirectory(data.resolve("segments"), directory.resolve("before"));
    pruneAll();
    List<Path> heldFiles = TestFiles.listSegments(data);
    stopNode();
    for (Path file : SegmentFile.listFiles(directory.resolve("before")).values()) {
      Path target = data.resolve("segments").resolve(file.getFileName());
      if (!Files.exists(target)) {
        Files.copy(file, target);
      }
    }
    startNode();
    sample.assertComplete(storage);
    maintenance.getPruner().pruneBefore(0);
    assertEquals(heldFiles, TestFiles.listSegments(data));
  }

  @Test
  void keepsBlocksWhoseCopiesHaveUndetectedDamage() throws IOException {
    startNode();
    peerStorage.sync();
    TestFiles.flipBit(TestFiles.listSegments(directory.resolve("peer")).getFirst(), 40);
    pruneAll();
    assertEquals(0, storage.getStore().getManifest().pruned().height());
  }

  @Test
  void scrubReturnsToTheFirstSegmentWhileTheLedgerGrows() throws IOException {
    startNode();
    int fileCount = TestFiles.listSegments(data).size();
    for (int pass = 1; pass <= 2; pass++) {
      TestFiles.flipBit(TestFiles.listSegments(data).getFirst(), 40);
      for (int step = 0;
          step < 4 * fileCount && maintenance.getScrubber().getRepairedBlockCount() < pass;
          step++) {
        storage.getStore().sealSegments();
        sample.addRandomBatches(new Random(step), 1, 1);
        sample.copyTo(storage.getLedger(), sample.getHeight());
        storage.sync();
        maintenance.maintainNextSegment();
      }
      assertEquals(pass, maintenance.getScrubber().getRepairedBlockCount());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTornAppendLosesNoBackfilledBlock(boolean restartsBeforeBackfill) throws Exception {
    HistoryBackfill backfill = startBackfillingNode();
    if (restartsBeforeBackfill) {
      stopNode();
      startNode();
      backfill =
          HistoryBackfill.open(storage.getLedger(), storage.getStore()::backfill).orElseThrow();
    }
    sample.backfillTo(backfill, 20);
    storage.sync();
    Path segmentDirectory = data.resolve("segments");
    TestFiles.copyDirectory(segmentDirectory, directory.resolve("image"));
    stopNode();
    TestFiles.copyDirectory(directory.resolve("image"), segmentDirectory);
    Path segment = TestFiles.listSegments(data).reversed().get(1);
    TestFiles.scramblePage(segment, Files.size(segment));

    startNode();
    assertTrue(storage.getLedger().readChain(20, 0).isPresent());
    sample.backfillTo(
        HistoryBackfill.open(storage.getLedger(), storage.getStore()::backfill).orElseThrow(),
        sample.getHeight());
    sample.assertComplete(storage);
  }
}
