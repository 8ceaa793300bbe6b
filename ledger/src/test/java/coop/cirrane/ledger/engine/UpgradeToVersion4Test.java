package coop.cirrane.ledger.engine;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Iterables;
import coop.cirrane.core.Limits;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.block.HeaderExtension;
import coop.cirrane.core.block.HeaderLogLeaf;
import coop.cirrane.core.block.UpgradeConsent;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.crypto.ModelledSignatureScheme;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.InMemoryLedgerStore;
import coop.cirrane.ledger.InvalidBlockException;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.LedgerStore;
import coop.cirrane.ledger.MemoryLimits;
import coop.cirrane.ledger.RecordedChain;
import coop.cirrane.ledger.Rejection;
import coop.cirrane.ledger.TestChain;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.execution.StateMachine;
import coop.cirrane.ledger.page.PageEdits;
import coop.cirrane.ledger.table.EngineKeys;
import coop.cirrane.ledger.table.KeyValue;
import coop.cirrane.ledger.table.StateKeys;
import coop.cirrane.ledger.table.StateTable;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The boundary that ends rules versions 1 to 3, and the conversion of their state. */
class UpgradeToVersion4Test {
  private static StateMachine createLegacy(Genesis genesis, LedgerStore store) {
    return new StateMachine(genesis, ModelledSignatureScheme.INSTANCE, store, RulesVersion.FOURTH);
  }

  private static UpgradeConsent signConsent(TestNetwork network, Epoch epoch, int... nodeIndexes) {
    Attestation.Aggregate aggregate =
        network.attestAggregate(epoch, UpgradeConsent.toSignedBytes(epoch.id()), nodeIndexes);
    return new UpgradeConsent(aggregate.signers(), aggregate.signature());
  }

  /** Executes the upgrade as a follower does, and commits it. */
  private static void upgradeStore(TestNetwork network, Genesis genesis, LedgerStore store)
      throws InvalidBlockException {
    StateMachine legacy = createLegacy(genesis, store);
    LedgerState state = legacy.getFinalizedState();
    Epoch epoch = state.epoch();
    UpgradeConsent consent =
        signConsent(network, epoch, IntStream.range(0, epoch.snapshot().nodeCount()).toArray());
    Block built =
        legacy.buildUpgrade(state, state.view() + 1, 0, state.timestampMs(), consent).block();
    ExecutedBlock executed = legacy.execute(state, ByteReader.decode(built.encode(), Block::read));
    assertInstanceOf(
        Entry.EpochChange.class, Iterables.getOnlyElement(executed.entries()).content());
    legacy.commit(executed, Optional.of(network.signHead(epoch, built.header())));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void carriesOpenProposalsWithBlankColumns(int rulesVersion) throws InvalidBlockException {
    TestNetwork base = TestNetwork.createModelled(20, 20, 20, 20, 20);
    TestChain legacy =
        rulesVersion == 1
            ? TestChain.createVersion1(base)
            : new TestChain(base.withRulesVersion(rulesVersion));
    Supplier<SignedProposal> create =
        () -> legacy.createProposal(ProposalType.DISPATCH_RULE, "key", "1");
    legacy.approveProposals(create.get());
    SignedProposal open = create.get();
    Digest openingHash = legacy.openBatch(create.get(), open);
    legacy.vote(openingHash, "yy", 0, 1, 2);
    legacy.vote(openingHash, "y-", 3);
    upgradeStore(legacy.network(), legacy.network().genesis(), legacy.store());

    EngineChain chain = new EngineChain(legacy.network(), (InMemoryLedgerStore) legacy.store());
    assertFalse(chain.startBlock().addFence(chain.signFence(0)));
    HeaderExtension first = chain.commitEmptyBlock().block().header().extension().orElseThrow();
    assertEquals(List.of(2L, 1L), List.of(first.firstProposalNumber(), first.headerCount()));
    assertEquals(new HeaderLogLeaf(0, openingHash).computeHash(), first.headerRoot());
    assertEquals(OptionalLong.of(1), chain.getState().findOpenNumber(open.id()));
    assertEquals(
        Optional.of(Rejection.Code.DUPLICATE),
        chain.startBlock().addProposal(open).map(Rejection::code));
    assertEquals(
        Optional.of(RecordRefusal.FENCED),
        chain.startBlock().addRecord(chain.signRecord(1, "y", 0)));

    chain.commitFences(chain.listNodeIndexes());
    chain.restart();
    assertEquals(
        Optional.of(RecordRefusal.NOTHING_NEW),
        chain.startBlock().addRecord(chain.signRecord(0, "n", 0)));
    assertEquals(List.of(), chain.vote(1, "y", 3).decisions());
    Entry.Decision decision = chain.vote(1, "y", 0, 1, 2).decisions().getFirst().decision();

    assertEquals(
        List.of(open.id(), Outcome.PASSED, openingHash, 1, 3L, List.of(1L)),
        List.of(
            decision.proposalId(),
            decision.outcome(),
            decision.openingHash(),
            decision.position(),
            decision.keyVersion(),
            decision.count().orElseThrow().previousIndexes()));
    assertEquals(1, EngineProofs.verifyAll(chain));
  }

  @Test
  void aProposalWhoseDeadlinePassesDuringTheUpgradeExpires() throws InvalidBlockException {
    TestChain legacy = new TestChain(TestNetwork.createModelled(20, 20, 20, 20, 20));
    legacy.openBatch(legacy.createProposal(ProposalType.DISPATCH_RULE, "key", "1"));
    upgradeStore(legacy.network(), legacy.network().genesis(), legacy.store());
    EngineChain chain = new EngineChain(legacy.network(), (InMemoryLedgerStore) legacy.store());
    chain.advanceTime(60_001);

    assertEquals(
        Outcome.EXPIRED, Iterables.getOnlyElement(chain.commitQueuedWork()).decision().outcome());
  }

  @Test
  void aPassedCharterChangeUpgradesTooWithOutcomesInItsBoundary() {
    TestChain legacy = new TestChain(TestNetwork.createModelled(20, 20, 20, 20, 20));
    Digest openingHash =
        legacy.openBatch(
            legacy.createProposal(ProposalType.DISPATCH_RULE, "key", "1"),
            legacy.createProposal(ProposalType.DISPATCH_RULE, "key", "2"));
    legacy.vote(
        legacy.openBatch(
            legacy.createProposal(
                ProposalType.CHARTER_CHANGE, "rules_version", "{\"rules_version\":4}")),
        "y",
        0,
        1,
        2,
        3,
        4);
    assertTrue(legacy.vote(openingHash, "y-", 0, 1, 2, 3).block().header().closesEpoch());

    EngineChain chain = new EngineChain(legacy.network(), (InMemoryLedgerStore) legacy.store());
    chain.commitEmptyBlock();
    chain.commitFences(chain.listNodeIndexes());

    assertEquals(
        2,
        Iterables.getOnlyElement(chain.vote(0, "yy", 0, 1, 2, 3).decisions())
            .decision()
            .keyVersion());
    assertEquals(1, EngineProofs.verifyAll(chain));
  }

  @Test
  void manySmallCarriedPagesGetTheirIndexRowsAtOnce() throws InvalidBlockException {
    TestChain legacy =
        new TestChain(
            TestNetwork.createModelled(20, 20, 20, 20, 20),
            new InMemoryLedgerStore(
                new MemoryLimits(4, 64 << 10, 4 << 10, 4 << 10, 32 << 10, 1, 200)));
    int pageCount = 100;
    for (int count = 0; count < pageCount; count++) {
      legacy.openBatch(legacy.createProposal(ProposalType.DISPATCH_RULE, "key", "1"));
    }
    upgradeStore(legacy.network(), legacy.network().genesis(), legacy.store());

    new EngineChain(legacy.network(), (InMemoryLedgerStore) legacy.store()).commitEmptyBlock();

    List<byte[]> keys =
        EngineKeys.listKeys(
            StateTable.openActive(legacy.store()),
            EngineKeys.OPEN_NUMBER.createKey(Digest.ZERO.toBytes()),
            EngineKeys.IMPORT_HEIGHT.createKey(),
            Integer.MAX_VALUE);
    assertEquals(pageCount, keys.stream().filter(EngineKeys.OPEN_NUMBER::isPrefixOf).count());
  }

  @Test
  void theBoundaryNeedsTheConsentOfTheCharterThreshold() {
    TestNetwork network = TestNetwork.createModelled(25, 25, 25, 20, 5);
    StateMachine legacy = createLegacy(network.genesis(), new InMemoryLedgerStore());
    LedgerState state = legacy.getFinalizedState();
    Epoch epoch = state.epoch();
    UpgradeConsent enough = signConsent(network, epoch, 0, 1, 2, 4);
    UpgradeConsent quorumOnly = signConsent(network, epoch, 0, 1, 2);
    Block valid = legacy.buildUpgrade(state, 0, 0, 1, enough).block();
    Function<UpgradeConsent, Block> replaceConsent =
        consent ->
            Block.create(
                List.of(new BodyPart.Upgrade(consent)),
                hash -> BallotRulesTest.withBodyHash(valid.header(), hash));

    assertTrue(legacy.verifySignatures(epoch, valid));
    assertThrows(
        InvalidBlockException.class, () -> legacy.execute(state, replaceConsent.apply(quorumOnly)));
    assertFalse(
        legacy.verifySignatures(
            epoch,
            replaceConsent.apply(new UpgradeConsent(enough.signers(), quorumOnly.signature()))));
    TestChain earlierRelease = new TestChain(network);
    earlierRelease.installRelease(RulesVersion.THIRD);
    assertThrows(
        InvalidBlockException.class,
        () -> earlierRelease.ledger().execute(earlierRelease.getState(), valid));
  }

  @Test
  void aKeyThatIsWrittenDuringTheConversionKeepsItsVersion() throws InvalidBlockException {
    TestChain legacy = new TestChain(TestNetwork.createModelled(20, 20, 20, 20, 20));
    int keyCount = 20_000;
    for (int first = 0; first < keyCount; first += 4_000) {
      legacy.approveProposals(
          IntStream.range(first, first + 4_000)
              .mapToObj(key -> legacy.createProposal(ProposalType.DISPATCH_RULE, "k" + key, "1"))
              .toArray(SignedProposal[]::new));
    }
    upgradeStore(legacy.network(), legacy.network().genesis(), legacy.store());
    EngineChain chain = new EngineChain(legacy.network(), (InMemoryLedgerStore) legacy.store());
    chain.commitEmptyBlock();
    chain.commitFences(chain.listNodeIndexes());
    long number =
        chain.openProposals(chain.createProposal(ProposalType.DISPATCH_RULE, "k9999", "2"));
    assertEquals(
        "1", chain.getState().findValue(ProposalType.DISPATCH_RULE, "k9999").orElseThrow().value());

    BlockOutcome outcome = chain.vote(number, "y", 0, 1, 2, 3);

    assertFalse(outcome.block().header().extension().orElseThrow().isValueMapComplete());
    assertEquals(2, outcome.decisions().getFirst().decision().keyVersion());
    chain.restart();
    chain.commitQueuedWork();
    assertTrue(
        chain.getState().findHeader().orElseThrow().extension().orElseThrow().isValueMapComplete());
    assertEquals(
        "2", chain.getState().findValue(ProposalType.DISPATCH_RULE, "k9999").orElseThrow().value());
  }

  @ParameterizedTest
  @ValueSource(strings = {"rules-1-2-3", "rules-2", "rules-3"})
  void convertsEveryStateOfARecordedChain(String name) throws IOException, InvalidBlockException {
    RecordedChain recorded = RecordedChain.load(name);
    InMemoryLedgerStore store = new InMemoryLedgerStore();
    StateMachine legacy =
        new StateMachine(recorded.genesis(), ModelledSignatureScheme.INSTANCE, store);
    int carriedCount = 0;
    for (RecordedChain.Commit commit : recorded.commits()) {
      legacy.commit(legacy.execute(legacy.getFinalizedState(), commit.block()), commit.head());
      if (commit.block().header().height() % 11 == 0) {
        carriedCount += legacy.getFinalizedState().getOpenProposalCount();
        assertConversion(recorded.genesis(), legacy.getFinalizedState(), store.copy());
      }
    }
    assertTrue(carriedCount > 0);
  }

  /** The chain has rotated keys, so its signatures are not checked here. */
  private static void assertConversion(
      Genesis genesis, LedgerState before, InMemoryLedgerStore store) throws InvalidBlockException {
    TestNetwork network = TestNetwork.createModelled(1, 1, 1, 1);
    Map<Map.Entry<String, String>, KeyValue> values = new HashMap<>();
    StateTable table = StateTable.openActive(store);
    table.scanState(
        StateKeys.forCommittedStart(),
        StateKeys.forCommittedEnd(),
        (key, _) -> {
          StateKeys.readValueKey(key)
              .ifPresent(
                  found ->
                      values.put(
                          found, before.findValue(found.getKey(), found.getValue()).orElseThrow()));
          return true;
        });
    upgradeStore(network, genesis, store);

    int expiredCount = 0;
    long timeMs = before.timestampMs();
    for (int count = 0; count < 4; count++) {
      LedgerEngine engine = new LedgerEngine(genesis, ModelledSignatureScheme.INSTANCE, store);
      EngineState state = engine.getFinalizedState();
      if (count == 1) {
        assertEquals(before.getOpenProposalCount(), state.getOpenProposalCount());
        timeMs += Limits.MAX_DEADLINE_INTERVAL_MS + PageEdits.RETENTION_MS;
      }
      values.forEach(
          (key, value) ->
              assertEquals(Optional.of(value), state.findValue(key.getKey(), key.getValue())));
      BlockOutcome outcome = engine.startBlock(state, timeMs++).build(state.view() + 1, 0);
      engine.commit(outcome, Optional.empty());
      expiredCount += outcome.decisions().size();
    }

    assertEquals(before.getOpenProposalCount(), expiredCount);
    table.scanState(
        StateKeys.forCommittedStart(),
        StateKeys.forCommittedEnd(),
        (key, _) -> {
          assertFalse(StateKeys.isLegacyBallotRow(key) || StateKeys.readValueKey(key).isPresent());
          assertNotEquals(StateKeys.forCarriedProposals(0)[0], key[0]);
          return true;
        });
  }
}
