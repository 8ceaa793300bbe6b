package coop.cirrane.consensus.evidence;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.Limits;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.crypto.BlsSignature;
import coop.cirrane.ledger.BallotChecks.Kind;
import java.nio.ByteBuffer;
import java.util.List;

/** One record of the {@link ClaimLog}. */
public sealed interface ClaimRecord extends Encodable {
  long epoch();

  static ClaimRecord read(ByteReader reader) {
    int tag = reader.readTag(8);
    long epoch = reader.readLong();
    return switch (tag) {
      case 0 ->
          new UnverifiedVote(
              epoch,
              reader.readCount(Limits.MAX_NODE_COUNT - 1),
              Statement.read(reader),
              reader.readUncompressedBlsSignature());
      case 1 -> new VerifiedVote(epoch, VerifiedVote.readVote(reader));
      case 2 -> new Commit(epoch, reader.readLong(), Digest.read(reader), reader.readBoolean());
      case 3 -> new Ballots(epoch, Ballots.readSet(reader));
      case 4 -> new Offense(epoch, Evidence.read(reader));
      case 5 ->
          new Arrival(
              epoch,
              reader.readString(Limits.MAX_IDENTIFIER_LENGTH),
              reader.readBytes(Message.MAX_BYTE_COUNT));
      case 6 -> new ClosedBatch(epoch, Digest.read(reader));
      default ->
          new ChainCursor(
              epoch, Kind.values()[reader.readTag(Kind.values().length)], reader.readLong());
    };
  }

  /** A vote as its signer sent it. */
  record UnverifiedVote(long epoch, int signerIndex, Statement statement, BlsSignature signature)
      implements ClaimRecord {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(0).writeLong(epoch).writeCount(signerIndex).write(statement);
      writer.writeFixed(signature.toBytes());
    }
  }

  /** A proposal, a forwarded vote or a certificate. */
  record VerifiedVote(long epoch, SignedClaim.OfVote vote) implements ClaimRecord {
    private static SignedClaim.OfVote readVote(ByteReader reader) {
      if (SignedClaim.read(reader) instanceof SignedClaim.OfVote vote) {
        return vote;
      }
      throw new IllegalArgumentException("the claim must be a vote");
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(1).writeLong(epoch).write(vote);
    }
  }

  /** A committed block, which tells the votes that agree with the chain from the others. */
  record Commit(long epoch, long view, Digest blockHash, boolean closesEpoch)
      implements ClaimRecord {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(2).writeLong(epoch).writeLong(view).write(blockHash);
      writer.writeBoolean(closesEpoch);
    }
  }

  /** Unverified ballots that no final block had recorded. */
  record Ballots(long epoch, BallotSet ballots) implements ClaimRecord {
    private static BallotSet readSet(ByteReader reader) {
      List<BallotSet> sets = BallotSet.readAll(reader, 1);
      checkArgument(sets.size() == 1, "the set count must be 1, got %s", sets.size());
      return sets.getFirst();
    }

    @Override
    public void write(ByteWriter writer) {
      BallotSet.writeAll(writer.writeByte(3).writeLong(epoch), List.of(ballots));
    }
  }

  /** A message with claims that no other record holds yet. It stays encoded, which is compact. */
  record Arrival(long epoch, String senderId, ByteBuffer encoded) implements ClaimRecord {
    private Arrival(long epoch, String senderId, byte[] encoded) {
      this(epoch, senderId, ByteBuffer.wrap(encoded));
    }

    Arrival(String senderId, Message message) {
      this(message.epoch(), senderId, message.encode());
    }

    int getByteCount() {
      return encoded.capacity();
    }

    Message decodeMessage() {
      return ByteReader.decode(encoded.array(), Message::read);
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(5).writeLong(epoch).writeString(senderId).writeBytes(encoded.array());
    }
  }

  /** A batch that has left the state. */
  record ClosedBatch(long epoch, Digest openingHash) implements ClaimRecord {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(6).writeLong(epoch).write(openingHash);
    }
  }

  /** The lowest height whose checks of {@code kind} this node may not have made. */
  record ChainCursor(long epoch, Kind kind, long height) implements ClaimRecord {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(7).writeLong(epoch).writeByte(kind.ordinal()).writeLong(height);
    }
  }

  /** Evidence that this node has formed or accepted, and that the ledger lacked. */
  record Offense(long epoch, Evidence evidence) implements ClaimRecord {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(4).writeLong(epoch).write(evidence);
    }
  }
}
