package coop.cirrane.ledger;

import coop.cirrane.core.codec.Digest;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/** The ballots in a state of rules versions 1 to 3. A later state has pages, and no batches. */
public interface BatchState {
  default Optional<Batch> findBatch(Digest openingHash) {
    return Optional.empty();
  }

  /**
   * Returns a lazy view of the batches that accept ballots, oldest first, carried ones included.
   */
  default Collection<Batch> getBatches() {
    return List.of();
  }

  /** Returns the sequence number that the node's next {@link LateBallots} must have. */
  default int getLateBallotSequence(int nodeIndex) {
    return 0;
  }
}
