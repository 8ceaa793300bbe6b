package coop.cirrane.ledger.table;

import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.proposal.Proposal;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * The highest version of a key of one proposal type, and the entry that set it. That version is not
 * in force before its effective time.
 *
 * @param changedMs the time of the entry, or 0 if it is of rules version 1, whose rows hold no time
 */
public record KeyValue(
    String value, long version, long ledgerIndex, long changedMs, OptionalLong effectiveMs) {
  /** Creates a value as rules version 1 stores it. */
  public KeyValue(String value, long version, long ledgerIndex) {
    this(value, version, ledgerIndex, 0, OptionalLong.empty());
  }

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
    String value = reader.readString(Limits.MAX_VALUE_BYTES);
    long changedMs = reader.hasRemaining() ? reader.readLong() : 0;
    return new KeyValue(
        value,
        version,
        ledgerIndex,
        changedMs,
        reader.hasRemaining() ? OptionalLong.of(reader.readLong()) : OptionalLong.empty());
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
        .writeString(proposal.value())
        .toBytes();
  }
}
