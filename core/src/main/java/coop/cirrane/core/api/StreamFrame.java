package coop.cirrane.core.api;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.DecodingException;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.proposal.SignedProposal;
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
      case 7 -> throw new DecodingException("frame tag 7 is unused");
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

  /**
   * An encoded receipt bundle, which can refer to the earlier ones of its stream. It ends the
   * subscriptions of its proposals.
   */
  record Receipts(byte[] bundleBytes) implements StreamFrame {
    @Override
    public void write(ByteWriter writer) {
      writer.writeFixed(encodePrefix()).writeFixed(bundleBytes);
    }

    /**
     * Returns the bytes that precede {@code bundleBytes}, for a sender that does not copy those.
     */
    public byte[] encodePrefix() {
      return new ByteWriter().writeByte(4).writeCount(bundleBytes.length).toBytes();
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
