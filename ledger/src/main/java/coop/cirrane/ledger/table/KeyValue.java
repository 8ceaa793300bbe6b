package coop.cirrane.ledger.table;

import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.proposal.Proposal;
import java.util.Optional;

/** The current value of a key of one proposal type, and the entry that set it. */
public record KeyValue(String value, long version, long ledgerIndex) {
  /** Reads a key of the finalized state from a store. Thread-safe. */
  public static Optional<KeyValue> find(StateReader store, String type, String key) {
    return findInTable(StateTable.openActive(store), type, key);
  }

  public static Optional<KeyValue> findInTable(StateReader table, String type, String key) {
    return Optional.ofNullable(table.getState(StateKeys.forValue(type, key)))
        .map(row -> ByteReader.decode(row, KeyValue::read));
  }

  private static KeyValue read(ByteReader reader) {
    long version = reader.readLong();
    long ledgerIndex = reader.readLong();
    return new KeyValue(reader.readString(Limits.MAX_VALUE_BYTES), version, ledgerIndex);
  }

  /** Returns the version in a row without decoding its value. */
  public static KeyVersion readVersion(byte[] row) {
    ByteReader reader = new ByteReader(row);
    return new KeyVersion(reader.readLong(), reader.readLong());
  }

  /** Returns the row that holds the value of {@code proposal}. */
  public static byte[] encodeRow(Proposal proposal, KeyVersion version) {
    int valueByteCount = proposal.valueByteCount();
    return new ByteWriter(
            2 * Long.BYTES + ByteWriter.getCountLength(valueByteCount) + valueByteCount)
        .writeLong(version.version())
        .writeLong(version.ledgerIndex())
        .write(proposal::writeValue)
        .toBytes();
  }
}
