package coop.cirrane.ledger;

import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.SignedProposal;
import java.util.List;

/** An immutable view of a batch that still accepts ballots in the current epoch. */
public interface Batch {
  Digest openingHash();

  BlockHeader openingHeader();

  /** Returns the proposals by position, the decided ones included. */
  List<SignedProposal> proposals();

  /** Returns the choices that the chain has recorded for a node; blank where it has none. */
  ChoiceVector getRecordedChoices(int nodeIndex);

  /** Returns the records of this batch in chain order. */
  List<BallotRecord> getRecords();

  boolean isDecided(int position);

  /**
   * Returns whether some proposal has no outcome. If not, the batch accepts late sheets only
   * briefly.
   */
  boolean hasOpenProposals();
}
