package coop.cirrane.ledger.values;

import coop.cirrane.ledger.table.StateChange;
import coop.cirrane.ledger.table.StateTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows that one block writes or deletes, each at most once. */
final class RowChanges {
  /** {@code value} is null for a deletion. */
  record Change(byte[] key, byte @Nullable [] value) {}

  private static final Comparator<Change> BY_KEY =
      (first, second) -> Arrays.compareUnsigned(first.key, second.key);

  private final List<Change> changes = new ArrayList<>();

  void putRow(byte[] key, byte[] value) {
    changes.add(new Change(key, value));
  }

  void deleteRow(byte[] key) {
    changes.add(new Change(key, null));
  }

  /** Must follow the last change. */
  void sortByKey() {
    changes.sort(BY_KEY);
  }

  @Nullable Change findChange(byte[] key) {
    int index = Collections.binarySearch(changes, new Change(key, null), BY_KEY);
    return index < 0 ? null : changes.get(index);
  }

  List<StateChange> toStateChanges(StateTable table) {
    List<StateChange> result = new ArrayList<>(changes.size());
    for (Change change : changes) {
      byte[] value = change.value;
      result.add(
          value == null ? table.createDelete(change.key) : table.createPut(change.key, value));
    }
    return result;
  }
}
