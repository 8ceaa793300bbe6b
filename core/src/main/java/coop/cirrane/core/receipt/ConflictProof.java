package coop.cirrane.core.receipt;

import static com.google.common.base.Preconditions.checkArgument;
import static coop.cirrane.core.receipt.VerificationException.check;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.RecordEvidence;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.evidence.Ancestry;
import coop.cirrane.core.evidence.EpochRecord;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.evidence.OffenseKind;
import coop.cirrane.core.merkle.MerkleProofs;
import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.crypto.SignatureScheme;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/**
 * The proof of an offense entry or a conflict entry from rules version 4 on. It shows that the node
 * signed two conflicting messages. Whether a fence excuses them is the entry's word.
 *
 * @param recorded present exactly for {@link Evidence.OfContradiction}
 */
public record ConflictProof(
    Entry entry,
    Evidence evidence,
    Optional<RecordedBallot> recorded,
    List<Digest> inclusionPath,
    ProofBase base) {
  /**
   * The earlier record that the evidence's record contradicts.
   *
   * @param ancestry from the lower of their anchors to the higher, unless they are equal
   */
  public record RecordedBallot(EpochRecord record, Optional<Ancestry> ancestry) {}

  public ConflictProof {
    inclusionPath = List.copyOf(inclusionPath);
    checkArgument(
        recorded.isPresent() == evidence instanceof Evidence.OfContradiction,
        "a proof has a recorded ballot exactly if its evidence has one record");
  }

  public ConflictProof withBase(ProofBase replacement) {
    return new ConflictProof(entry, evidence, recorded, inclusionPath, replacement);
  }

  /** Returns the two records, in any order, or none for the evidence of two claims. */
  static List<EpochRecord> listRecords(Evidence evidence, Optional<RecordedBallot> recorded) {
    return switch (evidence) {
      case Evidence.OfRecords pair -> List.of(pair.first(), pair.second());
      case Evidence.OfContradiction contradiction ->
          List.of(
              recorded.orElseThrow().record(),
              new EpochRecord(contradiction.epoch(), contradiction.record()));
      case Evidence.OfClaims _, Evidence.OfChoices _ -> List.of();
    };
  }

  static Set<Long> listEpochNumbers(Evidence evidence, Optional<RecordedBallot> recorded) {
    Set<Long> numbers = new HashSet<>(Set.of(evidence.epoch()));
    listRecords(evidence, recorded).forEach(record -> numbers.add(record.epoch()));
    return numbers;
  }

  void verify(SignatureScheme scheme, EpochChainVerifier chain) {
    var epochs = new ProofEpochs(chain, base, listEpochNumbers(evidence, recorded), Set.of());
    BlockHeader head = base.head().header();
    check(
        MerkleProofs.verifyInclusion(
            entry.computeHash(),
            entry.index(),
            head.ledgerSize(),
            inclusionPath,
            head.ledgerRoot()),
        "inclusion_path does not lead from entry %s to the head's ledger_root",
        entry.index());
    String nodeId = checkEntryNamesEvidence();
    Epoch epoch = epochs.getEpoch(evidence.epoch());
    int nodeIndex = epoch.snapshot().indexOf(nodeId);
    check(
        evidence.streamOffenders().anyMatch(index -> index == nodeIndex),
        "the evidence does not name node %s",
        nodeId);
    LongFunction<Optional<Epoch>> findEpoch = number -> Optional.of(epochs.getEpoch(number));
    check(
        switch (evidence) {
          case Evidence.OfClaims claims -> claims.verify(scheme, epoch);
          case Evidence.OfChoices _ -> false;
          case Evidence.OfRecords pair -> RecordEvidence.verify(scheme, pair, findEpoch);
          case Evidence.OfContradiction contradiction ->
              isContradiction(
                  scheme, contradiction, epoch.snapshot().getVoterNumber(nodeIndex), findEpoch);
        },
        "the signatures do not show a conflict of node %s",
        nodeId);
    for (EpochRecord record : listRecords(evidence, recorded)) {
      Snapshot recording = epochs.getEpoch(record.epoch()).snapshot();
      check(
          entry.content() instanceof Entry.Conflict
              || SharedRecord.findSameKeys(epoch.snapshot(), nodeIndex, recording) >= 0,
          "a record under the retired keys of epoch %s is no offense",
          record.epoch());
    }
  }

  /** Returns the entry's node ID. */
  private String checkEntryNamesEvidence() {
    record Subject(String nodeId, long epoch, OffenseKind kind, Digest evidenceHash) {}
    Subject subject =
        switch (entry.content()) {
          case Entry.Offense offense ->
              new Subject(
                  offense.nodeId(), offense.offenseEpoch(), offense.kind(), offense.evidenceHash());
          case Entry.Conflict conflict ->
              new Subject(
                  conflict.nodeId(),
                  conflict.conflictEpoch(),
                  conflict.kind(),
                  conflict.evidenceHash());
          case Entry.Decision _, Entry.EpochChange _ ->
              throw new VerificationException(
                  "entry " + entry.index() + " is no offense or conflict");
        };
    check(
        subject.equals(
            new Subject(subject.nodeId, evidence.epoch(), evidence.kind(), evidence.computeHash())),
        "entry %s does not name the evidence",
        entry.index());
    return subject.nodeId;
  }

  private boolean isContradiction(
      SignatureScheme scheme,
      Evidence.OfContradiction contradiction,
      int voterNumber,
      LongFunction<Optional<Epoch>> findEpoch) {
    RecordedBallot ballot = recorded.orElseThrow();
    RangeRecord earlier = ballot.record().record();
    Choice choice = earlier.choices().get(contradiction.proposalNumber());
    List<Anchor> anchors =
        Stream.of(earlier.anchor(), contradiction.record().anchor()).sorted().toList();
    return choice != Choice.BLANK
        && choice != contradiction.record().choices().get(contradiction.proposalNumber())
        && ballot.record().epoch() <= contradiction.epoch()
        && RecordEvidence.areLinked(anchors.getFirst(), anchors.getLast(), ballot.ancestry())
        && listRecords(evidence, recorded).stream()
            .allMatch(record -> RecordEvidence.isSignedBy(scheme, record, voterNumber, findEpoch));
  }
}
