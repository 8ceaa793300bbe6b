package coop.cirrane.ledger;

import coop.cirrane.core.codec.Digest;
import java.util.List;
import java.util.Optional;

/** What a block of rules versions 1 to 3 does to its batches. A later block has none. */
public interface BatchEffects {
  /** Returns the batch that the block opens. It is empty for a boundary block, which opens none. */
  default Optional<Batch> openedBatch() {
    return Optional.empty();
  }

  /** Returns where the block adds ballots, by opening height. */
  default List<AddedBallots> addedBallots() {
    return List.of();
  }

  /** Returns the opening hashes of the batches that leave the state. */
  default List<Digest> closedBatches() {
    return List.of();
  }
}
