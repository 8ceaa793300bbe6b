package coop.cirrane.ledger.state;

import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.DecodingException;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.OpenBatch;
import coop.cirrane.ledger.table.BatchProposals;
import coop.cirrane.ledger.table.StateKeys;
import coop.cirrane.ledger.terms.BatchTerms;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/** Reads a final batch from the store. Thread-safe. */
record StoredBatch(StateContext context, BatchSummary summary) implements OpenBatch {
  @Override
  public BlockHeader openingHeader() {
    return summary.header();
  }

  @Override
  public BitSet selectPositions(Filter filter) {
    BitSet positions = (BitSet) summary.open().positions().clone();
    byte[] row = context.table.getState(StateKeys.forTerms(summary.height()));
    if (row != null) {
      BatchTerms terms = ByteReader.decode(row, BatchTerms::read);
      for (int position = 0; position < terms.size(); position++) {
        BatchTerms.Category category = terms.getCategory(position);
        if (!filter.test(terms.getId(position), category.memberId(), category.types())) {
          positions.clear(position);
        }
      }
    }
    return positions;
  }

  @Override
  public List<SignedProposal> readProposals() {
    return context
        .findStoredBlock(summary.height(), summary.hash())
        .flatMap(block -> BatchProposals.readFromTable(context.table, block))
        .orElse(List.of());
  }

  /**
   * Reads one proposal without the rest of its block. Returns empty if the store cannot, or if the
   * bytes differ from {@code terms}, as those of a damaged block or of a copied batch do.
   */
  Optional<SignedProposal> findProposal(BatchTerms terms, int position) {
    try {
      return context
          .store
          .findProposalBytes(
              summary.height(), terms.getOffset(position), terms.getEncodedByteCount(position))
          .map(bytes -> ByteReader.decode(bytes, SignedProposal::read))
          .filter(signed -> terms.matchesProposal(position, signed));
    } catch (DecodingException e) {
      return Optional.empty();
    }
  }
}
