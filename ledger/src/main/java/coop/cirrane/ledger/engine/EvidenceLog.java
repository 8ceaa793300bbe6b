package coop.cirrane.ledger.engine;

import coop.cirrane.core.Limits;
import coop.cirrane.core.block.RecordEvidence;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.evidence.OffenseKind;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.ledger.state.Overlay;
import coop.cirrane.ledger.table.EngineKeys;
import coop.cirrane.ledger.table.StateKeys;
import coop.cirrane.ledger.voter.Voters;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongFunction;

/**
 * Decides who is to blame for conflicting signatures, and collects one block's entries for them.
 */
final class EvidenceLog {
  static final int MAX_INPUT_BYTES_PER_BLOCK = 128 << 10;

  /**
   * One signer of conflicting signatures.
   *
   * @param excuse empty for an offense
   * @param ballot present if two records conflict; they get one entry, whatever its epoch
   */
  private record Finding(
      String nodeId,
      long epoch,
      OffenseKind kind,
      Optional<Excuse> excuse,
      Optional<Ballot> ballot) {
    byte[] createKey() {
      byte[] key = StateKeys.forOffense(nodeId, epoch, kind);
      return excuse.isEmpty() ? key : EngineKeys.CONFLICT.createKey(key);
    }

    Optional<byte[]> createBallotKey() {
      return ballot.map(
          found ->
              EngineKeys.ENTERED_BALLOTS.createKey(
                  found.voterNumber, found.proposalNumber, excuse.isEmpty() ? 0 : 1));
    }
  }

  private record Excuse(Entry.Conflict.Cause cause, long height) {
    static Optional<Excuse> ofRetiredKey(long height) {
      return Optional.of(new Excuse(Entry.Conflict.Cause.RETIRED_KEY, height));
    }
  }

  /**
   * The highest number on which two records differ. An offender could keep the lowest the same
   * forever, and so make every later conflict a repeat.
   */
  private record Ballot(int voterNumber, long proposalNumber) {}

  private final EngineState parent;
  private final Snapshot snapshot;
  private final Overlay overlay;
  private final List<Entry.Content> contents = new ArrayList<>();
  private final List<Evidence> evidenceList = new ArrayList<>();
  private int inputCount;
  private int inputByteCount;

  /** {@code overlay} is that of the block, or that of {@code parent} if nothing will be added. */
  EvidenceLog(EngineState parent, Overlay overlay) {
    this.parent = parent;
    this.overlay = overlay;
    snapshot = parent.epoch().snapshot();
  }

  /** Returns whether the signatures of a block input are valid. Thread-safe. */
  static boolean verifyEvidence(
      SignatureScheme scheme, Evidence evidence, LongFunction<Optional<Epoch>> findEpoch) {
    return switch (evidence) {
      case Evidence.OfClaims claims ->
          findEpoch.apply(claims.epoch()).filter(epoch -> claims.verify(scheme, epoch)).isPresent();
      case Evidence.OfRecords records -> RecordEvidence.verify(scheme, records, findEpoch);
      case Evidence.OfChoices _, Evidence.OfContradiction _ -> false;
    };
  }

  boolean isNew(Evidence evidence) {
    return listFindings(evidence).stream().anyMatch(this::isNew);
  }

  boolean isBlameless(Evidence evidence) {
    return listFindings(evidence).stream().allMatch(finding -> finding.excuse.isPresent());
  }

  /** Returns false, and changes nothing, if the input yields no new entry or does not fit. */
  boolean addEvidence(Evidence evidence) {
    int byteCount = evidence.encode().length;
    if (inputCount == Limits.MAX_EVIDENCE_PER_BLOCK
        || inputByteCount + byteCount > MAX_INPUT_BYTES_PER_BLOCK) {
      return false;
    }
    List<Finding> findings = listFindings(evidence).stream().filter(this::isNew).toList();
    if (findings.isEmpty()) {
      return false;
    }
    inputCount++;
    inputByteCount += byteCount;
    addEntries(findings, evidence.withoutInclusion());
    return true;
  }

  boolean isNewContradiction(int nodeIndex, long proposalNumber) {
    return isNew(createFinding(nodeIndex, proposalNumber, Optional.empty()));
  }

  /** Enters a record that can count and contradicts the tally, unless that is a repeat. */
  void addContradiction(int nodeIndex, long proposalNumber, RangeRecord record) {
    addRecord(nodeIndex, proposalNumber, record, Optional.empty());
  }

  /** Likewise for a counted ballot that differs from one under a retired key. */
  void addRetiredConflict(int nodeIndex, long proposalNumber, RangeRecord record) {
    long keyHeight = parent.voters().getVoter(nodeIndex).keyHeight();
    addRecord(nodeIndex, proposalNumber, record, Excuse.ofRetiredKey(keyHeight));
  }

  private void addRecord(int nodeIndex, long number, RangeRecord record, Optional<Excuse> excuse) {
    Finding finding = createFinding(nodeIndex, number, excuse);
    if (isNew(finding)) {
      addEntries(
          List.of(finding),
          new Evidence.OfContradiction(snapshot.epoch(), nodeIndex, number, record));
    }
  }

  private Finding createFinding(int nodeIndex, long proposalNumber, Optional<Excuse> excuse) {
    return createFinding(snapshot, nodeIndex, proposalNumber, excuse);
  }

  private static Finding createFinding(
      Snapshot named, int nodeIndex, long proposalNumber, Optional<Excuse> excuse) {
    return new Finding(
        named.getNode(nodeIndex).nodeId(),
        named.epoch(),
        OffenseKind.CONFLICTING_BALLOTS,
        excuse,
        Optional.of(new Ballot(named.getVoterNumber(nodeIndex), proposalNumber)));
  }

  private List<Finding> listFindings(Evidence evidence) {
    if (evidence.epoch() > snapshot.epoch()) {
      return List.of();
    }
    return switch (evidence) {
      case Evidence.OfClaims claims -> judgeClaims(claims);
      case Evidence.OfRecords records -> judgeRecords(records).stream().toList();
      case Evidence.OfChoices _, Evidence.OfContradiction _ -> List.of();
    };
  }

  private List<Finding> judgeClaims(Evidence.OfClaims claims) {
    Snapshot named = getSnapshot(claims.epoch());
    if (!claims.first().attestation().fitsNodeCount(named.nodeCount())
        || !claims.second().attestation().fitsNodeCount(named.nodeCount())
        || (claims.kind() == OffenseKind.CONFLICTING_BALLOTS
            && named.rulesVersion() >= RulesVersion.FOURTH)) {
      return List.of();
    }
    List<Finding> findings = new ArrayList<>();
    for (int namedIndex : claims.streamOffenders().toArray()) {
      NodeInfo node = named.getNode(namedIndex);
      int nodeIndex = snapshot.indexOf(node.nodeId());
      Optional<Excuse> excuse = Optional.empty();
      if (nodeIndex < 0) {
        excuse = Excuse.ofRetiredKey(0);
      } else if (!node.hasSigningKeysOf(snapshot.getNode(nodeIndex))) {
        excuse = Excuse.ofRetiredKey(parent.voters().getVoter(nodeIndex).keyHeight());
      }
      findings.add(
          new Finding(node.nodeId(), claims.epoch(), claims.kind(), excuse, Optional.empty()));
    }
    return findings;
  }

  /** A voter of the snapshot is named in the current epoch, so no sender chooses its entry's. */
  private Optional<Finding> judgeRecords(Evidence.OfRecords pair) {
    if (pair.inclusion().isPresent() && snapshot.rulesVersion() < RulesVersion.FIFTH) {
      return Optional.empty();
    }
    Snapshot named = getSnapshot(pair.epoch());
    if (named.rulesVersion() < RulesVersion.FOURTH || pair.offenderIndex() >= named.nodeCount()) {
      return Optional.empty();
    }
    boolean isPresent = snapshot.indexOfVoter(named.getVoterNumber(pair.offenderIndex())) >= 0;
    if (isPresent && pair.epoch() != snapshot.epoch()) {
      return Optional.empty();
    }
    Optional<Excuse> excuse = isPresent ? findExcuse(pair) : Excuse.ofRetiredKey(0);
    long number =
        pair.first()
            .record()
            .choices()
            .findLastConflict(pair.second().record().choices())
            .orElseThrow();
    return Optional.of(createFinding(named, pair.offenderIndex(), number, excuse));
  }

  /** An earlier voter can have had the same keys, and has signed only below the key height. */
  private Optional<Excuse> findExcuse(Evidence.OfRecords pair) {
    int nodeIndex = pair.offenderIndex();
    long keyHeight = parent.voters().getVoter(nodeIndex).keyHeight();
    long firstHeight = pair.first().record().anchor().height();
    if (firstHeight < keyHeight
        || !hasCurrentKeys(nodeIndex, pair.first().epoch())
        || !hasCurrentKeys(nodeIndex, pair.second().epoch())) {
      return Excuse.ofRetiredKey(keyHeight);
    }
    // A fence excuses only a choice that the voter can have forgotten, and the tally had this one.
    if (pair.inclusion().isPresent()) {
      return Optional.empty();
    }
    OptionalLong fenceHeight =
        Voters.findFenceHeight(
            parent.overlay,
            snapshot.getVoterNumber(nodeIndex),
            firstHeight,
            pair.second().record().anchor().height());
    return fenceHeight.isPresent()
        ? Optional.of(new Excuse(Entry.Conflict.Cause.FENCE, fenceHeight.getAsLong()))
        : Optional.empty();
  }

  private boolean hasCurrentKeys(int nodeIndex, long epoch) {
    Snapshot earlier = getSnapshot(epoch);
    int earlierIndex = earlier.indexOfVoter(snapshot.getVoterNumber(nodeIndex));
    return earlierIndex >= 0
        && earlier.getNode(earlierIndex).hasSigningKeysOf(snapshot.getNode(nodeIndex));
  }

  private Snapshot getSnapshot(long epoch) {
    return epoch == snapshot.epoch() ? snapshot : parent.overlay.getEpoch(epoch).snapshot();
  }

  private boolean isNew(Finding finding) {
    return overlay.getState(finding.createKey()) == null
        && finding.createBallotKey().map(overlay::getState).isEmpty();
  }

  private void addEntries(List<Finding> findings, Evidence evidence) {
    Digest hash = evidence.computeHash();
    evidenceList.add(evidence);
    for (Finding finding : findings) {
      overlay.insertRow(finding.createKey(), hash.toBytes());
      finding.createBallotKey().ifPresent(key -> overlay.insertRow(key, EngineKeys.createMarker()));
      if (finding.excuse.isEmpty()) {
        overlay.insertRow(StateKeys.forOffender(finding.nodeId), hash.toBytes());
        contents.add(new Entry.Offense(finding.nodeId, finding.epoch, finding.kind, hash));
      } else {
        Excuse excuse = finding.excuse.get();
        contents.add(
            new Entry.Conflict(
                finding.nodeId, finding.epoch, finding.kind, excuse.cause, excuse.height, hash));
      }
    }
  }

  List<Entry.Content> getContents() {
    return contents;
  }

  List<Evidence> getEvidence() {
    return Collections.unmodifiableList(evidenceList);
  }
}
