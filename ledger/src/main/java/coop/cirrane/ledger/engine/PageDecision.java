package coop.cirrane.ledger.engine;

import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.DecidedProposal;
import coop.cirrane.ledger.PackedBatch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An outcome of rules version 4.
 *
 * @param appliedProposal null unless the decision has read and paid for the proposal, so that a
 *     block's expiries take little memory however large their proposals are
 */
record PageDecision(Entry entry, PackedBatch packed, @Nullable SignedProposal appliedProposal)
    implements DecidedProposal {
  @Override
  public SignedProposal proposal() {
    return appliedProposal != null ? appliedProposal : packed.getProposal(decision().position());
  }

  @Override
  public long previousIndex() {
    List<Long> indexes = decision().count().orElseThrow().previousIndexes();
    return indexes.isEmpty() ? -1 : indexes.getFirst();
  }
}
