package coop.cirrane.ledger.values;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.values.ValueKey;

/**
 * Asks for the part of a map that follows what a {@link MapImport} has.
 *
 * @param lastKey the last map key that it has, or empty
 * @param valueCount the number of that key's earlier values that it has
 * @param byteCount the chunk ends with the item that reaches this size
 */
public record ChunkRequest(byte[] lastKey, int valueCount, int byteCount) implements Encodable {
  public static final int MAX_BYTE_COUNT = 1 << 20;

  public ChunkRequest {
    checkArgument(
        byteCount >= 1 && byteCount <= MAX_BYTE_COUNT,
        "byteCount must be in 1..%s, got %s",
        MAX_BYTE_COUNT,
        byteCount);
  }

  public static ChunkRequest read(ByteReader reader) {
    return new ChunkRequest(
        reader.readBytes(ValueKey.MAX_BYTES),
        reader.readCount(ValueMap.MAX_SCHEDULED_VERSIONS),
        reader.readCount(MAX_BYTE_COUNT));
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeBytes(lastKey).writeCount(valueCount).writeCount(byteCount);
  }
}
