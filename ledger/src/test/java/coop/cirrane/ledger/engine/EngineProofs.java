package coop.cirrane.ledger.engine;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.common.collect.Lists;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.evidence.EpochRecord;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.merkle.GrowingMerkleTree;
import coop.cirrane.core.merkle.MerkleNodeSource;
import coop.cirrane.core.merkle.MerkleTree;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.receipt.BundleReader;
import coop.cirrane.core.receipt.ChainSource;
import coop.cirrane.core.receipt.ConflictProof;
import coop.cirrane.core.receipt.ProofAssembler;
import coop.cirrane.core.receipt.RangeReceipt;
import coop.cirrane.core.receipt.ReceiptVerifier;
import coop.cirrane.core.receipt.RecordSelection;
import coop.cirrane.core.receipt.RecordSelector;
import coop.cirrane.core.receipt.RecordedBlock;
import coop.cirrane.core.receipt.TestBundleWriter;
import coop.cirrane.core.receipt.VerifiedReceipt;
import coop.cirrane.ledger.DecidedProposal;
import coop.cirrane.ledger.PackedBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Builds the proof of every entry that the engine has executed, and verifies it offline. */
final class EngineProofs implements ChainSource {
  private final EngineChain chain;
  private final List<Epoch> epochs = new ArrayList<>();
  private final GrowingMerkleTree ledger = new GrowingMerkleTree(0);
  private final NavigableMap<Long, RecordedBlock> blocksByHeight = new TreeMap<>();
  private final Map<Long, PackedBatch> batchesByHeight = new HashMap<>();
  private final List<EpochRecord> earlierRecords = new ArrayList<>();
  private final RecordSelector selector = new RecordSelector(this);
  private final ProofAssembler assembler = new ProofAssembler(this);
  private final TestBundleWriter writer = new TestBundleWriter(this, 0);
  private final BundleReader reader = new BundleReader();
  private final ReceiptVerifier verifier;

  private EngineProofs(EngineChain chain) {
    this.chain = chain;
    verifier = new ReceiptVerifier(chain.network().scheme(), chain.network().genesis());
    epochs.add(verifier.getLatestEpoch());
    while (epochs.getLast().number() < chain.getState().epoch().number()) {
      epochs.add(
          getTransition(epochs.getLast().number())
              .verifyAndApply(chain.network().scheme(), epochs.getLast()));
    }
    chain.store().listEntries().forEach(entry -> ledger.appendLeaf(entry.computeHash()));
    for (BlockOutcome outcome : chain.listOutcomes()) {
      BlockHeader header = outcome.block().header();
      blocksByHeight.put(
          header.height(),
          new RecordedBlock(header, outcome.epoch().snapshot(), listRecords(outcome)));
      outcome
          .decisions()
          .forEach(
              decided ->
                  batchesByHeight.put(decided.packed().openingHeader().height(), decided.packed()));
    }
  }

  /** Returns the number of entries that it has proved. */
  static int verifyAll(EngineChain chain) {
    EngineProofs proofs = new EngineProofs(chain);
    Head lastHead = proofs.signHead(chain.listOutcomes().getLast());
    int provedCount = 0;
    for (BlockOutcome outcome : chain.listOutcomes()) {
      listRecords(outcome)
          .forEach(
              record ->
                  proofs.earlierRecords.add(new EpochRecord(outcome.epoch().number(), record)));
      provedCount += proofs.verifyDecisions(outcome, lastHead) + proofs.verifyConflicts(outcome);
    }
    return provedCount;
  }

  private static List<RangeRecord> listRecords(BlockOutcome outcome) {
    return outcome.block().getParts().stream()
        .flatMap(
            part ->
                part instanceof BodyPart.Records records
                    ? records.inputs().stream()
                    : Stream.empty())
        .toList();
  }

  private Head signHead(BlockOutcome outcome) {
    return chain.signHead(outcome.epoch(), outcome.block().header());
  }

  /** Proves each in a bundle, and with its late records from the last head as a trusted one. */
  private int verifyDecisions(BlockOutcome outcome, Head lastHead) {
    List<RecordSelection> selections = new ArrayList<>();
    Epoch lastEpoch = epochs.get((int) lastHead.header().epoch());
    ReceiptVerifier trusting = new ReceiptVerifier(chain.network().scheme(), lastEpoch);
    for (DecidedProposal decided : outcome.decisions()) {
      BlockHeader opening = decided.packed().openingHeader();
      RecordSelection selection =
          selector.selectRecords(
              decided.proposal(),
              decided.entry(),
              opening,
              blocksByHeight.tailMap(opening.height()).values(),
              true);
      RangeReceipt receipt = assembler.createReceipt(selection, lastHead, lastEpoch.number());
      assertEquals(decided.entry(), trusting.verify(receipt).entry());
      selections.add(selection);
    }
    Set<Entry> entries = new HashSet<>();
    for (byte[] bundle : writer.writeBundles(signHead(outcome), selections)) {
      verifier.verify(reader.readBundle(bundle)).stream()
          .map(VerifiedReceipt::entry)
          .forEach(entries::add);
    }
    assertEquals(Set.copyOf(Lists.transform(outcome.decisions(), DecidedProposal::entry)), entries);
    return entries.size();
  }

  private int verifyConflicts(BlockOutcome outcome) {
    int count = 0;
    for (Evidence evidence : outcome.evidence()) {
      for (Entry entry : outcome.entries()) {
        if (entry.findEvidenceHash().equals(Optional.of(evidence.computeHash()))) {
          Optional<EpochRecord> recorded =
              evidence instanceof Evidence.OfContradiction contradiction
                  ? Optional.of(
                      findRecorded(contradiction, entry.content() instanceof Entry.Offense))
                  : Optional.empty();
          ConflictProof proof =
              assembler.createConflictProof(entry, evidence, recorded, signHead(outcome), 0);
          verifier.verify(Json.parse(Json.toBytes(proof), ConflictProof.class));
          count++;
        }
      }
    }
    return count;
  }

  /** Returns the voter's last record with another choice, under its present keys for an offense. */
  private EpochRecord findRecorded(Evidence.OfContradiction evidence, boolean isOffense) {
    Snapshot snapshot = getSnapshot(evidence.epoch());
    int voterNumber = snapshot.getVoterNumber(evidence.offenderIndex());
    Choice choice = evidence.record().choices().get(evidence.proposalNumber());
    return earlierRecords.reversed().stream()
        .filter(
            signed ->
                !Set.of(Choice.BLANK, choice)
                    .contains(signed.record().choices().get(evidence.proposalNumber())))
        .filter(
            signed -> {
              Snapshot recording = getSnapshot(signed.epoch());
              int index = recording.indexOfVoter(voterNumber);
              return Arrays.binarySearch(
                          signed.record().attestation().listNodeIndexes(recording), index)
                      >= 0
                  && (!isOffense
                      || recording
                          .getNode(index)
                          .hasSigningKeysOf(snapshot.getNode(evidence.offenderIndex())));
            })
        .findFirst()
        .orElseThrow();
  }

  @Override
  public BlockHeader getHeader(long height) {
    return chain.getHeader(height);
  }

  @Override
  public BlockHeader getHeaderOfEpoch(long epochNumber) {
    return getHeader(getTransition(epochNumber).closingHead().header().height());
  }

  @Override
  public Snapshot getSnapshot(long epochNumber) {
    return epochs.get((int) epochNumber).snapshot();
  }

  @Override
  public EpochTransition getTransition(long closedEpochNumber) {
    return chain.store().findTransition(closedEpochNumber).orElseThrow();
  }

  @Override
  public MerkleNodeSource getLedgerTree() {
    return ledger;
  }

  @Override
  public MerkleNodeSource getHeaderLog() {
    return chain.getHeaderLog();
  }

  @Override
  public MerkleNodeSource getBatchTree(BlockHeader opening) {
    PackedBatch batch = requireNonNull(batchesByHeight.get(opening.height()));
    return new MerkleTree(IntStream.range(0, batch.size()).mapToObj(batch::getId).toList());
  }

  /** The tests carry one batch. */
  @Override
  public long getCarriedLeafIndex(BlockHeader opening) {
    return 0;
  }
}
