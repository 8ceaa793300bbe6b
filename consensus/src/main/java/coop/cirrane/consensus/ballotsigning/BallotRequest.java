package coop.cirrane.consensus.ballotsigning;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.Limits;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.merkle.MerkleFrontier;
import coop.cirrane.core.merkle.MerkleProofs;
import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.range.RangeChoices;
import java.util.List;

/**
 * An operation of the {@link BallotSigner}. Each can be repeated, and each can get a {@link
 * BallotResult.Refusal}. One that names no other result gets {@link BallotResult.Done}.
 */
public sealed interface BallotRequest extends Encodable {
  static BallotRequest read(ByteReader reader) {
    return switch (reader.readTag(11)) {
      case 0 -> new GetStatus();
      case 1 -> new CloseEpoch(EpochTransition.read(reader));
      case 2 -> new Finalize(Head.read(reader), readHashes(reader));
      case 3 -> new AddHeader(BlockHeader.read(reader));
      case 4 -> new AddFinalHeader(BlockHeader.read(reader), readHashes(reader));
      case 5 -> new SignFence(Digest.read(reader));
      case 6 -> new ConfirmFence(Block.read(reader));
      case 7 ->
          new SignRecord(Anchor.read(reader), RangeChoices.read(reader), reader.readBoolean());
      case 8 ->
          new ReadChoices(
              Anchor.read(reader), reader.readLong(), reader.readCount(ReadChoices.MAX_COUNT));
      case 9 ->
          new ImportChoices(
              BlockHeader.read(reader), reader.readLong(), reader.readLong(), readHashes(reader));
      default -> new SignUpgradeConsent();
    };
  }

  private static List<Digest> readHashes(ByteReader reader) {
    return reader.readList(MerkleProofs.MAX_PATH_LENGTH, Digest::read);
  }

  /** Returns a {@link BallotResult.Status}, which tells a node what the signer lacks. */
  record GetStatus() implements BallotRequest {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(0);
    }
  }

  /** Moves the signer to the next epoch. It finalizes no block, so {@link Finalize} comes first. */
  record CloseEpoch(EpochTransition transition) implements BallotRequest {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(1).write(transition);
    }
  }

  /**
   * Advances the signer to a head of its epoch, over any number of blocks.
   *
   * @param peaks the {@link MerkleFrontier#peaks} of the head's {@code headerRoot}; unused if the
   *     block came with {@link AddHeader}
   */
  record Finalize(Head head, List<Digest> peaks) implements BallotRequest {
    public Finalize {
      peaks = List.copyOf(peaks);
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(2).write(head).writeList(peaks);
    }
  }

  /** Adds a child of the signer's head or of an added header, and makes it a usable anchor. */
  record AddHeader(BlockHeader header) implements BallotRequest {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(3).write(header);
    }
  }

  /**
   * Makes an ancestor of the signer's head a usable anchor, and resolves the openings at its
   * height.
   *
   * @param path the path of the header's leaf to the {@code headerRoot} of the signer's head
   */
  record AddFinalHeader(BlockHeader header, List<Digest> path) implements BallotRequest {
    public AddFinalHeader {
      path = List.copyOf(path);
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(4).write(header).writeList(path);
    }
  }

  /**
   * Returns a {@link BallotResult.SignedFence} with a new nonce. The signer forgets any earlier
   * fence, and signs no record until {@link ConfirmFence}.
   *
   * @param previousNonce that of the voter's latest fence in the node's final state, or zero
   */
  record SignFence(Digest previousNonce) implements BallotRequest {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(5).write(previousNonce);
    }
  }

  /** Shows the signer its fence, in a block that it knows to be final. */
  record ConfirmFence(Block block) implements BallotRequest {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(6).write(block);
    }
  }

  /**
   * Returns a {@link BallotResult.SignedRecord} or a {@link BallotResult.Contradiction}. Each
   * number means the proposal that has it on the branch of {@code anchor}.
   *
   * @param signsBls whether to sign the same message with the BLS key too
   */
  record SignRecord(Anchor anchor, RangeChoices choices, boolean signsBls)
      implements BallotRequest {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(7).write(anchor).write(choices).writeBoolean(signsBls);
    }
  }

  /**
   * Returns the {@link BallotResult.Choices} that the signer holds on {@code count} numbers of the
   * branch of {@code anchor}. It needs a confirmed fence, like {@link SignRecord}.
   */
  record ReadChoices(Anchor anchor, long firstNumber, int count) implements BallotRequest {
    /** Any choices on this many consecutive numbers fit one {@link RangeChoices}. */
    public static final int MAX_COUNT = 16_384;

    public ReadChoices {
      Limits.checkCounter("firstNumber", firstNumber);
      checkArgument(
          count >= 1 && count <= MAX_COUNT, "count must be in 1..%s, got %s", MAX_COUNT, count);
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(8).write(anchor).writeLong(firstNumber).writeCount(count);
    }
  }

  /**
   * Binds the signer to its choices of rules versions 1 to 3 on a carried batch, except on numbers
   * that already have a choice. It needs a confirmed fence.
   *
   * @param path the path of the batch's leaf to the {@code headerRoot} of the signer's head
   */
  record ImportChoices(BlockHeader opening, long firstNumber, long leafIndex, List<Digest> path)
      implements BallotRequest {
    public ImportChoices {
      Limits.checkCounter("firstNumber", firstNumber);
      path = List.copyOf(path);
    }

    @Override
    public void write(ByteWriter writer) {
      writer
          .writeByte(9)
          .write(opening)
          .writeLong(firstNumber)
          .writeLong(leafIndex)
          .writeList(path);
    }
  }

  /**
   * Returns a {@link BallotResult.Consent} for the signer's epoch, which must precede version 4.
   */
  record SignUpgradeConsent() implements BallotRequest {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(10);
    }
  }
}
