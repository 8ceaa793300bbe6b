package coop.cirrane.ledger.execution;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.ledger.AddedBallots;
import coop.cirrane.ledger.LedgerStore;
import coop.cirrane.ledger.SignerBallots;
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
            claims.addAll(
                new SignerBallots(openingHash, signerIndex, positions).listClaims(block.getBody()));
          }
          // At most one block per node adds a ballot at one position.
          return block.header().epoch() <= epochNumber
              && (positions.cardinality() == 1 || ++blockCount[0] < MAX_BLOCK_COUNT);
        });
    return claims;
  }
}
