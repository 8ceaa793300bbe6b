package coop.cirrane.core.json;

import coop.cirrane.core.Limits;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.evidence.OffenseKind;
import coop.cirrane.core.receipt.EpochChain;
import coop.cirrane.core.receipt.EvidenceProof;
import coop.cirrane.core.receipt.LegacyReceipt;
import coop.cirrane.core.receipt.RangeReceipt;
import coop.cirrane.core.receipt.Receipt;
import coop.cirrane.core.receipt.ReceiptBundle;
import java.util.List;
import java.util.Optional;

/** The JSON forms of entries and receipts. */
final class ReceiptForms {
  private enum EntryKind {
    DECISION,
    OFFENSE,
    EPOCH_CHANGE,
    CONFLICT
  }

  private ReceiptForms() {}

  static void writeEntry(FieldWriter out, Entry entry) {
    out.put("index", entry.index())
        .put("previous_hash", entry.previousHash())
        .put("epoch", entry.epoch())
        .put("timestamp_ms", entry.timestampMs());
    switch (entry.content()) {
      case Entry.Decision decision -> {
        out.put("kind", EntryKind.DECISION)
            .put("proposal_id", decision.proposalId())
            .put("outcome", decision.outcome())
            .put("reason", decision.reason())
            .put("opening_hash", decision.openingHash())
            .put("position", decision.position())
            .put("ballots_hash", decision.ballotsHash())
            .put("yes_weight", decision.yesWeight())
            .put("no_weight", decision.noWeight())
            .put("abstain_weight", decision.abstainWeight())
            .put("key_version", decision.keyVersion());
        if (!decision.furtherKeyVersions().isEmpty()) {
          out.putLongs("further_key_versions", decision.furtherKeyVersions());
        }
        decision.count().ifPresent(count -> writeCount(out, count));
      }
      case Entry.Conflict conflict ->
          out.put("kind", EntryKind.CONFLICT)
              .put("node_id", conflict.nodeId())
              .put("conflict_epoch", conflict.conflictEpoch())
              .put("conflict_kind", conflict.kind())
              .put("cause", conflict.cause())
              .put("cause_height", conflict.causeHeight())
              .put("evidence_hash", conflict.evidenceHash());
      case Entry.Offense offense ->
          out.put("kind", EntryKind.OFFENSE)
              .put("node_id", offense.nodeId())
              .put("offense_epoch", offense.offenseEpoch())
              .put("offense_kind", offense.kind())
              .put("evidence_hash", offense.evidenceHash());
      case Entry.EpochChange change ->
          out.put("kind", EntryKind.EPOCH_CHANGE)
              .put("next_snapshot_hash", change.nextSnapshotHash());
    }
  }

  private static void writeCount(FieldWriter out, Entry.Decision.Count count) {
    out.put("proposal_number", count.proposalNumber())
        .put("weight_epoch", count.weightEpoch())
        .put("counted_ms", count.countedMs())
        .putLongs("previous_indexes", count.previousIndexes());
  }

  private static Entry.Decision.Count readCount(FieldReader in) {
    return new Entry.Decision.Count(
        in.getLong("proposal_number"),
        in.getLong("weight_epoch"),
        in.getLong("counted_ms"),
        in.getLongs("previous_indexes", Limits.MAX_CHANGES_PER_PROPOSAL, -1));
  }

  static Entry readEntry(FieldReader in) {
    Entry.Content content =
        switch (in.getEnum("kind", EntryKind.values())) {
          case DECISION ->
              new Entry.Decision(
                  in.getDigest("proposal_id"),
                  in.getEnum("outcome", Outcome.values()),
                  in.getText("reason"),
                  in.getDigest("opening_hash"),
                  in.getInt("position"),
                  in.getDigest("ballots_hash"),
                  in.getLong("yes_weight"),
                  in.getLong("no_weight"),
                  in.getLong("abstain_weight"),
                  in.getLong("key_version"),
                  in.has("further_key_versions")
                      ? in.getPositiveLongs(
                          "further_key_versions", Limits.MAX_CHANGES_PER_PROPOSAL - 1)
                      : List.of(),
                  in.has("proposal_number") ? Optional.of(readCount(in)) : Optional.empty());
          case CONFLICT ->
              new Entry.Conflict(
                  in.getText("node_id"),
                  in.getLong("conflict_epoch"),
                  in.getEnum("conflict_kind", OffenseKind.values()),
                  in.getEnum("cause", Entry.Conflict.Cause.values()),
                  in.getLong("cause_height"),
                  in.getDigest("evidence_hash"));
          case OFFENSE ->
              new Entry.Offense(
                  in.getText("node_id"),
                  in.getLong("offense_epoch"),
                  in.getEnum("offense_kind", OffenseKind.values()),
                  in.getDigest("evidence_hash"));
          case EPOCH_CHANGE -> new Entry.EpochChange(in.getDigest("next_snapshot_hash"));
        };
    return new Entry(
        in.getLong("index"),
        in.getDigest("previous_hash"),
        in.getLong("epoch"),
        in.getLong("timestamp_ms"),
        content);
  }

  static void writeReceipt(FieldWriter out, Receipt receipt) {
    switch (receipt) {
      case LegacyReceipt legacy -> writeLegacyReceipt(out, legacy);
      case RangeReceipt range -> RangeProofForms.writeReceipt(out, range);
    }
  }

  static void writeLegacyReceipt(FieldWriter out, LegacyReceipt receipt) {
    out.putVersion()
        .putObject("proposal", receipt.proposal(), ProposalForms::writeSignedProposal)
        .putObject("entry", receipt.entry(), ReceiptForms::writeEntry)
        .putObject("opening_header", receipt.openingHeader(), VoteForms::writeHeader)
        .putDigests("batch_path", receipt.batchPath())
        .putObjects("ballots", receipt.ballots(), VoteForms::writeBallotProof)
        .putDigests("inclusion_path", receipt.inclusionPath())
        .putObject("head", receipt.head(), VoteForms::writeHead)
        .putObjects("transitions", receipt.transitions(), EpochForms::writeTransition);
  }

  /** A receipt of rules version 4 is one with {@code records}. */
  static Receipt readReceipt(FieldReader in) {
    return in.has("records") ? RangeProofForms.readReceipt(in) : readLegacyReceipt(in);
  }

  static LegacyReceipt readLegacyReceipt(FieldReader in) {
    in.checkVersion();
    return new LegacyReceipt(
        in.getObject("proposal", ProposalForms::readSignedProposal),
        in.getObject("opening_header", VoteForms::readHeader),
        in.getDigests("batch_path"),
        in.getObjects("ballots", Limits.MAX_NODE_COUNT, VoteForms::readBallotProof),
        in.getObject("entry", ReceiptForms::readEntry),
        in.getDigests("inclusion_path"),
        in.getObject("head", VoteForms::readHead),
        readTransitions(in));
  }

  static List<EpochTransition> readTransitions(FieldReader in) {
    return in.getObjects(
        "transitions", ReceiptBundle.MAX_TRANSITION_COUNT, EpochForms::readTransition);
  }

  static void writeEvidenceProof(FieldWriter out, EvidenceProof proof) {
    out.putObject("evidence", proof.evidence(), VoteForms::writeEvidence)
        .putObjects("transitions", proof.transitions(), EpochForms::writeTransition);
  }

  static EvidenceProof readEvidenceProof(FieldReader in) {
    return new EvidenceProof(
        in.getObject("evidence", VoteForms::readEvidence), readTransitions(in));
  }

  static void writeEpochChain(FieldWriter out, EpochChain chain) {
    out.putObject("head", chain.head(), VoteForms::writeHead)
        .putObjects("transitions", chain.transitions(), EpochForms::writeTransition);
  }

  static EpochChain readEpochChain(FieldReader in) {
    return new EpochChain(in.getObject("head", VoteForms::readHead), readTransitions(in));
  }
}
