package coop.cirrane.ledger.table;

import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Reads the store's state table, whose rows are opaque to the store. Thread-safe. */
public interface StateReader {
  byte @Nullable [] getState(byte[] key);

  /**
   * Passes the key and value of each row in [{@code fromKey}, {@code toKey}) to {@code visitor}, in
   * ascending unsigned order, until it returns false.
   */
  void scanState(byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor);
}
