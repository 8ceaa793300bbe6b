package coop.cirrane.ledger.checkpoint;

import coop.cirrane.core.block.EpochTransition;
import java.util.List;
import java.util.function.BiPredicate;

/** Supplies the unverified parts of one checkpoint. */
public interface CheckpointSource {
  /** Returns at least one of the transitions from {@code fromEpoch} on, in order. */
  List<EpochTransition> fetchTransitions(long fromEpoch) throws CheckpointException;

  /**
   * Offers values to {@code acceptRow}, which returns false for a false one, until it has accepted
   * one for each request. With {@code isOrdered}, a row is offered only after those before it are
   * accepted.
   */
  void fetchRows(
      List<RowRequest> requests, boolean isOrdered, BiPredicate<RowRequest, byte[]> acceptRow)
      throws CheckpointException;
}
