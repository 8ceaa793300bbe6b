package coop.cirrane.ledger.checkpoint;

import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.ChainSegment;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.ledger.LedgerStore;
import coop.cirrane.ledger.state.Tip;
import coop.cirrane.ledger.table.StateKeys;
import coop.cirrane.ledger.table.StateSnapshot;
import coop.cirrane.ledger.table.StateTable;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;

/** The finalized state at one head, kept readable while the chain moves on. */
public final class CheckpointExport implements AutoCloseable {
  private final LedgerStore store;
  private final StateSnapshot snapshot;
  private final CheckpointOffer offer;
  private final Optional<ComputedRows> computedRows;

  private CheckpointExport(LedgerStore store, StateSnapshot snapshot, CheckpointOffer offer) {
    this.store = store;
    this.snapshot = snapshot;
    this.offer = offer;
    computedRows =
        offer
            .head()
            .header()
            .extension()
            .map(fields -> new ComputedRows(snapshot, fields.headerCount()));
  }

  /** Returns empty if the store's last block has no head of its own. Callable from any thread. */
  public static Optional<CheckpointExport> open(LedgerStore store) {
    StateSnapshot snapshot = store.openSnapshot();
    Optional<CheckpointExport> export = Optional.empty();
    try {
      export =
          Tip.find(StateTable.openActive(snapshot))
              .flatMap(
                  tip ->
                      findHead(store, tip.header().height())
                          .map(head -> new CheckpointOffer(head, tip.encode())))
              .map(offer -> new CheckpointExport(store, snapshot, offer));
      return export;
    } finally {
      if (export.isEmpty()) {
        snapshot.close();
      }
    }
  }

  private static Optional<Head> findHead(LedgerStore store, long height) {
    Predicate<Head> isAtHeight = head -> head.header().height() == height;
    return store
        .findLatestHead()
        .filter(isAtHeight)
        .or(() -> store.readChain(height, 0).map(ChainSegment::head).filter(isAtHeight));
  }

  public CheckpointOffer getOffer() {
    return offer;
  }

  /** Returns a reader of this checkpoint's rows. */
  public Function<RowRequest, Optional<byte[]>> createReader() {
    StateTable table = StateTable.openActive(snapshot);
    return request ->
        computedRows
            .flatMap(rows -> rows.findRow(request.key()))
            .or(() -> findRow(store, table, request));
  }

  /** Returns a reader of the rows of any checkpoint that the current state holds unchanged. */
  public static Function<RowRequest, Optional<byte[]>> createCurrentReader(LedgerStore store) {
    StateTable table = StateTable.openActive(store);
    return request -> findRow(store, table, request);
  }

  private static Optional<byte[]> findRow(LedgerStore store, StateTable table, RowRequest request) {
    byte[] key = request.key();
    byte[] value = table.getState(key);
    if (value == null && StateKeys.isImportedBlock(key)) {
      return store.findIntactBlock(StateKeys.readHeight(key)).map(Block::encode);
    }
    return Optional.ofNullable(value)
        .filter(row -> request.hash().isZero() || Digest.hash(row).equals(request.hash()));
  }

  @Override
  public void close() {
    snapshot.close();
  }
}
