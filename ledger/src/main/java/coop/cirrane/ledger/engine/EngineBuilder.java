package coop.cirrane.ledger.engine;

import coop.cirrane.core.block.NumberedWithdrawal;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.proposal.Withdrawal;
import coop.cirrane.ledger.BlockBuilder;
import java.util.OptionalLong;

/** A leader's block of rules version 4. Records and fences go to {@link #executor}. */
public record EngineBuilder(EngineState parent, BlockExecutor executor, long view, int leaderIndex)
    implements BlockBuilder {
  @Override
  public boolean isBoundary() {
    return executor.isBoundary();
  }

  @Override
  public boolean isBatchFull() {
    return executor.isBatchFull();
  }

  @Override
  public boolean addProposal(SignedProposal proposal) {
    return executor.addProposal(proposal).isEmpty();
  }

  @Override
  public boolean addWithdrawal(Withdrawal withdrawal) {
    OptionalLong number = parent.findOpenNumber(withdrawal.proposalId());
    return number.isPresent()
        && executor.addWithdrawal(new NumberedWithdrawal(number.getAsLong(), withdrawal)).isEmpty();
  }

  @Override
  public boolean addEvidence(Evidence evidence) {
    return executor.addEvidence(evidence);
  }

  @Override
  public BlockOutcome build() {
    return executor.build(view, leaderIndex);
  }
}
