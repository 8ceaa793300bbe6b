package coop.cirrane.ledger.checkpoint;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.ledger.state.StateLog;

/**
 * Names one row of a checkpoint.
 *
 * @param hash the required hash of the row's value, or zero for a row that never changes
 */
public record RowRequest(byte[] key, Digest hash) implements Encodable {
  public static RowRequest read(ByteReader reader) {
    return new RowRequest(reader.readBytes(StateLog.MAX_KEY_BYTES), Digest.read(reader));
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeBytes(key).write(hash);
  }
}
