package coop.cirrane.ledger.execution;

import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.ledger.AddedBallots;
import coop.cirrane.ledger.LedgerStore;
import coop.cirrane.ledger.SignerBallots;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;

/** Implements {@link Ledger#readBallots}. */
record SignerBallotReader(LedgerStore store, SignerBallots selection) {
  private static final int MAX_BLOCK_COUNT = 32;

  SignerBallots.Page readPage(long epochNumber, long fromHeight) {
    BitSet signers = new BitSet();
    signers.set(selection.signerIndex());
    List<SignedClaim.OfBallots> claims = new ArrayList<>();
    List<Long> heights = new ArrayList<>();
    try {
      store.scanBallotBlocks(
          new AddedBallots(selection.openingHash(), selection.positions(), signers),
          Math.max(fromHeight, store.getFirstHeight(epochNumber)),
          block -> {
            if (block.header().epoch() == epochNumber) {
              claims.addAll(selection.listClaims(block.getBody()));
              heights.add(block.header().height());
            }
            return block.header().epoch() <= epochNumber && heights.size() < MAX_BLOCK_COUNT;
          });
    } catch (HistoryUnavailableException e) {
      return new SignerBallots.Page(
          claims, OptionalLong.of(heights.isEmpty() ? fromHeight : heights.getLast() + 1), true);
    }
    return new SignerBallots.Page(
        claims,
        heights.size() < MAX_BLOCK_COUNT
            ? OptionalLong.empty()
            : OptionalLong.of(heights.getLast() + 1),
        false);
  }
}
