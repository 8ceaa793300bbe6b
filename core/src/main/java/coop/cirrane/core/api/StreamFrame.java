package coop.cirrane.core.api;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Comparators;
import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.proposal.SignedProposal;
import java.util.Comparator;
import java.util.List;

/** One binary WebSocket message of the proposal stream. docs/reference/api.md lists the layouts. */
public sealed interface StreamFrame extends Encodable {
  static StreamFrame read(ByteReader reader) {
    int maxCount = ApiLimits.MAX_ITEMS_PER_REQUEST;
    return switch (reader.readTag(11)) {
      case 0 -> new Submit(reader.readLong(), reader.readList(maxCount, SignedProposal::read));
      case 1 -> new Subscribe(reader.readLong(), reader.readList(maxCount, Digest::read));
      case 2 -> new Unsubscribe(reader.readList(maxCount, Digest::read));
      case 3 -> new Ping();
      case 4 -> new Receipts(reader.readBytes(ApiLimits.MAX_RESPONSE_BYTES));
      case 5 -> new Refused(reader.readList(maxCount, Digest::read), ApiError.read(reader));
      case 6 -> new Pong(reader.readBoolean(), reader.readLong());
      case 7 -> SharedReceipts.read(reader);
      case 8 -> new Accepted(reader.readList(maxCount, Digest::read));
      case 9 -> new Watch(reader.readList(maxCount, Digest::read));
      default -> new Decided(reader.readList(maxCount, Digest::read));
    };
  }

  /**
   * Submits proposals and subscribes to their receipts.
   *
   * @param knownEpoch the newest epoch whose snapshot the client has verified
   */
  record Submit(long knownEpoch, List<SignedProposal> proposals) implements StreamFrame {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(0).writeLong(knownEpoch).writeList(proposals);
    }
  }

  /** Subscribes to the receipts of proposals, which the node need not know yet. */
  record Subscribe(long knownEpoch, List<Digest> proposalIds) implements StreamFrame {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(1).writeLong(knownEpoch).writeList(proposalIds);
    }
  }

  /** Ends subscriptions and watches. It does not withdraw the proposals. */
  record Unsubscribe(List<Digest> proposalIds) implements StreamFrame {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(2).writeList(proposalIds);
    }
  }

  /** Asks for a {@link Pong}. */
  record Ping() implements StreamFrame {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(3);
    }
  }

  /** An encoded receipt bundle. It ends the subscriptions of its proposals. */
  record Receipts(byte[] bundleBytes) implements StreamFrame {
    /** Writes what precedes a bundle of {@code byteCount} bytes. */
    public static void writePrefix(ByteWriter writer, int byteCount) {
      writer.writeByte(4).writeCount(byteCount);
    }

    @Override
    public void write(ByteWriter writer) {
      writePrefix(writer, bundleBytes.length);
      writer.writeFixed(bundleBytes);
    }
  }

  /** The encoded body of a final block, without its proposals. */
  record SharedBlock(long height, byte[] body) implements Encodable {
    private static final int MIN_COST = 4_096;
    static final int MAX_COUNT = ApiLimits.MAX_SHARED_BALLOT_BYTES / MIN_COST;

    /** Returns what a body counts toward {@link ApiLimits#MAX_SHARED_BALLOT_BYTES}. */
    public static int getCost(int bodyByteCount) {
      return Math.max(MIN_COST, bodyByteCount);
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeLong(height).writeBytes(body);
    }
  }

  /**
   * Like {@link Receipts}, for a client that holds the ballots of whole blocks. It drops and adds
   * blocks first.
   *
   * @param heightsByGroup for each of the bundle's first groups, the held blocks that have its
   *     ballots, in ascending order; empty if the group holds them itself
   */
  record SharedReceipts(
      List<Long> droppedHeights,
      List<SharedBlock> addedBlocks,
      List<List<Long>> heightsByGroup,
      byte[] bundleBytes)
      implements StreamFrame {
    public SharedReceipts {
      checkArgument(
          heightsByGroup.stream()
              .allMatch(heights -> Comparators.isInStrictOrder(heights, Comparator.naturalOrder())),
          "the heights of a group must be distinct and in ascending order");
    }

    private static SharedReceipts read(ByteReader reader) {
      return new SharedReceipts(
          reader.readList(SharedBlock.MAX_COUNT, ByteReader::readLong),
          reader.readList(
              SharedBlock.MAX_COUNT,
              _ -> new SharedBlock(reader.readLong(), reader.readBytes(Limits.MAX_BODY_BYTES))),
          reader.readList(
              ApiLimits.MAX_GROUPS_PER_FRAME,
              _ -> reader.readList(SharedBlock.MAX_COUNT, ByteReader::readLong)),
          reader.readBytes(ApiLimits.MAX_RESPONSE_BYTES));
    }

    /** Writes what precedes a bundle of {@code byteCount} bytes. */
    public static void writePrefix(
        ByteWriter writer,
        List<Long> droppedHeights,
        List<SharedBlock> addedBlocks,
        List<List<Long>> heightsByGroup,
        int byteCount) {
      writeHeights(writer.writeByte(7), droppedHeights);
      writer.writeList(addedBlocks).writeCount(heightsByGroup.size());
      heightsByGroup.forEach(heights -> writeHeights(writer, heights));
      writer.writeCount(byteCount);
    }

    private static void writeHeights(ByteWriter writer, List<Long> heights) {
      writer.writeCount(heights.size());
      heights.forEach(writer::writeLong);
    }

    /** Returns about the size of the encoding. */
    public int getByteCount() {
      return bundleBytes.length + addedBlocks.stream().mapToInt(block -> block.body().length).sum();
    }

    @Override
    public void write(ByteWriter writer) {
      writePrefix(writer, droppedHeights, addedBlocks, heightsByGroup, bundleBytes.length);
      writer.writeFixed(bundleBytes);
    }
  }

  /** This node does not forward the proposals. It ends their subscriptions. */
  record Refused(List<Digest> proposalIds, ApiError error) implements StreamFrame {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(5).writeList(proposalIds).write(error);
    }
  }

  /** This node forwards the submitted proposals, or the chain holds them. It is not a commit. */
  record Accepted(List<Digest> proposalIds) implements StreamFrame {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(8).writeList(proposalIds);
    }
  }

  /** Asks for {@link Decided} if the node commits the decision of a proposal after this frame. */
  record Watch(List<Digest> proposalIds) implements StreamFrame {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(9).writeList(proposalIds);
    }
  }

  /**
   * This node has the receipts of watched proposals. It is a routing hint, and ends the watches.
   */
  record Decided(List<Digest> proposalIds) implements StreamFrame {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(10).writeList(proposalIds);
    }
  }

  /** A liveness reply. {@code localLedgerSize} is a routing hint, not a view of the ledger. */
  record Pong(boolean isReady, long localLedgerSize) implements StreamFrame {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(6).writeBoolean(isReady).writeLong(localLedgerSize);
    }
  }
}
