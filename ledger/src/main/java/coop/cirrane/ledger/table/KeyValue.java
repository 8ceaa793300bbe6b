package coop.cirrane.ledger.table;

import com.google.common.primitives.Bytes;
import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiPredicate;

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

  /** Visits the keys with {@code prefix} from {@code fromKey} on, in the order of their bytes. */
  public static void scan(
      StateReader store,
      String type,
      String prefix,
      String fromKey,
      BiPredicate<String, KeyValue> visitor) {
    int keyOffset = StateKeys.forValue(type, "").length;
    byte[] prefixKey = StateKeys.forValue(type, prefix);
    byte[] cursorKey = StateKeys.forValue(type, fromKey);
    StateTable.openActive(store)
        .scanState(
            Arrays.compareUnsigned(cursorKey, prefixKey) > 0 ? cursorKey : prefixKey,
            Bytes.concat(prefixKey, new byte[] {(byte) 0xff}), // UTF-8 never holds this byte.
            (key, row) ->
                visitor.test(
                    new String(key, keyOffset, key.length - keyOffset, StandardCharsets.UTF_8),
                    ByteReader.decode(row, KeyValue::read)));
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

  /** Returns the row of a value in UTF-8. The times follow the value, if there are any. */
  public static byte[] encodeRow(
      ByteBuffer value, KeyVersion version, long changedMs, OptionalLong effectiveMs) {
    int timeCount = effectiveMs.isPresent() ? 2 : changedMs > 0 ? 1 : 0;
    ByteWriter writer =
        new ByteWriter(
                (2 + timeCount) * Long.BYTES
                    + ByteWriter.getCountLength(value.remaining())
                    + value.remaining())
            .writeLong(version.version())
            .writeLong(version.ledgerIndex())
            .writeCount(value.remaining())
            .writeFixed(value);
    if (timeCount > 0) {
      writer.writeLong(changedMs);
      effectiveMs.ifPresent(writer::writeLong);
    }
    return writer.toBytes();
  }
}
