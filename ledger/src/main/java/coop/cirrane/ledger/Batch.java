package coop.cirrane.ledger;

import coop.cirrane.core.ballot.BallotLeaf;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.SparseChoices;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.vote.EpochView;
import java.util.List;

/**
 * An immutable view of a batch that accepts ballots. It is valid as long as its {@link
 * LedgerState}.
 */
public interface Batch {
  Digest openingHash();

  BlockHeader openingHeader();

  /** Returns the number of positions. */
  int size();

  /** Returns the batch's proposals, for any thread and beyond the lifetime of this view. */
  PackedBatch packed();

  /** See {@link PackedBatch#proposals}. */
  default List<SignedProposal> proposals() {
    return packed().proposals();
  }

  /** Returns the choices that the chain has recorded for a node; blank where it has none. */
  ChoiceVector getRecordedChoices(int nodeIndex);

  /** Returns whether the chain has recorded a sheet of the node. */
  boolean hasSheet(int nodeIndex);

  /** Returns whether the methods that read the tally need no read of the store. */
  boolean isTallyLoaded();

  /** Returns the weight of the recorded ballots with a choice that is not blank. */
  long getRecordedWeight(int position, Choice choice);

  /**
   * Returns what ballots on this batch count toward {@link BallotLimits#MAX_LOAD_PER_BLOCK}: its
   * size, or more if its open proposals are large. It never rises.
   */
  int getLoad();

  /** Returns whether {@link #getExtraWork} is above 0 at some position. Never reads the store. */
  boolean hasExtraWork();

  /** Returns {@link BallotLimits#getExtraWork} of an open proposal, and 0 for a decided one. */
  int getExtraWork(int position);

  /**
   * Returns where {@code epoch} opened the batch: at its first view if it carried the batch over.
   */
  default EpochView getOpeningView(long epoch) {
    return openingHeader().getOpeningView(epoch);
  }

  boolean isDecided(int position);

  /**
   * Returns whether some proposal has no outcome. If not, the batch accepts late sheets only
   * briefly.
   */
  boolean hasOpenProposals();

  /** May read the store, but not the values of open proposals. */
  long getDeadlineMs(int position);

  /** Reads what {@link #getDeadlineMs} reads. */
  Digest getProposalId(int position);

  /** Returns the earliest deadline of an open proposal, or {@link Long#MAX_VALUE}. */
  long getFirstDeadlineMs();

  /** Returns the yes weight that passes the proposal at {@code position} in {@code epoch}. */
  long getRequiredWeight(int position, Epoch epoch);

  /** Returns how many ballots of the node a block that records {@code leaf} would add. */
  int countNewBallots(int nodeIndex, BallotLeaf leaf);

  default boolean lacksBallots(int nodeIndex, BallotLeaf leaf) {
    return countNewBallots(nodeIndex, leaf) > 0;
  }

  /** Returns whether {@code choices} has a ballot on a proposal without an outcome. */
  default boolean hasOpenBallot(ChoiceVector choices) {
    int position = choices.findNextBallot(0);
    while (position >= 0 && isDecided(position)) {
      position = choices.findNextBallot(position + 1);
    }
    return position >= 0;
  }

  /** Returns how many ballots of {@code choices} are on proposals without an outcome. */
  default int countOpenBallots(SparseChoices choices) {
    return (int)
        choices.listPositions().stream()
            .filter(position -> position < size() && !isDecided(position))
            .count();
  }
}
