package coop.cirrane.ledger.engine;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.ChainSegment;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.HeaderExtension;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Fuzzer;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.merkle.MerkleProofs;
import coop.cirrane.ledger.InMemoryLedgerStore;
import coop.cirrane.ledger.InvalidBlockException;
import coop.cirrane.ledger.LedgerStore;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.checkpoint.CheckpointException;
import coop.cirrane.ledger.checkpoint.CheckpointExport;
import coop.cirrane.ledger.checkpoint.CheckpointImport;
import coop.cirrane.ledger.checkpoint.CheckpointSource;
import coop.cirrane.ledger.checkpoint.RowRequest;
import coop.cirrane.ledger.execution.StateMachine;
import coop.cirrane.ledger.page.PageView;
import coop.cirrane.ledger.table.EngineKeys;
import coop.cirrane.ledger.table.StateKeys;
import coop.cirrane.ledger.table.StateTable;
import coop.cirrane.ledger.values.ChunkRequest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A wiped node continues a chain of rules version 4 from a checkpoint. */
class EngineCheckpointTest {
  private final EngineChain chain = EngineChain.createFenced(20, 20, 20, 20, 20);

  /** Serves the checkpoint of a store, and flips a bit of the row with {@code falseIndex}. */
  private static final class DirectSource implements CheckpointSource {
    final LedgerStore store;
    final CheckpointExport export;
    final int falseIndex;
    final List<byte[]> keys = new ArrayList<>();

    DirectSource(LedgerStore store, int falseIndex) {
      this.store = store;
      this.falseIndex = falseIndex;
      export = CheckpointExport.open(store).orElseThrow();
    }

    @Override
    public List<EpochTransition> fetchTransitions(long fromEpoch) {
      return List.of(store.findTransition(fromEpoch).orElseThrow());
    }

    @Override
    public void fetchRows(
        List<RowRequest> requests, boolean isOrdered, BiPredicate<RowRequest, byte[]> acceptRow)
        throws CheckpointException {
      for (RowRequest request : requests) {
        byte[] row = export.createReader().apply(request).orElseThrow().clone();
        // An empty response means that a peer lacks the row.
        assertTrue(row.length > 0, HexFormat.of().formatHex(request.key()));
        row[row.length / 2] ^= (byte) (keys.size() == falseIndex ? 1 : 0);
        keys.add(request.key());
        if (!acceptRow.test(request, row)) {
          throw new CheckpointException("false row");
        }
      }
    }
  }

  private StateMachine importCheckpoint(DirectSource source, LedgerStore target)
      throws CheckpointException {
    StateMachine ledger =
        new StateMachine(chain.network().genesis(), chain.network().scheme(), target);
    CheckpointImport.importCheckpoint(ledger, source.export.getOffer(), source);
    return ledger;
  }

  /** Leaves a cold and a hot page of each sort, open and decided, with three yes each. */
  private void buildChain() {
    for (int count = 0; count < 140; count++) {
      chain.advanceTime(100);
      if (count % 46 == 0) {
        chain.vote(chain.openProposals(chain.createPlainProposal(60_000)), "y", 0, 1, 2);
        chain.vote(
            chain.openProposals(chain.createProposal(ProposalType.DISPATCH_RULE, "k" + count, "1")),
            "y",
            0,
            1,
            2,
            3);
      }
      chain.commitEmptyBlock();
    }
    chain.applyGovernance(
        chain.createProposal(ProposalType.WEIGHT_CHANGE, TestNetwork.getNodeId(4), "21"));
    chain.openProposals(chain.createPlainProposal(60_000));
  }

  private void followChain(StateMachine ledger) throws InvalidBlockException {
    while (ledger.getFinalizedState().height() < chain.getState().height()) {
      ChainSegment segment =
          chain.store().readChain(ledger.getFinalizedState().height() + 1, 0).orElseThrow();
      Block block = segment.blocks().getFirst();
      ledger.commit(ledger.execute(ledger.getFinalizedState(), block), segment.findHead(block));
    }
  }

  private static void assertEveryPageIsProved(EngineState state) {
    HeaderExtension extension = state.findHeader().orElseThrow().extension().orElseThrow();
    for (long number = 0; number < state.nextNumber(); number++) {
      PageView page = state.findPage(number).orElseThrow();
      assertTrue(
          MerkleProofs.verifyInclusion(
              page.batch().openingHeader().toLogLeaf().computeHash(),
              page.logIndex(),
              extension.headerCount(),
              state.getHeaderLog().proveInclusion(page.logIndex(), extension.headerCount()),
              extension.headerRoot()));
    }
  }

  @Test
  void continuesTheChainAndServesTheNextWipedNode() throws Exception {
    buildChain();
    InMemoryLedgerStore first = new InMemoryLedgerStore();
    importCheckpoint(new DirectSource(chain.store(), -1), first);
    InMemoryLedgerStore second = new InMemoryLedgerStore();
    StateMachine ledger = importCheckpoint(new DirectSource(first, -1), second);
    StateTable table = StateTable.openActive(second);
    assertNull(table.getState(StateKeys.forImportedBlock(chain.findAnchor(1).height())));

    for (int count = 0; count < 120; count++) {
      // All nodes have voted on the weight change, which has the number 8.
      if (count < chain.getState().nextNumber() && count != 8) {
        chain.vote(count, "y", 3, 4);
      }
      chain.commitEmptyBlock();
      followChain(ledger);
      assertEveryPageIsProved((EngineState) ledger.getFinalizedState());
    }

    assertEquals(
        "1",
        ledger
            .getFinalizedState()
            .findValue(ProposalType.DISPATCH_RULE, "k0")
            .orElseThrow()
            .value());
    chain.advanceTime(100_000);
    chain.commitEmptyBlock();
    chain.advanceTime(1);
    chain.commitEmptyBlock();
    followChain(ledger);
    assertEquals(
        List.of(),
        EngineKeys.listKeys(
            table, StateKeys.forImportedBlock(0), StateKeys.forImportedBlock(Long.MAX_VALUE), 1));
  }

  @Test
  void refusesEachFalseRowAndThenImportsTheTrueOnes() throws Exception {
    buildChain();
    DirectSource honest = new DirectSource(chain.store(), -1);
    importCheckpoint(honest, new InMemoryLedgerStore());
    Set<Byte> falsifiedPrefixes = new HashSet<>();

    for (int index = 0; index < honest.keys.size(); index++) {
      if (falsifiedPrefixes.add(honest.keys.get(index)[0]) || index % 16 == 0) {
        DirectSource lying = new DirectSource(chain.store(), index);
        InMemoryLedgerStore target = new InMemoryLedgerStore();
        assertThrows(CheckpointException.class, () -> importCheckpoint(lying, target));
        StateMachine ledger = importCheckpoint(new DirectSource(chain.store(), -1), target);
        assertEquals(chain.getState().blockHash(), ledger.getFinalizedState().blockHash());
      }
    }
    assertTrue(falsifiedPrefixes.contains(EngineKeys.MAP_CHUNK.createKey()[0]));
    assertTrue(falsifiedPrefixes.contains(EngineKeys.HEADER_PATH.createKey()[0]));
  }

  @Test
  void reusesTheBlocksOfAnInterruptedImportAndKeepsNoOthers() throws Exception {
    buildChain();
    DirectSource complete = new DirectSource(chain.store(), -1);
    importCheckpoint(complete, new InMemoryLedgerStore());
    InMemoryLedgerStore resumed = new InMemoryLedgerStore();
    DirectSource interrupted = new DirectSource(chain.store(), complete.keys.size() - 1);
    assertThrows(CheckpointException.class, () -> importCheckpoint(interrupted, resumed));
    // This decides the first page, whose block the next checkpoint no longer needs.
    chain.vote(0, "y", 3, 4);

    DirectSource second = new DirectSource(chain.store(), -1);
    importCheckpoint(second, resumed);
    InMemoryLedgerStore fresh = new InMemoryLedgerStore();
    DirectSource first = new DirectSource(chain.store(), -1);
    importCheckpoint(first, fresh);

    assertTrue(
        second.keys.stream().filter(StateKeys::isImportedBlock).count()
            < first.keys.stream().filter(StateKeys::isImportedBlock).count());
    assertEquals(listImportedHeights(fresh), listImportedHeights(resumed));
  }

  @Test
  @Tag("known-issue")
  void knownIssueAnInterruptedImportFetchesTheWholeMapAgain() throws Exception {
    for (int index = 0; index < 200; index++) {
      chain.vote(
          chain.openProposals(
              chain.createProposal(ProposalType.DISPATCH_RULE, "k" + index, "1".repeat(16_000))),
          "y",
          0,
          1,
          2,
          3);
    }
    DirectSource complete = new DirectSource(chain.store(), -1);
    importCheckpoint(complete, new InMemoryLedgerStore());
    InMemoryLedgerStore target = new InMemoryLedgerStore();
    DirectSource interrupted = new DirectSource(chain.store(), complete.keys.size() - 1);
    assertThrows(CheckpointException.class, () -> importCheckpoint(interrupted, target));
    DirectSource resumed = new DirectSource(chain.store(), -1);
    importCheckpoint(resumed, target);

    long chunkCount = complete.keys.stream().filter(EngineKeys.MAP_CHUNK::isPrefixOf).count();
    assertTrue(chunkCount > 2, chunkCount + " chunks");
    assertEquals(
        chunkCount,
        resumed.keys.stream().filter(EngineKeys.MAP_CHUNK::isPrefixOf).count(),
        "once this is fixed, expect 1");
  }

  private static List<Long> listImportedHeights(LedgerStore store) {
    return EngineKeys.listKeys(
            StateTable.openActive(store),
            StateKeys.forImportedBlock(0),
            StateKeys.forImportedBlock(Long.MAX_VALUE),
            Integer.MAX_VALUE)
        .stream()
        .map(StateKeys::readHeight)
        .toList();
  }

  @Test
  void answersNoMalformedRequest() {
    buildChain();
    Function<RowRequest, Optional<byte[]>> reader =
        CheckpointExport.open(chain.store()).orElseThrow().createReader();

    for (byte[] key :
        List.of(
            new byte[0],
            EngineKeys.MAP_CHUNK.createKey(),
            EngineKeys.HEADER_PATH.createKey(),
            EngineKeys.HEADER_PATH.createKey(-1),
            EngineKeys.HEADER_PATH.createKey(Long.MAX_VALUE))) {
      assertEquals(Optional.empty(), reader.apply(new RowRequest(key, Digest.ZERO)));
    }
    Fuzzer.fuzzBinary(
        new ChunkRequest(new byte[] {13, 'd', 'i'}, 1, 100).encode(),
        new Random(1),
        500,
        input ->
            reader
                .apply(new RowRequest(EngineKeys.MAP_CHUNK.createKey(input), Digest.ZERO))
                .ifPresent(row -> assertTrue(row.length > 0)));
  }
}
