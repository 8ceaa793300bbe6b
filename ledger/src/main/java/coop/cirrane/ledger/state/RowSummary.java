package coop.cirrane.ledger.state;

import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import java.nio.ByteBuffer;

/** What {@link StateLog} needs of a row's value: its hash, then its length in four bytes. */
final class RowSummary {
  static final int BYTE_COUNT = Digest.LENGTH + Integer.BYTES;

  private RowSummary() {}

  static byte[] create(byte[] value) {
    return new ByteWriter(BYTE_COUNT).writeHashOf(value).writeInt(value.length).toBytes();
  }

  static int getValueLength(byte[] summary) {
    return ByteBuffer.wrap(summary).getInt(Digest.LENGTH);
  }
}
