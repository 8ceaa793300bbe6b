package coop.cirrane.ledger.execution;

import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.BatchBallots;
import coop.cirrane.core.ballot.SparseChoices;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.ledger.AddedBallots;
import coop.cirrane.ledger.LedgerStore;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Implements {@link Ledger#readBallots}. */
record SignerBallotReader(
    LedgerStore store, Digest openingHash, int signerIndex, BitSet positions) {
  private static final int MAX_BLOCK_COUNT = 32;

  List<SignedClaim.OfBallots> readClaims(long epochNumber) {
    BitSet signers = new BitSet();
    signers.set(signerIndex);
    List<SignedClaim.OfBallots> claims = new ArrayList<>();
    int[] blockCount = {0};
    store.scanBallotBlocks(
        new AddedBallots(openingHash, positions, signers),
        store.getFirstHeight(epochNumber),
        block -> {
          if (block.header().epoch() == epochNumber) {
            addClaims(block.getBody(), claims);
          }
          return block.header().epoch() <= epochNumber && ++blockCount[0] < MAX_BLOCK_COUNT;
        });
    return claims;
  }

  private void addClaims(BlockBody body, List<SignedClaim.OfBallots> claims) {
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
  }

  private boolean hasPosition(SparseChoices choices) {
    return choices.listPositions().intersects(positions);
  }
}
