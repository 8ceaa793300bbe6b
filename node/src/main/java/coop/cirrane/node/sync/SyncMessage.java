package coop.cirrane.node.sync;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.ChainSegment;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.ledger.checkpoint.CheckpointOffer;
import coop.cirrane.ledger.checkpoint.RowRequest;
import java.util.List;
import java.util.Optional;

/** A frame of the sync channel. A response repeats the ID of its request. */
record SyncMessage(long requestId, Body body) implements Encodable {
  static final int MAX_ROW_COUNT = 4_096;
  static final int MAX_TRANSITION_COUNT = 256;
  static final int MAX_HEADER_COUNT = 2_048;
  private static final int MAX_PATH_LENGTH = 2 * Long.SIZE;

  /** A response ends with the first item that reaches this size. */
  static final int RESPONSE_BYTES = 1 << 20;

  static SyncMessage read(ByteReader reader) {
    long requestId = reader.readLong();
    Body body =
        switch (reader.readTag(14)) {
          case 0 -> new StatusRequest(reader.readLong());
          case 1 -> new Status(reader.readLong(), reader.readLong(), reader.readBoolean());
          case 2 -> new OfferRequest();
          case 3 -> new Offer(reader.readOptional(CheckpointOffer::read));
          case 4 -> new TransitionsRequest(reader.readLong());
          case 5 -> new Transitions(reader.readList(MAX_TRANSITION_COUNT, EpochTransition::read));
          case 6 ->
              new RowsRequest(reader.readLong(), reader.readList(MAX_ROW_COUNT, RowRequest::read));
          case 7 ->
              new Rows(
                  reader.readList(MAX_ROW_COUNT, input -> input.readBytes(Message.MAX_BYTE_COUNT)));
          case 8 -> new ChainRequest(reader.readLong());
          case 9 -> new Chain(reader.readOptional(ChainSegment::read));
          case 10 -> new ConsistencyRequest(reader.readLong(), reader.readLong());
          case 11 ->
              new Consistency(
                  reader.readOptional(input -> input.readList(MAX_PATH_LENGTH, Digest::read)));
          case 12 -> new HeadersRequest(reader.readLong(), reader.readCount(MAX_HEADER_COUNT));
          default -> new Headers(reader.readList(MAX_HEADER_COUNT, BlockHeader::read));
        };
    return new SyncMessage(requestId, body);
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeLong(requestId);
    switch (body) {
      case StatusRequest(long height) -> writer.writeByte(0).writeLong(height);
      case Status(long height, long ledgerSize, boolean hasNextBlock) ->
          writer.writeByte(1).writeLong(height).writeLong(ledgerSize).writeBoolean(hasNextBlock);
      case OfferRequest() -> writer.writeByte(2);
      case Offer(Optional<CheckpointOffer> offer) -> writer.writeByte(3).writeOptional(offer);
      case TransitionsRequest(long fromEpoch) -> writer.writeByte(4).writeLong(fromEpoch);
      case Transitions(List<EpochTransition> transitions) ->
          writer.writeByte(5).writeList(transitions);
      case RowsRequest(long height, List<RowRequest> rows) ->
          writer.writeByte(6).writeLong(height).writeList(rows);
      case Rows(List<byte[]> values) -> {
        writer.writeByte(7).writeCount(values.size());
        values.forEach(writer::writeBytes);
      }
      case ChainRequest(long fromHeight) -> writer.writeByte(8).writeLong(fromHeight);
      case Chain(Optional<ChainSegment> segment) -> writer.writeByte(9).writeOptional(segment);
      case ConsistencyRequest(long oldSize, long newSize) ->
          writer.writeByte(10).writeLong(oldSize).writeLong(newSize);
      case Consistency(Optional<List<Digest>> path) ->
          writer
              .writeByte(11)
              .writeOptional(path.<Encodable>map(hashes -> output -> output.writeList(hashes)));
      case HeadersRequest(long lastHeight, int count) ->
          writer.writeByte(12).writeLong(lastHeight).writeCount(count);
      case Headers(List<BlockHeader> headers) -> writer.writeByte(13).writeList(headers);
    }
  }

  sealed interface Body {}

  sealed interface Request extends Body {}

  sealed interface Response extends Body {}

  /** {@code height} is the sender's. */
  record StatusRequest(long height) implements Request {}

  /** {@code hasNextBlock} tells whether the sender holds the block that the asking node needs. */
  record Status(long height, long ledgerSize, boolean hasNextBlock) implements Response {}

  /** Asks the receiver to keep a recent checkpoint readable. */
  record OfferRequest() implements Request {}

  record Offer(Optional<CheckpointOffer> offer) implements Response {}

  record TransitionsRequest(long fromEpoch) implements Request {}

  record Transitions(List<EpochTransition> transitions) implements Response {}

  /** Asks for rows of the checkpoint at {@code height}, which need not be the receiver's. */
  record RowsRequest(long height, List<RowRequest> rows) implements Request {}

  /** The values of the first rows of a request; empty for a row that the sender lacks. */
  record Rows(List<byte[]> values) implements Response {}

  /** Asks for the proof that the ledger of one size extends that of another. */
  record ConsistencyRequest(long oldSize, long newSize) implements Request {}

  /** No path if the sender lacks that part of the history. */
  record Consistency(Optional<List<Digest>> path) implements Response {}

  record ChainRequest(long fromHeight) implements Request {}

  record Chain(Optional<ChainSegment> segment) implements Response {}

  /** Asks for up to {@code count} headers, from {@code lastHeight} down. */
  record HeadersRequest(long lastHeight, int count) implements Request {}

  record Headers(List<BlockHeader> headers) implements Response {}
}
