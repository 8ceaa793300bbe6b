package coop.cirrane.consensus.host;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.Batch;
import coop.cirrane.ledger.LedgerState;

/** Decides a node's ballots. It runs on the replica thread and must not block. */
@FunctionalInterface
public interface BallotPolicy {
  /**
   * Returns the choice, or {@link Choice#BLANK} to defer it. After {@link
   * Replica#reevaluateBallots} the replica asks again about deferred proposals. It can also ask
   * again after a restart or a leader change. The block that opens {@code proposal} is neither
   * final nor verified yet, so an implementation starts external actions only for committed
   * batches.
   */
  Choice decide(SignedProposal proposal, LedgerState state);

  /**
   * Returns a choice for each position of {@code batch} that is blank in {@code castChoices}, or
   * {@link Choice#BLANK} to defer it. A started replica asks once per batch and epoch.
   */
  default ChoiceVector decide(Batch batch, ChoiceVector castChoices, LedgerState state) {
    return ChoiceVector.create(
        batch.size(),
        position ->
            castChoices.get(position) == Choice.BLANK
                ? decide(batch.proposals().get(position), state)
                : Choice.BLANK);
  }
}
