package coop.cirrane.ledger;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.reflect.Reflection;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.ChainSegment;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.epoch.UnsupportedRulesException;
import coop.cirrane.core.merkle.MerkleHashes;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.vote.Views;
import coop.cirrane.ledger.checkpoint.CheckpointException;
import coop.cirrane.ledger.checkpoint.CheckpointExport;
import coop.cirrane.ledger.checkpoint.CheckpointImport;
import coop.cirrane.ledger.checkpoint.CheckpointOffer;
import coop.cirrane.ledger.checkpoint.CheckpointSource;
import coop.cirrane.ledger.checkpoint.HistoryBackfill;
import coop.cirrane.ledger.checkpoint.RowRequest;
import coop.cirrane.ledger.execution.StateMachine;
import coop.cirrane.ledger.state.StateLog;
import coop.cirrane.ledger.table.Namespaces;
import coop.cirrane.ledger.table.OpenedId;
import coop.cirrane.ledger.table.StateKeys;
import coop.cirrane.ledger.table.StateTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckpointTest {
  private final InMemoryLedgerStore store = new InMemoryLedgerStore();
  private RandomInputs inputs = new RandomInputs(1);
  private TestChain chain = new TestChain(inputs.network());

  /** Serves an export, and passes each row through {@code alterRow} with its sequence number. */
  private final class DirectSource implements CheckpointSource {
    private final CheckpointExport export = CheckpointExport.open(chain.store()).orElseThrow();
    private BiFunction<Integer, byte[], byte[]> alterRow = (_, row) -> row;
    private int rowCount;

    @Override
    public List<EpochTransition> fetchTransitions(long fromEpoch) throws CheckpointException {
      return List.of(
          chain
              .store()
              .findTransition(fromEpoch)
              .orElseThrow(() -> new CheckpointException("no transition")));
    }

    @Override
    public void fetchRows(
        List<RowRequest> requests, boolean isOrdered, BiPredicate<RowRequest, byte[]> acceptRow)
        throws CheckpointException {
      for (RowRequest request : requests) {
        if (!acceptRow.test(
            request,
            alterRow.apply(rowCount++, export.createReader().apply(request).orElseThrow()))) {
          throw new CheckpointException("false row");
        }
      }
    }

    void falsifyRow(int falseIndex) {
      alterRow =
          (index, row) -> {
            byte[] copy = row.clone();
            copy[index % copy.length] ^= (byte) (index == falseIndex ? 1 : 0);
            return copy;
          };
    }

    StateMachine importInto(LedgerStore target) throws CheckpointException {
      StateMachine ledger = openLedger(target);
      CheckpointImport.importCheckpoint(ledger, export.getOffer(), this);
      return ledger;
    }
  }

  private StateMachine openLedger(LedgerStore target) {
    return new StateMachine(inputs.network().genesis(), inputs.network().scheme(), target);
  }

  private void extendChain(int blockCount) {
    for (int count = 0; count < blockCount; count++) {
      chain.commit(inputs.buildBlock(chain.ledger(), chain.getState()));
    }
  }

  /** Executes the chain's remaining blocks, which compares every state hash. */
  private void followChain(StateMachine ledger) throws InvalidBlockException {
    while (ledger.getFinalizedState().height() < chain.getState().height()) {
      ChainSegment segment =
          chain.store().readChain(ledger.getFinalizedState().height() + 1, 0).orElseThrow();
      for (Block block : segment.blocks()) {
        ledger.commit(ledger.execute(ledger.getFinalizedState(), block), segment.findHead(block));
      }
    }
  }

  private static List<String> listRows(LedgerStore source, byte[] fromKey, byte[] toKey) {
    List<String> rows = new ArrayList<>();
    StateTable.openActive(source)
        .scanState(
            fromKey,
            toKey,
            (key, value) -> rows.add(HexFormat.of().formatHex(key) + "=" + Digest.hash(value)));
    return rows;
  }

  private void assertSameState(LedgerStore imported) {
    assertEquals(
        listRows(chain.store(), StateKeys.forCommittedStart(), StateKeys.forCommittedEnd()),
        listRows(imported, StateKeys.forCommittedStart(), StateKeys.forCommittedEnd()));
    byte[] fromKey = StateKeys.forOpenedId(OpenedId.createFirst(chain.getState().timestampMs()));
    byte[] toKey = StateKeys.forOpenedId(OpenedId.createFirst(Long.MAX_VALUE));
    assertEquals(listRows(chain.store(), fromKey, toKey), listRows(imported, fromKey, toKey));
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3})
  void importsAtAnyHeightAndContinuesChain(long seed) throws Exception {
    inputs = new RandomInputs(seed);
    chain = new TestChain(inputs.network());
    List<StateMachine> ledgers = new ArrayList<>();
    int boundaryCount = 0;
    for (int height = 1; height <= 150; height++) {
      extendChain(1);
      InMemoryLedgerStore target = new InMemoryLedgerStore();
      StateMachine ledger = new DirectSource().importInto(target);
      assertSameState(target);
      assertEquals(chain.ledger().findEpoch(1), ledger.findEpoch(1));
      boolean isBoundary = chain.getState().view() == Views.BASE_VIEW;
      boundaryCount += isBoundary ? 1 : 0;
      if (isBoundary || height % 20 == 0) {
        ledgers.add(ledger);
      }
    }
    assertTrue(boundaryCount > 0);
    for (StateMachine ledger : ledgers) {
      followChain(ledger);
      assertSameState(ledger.getContext().store);
    }
  }

  @Test
  void exportStaysReadableWhileChainMovesOn() throws Exception {
    extendChain(60);
    DirectSource source = new DirectSource();
    extendChain(60);
    followChain(source.importInto(store));
    assertSameState(store);
  }

  /** A segment reaches a head, for which a store reads up to 8,192 further blocks. */
  @Test
  void exportReadsABlockWithoutItsChainSegment() {
    extendChain(2);
    LedgerStore guarded =
        Reflection.newProxy(
            LedgerStore.class,
            (_, method, arguments) -> {
              assertNotEquals("readChain", method.getName());
              return method.invoke(chain.store(), arguments);
            });

    assertArrayEquals(
        chain.store().findBlock(1).orElseThrow().encode(),
        CheckpointExport.createCurrentReader(guarded)
            .apply(new RowRequest(StateKeys.forImportedBlock(1), Digest.ZERO))
            .orElseThrow());
  }

  @Test
  void importedNodeServesCheckpoints() throws Exception {
    extendChain(60);
    new DirectSource().importInto(store);
    chain = new TestChain(inputs.network(), store);
    extendChain(2);
    InMemoryLedgerStore target = new InMemoryLedgerStore();
    new DirectSource().importInto(target);
    assertSameState(target);
  }

  @Test
  void installsNoCheckpointOfALaterRulesVersion() {
    chain.commitEmptyBlock();
    StateMachine earlierRelease =
        new StateMachine(
            chain.network().genesis(), chain.network().scheme(), store, RulesVersion.SECOND);
    DirectSource source = new DirectSource();
    assertThrows(
        UnsupportedRulesException.class,
        () -> CheckpointImport.importCheckpoint(earlierRelease, source.export.getOffer(), source));
    assertEquals(0, openLedger(store).getFinalizedState().height());
  }

  @ParameterizedTest(name = "isUpgraded={0}")
  @ValueSource(booleans = {false, true})
  void continuesACheckpointWithOpenBatchesOfRulesVersion1(boolean isUpgraded) throws Exception {
    chain = TestChain.createVersion1(inputs.network());
    SignedProposal open = chain.createProposal(ProposalType.DISPATCH_RULE, "key", "1");
    Digest batch = chain.openBatch(open);
    chain.vote(batch, "y", 0);
    for (int count = 0; count <= store.getMemoryLimits().unindexedBlockCount(); count++) {
      chain.commitEmptyBlock();
    }
    chain.installRelease(RulesVersion.SECOND);
    if (isUpgraded) {
      chain.commitEmptyBlock();
    }
    DirectSource source = new DirectSource();
    StateMachine imported =
        new StateMachine(chain.network().genesis(), chain.network().scheme(), store);
    CheckpointImport.importCheckpoint(imported, source.export.getOffer(), source);
    assertEquals(
        batch,
        imported.getFinalizedState().findOpenPosition(open.id()).orElseThrow().openingHash());

    TestChain follower = new TestChain(chain.network(), store);
    for (ExecutedBlock block : List.of(chain.commitEmptyBlock(), chain.approveBatch(batch))) {
      follower.commit(follower.ledger().execute(follower.getState(), block.block()));
    }
    assertEquals(0, follower.getState().getOpenProposalCount());
  }

  @Test
  void detectsEveryFalseRow() throws Exception {
    extendChain(40);
    DirectSource honest = new DirectSource();
    honest.importInto(new InMemoryLedgerStore());
    for (int falseIndex = 0; falseIndex < honest.rowCount; falseIndex++) {
      DirectSource source = new DirectSource();
      source.falsifyRow(falseIndex);
      InMemoryLedgerStore target = new InMemoryLedgerStore();
      assertThrows(CheckpointException.class, () -> source.importInto(target));
      assertEquals(0, openLedger(target).getFinalizedState().height());
    }
  }

  @Test
  void backfillDetectsThatTheLocalHistoryIsAnotherBranch() throws Exception {
    extendChain(5);
    new TestChain(inputs.network(), store).commitEmptyBlock();
    HistoryBackfill backfill =
        HistoryBackfill.open(new DirectSource().importInto(store), (_, _) -> {}).orElseThrow();

    String message =
        assertThrows(IllegalStateException.class, () -> chain.supplyHeaders(backfill)).getMessage();
    assertTrue(message.contains("two blocks are final at height 1"), message);
  }

  /** The rival chain stands for blocks that the retired keys of epoch 0 have signed. */
  @Test
  void backfillRefusesForgedBlocksOfAClosedEpoch() throws Exception {
    HistoryBackfill backfill = openBackfillAfterEpoch0();
    TestChain rival = new TestChain(inputs.network());
    for (int count = 0; count < 150; count++) {
      rival.commitEmptyBlock();
    }
    ChainSegment forged = rival.store().readChain(1, 0).orElseThrow();

    assertFalse(backfill.applySegment(forged));
    assertFalse(
        backfill.applyHeaders(List.of(rival.store().findBlock(150).orElseThrow().header())));
    chain.supplyHeaders(backfill);
    assertFalse(backfill.applySegment(forged));
    assertEquals(Optional.empty(), store.findBlock(1));

    backfillTo(backfill, 150);
    assertEquals(((InMemoryLedgerStore) chain.store()).listEntries(), store.listEntries());
  }

  @Test
  void backfillRefusesAGenuineBoundaryBlockWithAForgedHead() throws Exception {
    HistoryBackfill backfill = openBackfillAfterEpoch0();
    long boundaryHeight = chain.store().getFirstHeight(1) - 1;
    backfillTo(backfill, boundaryHeight - 1);
    Block boundary = chain.store().findBlock(boundaryHeight).orElseThrow();

    for (Head forged :
        List.of(
            signTailHead(boundary.header(), boundaryHeight, Digest.ZERO),
            signTailHead(boundary.header(), boundaryHeight + 1, boundary.header().ledgerRoot()))) {
      ChainSegment segment = new ChainSegment(List.of(boundary), List.of(), forged);
      assertTrue(
          segment.verify(inputs.network().scheme(), chain.ledger().findEpoch(0).orElseThrow()));
      assertFalse(backfill.applySegment(segment));
    }
    Head matching = signTailHead(boundary.header(), boundaryHeight, boundary.header().ledgerRoot());
    assertTrue(backfill.applySegment(new ChainSegment(List.of(boundary), List.of(), matching)));
  }

  @Test
  void continuesABackfillOfAnEarlierReleaseWithoutAnAnchor() throws Exception {
    backfillTo(openBackfillAfterEpoch0(), 5);
    extendChain(3);
    followChain(openLedger(store));
    StateTable table = new StateTable(store, Namespaces.read(store).backfill());
    store.writeState(List.of(table.createDelete(StateKeys.forBackfillAnchor(150))));

    HistoryBackfill backfill = HistoryBackfill.open(openLedger(store), store::append).orElseThrow();
    assertEquals(153, backfill.getNextHeaderHeight());
    backfillTo(backfill, 150);
    assertEquals(((InMemoryLedgerStore) chain.store()).listEntries(), store.listEntries());
  }

  @Test
  void continuesABackfillOfAnEarlierReleasePastItsHighestRegularAnchor() throws Exception {
    chain.commitLongRunWithoutHeads();
    StateMachine ledger = new DirectSource().importInto(store);
    StateTable table = new StateTable(store, Namespaces.read(store).backfill());
    store.writeState(
        List.of(table.createDelete(StateKeys.forBackfillAnchor(chain.getState().height()))));

    HistoryBackfill backfill = HistoryBackfill.open(ledger, store::append).orElseThrow();
    while (!backfill.isComplete()) {
      chain.supplyHeaders(backfill);
      long height = backfill.getHeight() + 1;
      assertTrue(
          backfill.applySegment(chain.store().readChain(height, 1 << 20).orElseThrow()),
          "height=" + height);
    }
  }

  @Test
  void backfillResumesItsHeadersAtTheLowestAnchor() throws Exception {
    chain.commitLongRunWithoutHeads();
    chain.supplyHeaders(
        HistoryBackfill.open(new DirectSource().importInto(store), store::append).orElseThrow());

    assertEquals(
        16_384,
        HistoryBackfill.open(openLedger(store), store::append).orElseThrow().getNextHeaderHeight());
  }

  private Head signTailHead(BlockHeader boundary, long height, Digest ledgerRoot) {
    return inputs
        .network()
        .signHead(
            chain.ledger().findEpoch(boundary.epoch()).orElseThrow(),
            new BlockHeader(
                boundary.epoch(),
                boundary.snapshotHash(),
                boundary.view() + 1,
                height,
                boundary.view(),
                boundary.computeHash(),
                0,
                boundary.timestampMs(),
                Block.EMPTY_BODY_HASH,
                0,
                MerkleHashes.EMPTY_ROOT,
                boundary.ledgerSize(),
                ledgerRoot,
                boundary.stateHash(),
                boundary.nextSnapshotHash(),
                boundary.computeHash()));
  }

  private HistoryBackfill openBackfillAfterEpoch0() throws CheckpointException {
    extendChain(150);
    assertTrue(chain.getState().epoch().number() > 0);
    return HistoryBackfill.open(new DirectSource().importInto(store), store::append).orElseThrow();
  }

  private void backfillTo(HistoryBackfill backfill, long lastHeight) {
    while (backfill.getHeight() < lastHeight) {
      chain.supplyHeaders(backfill);
      assertTrue(
          backfill.applySegment(
              chain.store().readChain(backfill.getHeight() + 1, 0).orElseThrow()));
    }
  }

  @Test
  void refusesACheckpointThatTheLocalHeadExcludes() {
    extendChain(2);
    new TestChain(inputs.network(), store).commitEmptyBlock();
    DirectSource source = new DirectSource();

    String message =
        assertThrows(CheckpointException.class, () -> source.importInto(store)).getMessage();
    assertTrue(message.contains("another branch"), message);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 30})
  void importsMoreKeysThanFitInMemory(int maxMemoryKeyCount) throws Exception {
    extendChain(150);
    DirectSource source = new DirectSource();
    CheckpointImport.importCheckpoint(
        openLedger(store), source.export.getOffer(), source, maxMemoryKeyCount);
    assertSameState(store);
  }

  @Test
  void refusesFalseOffer() throws Exception {
    extendChain(59);
    CheckpointOffer older = new DirectSource().export.getOffer();
    extendChain(1);
    DirectSource source = new DirectSource();
    CheckpointOffer offer = source.export.getOffer();
    byte[] alteredRoot = offer.tipRow().clone();
    alteredRoot[alteredRoot.length - 1] ^= 1;
    Head unsigned =
        new Head(offer.head().header(), offer.head().signers(), older.head().signature());
    for (CheckpointOffer falseOffer :
        List.of(
            new CheckpointOffer(offer.head(), older.tipRow()),
            new CheckpointOffer(offer.head(), alteredRoot),
            new CheckpointOffer(unsigned, offer.tipRow()))) {
      assertThrows(
          CheckpointException.class,
          () -> CheckpointImport.importCheckpoint(openLedger(store), falseOffer, source));
    }
    StateMachine ledger = source.importInto(store);
    assertThrows(
        CheckpointException.class, () -> CheckpointImport.importCheckpoint(ledger, older, source));
  }

  @Test
  void resumesAfterPowerLossAtAnyWrite() throws Exception {
    extendChain(20);
    followChain(openLedger(store));
    store.sync();
    extendChain(40);
    DirectSource complete = new DirectSource();
    complete.importInto(store.copy());
    DirectSource interrupted = new DirectSource();
    interrupted.falsifyRow(complete.rowCount - 1);
    assertThrows(CheckpointException.class, () -> interrupted.importInto(store));
    extendChain(3);

    List<Integer> rowCounts = new ArrayList<>();
    for (int writeCount = 0; writeCount <= store.getUnsyncedWriteCount(); writeCount++) {
      InMemoryLedgerStore survivor = store.copyAfterPowerLoss(writeCount);
      assertEquals(20, openLedger(survivor).getFinalizedState().height());
      DirectSource source = new DirectSource();
      source.importInto(survivor);
      assertSameState(survivor);
      rowCounts.add(source.rowCount);
    }
    assertTrue(rowCounts.getLast() < rowCounts.getFirst(), rowCounts.toString());
  }

  @Test
  void backfillsAcrossRestartsAndSecondCheckpoint() throws Exception {
    extendChain(10);
    followChain(openLedger(store));
    extendChain(50);
    new DirectSource().importInto(store);
    HistoryBackfill first = HistoryBackfill.open(openLedger(store), store::append).orElseThrow();
    ChainSegment next = chain.store().readChain(11, 0).orElseThrow();
    Head otherHead = chain.store().findLatestHead().orElseThrow();
    chain.supplyHeaders(first);
    assertFalse(first.applySegment(chain.store().readChain(12, 0).orElseThrow()));
    assertFalse(
        first.applySegment(
            new ChainSegment(
                next.blocks(),
                List.of(),
                new Head(next.head().header(), next.head().signers(), otherHead.signature()))));
    assertTrue(first.applySegment(next));
    extendChain(50);
    StateMachine ledger = new DirectSource().importInto(store);
    extendChain(5);
    followChain(ledger);

    for (Optional<HistoryBackfill> backfill = HistoryBackfill.open(ledger, store::append);
        backfill.isPresent();
        backfill = HistoryBackfill.open(openLedger(store), store::append)) {
      chain.supplyHeaders(backfill.get());
      assertTrue(
          backfill
              .get()
              .applySegment(
                  chain.store().readChain(backfill.get().getHeight() + 1, 20_000).orElseThrow()));
    }
    assertEquals(((InMemoryLedgerStore) chain.store()).listEntries(), store.listEntries());
    assertSameState(store);
    Set<Byte> namespaces = new HashSet<>();
    store.scanState(
        new byte[] {1},
        new byte[] {4},
        (key, _) -> namespaces.add(key[0]) || !namespaces.isEmpty());
    assertEquals(Set.of(Namespaces.read(store).active()), namespaces);
  }

  @Test
  void logStaysProportionalToStateWhileKeysAreAppended() {
    for (int round = 0; round < 100; round++) {
      SignedProposal[] proposals = new SignedProposal[50];
      String prefix = String.format(Locale.ROOT, "%03d/", Math.min(round, 20));
      Arrays.setAll(
          proposals,
          index -> chain.createProposal(ProposalType.DISPATCH_RULE, prefix + index, "1"));
      chain.approveProposals(proposals);
      chain.advanceTime(5_000);
      int rowCount =
          listRows(chain.store(), StateKeys.forCommittedStart(), StateKeys.forCommittedEnd())
              .size();
      List<byte[]> items = new ArrayList<>();
      StateTable.openActive(chain.store())
          .scanState(
              StateKeys.forLogSegment(0),
              StateKeys.forLogSegment(Long.MAX_VALUE),
              (_, segment) ->
                  StateLog.readSegment(new ByteReader(segment), (key, _) -> items.add(key))
                      != null);
      assertTrue(items.size() < 12 * rowCount, items.size() + " items for " + rowCount + " rows");
      assertTrue(rowCount < 21 * 50 + 150, "rowCount " + rowCount);
    }
  }
}
