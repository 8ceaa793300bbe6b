package coop.cirrane.ledger;

import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.BatchBallots;
import coop.cirrane.core.ballot.LateBallots;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.block.Rejoin;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.proposal.Withdrawal;

/**
 * Assembles a valid block. Each {@code add} method returns false and changes nothing if the item is
 * invalid, adds nothing to the chain, or does not fit. No method checks signatures.
 */
public interface BlockBuilder {
  /** Returns whether this block ends the epoch. It then opens no batch. */
  boolean isBoundary();

  /** Returns whether the body has reached a limit, so that it accepts no further proposal. */
  boolean isBatchFull();

  /** Refuses every proposal once the block holds late ballots. */
  boolean addProposal(SignedProposal proposal);

  /** Refuses every record once the block holds a ballot set. */
  boolean addBallots(Digest openingHash, BallotRecord record);

  boolean addBallotSet(BallotSet set);

  boolean addLateBallots(LateBallots record);

  boolean addWithdrawal(Withdrawal withdrawal);

  boolean addEvidence(Evidence evidence);

  boolean addRejoin(Rejoin rejoin);

  /** Offers each input of {@code body}, and returns how many were added. */
  default int addInputs(BlockBody body) {
    int count = 0;
    for (SignedProposal proposal : body.proposals()) {
      count += addProposal(proposal) ? 1 : 0;
    }
    for (BatchBallots batch : body.ballots()) {
      for (BallotRecord record : batch.records()) {
        count += addBallots(batch.openingHash(), record) ? 1 : 0;
      }
    }
    for (BallotSet set : body.ballotSets()) {
      count += addBallotSet(set) ? 1 : 0;
    }
    for (LateBallots record : body.lateBallots()) {
      count += addLateBallots(record) ? 1 : 0;
    }
    for (Withdrawal withdrawal : body.withdrawals()) {
      count += addWithdrawal(withdrawal) ? 1 : 0;
    }
    for (Evidence evidence : body.evidence()) {
      count += addEvidence(evidence) ? 1 : 0;
    }
    for (Rejoin rejoin : body.rejoins()) {
      count += addRejoin(rejoin) ? 1 : 0;
    }
    return count;
  }

  ExecutedBlock build();
}
