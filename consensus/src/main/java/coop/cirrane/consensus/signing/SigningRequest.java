package coop.cirrane.consensus.signing;

import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.epoch.EpochId;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.core.vote.Statement;
import java.util.List;
import java.util.Optional;

/** An operation of the signer. */
public sealed interface SigningRequest extends Encodable {
  int MAX_RETAINED_BATCH_COUNT = 1 << 20;

  static SigningRequest read(ByteReader reader) {
    return switch (reader.readTag(6)) {
      case 0 ->
          new SignVote(
              EpochId.read(reader), Statement.read(reader), reader.readOptional(Certificate::read));
      case 1 ->
          new SignSheet(EpochId.read(reader), BlockHeader.read(reader), ChoiceVector.read(reader));
      case 2 -> new SignRejoin(EpochId.read(reader), Digest.read(reader));
      case 3 ->
          new RaiseFloor(
              EpochView.read(reader), reader.readList(MAX_RETAINED_BATCH_COUNT, Digest::read));
      case 4 -> new MarkStale();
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

  /**
   * Signs a sheet with both keys. An all-blank sheet reserves the right to vote on the batch later.
   */
  record SignSheet(EpochId epochId, BlockHeader opening, ChoiceVector choices)
      implements SigningRequest {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(1).write(epochId).write(opening).write(choices);
    }
  }

  /** Signs a rejoin nonce. This needs no journal. */
  record SignRejoin(EpochId epochId, Digest nonce) implements SigningRequest {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(2).write(epochId).write(nonce);
    }
  }

  /**
   * Refuses all further signatures before {@code floor}, except sheets for the retained batches,
   * and drops the other records before it. This makes a missing or stale journal usable again.
   */
  record RaiseFloor(EpochView floor, List<Digest> retainedOpeningHashes) implements SigningRequest {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(3).write(floor).writeList(retainedOpeningHashes);
    }
  }

  /** Records that the journal lacks a signature of this node. */
  record MarkStale() implements SigningRequest {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(4);
    }
  }

  /**
   * Lets a missing or stale journal take votes from {@code floor} on, until the next {@link
   * RaiseFloor} or restart. The journal stays stale, so it takes no ballot and no later process
   * resumes from it.
   */
  record ForceVoting(EpochView floor) implements SigningRequest {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(5).write(floor);
    }
  }
}
