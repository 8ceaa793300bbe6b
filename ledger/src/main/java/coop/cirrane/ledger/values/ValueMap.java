package coop.cirrane.ledger.values;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.values.ValueKey;
import coop.cirrane.ledger.table.KeyValue;
import coop.cirrane.ledger.table.StateChange;
import coop.cirrane.ledger.table.StateReader;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The map of values after one block. Its contents never change. One thread edits it. Any thread may
 * read the finalized map, but the result is valid only if the table still holds that map.
 */
public final class ValueMap {
  /** The most versions of one key whose effective time is still to come. */
  public static final int MAX_SCHEDULED_VERSIONS = 400;

  final ValueStore store;
  final Tree tree;

  /** Null once the table holds this map. */
  private @Nullable ValueMap parent;

  private RowChanges changes;

  ValueMap(ValueStore store, Tree tree, @Nullable ValueMap parent, RowChanges changes) {
    this.store = store;
    this.tree = tree;
    this.parent = parent;
    this.changes = changes;
  }

  public Digest root() {
    return tree.getRootHash();
  }

  /** See {@link ValueStore#findProver}. */
  public Optional<ValueProver> findProver(StateReader snapshot) {
    return store.findProver(snapshot);
  }

  /** Returns the highest version of a key, which may not be in force yet. */
  public Optional<KeyValue> findLatest(String type, String key) {
    byte[] mapKey = ValueKey.toBytes(type, ByteBuffer.wrap(key.getBytes(StandardCharsets.UTF_8)));
    return Optional.ofNullable(TreeUpdate.start(tree, this::findRow).findLeaf(mapKey))
        .map(leaf -> RecordWriter.readHead(this::findRow, mapKey, leaf).head().toKeyValue());
  }

  /**
   * Returns the writes, with the table's namespace, that turn the parent's rows into this map's.
   * Empty once this map is committed.
   */
  public List<StateChange> listChanges() {
    return changes.toStateChanges(store.table);
  }

  /** Starts the child for a block with the time {@code timestampMs}. */
  public Editor edit(long timestampMs) {
    return new Editor(this, timestampMs);
  }

  byte @Nullable [] findRow(byte[] rowKey) {
    for (ValueMap map = this; map.parent != null; map = map.parent) {
      RowChanges.Change change = map.changes.findChange(rowKey);
      if (change != null) {
        return change.value();
      }
    }
    return store.table.getState(rowKey);
  }

  /** Counts this map and its ancestors, as far as the table does not hold them. */
  int countUncommittedMaps() {
    int count = 0;
    for (ValueMap map = this; map.parent != null; map = map.parent) {
      count++;
    }
    return count;
  }

  @Nullable ValueMap getParent() {
    return parent;
  }

  void releaseChanges() {
    parent = null;
    changes = new RowChanges();
  }

  /** Returns a forecast's reason. An entry's reason names no key. */
  public static String describeFullSchedule(String type, String key) {
    return "the "
        + type
        + " key "
        + key
        + " already has "
        + MAX_SCHEDULED_VERSIONS
        + " scheduled versions";
  }
}
