package coop.cirrane.ledger.state;

import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.OpenBatch;
import coop.cirrane.ledger.terms.BatchTerms;
import java.util.BitSet;
import java.util.List;

/** A final batch for a listing. Thread-safe. */
public record OpenBatchView(BatchContents contents, BitSet open) implements OpenBatch {
  @Override
  public BlockHeader openingHeader() {
    return contents.openingHeader();
  }

  @Override
  public BitSet selectPositions(Filter filter) {
    BitSet positions = (BitSet) open.clone();
    BatchTerms terms = contents.findTerms().orElse(BatchTerms.EMPTY);
    for (int position = 0; position < terms.size(); position++) {
      BatchTerms.Category category = terms.getCategory(position);
      if (!filter.test(terms.getId(position), category.memberId(), category.types())) {
        positions.clear(position);
      }
    }
    return positions;
  }

  @Override
  public List<SignedProposal> readProposals() {
    return contents.readBlock().orElse(List.of());
  }
}
