package coop.cirrane.ledger.values;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.ledger.MemoryLimits;
import coop.cirrane.ledger.table.StateReader;
import coop.cirrane.ledger.table.StateTable;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The finalized map of values of one state table. Its pages in memory take at most {@link
 * MemoryLimits#summaryByteCount}. One thread loads, edits and commits.
 */
public final class ValueStore {
  final StateTable table;
  final long maxMemoryByteCount;
  private @Nullable ValueMap finalized;

  public ValueStore(StateTable table, MemoryLimits limits) {
    this.table = table;
    maxMemoryByteCount = limits.summaryByteCount();
  }

  /** Returns the finalized map, which is empty if the table has none. */
  public synchronized ValueMap load() {
    if (finalized == null) {
      finalized = new ValueMap(this, Tree.load(table::getState), null, new RowChanges());
    }
    return finalized;
  }

  /**
   * Makes a child of the finalized map the finalized one. Requires that the table holds its {@link
   * ValueMap#listChanges}. From then on, only {@code map} and its descendants may be read.
   */
  @SuppressWarnings("ReferenceEquality")
  public synchronized void commit(ValueMap map) {
    checkArgument(map.getParent() == load(), "map must be a child of the finalized map");
    map.releaseChanges();
    finalized = map;
  }

  /**
   * Returns a prover for a snapshot of the store, from any thread. It is empty unless the snapshot
   * holds the finalized map, as when a block is committed while it is opened.
   */
  public Optional<ValueProver> findProver(StateReader snapshot) {
    Tree tree = load().tree;
    RowSource rows = new StateTable(snapshot, table.namespace())::getState;
    byte[] row = rows.findRow(RowKeys.forRoot());
    Tree.RootRow stored = row == null ? Tree.EMPTY.toRootRow() : Tree.RootRow.decode(row);
    return stored.equals(tree.toRootRow())
        ? Optional.of(new ValueProver(tree, rows))
        : Optional.empty();
  }
}
