package coop.cirrane.ledger;

import coop.cirrane.core.block.Block;
import coop.cirrane.core.entry.Entry;
import java.util.List;
import java.util.Optional;

/** A valid block with its effects. Tail blocks are never executed. */
public interface ExecutedBlock {
  Block block();

  LedgerState state();

  /** Returns the entries that the block appends. */
  List<Entry> entries();

  /** Returns the batch that the block opens. It is empty for a boundary block, which opens none. */
  Optional<Batch> openedBatch();
}
