package coop.cirrane.consensus.ballotsigning;

import coop.cirrane.core.block.UpgradeConsent;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.range.Fence;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.crypto.BlsSignature;
import java.util.List;
import java.util.Optional;

/** The answer to one {@link BallotRequest}. */
public sealed interface BallotResult extends Encodable {
  static BallotResult read(ByteReader reader) {
    return switch (reader.readTag(8)) {
      case 0 -> new Done();
      case 1 ->
          new Refusal(
              reader.readEnum(Refusal.Reason.values()), reader.readString(Refusal.MAX_BYTES));
      case 2 ->
          new Status(
              reader.readLong(),
              reader.readLong(),
              reader.readOptional(Anchor::read),
              reader.readList(Status.MAX_OPENING_COUNT, ByteReader::readLong));
      case 3 -> new SignedFence(Fence.read(reader));
      case 4 ->
          new SignedRecord(
              RangeRecord.read(reader),
              reader.readOptional(ByteReader::readUncompressedBlsSignature));
      case 5 -> new Contradiction(RangeChoices.read(reader));
      case 6 -> new Choices(reader.readOptional(RangeChoices::read));
      default -> new Consent(reader.readUncompressedBlsSignature());
    };
  }

  /** The request has taken effect, now or earlier. */
  record Done() implements BallotResult {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(0);
    }
  }

  /** The request changed nothing. */
  record Refusal(Reason reason, String message) implements BallotResult {
    private static final int MAX_BYTES = 1_024;

    /** The order of the constants is part of the format. */
    public enum Reason {
      /** The signer's epoch is earlier, and needs {@link BallotRequest.CloseEpoch}. */
      UNKNOWN_EPOCH,
      /** The signer needs the block's header or its parent's, or a head with its peaks. */
      UNKNOWN_BLOCK,
      /** The signer's epoch lacks its keys, or the journal is that of another voter. */
      NOT_A_VOTER,
      /** The signer has confirmed no fence since its start or its last fence. */
      NO_FENCE,
      /** A number needs {@link BallotRequest.AddFinalHeader}; see {@link Status}. */
      UNRESOLVED_OPENING,
      /** A number is so old that its deadline has passed and its choice is pruned. */
      EXPIRED,
      /** Too many blocks or openings are not final. */
      CAPACITY,
      /** A signature, proof or parameter is wrong. */
      INVALID
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(1).writeEnum(reason).writeString(message);
    }
  }

  /**
   * What the signer has verified.
   *
   * @param headHeight 0 until the first {@link BallotRequest.Finalize} after a start
   * @param fence the block of the confirmed fence
   * @param unresolvedHeights the final heights, in ascending order, at which the signer has choices
   *     on an opening but has not seen the final header
   */
  record Status(long epoch, long headHeight, Optional<Anchor> fence, List<Long> unresolvedHeights)
      implements BallotResult {
    /** The most openings that have choices and are not known to be final: 4 MiB of choices. */
    public static final int MAX_OPENING_COUNT = 4_096;

    public Status {
      unresolvedHeights = List.copyOf(unresolvedHeights);
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(2).writeLong(epoch).writeLong(headHeight).writeOptional(fence);
      writer.writeCount(unresolvedHeights.size());
      unresolvedHeights.forEach(writer::writeLong);
    }
  }

  /** A fence, which the node submits until it is final or another fence of the voter is. */
  record SignedFence(Fence fence) implements BallotResult {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(3).write(fence);
    }
  }

  /**
   * A record whose choices are durable, with the uncompressed BLS signature if it was requested.
   */
  record SignedRecord(RangeRecord record, Optional<BlsSignature> blsSignature)
      implements BallotResult {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(4).write(record).writeBoolean(blsSignature.isPresent());
      blsSignature.ifPresent(signature -> writer.writeFixed(signature.toBytes()));
    }
  }

  /**
   * The signer has signed and journaled nothing, because it holds other choices.
   *
   * @param choices those that differ from the request; the lowest ones, if not all fit
   */
  record Contradiction(RangeChoices choices) implements BallotResult {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(5).write(choices);
    }
  }

  /** The journaled choices, or empty if all numbers are blank. */
  record Choices(Optional<RangeChoices> choices) implements BallotResult {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(6).writeOptional(choices);
    }
  }

  /** One node's uncompressed signature for an {@link UpgradeConsent}. */
  record Consent(BlsSignature signature) implements BallotResult {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(7).writeFixed(signature.toBytes());
    }
  }
}
