package coop.cirrane.core.receipt;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.block.HeaderExtension;
import coop.cirrane.core.block.ReadPoint;
import coop.cirrane.core.block.RecordEvidence;
import coop.cirrane.core.block.TransitionRange;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.evidence.EpochRecord;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.proposal.SignedProposal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/** Assembles stand-alone proofs of rules version 4. It performs no I/O of its own. */
public final class ProofAssembler {
  private final ChainSource source;

  public ProofAssembler(ChainSource source) {
    this.source = source;
  }

  /**
   * @param head any head whose ledger holds the entry, and whose epoch no record is after
   * @param knownEpoch an epoch that the reader knows or trusts, at most the head's. The receipt
   *     holds the transitions from there on, and the earlier snapshots that it needs.
   */
  public RangeReceipt createReceipt(RecordSelection selection, Head head, long knownEpoch) {
    List<EpochRecord> records = selection.records.stream().map(EncodedRecord::decode).toList();
    List<EpochRecord> lateRecords =
        selection.lateRecords.stream()
            .map(EncodedRecord::decode)
            .filter(record -> record.epoch() <= head.header().epoch())
            .toList();
    SortedSet<Long> anchorHeights = new TreeSet<>();
    Set<Long> epochNumbers = new HashSet<>(Set.of(selection.getWeightEpoch()));
    for (EpochRecord record : Iterables.concat(records, lateRecords)) {
      anchorHeights.add(record.record().anchor().height());
      epochNumbers.add(record.epoch());
    }
    BlockHeader opening = selection.opening;
    return new RangeReceipt(
        selection.proposal,
        selection.entry,
        opening,
        source
            .getBatchTree(opening)
            .proveInclusion(selection.decision().position(), opening.batchSize()),
        selection.column,
        linkAnchors(opening, anchorHeights),
        records,
        lateRecords,
        proveEntry(selection.entry, head),
        createBase(head, knownEpoch, epochNumbers));
  }

  /**
   * Returns the ballots on a proposal that is open at {@code point}.
   *
   * @param knownEpoch an epoch that the reader has verified
   */
  public OpenBallots createOpenBallots(
      SignedProposal proposal,
      BlockHeader opening,
      int position,
      long proposalNumber,
      List<EpochRecord> records,
      ReadPoint point,
      long knownEpoch) {
    SortedSet<Long> anchorHeights = new TreeSet<>(Set.of(point.height()));
    records.forEach(signed -> anchorHeights.add(signed.record().anchor().height()));
    long lowestEpoch = records.isEmpty() ? point.epoch() : records.getFirst().epoch();
    return new OpenBallots(
        proposal,
        opening,
        position,
        source.getBatchTree(opening).proveInclusion(position, opening.batchSize()),
        proposalNumber,
        point.hasRecords() ? linkAnchors(opening, anchorHeights) : List.of(),
        records,
        new TransitionRange(
            lowestEpoch < knownEpoch ? 0 : knownEpoch, point.epoch(), source::getTransition));
  }

  /**
   * Like {@link #createReceipt}, for an offense entry or a conflict entry.
   *
   * @param recorded for {@link Evidence.OfContradiction}, the record whose ballot it contradicts
   */
  public ConflictProof createConflictProof(
      Entry entry, Evidence evidence, Optional<EpochRecord> recorded, Head head, long knownEpoch) {
    Optional<ConflictProof.RecordedBallot> ballot =
        recorded.map(record -> linkRecord(record, (Evidence.OfContradiction) evidence));
    return new ConflictProof(
        entry,
        evidence,
        ballot,
        proveEntry(entry, head),
        createBase(head, knownEpoch, ConflictProof.listEpochNumbers(evidence, ballot)));
  }

  private ConflictProof.RecordedBallot linkRecord(
      EpochRecord recorded, Evidence.OfContradiction evidence) {
    long height = recorded.record().anchor().height();
    long otherHeight = evidence.record().anchor().height();
    return new ConflictProof.RecordedBallot(
        recorded,
        height == otherHeight
            ? Optional.empty()
            : Optional.of(
                RecordEvidence.proveAncestry(
                    source.getHeader(Math.min(height, otherHeight)),
                    source.getHeader(Math.max(height, otherHeight)),
                    source.getHeaderLog())));
  }

  private List<Digest> proveEntry(Entry entry, Head head) {
    return source.getLedgerTree().proveInclusion(entry.index(), head.header().ledgerSize());
  }

  /** Links the blocks at the ascending {@code heights}, none of which is below {@code opening}. */
  List<AnchorLink> linkAnchors(BlockHeader opening, Collection<Long> heights) {
    List<AnchorLink> links = new ArrayList<>(heights.size());
    BlockHeader earlier = opening;
    for (long height : heights) {
      if (height > earlier.height()) {
        BlockHeader later = source.getHeader(height);
        links.add(new AnchorLink(later, proveDescent(earlier, later)));
        earlier = later;
      }
    }
    return links;
  }

  private Optional<AnchorLink.LogPath> proveDescent(BlockHeader earlier, BlockHeader later) {
    if (earlier.extension().isPresent() && later.height() == earlier.height() + 1) {
      return Optional.empty();
    }
    long leafIndex =
        earlier
            .extension()
            .map(HeaderExtension::headerCount)
            .orElseGet(() -> source.getCarriedLeafIndex(earlier));
    return Optional.of(new AnchorLink.LogPath(leafIndex, proveLeaf(leafIndex, later)));
  }

  private List<Digest> proveLeaf(long leafIndex, BlockHeader later) {
    return source
        .getHeaderLog()
        .proveInclusion(leafIndex, later.extension().orElseThrow().headerCount());
  }

  private ProofBase createBase(Head head, long knownEpoch, Set<Long> epochNumbers) {
    return new ProofBase(
        head, listTransitions(knownEpoch, head), pinSnapshots(epochNumbers, knownEpoch, head));
  }

  List<EpochTransition> listTransitions(long firstEpoch, Head head) {
    checkArgument(
        firstEpoch <= head.header().epoch(),
        "the head's epoch %s is before the known epoch %s",
        head.header().epoch(),
        firstEpoch);
    return new TransitionRange(firstEpoch, head.header().epoch(), source::getTransition);
  }

  /** Pins those of {@code epochNumbers} that are below {@code endEpoch}. */
  List<PinnedSnapshot> pinSnapshots(Set<Long> epochNumbers, long endEpoch, Head head) {
    List<PinnedSnapshot> snapshots = new ArrayList<>();
    for (long number : new TreeSet<>(epochNumbers).headSet(endEpoch)) {
      Snapshot snapshot = source.getSnapshot(number);
      checkArgument(
          snapshot.rulesVersion() >= RulesVersion.FOURTH,
          "the header log lacks epoch %s, so the proof must start there or earlier",
          number);
      BlockHeader header = source.getHeaderOfEpoch(number);
      long leafIndex = header.extension().orElseThrow().headerCount();
      snapshots.add(new PinnedSnapshot(snapshot, header, proveLeaf(leafIndex, head.header())));
    }
    return snapshots;
  }
}
