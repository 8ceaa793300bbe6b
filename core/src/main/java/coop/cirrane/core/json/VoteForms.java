package coop.cirrane.core.json;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.Limits;
import coop.cirrane.core.ballot.BallotProof;
import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.LateBallots;
import coop.cirrane.core.ballot.LeafProof;
import coop.cirrane.core.ballot.SetLeaf;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.ballot.SparseChoices;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.block.HeaderExtension;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.epoch.NodeSet;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.core.receipt.ChoiceConflict;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.crypto.BlsSignature;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.Optional;

/** The JSON forms of what nodes sign: headers, heads, ballots and evidence. */
final class VoteForms {
  /**
   * The character of each {@link Choice}, by ordinal, as {@link ChoiceVector#toString} prints it.
   */
  private static final String CHOICE_CHARACTERS = "-yna";

  private VoteForms() {}

  static void writeHeader(FieldWriter out, BlockHeader header) {
    out.put("epoch", header.epoch())
        .put("snapshot_hash", header.snapshotHash())
        .put("view", header.view())
        .put("height", header.height())
        .put("parent_view", header.parentView())
        .put("parent_hash", header.parentHash())
        .put("leader_index", header.leaderIndex())
        .put("timestamp_ms", header.timestampMs())
        .put("body_hash", header.bodyHash())
        .put("batch_size", header.batchSize())
        .put("batch_root", header.batchRoot())
        .put("ledger_size", header.ledgerSize())
        .put("ledger_root", header.ledgerRoot())
        .put("state_hash", header.stateHash())
        .put("next_snapshot_hash", header.nextSnapshotHash())
        .put("boundary_hash", header.boundaryHash());
    header.extension().ifPresent(extension -> writeExtension(out, extension));
  }

  private static void writeExtension(FieldWriter out, HeaderExtension extension) {
    out.put("first_proposal_number", extension.firstProposalNumber())
        .put("header_count", extension.headerCount())
        .put("header_root", extension.headerRoot())
        .put("value_root", extension.valueRoot())
        .put("value_map_complete", extension.isValueMapComplete());
  }

  private static HeaderExtension readExtension(FieldReader in) {
    return new HeaderExtension(
        in.getLong("first_proposal_number"),
        in.getLong("header_count"),
        in.getDigest("header_root"),
        in.getDigest("value_root"),
        in.getBoolean("value_map_complete"));
  }

  static BlockHeader readHeader(FieldReader in) {
    return new BlockHeader(
        in.getLong("epoch"),
        in.getDigest("snapshot_hash"),
        in.getLong("view"),
        in.getLong("height"),
        in.getLong("parent_view"),
        in.getDigest("parent_hash"),
        in.getInt("leader_index"),
        in.getLong("timestamp_ms"),
        in.getDigest("body_hash"),
        in.getInt("batch_size"),
        in.getDigest("batch_root"),
        in.getLong("ledger_size"),
        in.getDigest("ledger_root"),
        in.getDigest("state_hash"),
        in.getDigest("next_snapshot_hash"),
        in.getDigest("boundary_hash"),
        in.has("header_root") ? Optional.of(readExtension(in)) : Optional.empty());
  }

  static void writeHead(FieldWriter out, Head head) {
    writeHeader(out.putVersion(), head.header());
    writeAttestation(out, new Attestation.Aggregate(head.signers(), head.signature()));
  }

  static Head readHead(FieldReader in) {
    in.checkVersion();
    Attestation.Aggregate finalization = readAggregate(in);
    return new Head(readHeader(in), finalization.signers(), finalization.signature());
  }

  static void writeAttestation(FieldWriter out, Attestation attestation) {
    switch (attestation) {
      case Attestation.Single single ->
          out.put("signer_index", single.signerIndex()).put("signature", single.signature());
      case Attestation.Aggregate(NodeSet signers, BlsSignature signature) ->
          out.put("node_count", signers.nodeCount())
              .put("signers", HexFormat.of().formatHex(signers.toBitmap()))
              .put("signature", signature);
    }
  }

  private static Attestation readAttestation(FieldReader in) {
    return in.has("signer_index") ? readSingle(in) : readAggregate(in);
  }

  private static Attestation.Single readSingle(FieldReader in) {
    return new Attestation.Single(
        (int) in.getInteger("signer_index", 0, Limits.MAX_NODE_COUNT - 1),
        ProposalForms.readSignature(in));
  }

  static Attestation.Aggregate readAggregate(FieldReader in) {
    int nodeCount = (int) in.getInteger("node_count", 0, Limits.MAX_NODE_COUNT);
    return new Attestation.Aggregate(
        new NodeSet(nodeCount, BitSet.valueOf(in.getBytes("signers", Math.ceilDiv(nodeCount, 8)))),
        readBlsSignature(in, "signature"));
  }

  static BlsSignature readBlsSignature(FieldReader in, String name) {
    return BlsSignature.fromBytes(in.getBytes(name, BlsSignature.COMPRESSED_LENGTH));
  }

  static void writeBallotProof(FieldWriter out, BallotProof proof) {
    switch (proof) {
      case BallotRecord record -> out.put("choices", record.choices().toString());
      case LeafProof leaf -> writeLeaf(out, leaf);
      case SetLeaf leaf -> writeLeaf(out, leaf.toStandalone());
    }
    writeAttestation(out, proof.attestation());
  }

  private static void writeLeaf(FieldWriter out, LeafProof leaf) {
    ChoiceVector choices = leaf.choices().toVector(leaf.choices().getEndPosition());
    int firstPosition = choices.findNextBallot(0);
    out.put("first_position", firstPosition)
        .put("choices", choices.toString().substring(firstPosition))
        .put("set_index", leaf.setIndex())
        .put("set_size", leaf.setSize())
        .putDigests("set_path", leaf.setPath());
  }

  static BallotProof readBallotProof(FieldReader in) {
    return in.has("first_position")
        ? readLeaf(in)
        : new BallotRecord(readChoices(in, "choices"), readAttestation(in));
  }

  private static LeafProof readLeaf(FieldReader in) {
    int firstPosition = (int) in.getInteger("first_position", 0, Limits.MAX_BATCH_SIZE - 1);
    ChoiceVector range = readChoices(in, "choices");
    checkArgument(
        range.size() > 0
            && range.get(0) != Choice.BLANK
            && range.get(range.size() - 1) != Choice.BLANK,
        "the choices of a leaf must start and end with a ballot");
    return new LeafProof(
        SparseChoices.of(
            ChoiceVector.create(
                firstPosition + range.size(),
                position ->
                    position < firstPosition ? Choice.BLANK : range.get(position - firstPosition))),
        in.getInt("set_index"),
        in.getInt("set_size"),
        in.getDigests("set_path"),
        readSingle(in));
  }

  static void writeLateBallots(FieldWriter out, LateBallots record) {
    out.put("signer_index", record.signerIndex())
        .put("sequence", record.sequence())
        .putObjects(
            "items",
            record.items(),
            (itemOut, item) ->
                itemOut.put("proposal_id", item.proposalId()).put("choice", item.choice()))
        .put("signature", record.signature());
  }

  static LateBallots readLateBallots(FieldReader in) {
    Attestation.Single single = readSingle(in);
    return new LateBallots(
        single.signerIndex(),
        in.getInt("sequence"),
        in.getObjects(
            "items",
            LateBallots.MAX_ITEM_COUNT,
            item ->
                new LateBallots.Item(
                    item.getDigest("proposal_id"), item.getEnum("choice", Choice.values()))),
        single.signature());
  }

  static ChoiceVector readChoices(FieldReader in, String name) {
    String text = in.getText(name);
    checkArgument(
        text.length() <= Limits.MAX_BATCH_SIZE
            && text.chars().allMatch(choice -> CHOICE_CHARACTERS.indexOf(choice) >= 0),
        "%s must be at most %s of the characters \"%s\"",
        name,
        Limits.MAX_BATCH_SIZE,
        CHOICE_CHARACTERS);
    Choice[] choices = Choice.values();
    return ChoiceVector.create(
        text.length(), index -> choices[CHOICE_CHARACTERS.indexOf(text.charAt(index))]);
  }

  static void writeEvidence(FieldWriter out, Evidence evidence) {
    out.putVersion().put("epoch", evidence.epoch());
    switch (evidence) {
      case Evidence.OfClaims claims ->
          out.putObject("first", claims.first(), VoteForms::writeClaim)
              .putObject("second", claims.second(), VoteForms::writeClaim);
      case Evidence.OfChoices choices ->
          out.put("offender_index", choices.offenderIndex())
              .putObject(
                  "conflict",
                  ChoiceConflict.decode(choices).orElseThrow(),
                  ConflictForms::writeConflict);
      case Evidence.OfRecords records -> RecordForms.writeEvidence(out, records);
      case Evidence.OfContradiction contradiction -> RecordForms.writeEvidence(out, contradiction);
    }
  }

  static Evidence readEvidence(FieldReader in) {
    if (in.has("proposal_number")) {
      return RecordForms.readEvidence(in);
    }
    if (!in.has("conflict")) {
      return readClaimEvidence(in);
    }
    in.checkVersion();
    long epoch = in.getLong("epoch");
    ChoiceConflict conflict = in.getObject("conflict", ConflictForms::readConflict);
    checkArgument(epoch == conflict.second().epoch(), "epoch must be that of conflict.second");
    return conflict.toEvidence(in.getInt("offender_index"));
  }

  static Evidence.OfClaims readClaimEvidence(FieldReader in) {
    in.checkVersion();
    return new Evidence.OfClaims(
        in.getLong("epoch"),
        in.getObject("first", VoteForms::readClaim),
        in.getObject("second", VoteForms::readClaim));
  }

  static void writeClaim(FieldWriter out, SignedClaim claim) {
    switch (claim) {
      case SignedClaim.OfVote(Statement statement, _) ->
          out.put("kind", statement.kind())
              .put("view", statement.view())
              .put("block_hash", statement.blockHash());
      case SignedClaim.OfSheet(Sheet sheet, _) ->
          out.put("opening_hash", sheet.openingHash()).put("choices", sheet.choices().toString());
      case SignedClaim.OfLeaf(Digest openingHash, LeafProof leaf) ->
          writeLeaf(out.put("opening_hash", openingHash), leaf);
    }
    writeAttestation(out, claim.attestation());
  }

  static SignedClaim readClaim(FieldReader in) {
    return in.has("opening_hash")
        ? SignedClaim.OfBallots.create(in.getDigest("opening_hash"), readBallotProof(in))
        : new SignedClaim.OfVote(
            new Statement(
                in.getEnum("kind", VoteKind.values()),
                in.getLong("view"),
                in.getDigest("block_hash")),
            readAttestation(in));
  }
}
