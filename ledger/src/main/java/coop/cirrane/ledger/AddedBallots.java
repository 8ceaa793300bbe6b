package coop.cirrane.ledger;

import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.Digest;
import java.util.BitSet;

/**
 * Says where one block added ballots to one batch, or, as a filter, which ballots a reader needs.
 * The sets must not be modified.
 */
public record AddedBallots(Digest openingHash, BitSet positions, BitSet signers) {
  /** Returns the filter for the ballots of any signer at {@code positions}. */
  public static AddedBallots forPositions(Digest openingHash, BitSet positions) {
    BitSet signers = new BitSet();
    signers.set(0, Limits.MAX_NODE_COUNT);
    return new AddedBallots(openingHash, positions, signers);
  }

  /** Returns whether the two may have a ballot in common. */
  public boolean intersects(AddedBallots other) {
    return openingHash.equals(other.openingHash)
        && positions.intersects(other.positions)
        && signers.intersects(other.signers);
  }
}
