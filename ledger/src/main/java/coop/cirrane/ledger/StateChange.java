package coop.cirrane.ledger;

/** One write to the store's state table. Keys are ordered as unsigned byte strings. */
public sealed interface StateChange {
  /** Inserts or replaces a row. */
  record Put(byte[] key, byte[] value) implements StateChange {}

  /** Deletes a row, which need not exist. */
  record Delete(byte[] key) implements StateChange {}

  /** Deletes the rows in [{@code fromKey}, {@code toKey}). A chain emits one a minute at most. */
  record DeleteRange(byte[] fromKey, byte[] toKey) implements StateChange {}
}
