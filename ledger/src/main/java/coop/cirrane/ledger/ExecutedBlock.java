package coop.cirrane.ledger;

import coop.cirrane.core.codec.Digest;
import java.util.List;
import java.util.Optional;

/** A valid block with its effects. Tail blocks are never executed. */
public interface ExecutedBlock extends AppliedBlock {
  LedgerState state();

  /** Returns the decisions among {@link #entries}, ordered by opening height and position. */
  List<DecidedProposal> decisions();

  /** Returns the batch that the block opens. It is empty for a boundary block, which opens none. */
  Optional<Batch> openedBatch();

  /** Returns where the block adds ballots, by opening height. */
  List<AddedBallots> addedBallots();

  UncountedBallots uncountedBallots();

  /** Returns the opening hashes of the batches that leave the state. */
  List<Digest> closedBatches();
}
