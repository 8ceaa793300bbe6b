package coop.cirrane.ledger.engine;

import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.LateBallots;
import coop.cirrane.core.block.NumberedWithdrawal;
import coop.cirrane.core.block.Rejoin;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.proposal.Withdrawal;
import coop.cirrane.ledger.BlockBuilder;
import java.util.OptionalLong;

/**
 * A leader's block of rules version 4. Records and fences go to {@link #executor}, and the inputs
 * that only earlier versions have are refused.
 */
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
  public boolean addBallots(Digest openingHash, BallotRecord record) {
    return false;
  }

  @Override
  public boolean addBallotSet(BallotSet set) {
    return false;
  }

  @Override
  public boolean addLateBallots(LateBallots record) {
    return false;
  }

  @Override
  public boolean addRejoin(Rejoin rejoin) {
    return false;
  }

  @Override
  public BlockOutcome build() {
    return executor.build(view, leaderIndex);
  }
}
