package coop.cirrane.node.policy;

import com.google.common.collect.Iterables;
import coop.cirrane.consensus.signing.JournalRecord.SignedSheet;
import coop.cirrane.consensus.signing.SigningHistory;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.node.policy.QuestionFile.Row;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Finds the opening headers of the journal's batches that the stored state lacks. Such a batch has
 * closed, or its block is yet to be committed or backfilled, or was abandoned.
 */
final class OpeningResolver {
  private final ReplicaAccess replica;
  private final Function<BlockHeader, Optional<Row>> findRow;

  /** By opening hash, a view that is not before the opening. */
  private final Map<Digest, EpochView> unresolvedBatches = new ConcurrentHashMap<>();

  /** Must precede a checkpoint and the replica's start. */
  OpeningResolver(
      ReplicaAccess replica, SigningHistory history, Function<BlockHeader, Optional<Row>> findRow) {
    this.replica = replica;
    this.findRow = findRow;
    LedgerState state = replica.finalizedState().get();
    for (SignedSheet signed : Iterables.filter(history.toRecords(), SignedSheet.class)) {
      if (state.findBatch(signed.sheet().openingHash()).isEmpty()) {
        unresolvedBatches.put(signed.sheet().openingHash(), signed.opening());
      }
    }
  }

  /**
   * Passes on the rows whose headers have become available. {@code storeRows} makes them durable.
   */
  void resolveBatches(Consumer<List<Row>> storeRows) {
    LedgerState state = replica.finalizedState().get();
    EpochView firstMissingView =
        replica.isBackfilling().getAsBoolean()
            ? EpochView.FIRST
            : new EpochView(state.epoch().number(), state.view() + 1);
    List<Digest> resolvedHashes = new ArrayList<>();
    List<Row> rows = new ArrayList<>();
    unresolvedBatches.forEach(
        (openingHash, opening) -> {
          Optional<BlockHeader> header = findHeader(openingHash);
          header.flatMap(findRow).ifPresent(rows::add);
          if (header.isPresent() || opening.isBefore(firstMissingView)) {
            resolvedHashes.add(openingHash);
          }
        });
    storeRows.accept(rows);
    resolvedHashes.forEach(unresolvedBatches::remove);
  }

  /** Thread-safe. */
  boolean isUnresolved(Digest openingHash) {
    return unresolvedBatches.containsKey(openingHash);
  }

  boolean isComplete() {
    return unresolvedBatches.isEmpty();
  }

  private Optional<BlockHeader> findHeader(Digest openingHash) {
    try {
      return replica.findOpeningHeader().apply(openingHash);
    } catch (HistoryUnavailableException e) {
      return Optional.empty();
    }
  }
}
