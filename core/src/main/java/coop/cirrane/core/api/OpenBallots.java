package coop.cirrane.core.api;

import coop.cirrane.core.ballot.BallotProof;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.receipt.BallotColumn;
import java.util.List;

/** The signed ballots on an open proposal, with the proof of its position in its batch. */
public record OpenBallots(
    SignedProposal proposal,
    BlockHeader openingHeader,
    int position,
    List<Digest> batchPath,
    List<BallotProof> ballots,
    List<EpochTransition> transitions) {

  /** Counts each node's first ballot. */
  public Tally toTally(Epoch epoch) {
    ChoiceVector counted =
        BallotColumn.count(epoch.snapshot(), ballots, position, Long.MAX_VALUE).choicesByNode();
    return Tally.create(epoch, proposal, null, counted, counted);
  }
}
