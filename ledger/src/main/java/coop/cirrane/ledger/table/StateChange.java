package coop.cirrane.ledger.table;

/** One write to the store's state table. Keys are ordered as unsigned byte strings. */
public sealed interface StateChange {
  /** The objects and array headers of a change, and of the row that it was made from. */
  int OVERHEAD_BYTES = 96;

  /** Estimates the heap that a block holds for this change until it is final. */
  default int countRetainedBytes() {
    return OVERHEAD_BYTES
        + switch (this) {
          case Put(byte[] key, byte[] value) -> key.length + value.length;
          case Delete(byte[] key) -> key.length;
          case DeleteRange(byte[] fromKey, byte[] toKey) -> fromKey.length + toKey.length;
        };
  }

  /** Inserts or replaces a row. */
  public record Put(byte[] key, byte[] value) implements StateChange {}

  /** Deletes a row, which need not exist. */
  public record Delete(byte[] key) implements StateChange {}

  /** Deletes the rows in [{@code fromKey}, {@code toKey}). A chain emits one a minute at most. */
  public record DeleteRange(byte[] fromKey, byte[] toKey) implements StateChange {}
}
