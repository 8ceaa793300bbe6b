package coop.cirrane.consensus.signing;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.epoch.EpochId;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.crypto.Ed25519PublicKey;
import java.util.Optional;

/** An operation of the vote {@link Signer}. */
public sealed interface SigningRequest extends Encodable {
  static SigningRequest read(ByteReader reader) {
    return switch (reader.readTag(5)) {
      case 0 ->
          new SignVote(
              EpochId.read(reader), Statement.read(reader), reader.readOptional(Certificate::read));
      case 1 -> new SignStreamKey(EpochId.read(reader), reader.readEd25519PublicKey());
      case 2 -> new RaiseFloor(EpochView.read(reader));
      case 3 -> new MarkStale();
      default -> new ForceVoting(EpochView.read(reader));
    };
  }

  /** Signs a statement. A finalize statement comes with the notarization of its block. */
  record SignVote(EpochId epochId, Statement statement, Optional<Certificate> notarization)
      implements SigningRequest {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(0).write(epochId).write(statement).writeOptional(notarization);
    }
  }

  /** Signs a key for block parts. They bind the node to nothing, so this needs no journal. */
  record SignStreamKey(EpochId epochId, Ed25519PublicKey publicKey) implements SigningRequest {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(1).write(epochId).writeFixed(publicKey.toBytes());
    }
  }

  /**
   * Refuses all further votes before {@code floor}, and drops their records. This makes a missing
   * or stale journal usable again.
   */
  record RaiseFloor(EpochView floor) implements SigningRequest {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(2).write(floor);
    }
  }

  /** Records that the journal lacks a signature of this node. */
  record MarkStale() implements SigningRequest {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(3);
    }
  }

  /**
   * Lets a missing or stale journal take votes from {@code floor} on, until the next {@link
   * RaiseFloor} or restart. The journal stays stale, so no later process resumes from it.
   */
  record ForceVoting(EpochView floor) implements SigningRequest {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(4).write(floor);
    }
  }
}
