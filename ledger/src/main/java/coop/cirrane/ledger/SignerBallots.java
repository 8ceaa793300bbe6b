package coop.cirrane.ledger;

import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.BatchBallots;
import coop.cirrane.core.ballot.SparseChoices;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.evidence.SignedClaim;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;

/** Selects the sheets and leaves of one signer with a ballot at some positions of one batch. */
public record SignerBallots(Digest openingHash, int signerIndex, BitSet positions) {
  /**
   * The claims of some blocks, and the height at which the next page starts, if one follows.
   *
   * @param awaitsRepair whether the page ends before a damaged block
   */
  public record Page(
      List<SignedClaim.OfBallots> claims, OptionalLong nextHeight, boolean awaitsRepair) {}

  public List<SignedClaim.OfBallots> listClaims(BlockBody body) {
    List<SignedClaim.OfBallots> claims = new ArrayList<>();
    for (BatchBallots batch : body.ballots()) {
      for (BallotRecord record : batch.records()) {
        if (batch.openingHash().equals(openingHash)
            && record.attestation().hasSigner(signerIndex)
            && hasPosition(SparseChoices.of(record.choices()))) {
          claims.add(SignedClaim.OfBallots.create(openingHash, record));
        }
      }
    }
    for (BallotSet set : body.ballotSets()) {
      int leafIndex = set.signerIndex() == signerIndex ? set.findLeafIndex(openingHash) : -1;
      if (leafIndex >= 0 && hasPosition(set.leaves().get(leafIndex).choices())) {
        claims.add(SignedClaim.OfLeaf.fromSet(set, leafIndex));
      }
    }
    return claims;
  }

  private boolean hasPosition(SparseChoices choices) {
    return choices.listPositions().intersects(positions);
  }
}
