package coop.cirrane.consensus.host;

import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.ledger.engine.EngineState;
import coop.cirrane.ledger.page.PageView;
import java.util.BitSet;

/** Decides a node's ballots. It runs on the replica thread. */
@FunctionalInterface
public interface PagePolicy {
  /**
   * Returns a choice for each of {@code positions}, or a blank to defer it, and must not block. A
   * deferred choice goes to {@code Replica.castChoices} by its proposal number, once the opening
   * block is final and until the deadline, also after the outcome.
   *
   * <p>Each process is asked about every proposal before its deadline on which neither the final
   * tally nor the signer's journal has a choice. It can be asked again about a deferred one.
   *
   * @param page it can be decided already. Its block can be neither final nor verified, so an
   *     implementation starts external actions only after the commit. After a checkpoint, the
   *     proposals of a decided page are unreadable until the backfill.
   * @param state the state after the opening block, or a later final state
   */
  ChoiceVector decidePage(PageView page, BitSet positions, EngineState state);
}
