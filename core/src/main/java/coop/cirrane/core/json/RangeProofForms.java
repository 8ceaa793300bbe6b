package coop.cirrane.core.json;

import coop.cirrane.core.Limits;
import coop.cirrane.core.evidence.EpochRecord;
import coop.cirrane.core.receipt.AnchorLink;
import coop.cirrane.core.receipt.ConflictProof;
import coop.cirrane.core.receipt.PinnedSnapshot;
import coop.cirrane.core.receipt.ProofBase;
import coop.cirrane.core.receipt.RangeReceipt;
import java.util.List;
import java.util.Optional;

/** The JSON forms of the proofs of rules version 4. An optional list is omitted if it is empty. */
final class RangeProofForms {
  private RangeProofForms() {}

  static void writeReceipt(FieldWriter out, RangeReceipt receipt) {
    out.putVersion()
        .putObject("proposal", receipt.proposal(), ProposalForms::writeSignedProposal)
        .putObject("entry", receipt.entry(), ReceiptForms::writeEntry)
        .putObject("opening_header", receipt.openingHeader(), VoteForms::writeHeader)
        .putDigests("batch_path", receipt.batchPath())
        .put("column", receipt.column().toString())
        .putObjects("anchors", receipt.anchors(), RangeProofForms::writeLink)
        .putObjects("records", receipt.records(), RecordForms::writeEpochRecord);
    if (!receipt.lateRecords().isEmpty()) {
      out.putObjects("late_records", receipt.lateRecords(), RecordForms::writeEpochRecord);
    }
    writeBase(out.putDigests("inclusion_path", receipt.inclusionPath()), receipt.base());
  }

  static RangeReceipt readReceipt(FieldReader in) {
    in.checkVersion();
    return new RangeReceipt(
        in.getObject("proposal", ProposalForms::readSignedProposal),
        in.getObject("entry", ReceiptForms::readEntry),
        in.getObject("opening_header", VoteForms::readHeader),
        in.getDigests("batch_path"),
        VoteForms.readChoices(in, "column"),
        in.getObjects("anchors", RangeReceipt.MAX_ANCHOR_COUNT, RangeProofForms::readLink),
        readRecords(in, "records"),
        in.has("late_records") ? readRecords(in, "late_records") : List.of(),
        in.getDigests("inclusion_path"),
        readBase(in));
  }

  private static List<EpochRecord> readRecords(FieldReader in, String name) {
    return in.getObjects(name, Limits.MAX_NODE_COUNT, RecordForms::readEpochRecord);
  }

  static void writeLink(FieldWriter out, AnchorLink link) {
    out.putObject("header", link.header(), VoteForms::writeHeader);
    link.logPath()
        .ifPresent(path -> out.put("leaf_index", path.leafIndex()).putDigests("path", path.path()));
  }

  static AnchorLink readLink(FieldReader in) {
    return new AnchorLink(
        in.getObject("header", VoteForms::readHeader),
        in.has("path")
            ? Optional.of(new AnchorLink.LogPath(in.getLong("leaf_index"), in.getDigests("path")))
            : Optional.empty());
  }

  static void writeConflictProof(FieldWriter out, ConflictProof proof) {
    out.putVersion()
        .putObject("entry", proof.entry(), ReceiptForms::writeEntry)
        .putObject("evidence", proof.evidence(), VoteForms::writeEvidence);
    if (proof.recorded().isPresent()) {
      out.putObject("recorded", proof.recorded().get().record(), RecordForms::writeEpochRecord);
      RecordForms.writeAncestry(out, proof.recorded().get().ancestry());
    }
    writeBase(out.putDigests("inclusion_path", proof.inclusionPath()), proof.base());
  }

  static ConflictProof readConflictProof(FieldReader in) {
    in.checkVersion();
    return new ConflictProof(
        in.getObject("entry", ReceiptForms::readEntry),
        in.getObject("evidence", VoteForms::readEvidence),
        in.findObject("recorded", RecordForms::readEpochRecord)
            .map(record -> new ConflictProof.RecordedBallot(record, RecordForms.readAncestry(in))),
        in.getDigests("inclusion_path"),
        readBase(in));
  }

  private static void writeBase(FieldWriter out, ProofBase base) {
    out.putObject("head", base.head(), VoteForms::writeHead)
        .putObjects("transitions", base.transitions(), EpochForms::writeTransition);
    if (!base.snapshots().isEmpty()) {
      out.putObjects("snapshots", base.snapshots(), RangeProofForms::writePin);
    }
  }

  private static ProofBase readBase(FieldReader in) {
    return new ProofBase(
        in.getObject("head", VoteForms::readHead),
        ReceiptForms.readTransitions(in),
        in.has("snapshots")
            ? in.getObjects("snapshots", PinnedSnapshot.MAX_COUNT, RangeProofForms::readPin)
            : List.of());
  }

  private static void writePin(FieldWriter out, PinnedSnapshot pinned) {
    out.putObject("snapshot", pinned.snapshot(), EpochForms::writeSnapshot)
        .putObject("header", pinned.header(), VoteForms::writeHeader)
        .putDigests("path", pinned.path());
  }

  private static PinnedSnapshot readPin(FieldReader in) {
    return new PinnedSnapshot(
        in.getObject("snapshot", EpochForms::readSnapshot),
        in.getObject("header", VoteForms::readHeader),
        in.getDigests("path"));
  }
}
