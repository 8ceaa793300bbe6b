package coop.cirrane.ledger.table;

/** One write to the store's state table. Keys are ordered as unsigned byte strings. */
public sealed interface StateChange {
  /** Inserts or replaces a row. */
  public record Put(byte[] key, byte[] value) implements StateChange {}

  /** Deletes a row, which need not exist. */
  public record Delete(byte[] key) implements StateChange {}

  /** Deletes the rows in [{@code fromKey}, {@code toKey}). A chain emits one a minute at most. */
  public record DeleteRange(byte[] fromKey, byte[] toKey) implements StateChange {}
}
