package coop.cirrane.node.storage;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Lists;
import com.google.common.collect.Table;
import coop.cirrane.core.api.EntryBallots;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.ChainSegment;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.block.UpgradeConsent;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.evidence.EpochRecord;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.receipt.BundleReader;
import coop.cirrane.core.receipt.ReceiptVerifier;
import coop.cirrane.core.receipt.VerifiedRangeReceipt;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.InMemoryLedgerStore;
import coop.cirrane.ledger.InvalidBlockException;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.LedgerStore;
import coop.cirrane.ledger.TestChain;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.archive.ArchivedBlock;
import coop.cirrane.ledger.archive.BundleStream;
import coop.cirrane.ledger.archive.EntryDetails;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.ledger.archive.ProofArchive;
import coop.cirrane.ledger.engine.BlockExecutor;
import coop.cirrane.ledger.engine.BlockOutcome;
import coop.cirrane.ledger.engine.EngineChain;
import coop.cirrane.ledger.engine.EngineState;
import coop.cirrane.ledger.execution.StateMachine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * A seeded chain of rules version 4 with all outcomes, late ballots, offenses, conflicts, fences,
 * key changes and bodies of several parts. It may start with an upgrade from version 3.
 */
public final class RandomLedger {
  static final String TYPE = ProposalType.DISPATCH_RULE;
  static final int KEY_COUNT = 90;

  private final Random random;
  private final EngineChain chain;
  private final Map<Digest, SignedProposal> proposalsById = new HashMap<>();

  /** By proposal number and voter number, the record that last filled the blank in the tally. */
  final Table<Long, Integer, EpochRecord> countedRecords = HashBasedTable.create();

  private int keyChangeCount;

  private RandomLedger(long seed, EngineChain chain) {
    random = new Random(seed);
    this.chain = chain;
  }

  public static RandomLedger create(long seed, int blockCount) {
    RandomLedger ledger = new RandomLedger(seed, EngineChain.createFenced(createNetwork()));
    ledger.addBlocks(blockCount);
    return ledger;
  }

  private static TestNetwork createNetwork() {
    return TestNetwork.createModelled(19, 17, 15, 14, 13, 12, 10);
  }

  /** Carries three batches over, after {@code legacyKeyCount} keys of version 3 have values. */
  public static RandomLedger createUpgraded(long seed, int legacyKeyCount, int blockCount) {
    TestNetwork network = createNetwork();
    TestChain legacy = new TestChain(network);
    List<SignedProposal> proposals = new ArrayList<>();
    IntFunction<SignedProposal> create =
        key -> {
          proposals.add(legacy.createProposal(TYPE, "key-" + key, "0"));
          return proposals.getLast();
        };
    for (int first = 0; first < legacyKeyCount; first += 3_000) {
      legacy.approveProposals(
          IntStream.range(first, Math.min(legacyKeyCount, first + 3_000))
              .mapToObj(create)
              .toArray(SignedProposal[]::new));
    }
    for (int count = 0; count < 3; count++) {
      Digest openingHash = legacy.openBatch(create.apply(1), create.apply(2), create.apply(3));
      legacy.vote(openingHash, "yy-", 0, 1, 2);
      legacy.vote(openingHash, "y--", 3, 4);
    }
    EngineChain chain = upgradeChain(legacy);
    chain.commitFences(chain.listNodeIndexes());
    chain.vote(0, "-yy-ny-yy", 0, 1, 2, 3, 4);
    RandomLedger ledger = new RandomLedger(seed, chain);
    proposals.forEach(proposal -> ledger.proposalsById.put(proposal.id(), proposal));
    ledger.addBlocks(blockCount);
    return ledger;
  }

  /** Commits the upgrade and the first block of version 4. */
  public static EngineChain upgradeChain(TestChain legacy) {
    TestNetwork network = legacy.network();
    StateMachine machine = createMachine(network, legacy.store());
    LedgerState state = machine.getFinalizedState();
    Attestation.Aggregate consent =
        network.attestAggregate(
            state.epoch(),
            UpgradeConsent.toSignedBytes(state.epoch().id()),
            IntStream.range(0, state.epoch().snapshot().nodes().size()).toArray());
    ExecutedBlock boundary =
        machine.buildUpgrade(
            state,
            state.view() + 1,
            0,
            state.timestampMs(),
            new UpgradeConsent(consent.signers(), consent.signature()));
    machine.commit(
        boundary, Optional.of(network.signHead(state.epoch(), boundary.block().header())));
    EngineChain chain = new EngineChain(network, (InMemoryLedgerStore) legacy.store());
    chain.commitEmptyBlock();
    return chain;
  }

  /** Returns a ledger that stores the blocks which the caller adds to {@code chain}. */
  public static RandomLedger wrapChain(EngineChain chain) {
    return new RandomLedger(0, chain);
  }

  private static StateMachine createMachine(TestNetwork network, LedgerStore store) {
    return new StateMachine(network.genesis(), network.scheme(), store, RulesVersion.LATEST);
  }

  public EngineChain getChain() {
    return chain;
  }

  public TestNetwork getNetwork() {
    return chain.network();
  }

  public long getHeight() {
    return chain.getState().height();
  }

  SignedProposal getProposal(Digest proposalId) {
    return requireNonNull(proposalsById.get(proposalId));
  }

  void addBlocks(int blockCount) {
    for (int count = 0; count < blockCount; count++) {
      chain.advanceTime(random.nextInt(200));
      if (count % 60 == 40) {
        addKeyConflict();
      } else if (count % 60 == 10) {
        addPairOfRecords();
      } else {
        commitBlock(block -> IntStream.range(0, random.nextInt(9)).forEach(_ -> addInput(block)));
      }
    }
  }

  /** Commits a block, and notes the records that filled a blank. */
  private void commitBlock(Consumer<BlockExecutor> addInputs) {
    Snapshot snapshot = chain.getSnapshot();
    BlockExecutor executor = chain.startBlock();
    addInputs.accept(executor);
    BlockOutcome outcome = executor.build(chain.getState().view() + 1, 0);
    Set<List<Long>> filled = new HashSet<>();
    for (RangeRecord record : ArchivedBlock.listRecords(outcome.block())) {
      for (long number : record.choices().toMap().keySet()) {
        for (int nodeIndex : record.attestation().listNodeIndexes(snapshot)) {
          if (getChoice(chain.getState(), number, nodeIndex) == Choice.BLANK
              && getChoice(outcome.state(), number, nodeIndex) != Choice.BLANK
              && filled.add(List.of(number, (long) nodeIndex))) {
            countedRecords.put(
                number,
                snapshot.getVoterNumber(nodeIndex),
                new EpochRecord(snapshot.epoch(), record));
          }
        }
      }
    }
    chain.commit(outcome);
    outcome.block().listProposals().forEach(signed -> proposalsById.put(signed.id(), signed));
  }

  private static Choice getChoice(EngineState state, long number, int nodeIndex) {
    return state
        .findPage(number)
        .filter(page -> page.layout().firstNumber() <= number)
        .map(
            page -> page.getRecordedChoice(nodeIndex, (int) (number - page.layout().firstNumber())))
        .orElse(Choice.BLANK);
  }

  private void addInput(BlockExecutor block) {
    int kind = random.nextInt(30);
    long endNumber = chain.getState().nextNumber();
    if (kind == 0) {
      var _ = block.addFence(chain.signFence(random.nextInt(7)));
    } else if (kind < 8 || endNumber == 0) {
      for (int count = 1 + random.nextInt(14); count > 0; count--) {
        var _ =
            block.addProposal(
                getNetwork()
                    .createProposal(
                        TYPE,
                        "key-" + random.nextInt(KEY_COUNT),
                        "" + random.nextInt(),
                        chain.getTimeMs() + random.nextInt(random.nextBoolean() ? 3_000 : 20_000)));
      }
    } else {
      addRecord(block, endNumber - 1 - random.nextLong(Math.min(endNumber, kind < 24 ? 60 : 900)));
    }
  }

  /** Most choices follow from the number, so that few records are offenses. */
  private void addRecord(BlockExecutor block, long lastNumber) {
    if (chain.getState().findPage(lastNumber).isEmpty()) {
      return;
    }
    int[] nodeIndexes =
        random.ints(random.nextBoolean() ? 1 : 4, 0, 7).distinct().sorted().toArray();
    boolean isFalse = random.nextInt(40) == 0;
    Map<Long, Choice> choices = new HashMap<>();
    for (long number = lastNumber; number >= 0 && choices.size() < 30; ) {
      choices.put(number, isFalse ? Choice.ABSTAIN : number % 5 == 4 ? Choice.NO : Choice.YES);
      number -= 1 + random.nextInt(2);
    }
    var _ =
        block.addRecord(
            chain.signRecord(
                chain.findAnchor(lastNumber, nodeIndexes), RangeChoices.of(choices), nodeIndexes));
  }

  private long openProposal(SignedProposal proposal) {
    long number = chain.getState().nextNumber();
    commitBlock(block -> assertEquals(Optional.empty(), block.addProposal(proposal)));
    return number;
  }

  private void vote(long number, String choices, int... nodeIndexes) {
    RangeRecord record = chain.signRecord(number, choices, nodeIndexes);
    commitBlock(block -> assertEquals(Optional.empty(), block.addRecord(record)));
  }

  /** A node votes, changes its keys, votes differently, and then contradicts that too. */
  void addKeyConflict() {
    int nodeIndex = random.nextInt(7);
    long number = openProposal(chain.createPlainProposal(20_000));
    vote(number, "n", nodeIndex);
    String nodeId = TestNetwork.getNodeId(nodeIndex);
    vote(
        openProposal(chain.createKeyChange(nodeId, "new-keys-" + keyChangeCount++)),
        "y",
        chain.listNodeIndexes());
    checkState(chain.commitEmptyBlock().block().header().closesEpoch());
    vote(number, "y", nodeIndex);
    vote(number, "a", nodeIndex);
  }

  private void addPairOfRecords() {
    long number = openProposal(chain.createPlainProposal(20_000));
    long epoch = chain.getSnapshot().epoch();
    int nodeIndex = random.nextInt(7);
    Evidence evidence =
        new Evidence.OfRecords(
            epoch,
            nodeIndex,
            number,
            new EpochRecord(epoch, chain.signRecord(number, "y", nodeIndex)),
            new EpochRecord(epoch, chain.signRecord(number, "n", nodeIndex)),
            Optional.empty());
    commitBlock(block -> block.addEvidence(evidence));
  }

  /** Opens a store with small segments and the rules of version 4. */
  public LedgerStorage openStorage(Path directory) throws IOException {
    return LedgerStorage.open(
        directory,
        getNetwork().genesis(),
        _ -> {},
        8_192,
        store -> createMachine(getNetwork(), store));
  }

  public LedgerStorage openFilledStorage(Path directory) throws IOException {
    LedgerStorage storage = openStorage(directory);
    copyBlocks(storage.getLedger(), getHeight());
    return storage;
  }

  /** Executes the blocks that {@code ledger} lacks up to {@code lastHeight}. */
  public void copyBlocks(Ledger ledger, long lastHeight) {
    for (long height = ledger.getFinalizedState().height() + 1; height <= lastHeight; height++) {
      ChainSegment segment = chain.store().readChain(height, 0, 1).orElseThrow();
      Block block = ByteReader.decode(segment.blocks().getFirst().encode(), Block::read);
      try {
        ledger.commit(ledger.execute(ledger.getFinalizedState(), block), segment.findHead(block));
      } catch (InvalidBlockException e) {
        throw new AssertionError(e);
      }
    }
  }

  /** Asserts that the store is at the chain's tip, and that each held entry is read and proved. */
  public void assertComplete(LedgerStorage storage) {
    LedgerArchive archive = storage.getArchive();
    Head head = chain.store().findLatestHead().orElseThrow();
    assertEquals(Optional.of(head), archive.findLatestHead());
    List<Entry> entries = chain.store().listEntries();
    assertProved(archive, entries.subList((int) archive.getFirstHeldIndex(), entries.size()));
    for (int index = 0; index < KEY_COUNT; index++) {
      assertEquals(
          chain.getState().findValue(TYPE, "key-" + index),
          archive.findLatestValue(TYPE, "key-" + index));
    }
  }

  void assertProved(LedgerArchive archive, List<Entry> entries) {
    Head head = archive.findLatestHead().orElseThrow();
    ProofArchive proofs = archive.getProofs();
    ReceiptVerifier verifier = new ReceiptVerifier(getNetwork().scheme(), getNetwork().genesis());
    Set<Entry> counted = new HashSet<>();
    for (Entry entry : entries) {
      EntryDetails details = archive.readEntryDetails(entry.index(), 1).getFirst();
      assertEquals(entry, details.entry());
      assertEquals(entry.findEvidenceHash(), details.evidence().map(Evidence::computeHash));
      if (details.evidence().isPresent()) {
        verifier.verify(proofs.createConflictProof(entry.index(), head, 0));
      }
      if (!(entry.content() instanceof Entry.Decision decision)) {
        continue;
      }
      assertEquals(Optional.of(getProposal(decision.proposalId())), details.proposal());
      assertEquals(
          OptionalLong.of(entry.index()), archive.findDecisionIndex(decision.proposalId()));
      if (decision.count().isEmpty()) {
        assertEquals(entry, verifier.verify(archive.createReceipt(entry.index(), head, 0)).entry());
        assertTrue(archive.readBallots(List.of(entry)).get(entry.index()).matches(decision));
        continue;
      }
      VerifiedRangeReceipt verified =
          verifier.verify(proofs.createReceipt(entry.index(), head, 0, true));
      assertEquals(entry, verified.entry());
      assertEquals(verified.allChoicesByNode(), archive.readRecordedChoices(entry.index()));
      assertEquals(
          EntryBallots.create(verified.choicesByNode(), verified.allChoicesByNode()),
          archive.readBallots(List.of(entry)).get(entry.index()));
      counted.add(entry);
    }
    BundleReader reader = new BundleReader();
    BundleStream stream = archive.openBundleStream(UnaryOperator.identity());
    List<Entry> bundled = new ArrayList<>();
    for (List<Long> indexes : Lists.partition(counted.stream().map(Entry::index).toList(), 100)) {
      for (NavigableSet<Long> rest = new TreeSet<>(indexes); !rest.isEmpty(); ) {
        verifier
            .verify(reader.readBundle(stream.writeBundle(rest, head, 0)))
            .forEach(item -> bundled.add(item.entry()));
      }
    }
    assertEquals(counted.size(), bundled.size());
    assertEquals(counted, Set.copyOf(bundled));
  }
}
