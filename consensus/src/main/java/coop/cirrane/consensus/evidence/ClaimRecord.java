package coop.cirrane.consensus.evidence;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.crypto.BlsSignature;
import java.nio.ByteBuffer;

/** One record of the {@link ClaimLog}. */
public sealed interface ClaimRecord extends Encodable {
  long epoch();

  static ClaimRecord read(ByteReader reader) {
    int tag = reader.readTag(6);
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

      case 4 -> new Offense(epoch, Evidence.read(reader));
      case 5 ->
          new Arrival(
              epoch,
              reader.readString(Limits.MAX_IDENTIFIER_LENGTH),
              reader.readBytes(Message.MAX_BYTE_COUNT));
      default -> throw new IllegalArgumentException("unsupported tag " + tag);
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

  /** Evidence that this node has formed or accepted, and that the ledger lacked. */
  record Offense(long epoch, Evidence evidence) implements ClaimRecord {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(4).writeLong(epoch).write(evidence);
    }
  }
}
