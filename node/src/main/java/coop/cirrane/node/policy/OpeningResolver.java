package coop.cirrane.node.policy;

import com.google.common.collect.Iterables;
import coop.cirrane.consensus.signing.JournalRecord.SignedSheet;
import coop.cirrane.consensus.signing.SigningHistory;
import coop.cirrane.core.Limits;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.node.policy.QuestionFile.Row;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Finds the opening headers of the journal's batches as a backfill stores them. A separate signer
 * can hold sheets on blocks that the data directory lacked before the checkpoint.
 */
final class OpeningResolver {
  private final ReplicaAccess replica;
  private final SigningHistory history;
  private final long storedHeight;
  private final Set<Digest> unresolvedHashes = new HashSet<>();

  /** No deadline of these batches is later. The hash of an abandoned block never resolves. */
  private long expiryMs = Long.MAX_VALUE;

  /** Must precede the checkpoint. The batches of {@code knownHeaders} are left out. */
  OpeningResolver(ReplicaAccess replica, SigningHistory history, List<BlockHeader> knownHeaders) {
    this.replica = replica;
    this.history = history;
    var state = replica.finalizedState().get();
    storedHeight = state.height();
    for (SignedSheet signed : Iterables.filter(history.toRecords(), SignedSheet.class)) {
      if (state.findBatch(signed.sheet().openingHash()).isEmpty()) {
        unresolvedHashes.add(signed.sheet().openingHash());
      }
    }
    knownHeaders.forEach(header -> unresolvedHashes.remove(header.computeHash()));
  }

  /** Returns the rows whose headers have become available. Must follow the checkpoint. */
  List<Row> takeResolvedRows() {
    long blockTimeMs = replica.finalizedState().get().timestampMs();
    expiryMs = Math.min(expiryMs, blockTimeMs + Limits.MAX_DEADLINE_INTERVAL_MS);
    if (blockTimeMs > expiryMs) {
      unresolvedHashes.clear();
    }
    List<Row> rows = new ArrayList<>();
    for (Digest openingHash : List.copyOf(unresolvedHashes)) {
      BlockHeader header = findHeader(openingHash).orElse(null);
      if (header != null) {
        unresolvedHashes.remove(openingHash);
        UnrecordedBatches.findLaterRow(header, storedHeight, history).ifPresent(rows::add);
      }
    }
    return rows;
  }

  boolean isComplete() {
    return unresolvedHashes.isEmpty();
  }

  private Optional<BlockHeader> findHeader(Digest openingHash) {
    try {
      return replica.findOpeningHeader().apply(openingHash);
    } catch (HistoryUnavailableException e) {
      return Optional.empty();
    }
  }
}
