package coop.cirrane.ledger.engine;

import coop.cirrane.core.block.HeaderLogLeaf;
import coop.cirrane.ledger.page.PageEdits;
import coop.cirrane.ledger.state.BatchSummary;
import coop.cirrane.ledger.state.ChainState;
import coop.cirrane.ledger.state.EntryLog;
import coop.cirrane.ledger.state.Overlay;
import coop.cirrane.ledger.table.EngineKeys;
import coop.cirrane.ledger.table.StateKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Turns the state of rules versions 1 to 3 into that of version 4. */
final class LegacyConversion {
  private static final int MAX_ROWS_PER_BLOCK = 4_096;
  private static final int MAX_BYTES_PER_BLOCK = 2 << 20;

  private LegacyConversion() {}

  /**
   * Gives each batch with an open proposal a page and a leaf of the header log. The first block of
   * version 4 does this.
   *
   * @return the number of proposal numbers that these pages take
   */
  static long carryBatches(
      EngineState parent, Overlay overlay, PageEdits pages, EntryLog.Appender headerLog) {
    long nextNumber = 0;
    for (BatchSummary batch :
        ChainState.readBatches(parent.context, parent.overlay, parent.findHeader().orElseThrow())) {
      if (batch.hasOpenProposals()) {
        pages.carryPage(
            overlay,
            nextNumber,
            headerLog.getNextIndex(),
            batch.contents(),
            batch.open().positions());
        headerLog.appendLeaf(new HeaderLogLeaf(nextNumber, batch.hash()));
        nextNumber += batch.contents().size();
      } else {
        overlay.deleteRow(StateKeys.forCarriedProposals(batch.height()));
      }
    }
    return nextNumber;
  }

  /**
   * Moves the next value rows into the map, and deletes the next rows of old ballots.
   *
   * @return the key at which the next block continues, or empty if no such row is left
   */
  static Optional<byte[]> convertRows(Overlay overlay, ValueWriter values, byte[] fromKey) {
    List<byte[]> keys = new ArrayList<>();
    long[] byteCount = {0};
    overlay.scanState(
        fromKey,
        EngineKeys.CHAIN.createKey(),
        (key, value) -> {
          keys.add(key);
          byteCount[0] += value.length;
          return keys.size() < MAX_ROWS_PER_BLOCK && byteCount[0] < MAX_BYTES_PER_BLOCK;
        });
    for (byte[] key : keys) {
      if (StateKeys.isLegacyBallotRow(key)) {
        overlay.deleteRow(key);
      } else {
        StateKeys.readValueKey(key)
            .ifPresent(typeAndKey -> values.importRow(typeAndKey.getKey(), typeAndKey.getValue()));
      }
    }
    return keys.size() < MAX_ROWS_PER_BLOCK && byteCount[0] < MAX_BYTES_PER_BLOCK
        ? Optional.empty()
        : Optional.of(StateKeys.getSuccessor(keys.getLast()));
  }
}
