package coop.cirrane.node.policy;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.node.policy.AwaitingBatch.State;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Searches the chain for this node's ballots on {@link AwaitingBatch#uncheckedPositions}. A
 * boundary empties the tallies, a late record is in none, and a restored journal can lack a ballot
 * whose block a checkpoint has skipped. The policy thread owns this object.
 */
final class EarlierBallotChecker {
  private static final Logger LOG = LoggerFactory.getLogger(EarlierBallotChecker.class);

  private final PolicyThread thread;
  private final ReplicaAccess replica;
  private final AwaitingIndex index;
  private final DecidedProposals decidedProposals;
  private final Consumer<AwaitingBatch> onChecked;

  /** One task is queued on {@link #thread} while this is not empty. */
  private final Queue<AwaitingBatch> batches = new ArrayDeque<>();

  EarlierBallotChecker(
      PolicyThread thread,
      ReplicaAccess replica,
      AwaitingIndex index,
      DecidedProposals decidedProposals,
      Consumer<AwaitingBatch> onChecked) {
    this.thread = thread;
    this.replica = replica;
    this.index = index;
    this.decidedProposals = decidedProposals;
    this.onChecked = onChecked;
  }

  void addBatch(AwaitingBatch batch) {
    batches.add(batch);
    if (batches.size() == 1) {
      thread.execute(this::checkNextPosition);
    }
  }

  /** Checks one position per task, because each check reads the ballots of the batch. */
  private void checkNextPosition() {
    long startMs = thread.getElapsedMs();
    AwaitingBatch batch = batches.element();
    int position = batch.isRemoved ? -1 : batch.uncheckedPositions.nextSetBit(0);
    if (position < 0) {
      onChecked.accept(batches.remove());
    } else if (checkPosition(batch, position)) {
      batch.uncheckedPositions.clear(position);
    } else {
      batches.remove();
      thread.schedule(() -> addBatch(batch), DeferredBallots.UNREADABLE_RETRY_MS);
    }
    if (!batches.isEmpty()) {
      thread.scheduleNextStep(this::checkNextPosition, startMs);
    }
  }

  /** Returns false while the stored history lacks the outcome or the ballots. */
  private boolean checkPosition(AwaitingBatch batch, int position) {
    if (batch.getState(position) == State.NONE) {
      return true;
    }
    SignedProposal proposal = batch.findProposal(position);
    if (proposal == null) {
      return false;
    }
    if (proposal.proposal().deadlineMs() < replica.finalizedState().get().timestampMs()) {
      index.setState(batch, position, State.NONE);
      return true;
    }
    if (!mayHaveBallotOutsideTally(batch, proposal)) {
      return true;
    }
    DecidedProposals.Decision decision;
    try {
      decision = decidedProposals.find(proposal.id()).orElse(null);
    } catch (HistoryUnavailableException e) {
      LOG.debug("Cannot check the ballots on block {} yet: {}", batch.height, e.getMessage());
      return false;
    }
    if (decision == null) {
      return false;
    }
    Choice earlierChoice = decision.earlierChoice();
    if (!decision.canRecordBallot()) {
      index.setState(batch, position, State.NONE);
    } else if (earlierChoice != Choice.BLANK) {
      index.setState(batch, position, State.NONE);
      replica.castBallots().accept(List.of(batch.createChoice(position, proposal, earlierChoice)));
    }
    return true;
  }

  private boolean mayHaveBallotOutsideTally(AwaitingBatch batch, SignedProposal proposal) {
    return batch.openingEpoch < replica.finalizedState().get().epoch().number()
        || replica.isBackfilling().getAsBoolean()
        || replica.hasLateRecord().test(proposal.id());
  }
}
