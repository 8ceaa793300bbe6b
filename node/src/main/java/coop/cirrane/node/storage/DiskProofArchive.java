package coop.cirrane.node.storage;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.cache.Cache;
import coop.cirrane.core.api.EntryBallots;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.evidence.EpochRecord;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.receipt.BundleWriter;
import coop.cirrane.core.receipt.ChainSource;
import coop.cirrane.core.receipt.ConflictProof;
import coop.cirrane.core.receipt.ProofAssembler;
import coop.cirrane.core.receipt.RangeReceipt;
import coop.cirrane.core.receipt.RecordSelection;
import coop.cirrane.core.receipt.RecordSelector;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.archive.BundleStream;
import coop.cirrane.ledger.archive.ProofArchive;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** Builds the answers of {@link ProofArchive} from a {@link DiskLedgerStore}. */
final class DiskProofArchive implements ProofArchive {
  private final DiskLedgerStore store;
  private final ChainSource source;
  private final ProofAssembler assembler;
  private final Cache<Object, SelectionPass> unsentPasses = StreamSelector.createCache();

  DiskProofArchive(DiskLedgerStore store, Ledger ledger) {
    this.store = store;
    source = new DiskChainSource(store, ledger);
    assembler = new ProofAssembler(source);
  }

  /** Returns a stream for the decisions of rules version 4. */
  BundleStream openBundleStream(UnaryOperator<List<EpochTransition>> editTransitions) {
    BundleWriter writer = new BundleWriter(source, editTransitions);
    StreamSelector selector = new StreamSelector(store, source, unsentPasses);
    return (ledgerIndexes, followingDecisions, head, knownEpoch) -> {
      checkKnownEpoch(knownEpoch);
      new EntryReader(store).checkHead(head);
      return selector.useSelections(
          ledgerIndexes,
          followingDecisions,
          head,
          selections -> writer.writeBundle(head, knownEpoch, selections));
    };
  }

  void trimCaches() {
    unsentPasses.cleanUp();
  }

  @Override
  public RangeReceipt createReceipt(
      long ledgerIndex, Head head, long knownEpoch, boolean addsLateRecords) {
    checkKnownEpoch(knownEpoch);
    RecordSelection selection = selectRecords(ledgerIndex, head, addsLateRecords);
    RangeReceipt receipt = assembler.createReceipt(selection, head, knownEpoch);
    store.getPreparedReceipts().markServed(selection.decision());
    return receipt;
  }

  @Override
  public List<Digest> proveHeader(long index, long size) {
    return source.getHeaderLog().proveInclusion(index, size);
  }

  @Override
  public EntryBallots readBallots(long ledgerIndex) {
    Head head =
        store
            .findLatestHead()
            .orElseThrow(() -> new IllegalArgumentException("the ledger has no entry"));
    RecordSelection selection = selectRecords(ledgerIndex, head, true);
    return EntryBallots.create(selection.column(), selection.lateColumn());
  }

  private RecordSelection selectRecords(long ledgerIndex, Head head, boolean addsLateRecords) {
    EntryReader reader = new EntryReader(store);
    reader.checkHead(head);
    return new PageReader(store, source, head.header().height())
        .selectRecords(
            new RecordSelector(source), getEntry(reader, ledgerIndex, head), addsLateRecords);
  }

  @Override
  public ConflictProof createConflictProof(long ledgerIndex, Head head, long knownEpoch) {
    checkKnownEpoch(knownEpoch);
    EntryReader reader = new EntryReader(store);
    reader.checkHead(head);
    Entry entry = getEntry(reader, ledgerIndex, head);
    BlockHeader header = reader.getBlockOfEntry(ledgerIndex).header();
    checkArgument(
        entry.findEvidenceHash().isPresent() && header.extension().isPresent(),
        "entry %s is no offense or conflict of rules version 4",
        ledgerIndex);
    Evidence evidence = reader.getDetails(ledgerIndex).evidence().orElseThrow();
    return assembler.createConflictProof(
        entry,
        evidence,
        evidence instanceof Evidence.OfContradiction contradiction
            ? Optional.of(getContradictedRecord(entry, header.height(), contradiction))
            : Optional.empty(),
        head,
        knownEpoch);
  }

  /** An offense contradicts the counted ballot, and a conflict one that a key change voided. */
  private EpochRecord getContradictedRecord(
      Entry entry, long height, Evidence.OfContradiction evidence) {
    long number = evidence.proposalNumber();
    int voterNumber = source.getSnapshot(evidence.epoch()).getVoterNumber(evidence.offenderIndex());
    if (!(entry.content() instanceof Entry.Conflict conflict)) {
      return findCountedRecord(number, voterNumber, evidence.epoch(), height).orElseThrow();
    }
    Choice choice = evidence.record().choices().get(number);
    return new PageReader(store, source, conflict.causeHeight())
        .streamRecords(number, voterNumber)
        .filter(signed -> signed.record().choices().get(number) != choice)
        .reduce((_, later) -> later)
        .orElseThrow();
  }

  private Optional<EpochRecord> findCountedRecord(
      long number, int voterNumber, long epochNumber, long lastHeight) {
    return new PageReader(store, source, lastHeight)
        .streamRecords(number, voterNumber)
        .filter(signed -> hasSameKeys(voterNumber, signed.epoch(), epochNumber))
        .findFirst();
  }

  /** Requires that the voter is in {@code firstEpoch}. */
  private boolean hasSameKeys(int voterNumber, long firstEpoch, long lastEpoch) {
    Snapshot first = source.getSnapshot(firstEpoch);
    NodeInfo node = first.getNode(first.indexOfVoter(voterNumber));
    for (long epoch = firstEpoch + 1; epoch <= lastEpoch; epoch++) {
      Snapshot later = source.getSnapshot(epoch);
      int nodeIndex = later.indexOfVoter(voterNumber);
      if (nodeIndex < 0 || !later.getNode(nodeIndex).hasSigningKeysOf(node)) {
        return false;
      }
    }
    return true;
  }

  private static void checkKnownEpoch(long knownEpoch) {
    checkArgument(knownEpoch >= 0, "the known epoch must be >= 0, got %s", knownEpoch);
  }

  static Entry getEntry(EntryReader reader, long ledgerIndex, Head head) {
    checkArgument(
        ledgerIndex >= 0 && ledgerIndex < head.header().ledgerSize(),
        "entry %s is not under a head of ledger_size %s",
        ledgerIndex,
        head.header().ledgerSize());
    return reader.getEntry(ledgerIndex);
  }
}
