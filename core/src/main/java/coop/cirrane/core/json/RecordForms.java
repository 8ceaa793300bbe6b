package coop.cirrane.core.json;

import coop.cirrane.core.block.RecordEvidence;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.evidence.Ancestry;
import coop.cirrane.core.evidence.EpochRecord;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.range.VoterAttestation;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.Optional;

/** The JSON forms of range records and of their evidence. */
final class RecordForms {
  private RecordForms() {}

  /** The choices are the signed bytes: as text, a record could take 16 times as much. */
  private static void writeRecord(FieldWriter out, RangeRecord record) {
    out.put("anchor_height", record.anchor().height())
        .put("anchor_hash", record.anchor().hash())
        .put("choices", HexFormat.of().formatHex(record.choices().encode()));
    switch (record.attestation()) {
      case VoterAttestation.Single single ->
          out.put("voter_number", single.voterNumber()).put("signature", single.signature());
      case VoterAttestation.Aggregate aggregate ->
          VoteForms.writeAttestation(
              out, new Attestation.Aggregate(aggregate.signers(), aggregate.signature()));
    }
  }

  private static RangeRecord readRecord(FieldReader in) {
    return new RangeRecord(
        new Anchor(in.getLong("anchor_height"), in.getDigest("anchor_hash")),
        ByteReader.decode(
            in.getBytes("choices", in.getText("choices").length() / 2), RangeChoices::read),
        readAttestation(in));
  }

  private static VoterAttestation readAttestation(FieldReader in) {
    if (in.has("voter_number")) {
      return new VoterAttestation.Single(
          in.getInt("voter_number"), ProposalForms.readSignature(in));
    }
    Attestation.Aggregate aggregate = VoteForms.readAggregate(in);
    return new VoterAttestation.Aggregate(aggregate.signers(), aggregate.signature());
  }

  static void writeEpochRecord(FieldWriter out, EpochRecord signed) {
    writeRecord(out.put("epoch", signed.epoch()), signed.record());
  }

  static EpochRecord readEpochRecord(FieldReader in) {
    return new EpochRecord(in.getLong("epoch"), readRecord(in));
  }

  static void writeAncestry(FieldWriter out, Optional<Ancestry> ancestry) {
    ancestry.ifPresent(
        present ->
            out.putObject(
                "ancestry",
                present,
                (fields, value) ->
                    fields
                        .putObject(
                            "later_header",
                            RecordEvidence.decodeLaterHeader(value),
                            VoteForms::writeHeader)
                        .put("first_proposal_number", value.firstProposalNumber())
                        .putDigests("path", value.path())));
  }

  static Optional<Ancestry> readAncestry(FieldReader in) {
    return in.findObject(
        "ancestry",
        fields ->
            new Ancestry(
                ByteBuffer.wrap(fields.getObject("later_header", VoteForms::readHeader).encode()),
                fields.getLong("first_proposal_number"),
                fields.getDigests("path")));
  }

  static void writeEvidence(FieldWriter out, Evidence.OfRecords evidence) {
    out.put("offender_index", evidence.offenderIndex())
        .put("proposal_number", evidence.proposalNumber())
        .putObject("first", evidence.first(), RecordForms::writeEpochRecord)
        .putObject("second", evidence.second(), RecordForms::writeEpochRecord);
    writeAncestry(out, evidence.ancestry());
  }

  static void writeEvidence(FieldWriter out, Evidence.OfContradiction evidence) {
    out.put("offender_index", evidence.offenderIndex())
        .put("proposal_number", evidence.proposalNumber())
        .putObject("record", evidence.record(), RecordForms::writeRecord);
  }

  static Evidence readEvidence(FieldReader in) {
    in.checkVersion();
    long epoch = in.getLong("epoch");
    int offenderIndex = in.getInt("offender_index");
    long proposalNumber = in.getLong("proposal_number");
    return in.has("record")
        ? new Evidence.OfContradiction(
            epoch, offenderIndex, proposalNumber, in.getObject("record", RecordForms::readRecord))
        : new Evidence.OfRecords(
            epoch,
            offenderIndex,
            proposalNumber,
            in.getObject("first", RecordForms::readEpochRecord),
            in.getObject("second", RecordForms::readEpochRecord),
            readAncestry(in));
  }
}
