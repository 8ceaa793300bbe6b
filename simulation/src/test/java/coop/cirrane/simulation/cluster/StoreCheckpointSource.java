package coop.cirrane.simulation.cluster;

import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.ledger.LedgerStore;
import coop.cirrane.ledger.checkpoint.CheckpointException;
import coop.cirrane.ledger.checkpoint.CheckpointExport;
import coop.cirrane.ledger.checkpoint.CheckpointSource;
import coop.cirrane.ledger.checkpoint.RowRequest;
import java.util.List;
import java.util.function.BiPredicate;

/** Serves the checkpoint of a peer's store, without a network. */
record StoreCheckpointSource(LedgerStore store, CheckpointExport export)
    implements CheckpointSource {
  @Override
  public List<EpochTransition> fetchTransitions(long fromEpoch) {
    return List.of(store.findTransition(fromEpoch).orElseThrow());
  }

  @Override
  public void fetchRows(
      List<RowRequest> requests, boolean isOrdered, BiPredicate<RowRequest, byte[]> acceptRow)
      throws CheckpointException {
    for (RowRequest request : requests) {
      if (!acceptRow.test(request, export.createReader().apply(request).orElseThrow())) {
        throw new CheckpointException("an honest peer's row is refused");
      }
    }
  }
}
