package coop.cirrane.node.storage;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.DecodingException;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.merkle.MerkleProofs;
import coop.cirrane.ledger.archive.ArchivedBlock;
import java.util.List;

/** The messages of the storage channel between peers. A response repeats its request's ID. */
record StorageMessage(long requestId, Body body) implements Encodable {
  static final int FORMAT_VERSION = 1;
  static final int MAX_BLOCK_COUNT = 1_024;
  static final int BLOCK_PART_BYTES = 4 << 20;

  /** Covers a full block whose decisions all have the longest reason. */
  static final int MAX_BLOCK_PART_COUNT = 16;

  static StorageMessage read(ByteReader reader) {
    int version = reader.readByte();
    checkArgument(
        version == FORMAT_VERSION,
        "storage message version must be %s, got %s",
        FORMAT_VERSION,
        version);
    return new StorageMessage(
        reader.readLong(),
        switch (reader.readTag(11)) {
          case 0 -> new BlocksRequest(reader.readLong(), reader.readCount(MAX_BLOCK_COUNT));
          case 1 -> new BlocksResponse(reader.readList(MAX_BLOCK_COUNT, ProvedBlock::read));
          case 2 ->
              throw new DecodingException(
                  "a holding request must name its first height; upgrade the peer");
          case 3 -> new HoldingResponse(reader.readLong());
          case 4 -> new ReceiptRequest(Digest.read(reader), reader.readLong());
          case 5 -> new ReceiptResponse(reader.readBytes(Message.MAX_BYTE_COUNT));
          case 6 -> new HoldingRequest(reader.readLong());
          case 7 -> new BlockPartResponse(reader.readBytes(BLOCK_PART_BYTES));
          case 8 ->
              new BlockPartRequest(reader.readLong(), reader.readCount(MAX_BLOCK_PART_COUNT - 1));
          case 9 -> throw new DecodingException("storage message tag 9 is unused");
          default ->
              new UnprovedBlockRequest(
                  reader.readLong(), reader.readCount(MAX_BLOCK_PART_COUNT - 1));
        });
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeByte(FORMAT_VERSION).writeLong(requestId);
    switch (body) {
      case BlocksRequest(long lastHeight, int count) ->
          writer.writeByte(0).writeLong(lastHeight).writeCount(count);
      case BlocksResponse(List<ProvedBlock> blocks) -> writer.writeByte(1).writeList(blocks);
      case BlockPartRequest(long height, int partIndex) ->
          writer.writeByte(8).writeLong(height).writeCount(partIndex);
      case UnprovedBlockRequest(long height, int partIndex) ->
          writer.writeByte(10).writeLong(height).writeCount(partIndex);
      case BlockPartResponse(byte[] bytes) -> writer.writeByte(7).writeBytes(bytes);
      case HoldingRequest(long fromHeight) -> writer.writeByte(6).writeLong(fromHeight);
      case HoldingResponse(long archivedHeight) -> writer.writeByte(3).writeLong(archivedHeight);
      case ReceiptRequest(Digest proposalId, long knownEpoch) ->
          writer.writeByte(4).write(proposalId).writeLong(knownEpoch);
      case ReceiptResponse(byte[] bundleBytes) -> writer.writeByte(5).writeBytes(bundleBytes);
    }
  }

  static boolean isResponseTag(int tag) {
    return tag % 2 == 1;
  }

  sealed interface Body {}

  sealed interface Request extends Body {}

  /**
   * Asks for up to {@code count} blocks in descending order, in which each one authenticates the
   * next.
   */
  record BlocksRequest(long lastHeight, int count) implements Request {}

  record BlocksResponse(List<ProvedBlock> blocks) implements Body {}

  record BlockPartRequest(long height, int partIndex) implements Request {}

  /**
   * A part of an encoded {@link ProvedBlock} that exceeds a frame. The first part answers a {@link
   * BlocksRequest}, and the last has fewer than {@link #BLOCK_PART_BYTES}.
   */
  record BlockPartResponse(byte[] bytes) implements Body {}

  /**
   * Asks for a {@link BlockPartResponse} with an encoded {@link ArchivedBlock}, which can come from
   * an orphan. The requester holds its child, and needs neither a head nor a path.
   */
  record UnprovedBlockRequest(long height, int partIndex) implements Request {}

  /** Asks the peer to check its copies of the blocks from {@code fromHeight} on. */
  record HoldingRequest(long fromHeight) implements Request {}

  /**
   * The peer has no retention period and has recently read the requested blocks up to {@code
   * archivedHeight}.
   */
  record HoldingResponse(long archivedHeight) implements Body {}

  /** Asks for a receipt against the last head of its epoch, or of a later {@code knownEpoch}. */
  record ReceiptRequest(Digest proposalId, long knownEpoch) implements Request {}

  /** A bundle without transitions, or no bytes if the peer lacks the receipt. */
  record ReceiptResponse(byte[] bundleBytes) implements Body {}

  /**
   * A block with the path from its last entry to its ledger root. The hash chain covers the other
   * entries.
   */
  record ProvedBlock(ArchivedBlock archived, List<Digest> lastEntryPath) implements Encodable {
    static ProvedBlock read(ByteReader reader) {
      return new ProvedBlock(
          ArchivedBlock.read(reader), reader.readList(MerkleProofs.MAX_PATH_LENGTH, Digest::read));
    }

    @Override
    public void write(ByteWriter writer) {
      writer.write(archived).writeList(lastEntryPath);
    }
  }
}
