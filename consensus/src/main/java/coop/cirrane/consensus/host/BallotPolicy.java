package coop.cirrane.consensus.host;

import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.ledger.Batch;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.PackedBatch;
import coop.cirrane.ledger.engine.EngineState;
import coop.cirrane.ledger.page.PageView;
import java.util.BitSet;

/** Decides a node's ballots. It runs on the replica thread and must not block. */
@FunctionalInterface
public interface BallotPolicy extends PagePolicy {
  /** A policy that knows only batches defers every ballot of rules version 4. */
  @Override
  default ChoiceVector decidePage(PageView page, BitSet positions, EngineState state) {
    return ChoiceVector.createBlank(page.layout().size());
  }

  /**
   * Returns a choice for each position of {@code batch} that is blank in {@code castChoices}, or a
   * blank to defer it. A started replica asks at most once per batch and epoch. A deferred choice
   * goes to {@code Replica.castBallots} at any later time, also after the outcome. The other
   * positions need no choice: the node has made one, or may have forgotten the one that it made on
   * a decided proposal.
   *
   * <p>The block that opens a new batch is neither final nor verified yet, so an implementation
   * starts external actions, and delivers deferred choices, only for committed batches.
   */
  ChoiceVector decide(Batch batch, ChoiceVector castChoices, LedgerState state);

  /**
   * Reports a final batch that an earlier process was asked about, and that has closed before this
   * process could ask again. The positions that are blank in {@code castChoices} can still get a
   * deferred choice.
   */
  default void onBatchMissed(PackedBatch batch, ChoiceVector castChoices) {}

  /**
   * Returns whether the signing journal must keep the sheet of a closed batch, because the policy
   * has yet to store which of its positions need a ballot.
   */
  default boolean needsSheet(Digest openingHash) {
    return false;
  }
}
