package coop.cirrane.ledger;

import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.LateBallots;
import coop.cirrane.core.block.Rejoin;
import coop.cirrane.core.codec.Digest;

/**
 * Assembles a block of rules versions 1 to 3. A node builds only empty ones; tests use the rest to
 * write history. It refuses every proposal once the block holds late ballots.
 */
public interface LegacyBlockBuilder extends BlockBuilder {
  /** Refuses every record once the block holds a ballot set. */
  boolean addBallots(Digest openingHash, BallotRecord record);

  boolean addBallotSet(BallotSet set);

  boolean addLateBallots(LateBallots record);

  boolean addRejoin(Rejoin rejoin);
}
