package coop.cirrane.ledger;

import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.codec.Digest;
import java.util.List;

/**
 * The signed ballots of one block that no tally counts. They can prove an offense.
 *
 * @param conflicts at most one per signer
 * @param setsWithVoidLeaves the sets with a leaf whose batch is unknown or lacks one of its
 *     positions
 */
public record UncountedBallots(List<Conflict> conflicts, List<BallotSet> setsWithVoidLeaves) {
  /** A ballot that contradicts the counted ballot of its signer at the same position. */
  public record Conflict(int signerIndex, Digest openingHash, int position) {}
}
