package coop.cirrane.consensus.signing;

import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.LateBallots;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.epoch.EpochId;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.crypto.Ed25519PublicKey;
import java.util.List;
import java.util.Optional;

/** An operation of the signer. */
public sealed interface SigningRequest extends Encodable {
  int MAX_RELEASED_BATCH_COUNT = 1 << 20;

  static SigningRequest read(ByteReader reader) {
    return switch (reader.readTag(9)) {
      case 0 ->
          new SignVote(
              EpochId.read(reader), Statement.read(reader), reader.readOptional(Certificate::read));
      case 1 ->
          new SignBallots(
              EpochId.read(reader),
              reader.readList(SignBallots.MAX_BATCH_COUNT, BatchChoices::read),
              reader.readBoolean());
      case 2 -> new SignRejoin(EpochId.read(reader), Digest.read(reader));
      case 3 ->
          new RaiseFloor(
              EpochView.read(reader),
              reader.readList(MAX_RELEASED_BATCH_COUNT, Digest::read),
              reader.readLong());
      case 4 -> new MarkStale();
      case 5 -> new ForceVoting(EpochView.read(reader));
      case 7 -> new SignStreamKey(EpochId.read(reader), reader.readEd25519PublicKey());
      case 8 ->
          new StoreChoices(
              reader.readList(StoreChoices.MAX_RECORD_COUNT, JournalRecord.ClosedChoice::read));
      default ->
          new SignLateBallots(
              EpochId.read(reader),
              reader.readCount(Integer.MAX_VALUE),
              reader.readList(LateBallots.MAX_ITEM_COUNT, DeferredChoice::read));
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

  /** New choices on one batch. All blank, they reserve the right to vote on it later. */
  record BatchChoices(BlockHeader opening, ChoiceVector choices) implements Encodable {
    static BatchChoices read(ByteReader reader) {
      return new BatchChoices(BlockHeader.read(reader), ChoiceVector.read(reader));
    }

    @Override
    public void write(ByteWriter writer) {
      writer.write(opening).write(choices);
    }
  }

  /**
   * Signs the ballot set with one leaf per batch that is not all blank, or refuses all of it. The
   * batches must be ordered by opening hash.
   *
   * @param signsShares whether to sign each leaf's ballots as a sheet too, with the BLS key
   */
  record SignBallots(EpochId epochId, List<BatchChoices> batches, boolean signsShares)
      implements SigningRequest {
    public static final int MAX_BATCH_COUNT = 1_024;

    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(1).write(epochId).writeList(batches).writeBoolean(signsShares);
    }
  }

  /** Journals and signs late ballots, or refuses all of them if one contradicts the journal. */
  record SignLateBallots(EpochId epochId, int sequence, List<DeferredChoice> choices)
      implements SigningRequest {
    public List<LateBallots.Item> items() {
      return choices.stream()
          .map(choice -> new LateBallots.Item(choice.proposalId(), choice.choice()))
          .toList();
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(6).write(epochId).writeCount(sequence).writeList(choices);
    }
  }

  /** Journals choices on closed batches, and signs nothing. A missing journal takes none. */
  record StoreChoices(List<JournalRecord.ClosedChoice> records) implements SigningRequest {
    public static final int MAX_RECORD_COUNT = 4_096;

    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(8).writeList(records);
    }
  }

  /** Signs a rejoin nonce. This needs no journal. */
  record SignRejoin(EpochId epochId, Digest nonce) implements SigningRequest {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(2).write(epochId).write(nonce);
    }
  }

  /** Signs a key for block parts. They bind the node to nothing, so this needs no journal. */
  record SignStreamKey(EpochId epochId, Ed25519PublicKey publicKey) implements SigningRequest {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(7).write(epochId).writeFixed(publicKey.toBytes());
    }
  }

  /**
   * Refuses all further signatures before {@code floor}, except ballots on the batches that the
   * journal knows. It drops the votes before the floor, and the released batches among those. This
   * makes a missing or stale journal usable again.
   *
   * @param releasedHashes opening hashes of batches, and proposal IDs of recorded late choices
   * @param blockTimeMs the choices on closed batches that expire before it are dropped; 0 if
   *     unknown
   */
  record RaiseFloor(EpochView floor, List<Digest> releasedHashes, long blockTimeMs)
      implements SigningRequest {
    public RaiseFloor(EpochView floor, List<Digest> releasedHashes) {
      this(floor, releasedHashes, 0);
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(3).write(floor).writeList(releasedHashes).writeLong(blockTimeMs);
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
