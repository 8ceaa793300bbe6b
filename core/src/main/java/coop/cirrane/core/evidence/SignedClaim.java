package coop.cirrane.core.evidence;

import coop.cirrane.core.ballot.BallotProof;
import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.LeafProof;
import coop.cirrane.core.ballot.SetLeaf;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.EpochId;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.crypto.SignatureScheme;
import java.util.Optional;

/** A vote, a sheet or a leaf with its signers. Two that conflict are evidence. */
public sealed interface SignedClaim extends Encodable {
  Attestation attestation();

  SignedClaim withAttestation(Attestation replacement);

  byte[] toSignedBytes(EpochId epochId);

  /** Returns the rule that a node breaks by signing both claims in one epoch, if any. */
  Optional<OffenseKind> findOffense(SignedClaim other);

  default boolean verify(SignatureScheme scheme, Epoch epoch) {
    return attestation().verify(scheme, epoch, toSignedBytes(epoch.id()));
  }

  static SignedClaim read(ByteReader reader) {
    return switch (reader.readTag(3)) {
      case 0 -> new OfVote(Statement.read(reader), Attestation.read(reader));
      case 1 -> new OfSheet(Sheet.read(reader), Attestation.read(reader));
      default -> new OfLeaf(Digest.read(reader), LeafProof.read(reader));
    };
  }

  /** A signed consensus statement. */
  record OfVote(Statement statement, Attestation attestation) implements SignedClaim {
    public static OfVote read(ByteReader reader) {
      if (SignedClaim.read(reader) instanceof OfVote vote) {
        return vote;
      }
      throw new IllegalArgumentException("expected a consensus vote, got ballots");
    }

    public static OfVote fromCertificate(Certificate certificate) {
      return new OfVote(
          certificate.statement(),
          new Attestation.Aggregate(certificate.signers(), certificate.signature()));
    }

    @Override
    public SignedClaim withAttestation(Attestation replacement) {
      return new OfVote(statement, replacement);
    }

    @Override
    public byte[] toSignedBytes(EpochId epochId) {
      return statement.toSignedBytes(epochId);
    }

    @Override
    public Optional<OffenseKind> findOffense(SignedClaim other) {
      if (!(other instanceof OfVote vote) || !statement.conflictsWith(vote.statement)) {
        return Optional.empty();
      }
      if (statement.kind() != vote.statement.kind()) {
        return Optional.of(OffenseKind.FINALIZE_AND_NULLIFY);
      }
      return Optional.of(
          switch (statement.kind()) {
            case PROPOSE -> OffenseKind.DOUBLE_PROPOSE;
            case NOTARIZE -> OffenseKind.DOUBLE_NOTARIZE;
            case FINALIZE -> OffenseKind.DOUBLE_FINALIZE;
            case NULLIFY -> throw new AssertionError("two nullify statements never conflict");
          });
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(0).write(statement).write(attestation);
    }
  }

  /** Signed ballots on one batch. Sheets and leaves conflict with each other alike. */
  sealed interface OfBallots extends SignedClaim {
    static OfBallots create(Digest openingHash, BallotProof proof) {
      return switch (proof) {
        case BallotRecord record ->
            new OfSheet(new Sheet(openingHash, record.choices()), record.attestation());
        case LeafProof leaf -> new OfLeaf(openingHash, leaf);
        case SetLeaf leaf -> new OfLeaf(openingHash, leaf.toStandalone());
      };
    }

    /** Returns the ballots. Those of a leaf end at its last ballot, not at the batch size. */
    Sheet sheet();

    /** The inverse of {@link #create}. */
    default BallotProof toBallotProof() {
      return this instanceof OfLeaf leaf
          ? leaf.proof()
          : new BallotRecord(sheet().choices(), attestation());
    }

    @Override
    default Optional<OffenseKind> findOffense(SignedClaim other) {
      return other instanceof OfBallots signed && sheet().conflictsWith(signed.sheet())
          ? Optional.of(OffenseKind.CONFLICTING_BALLOTS)
          : Optional.empty();
    }
  }

  /** One leaf of a signed ballot set. */
  record OfLeaf(Digest openingHash, LeafProof proof) implements OfBallots {
    public static OfLeaf fromSet(BallotSet set, int leafIndex) {
      return new OfLeaf(
          set.leaves().get(leafIndex).openingHash(), set.proveLeaf(leafIndex, set.buildTree()));
    }

    @Override
    public Sheet sheet() {
      return new Sheet(openingHash, proof.choices().toVector(proof.choices().getEndPosition()));
    }

    @Override
    public Attestation attestation() {
      return proof.attestation();
    }

    /** Requires a single attestation, since a set has one signer. */
    @Override
    public SignedClaim withAttestation(Attestation replacement) {
      return new OfLeaf(
          openingHash,
          new LeafProof(
              proof.choices(),
              proof.setIndex(),
              proof.setSize(),
              proof.setPath(),
              (Attestation.Single) replacement));
    }

    @Override
    public byte[] toSignedBytes(EpochId epochId) {
      return proof.toSignedBytes(epochId, openingHash);
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(2).write(openingHash).write(proof);
    }
  }

  /** A signed ballot sheet. */
  record OfSheet(Sheet sheet, Attestation attestation) implements OfBallots {
    @Override
    public SignedClaim withAttestation(Attestation replacement) {
      return new OfSheet(sheet, replacement);
    }

    @Override
    public byte[] toSignedBytes(EpochId epochId) {
      return sheet.toSignedBytes(epochId);
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(1).write(sheet).write(attestation);
    }
  }
}
