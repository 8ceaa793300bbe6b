package coop.cirrane.ledger.values;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;

/** What a page holds of a {@link KeyRecord}: enough to replace it without reading its row. */
record LeafSummary(Digest hash, long version, long ledgerIndex, boolean hasEarlierVersions)
    implements Encodable {
  static final int BYTE_COUNT = Digest.LENGTH + 2 * Long.BYTES + 1;

  static LeafSummary read(ByteReader reader) {
    return new LeafSummary(
        Digest.read(reader), reader.readLong(), reader.readLong(), reader.readBoolean());
  }

  @Override
  public void write(ByteWriter writer) {
    writer
        .writeDigest(hash)
        .writeLong(version)
        .writeLong(ledgerIndex)
        .writeBoolean(hasEarlierVersions);
  }
}
