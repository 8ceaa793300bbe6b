package coop.cirrane.core.evidence;

import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.EpochId;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.crypto.SignatureScheme;
import java.util.Optional;

/** A vote or a sheet with its signers: one half of a piece of evidence. */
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
    return reader.readBoolean()
        ? new OfSheet(Sheet.read(reader), Attestation.read(reader))
        : new OfVote(Statement.read(reader), Attestation.read(reader));
  }

  /** A signed consensus statement. */
  record OfVote(Statement statement, Attestation attestation) implements SignedClaim {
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
      writer.writeBoolean(false).write(statement).write(attestation);
    }
  }

  /** A signed ballot sheet. */
  record OfSheet(Sheet sheet, Attestation attestation) implements SignedClaim {
    @Override
    public SignedClaim withAttestation(Attestation replacement) {
      return new OfSheet(sheet, replacement);
    }

    @Override
    public byte[] toSignedBytes(EpochId epochId) {
      return sheet.toSignedBytes(epochId);
    }

    @Override
    public Optional<OffenseKind> findOffense(SignedClaim other) {
      return other instanceof OfSheet signed && sheet.conflictsWith(signed.sheet)
          ? Optional.of(OffenseKind.CONFLICTING_BALLOTS)
          : Optional.empty();
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeBoolean(true).write(sheet).write(attestation);
    }
  }
}
