package coop.cirrane.consensus.evidence;

import static com.google.common.base.Preconditions.checkArgument;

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
import java.util.List;

/** One record of the {@link ClaimLog}. */
public sealed interface ClaimRecord extends Encodable {
  long epoch();

  static ClaimRecord read(ByteReader reader) {
    int tag = reader.readTag(5);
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
      default -> new Offense(epoch, Evidence.read(reader));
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

  /** Evidence that this node has formed. */
  record Offense(long epoch, Evidence evidence) implements ClaimRecord {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(4).writeLong(epoch).write(evidence);
    }
  }
}
