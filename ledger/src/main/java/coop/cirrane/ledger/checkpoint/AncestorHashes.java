package coop.cirrane.ledger.checkpoint;

import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.LedgerStore;
import coop.cirrane.ledger.table.StateChange;
import coop.cirrane.ledger.table.StateKeys;
import coop.cirrane.ledger.table.StateTable;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The hashes of a checkpoint's ancestors, as proved by their headers from the checkpoint down. The
 * store keeps one hash per {@link #ANCHOR_INTERVAL} heights, an <em>anchor</em>. Memory holds the
 * hashes from the lowest needed anchor down. Not thread-safe.
 */
final class AncestorHashes {
  private static final int ANCHOR_INTERVAL = 16_384;

  private final LedgerStore store;
  private final StateTable table;

  /** Consecutive heights, never empty. */
  private final NavigableMap<Long, Digest> hashesByHeight = new TreeMap<>();

  /**
   * Starts at the lowest anchor above {@code restoredHeight}. Earlier releases stored no anchor
   * with a checkpoint, so their backfills start at {@code finalizedState}, which descends from it.
   */
  AncestorHashes(
      LedgerStore store, StateTable table, long restoredHeight, LedgerState finalizedState) {
    this.store = store;
    this.table = table;
    hashesByHeight.put(finalizedState.height(), finalizedState.blockHash());
    loadAnchorAbove(restoredHeight);
    // Memory drops this hash at the next lower anchor, and the blocks above that one need it.
    Map.Entry<Long, Digest> start = hashesByHeight.firstEntry();
    store.writeState(List.of(createAnchor(table, start.getKey(), start.getValue())));
  }

  /** Returns the changes that make {@code checkpoint} the only anchor in {@code table}. */
  static List<StateChange> resetAnchors(StateTable table, BlockHeader checkpoint) {
    return List.of(
        table.createDeleteRange(
            StateKeys.forBackfillAnchor(0), StateKeys.forBackfillAnchor(checkpoint.height())),
        createAnchor(table, checkpoint.height(), checkpoint.computeHash()));
  }

  private static StateChange createAnchor(StateTable table, long height, Digest hash) {
    return table.createPut(StateKeys.forBackfillAnchor(height), hash.toBytes());
  }

  long getLowestHeight() {
    return hashesByHeight.firstKey();
  }

  Optional<Digest> findHash(long height) {
    return Optional.ofNullable(hashesByHeight.get(height));
  }

  /** Returns false, and changes nothing, unless {@code header} has the lowest proved hash. */
  boolean addHeader(BlockHeader header) {
    Map.Entry<Long, Digest> lowest = hashesByHeight.firstEntry();
    if (!header.computeHash().equals(lowest.getValue())) {
      return false;
    }
    if (header.height() % ANCHOR_INTERVAL == 0) {
      store.writeState(List.of(createAnchor(table, header.height(), lowest.getValue())));
      hashesByHeight.tailMap(header.height(), false).clear();
    }
    hashesByHeight.put(header.height() - 1, header.parentHash());
    return true;
  }

  /** Replaces the hashes in memory with the lowest anchor above {@code height}, if there is one. */
  void loadAnchorAbove(long height) {
    table.scanState(
        StateKeys.forBackfillAnchor(height + 1),
        StateKeys.forBackfillAnchor(Long.MAX_VALUE),
        (key, hash) -> {
          hashesByHeight.clear();
          hashesByHeight.put(StateKeys.readHeight(key), Digest.fromBytes(hash));
          return false;
        });
  }
}
