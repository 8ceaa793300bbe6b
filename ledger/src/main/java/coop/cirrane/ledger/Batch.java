package coop.cirrane.ledger;

import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.SignedProposal;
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

  /** Returns the proposals by position, the decided ones included. May read the store. */
  List<SignedProposal> proposals();

  /** Returns the choices that the chain has recorded for a node; blank where it has none. */
  ChoiceVector getRecordedChoices(int nodeIndex);

  /** Returns whether the chain has recorded a sheet of the node. */
  boolean hasSheet(int nodeIndex);

  /** Returns the records of this batch in chain order. Reads the store. */
  List<BallotRecord> getRecords();

  boolean isDecided(int position);

  /**
   * Returns whether some proposal has no outcome. If not, the batch accepts late sheets only
   * briefly.
   */
  boolean hasOpenProposals();
}
