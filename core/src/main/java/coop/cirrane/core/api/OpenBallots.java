package coop.cirrane.core.api;

import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.EpochTransition;
import coop.cirrane.core.proposal.SignedProposal;
import java.util.Arrays;
import java.util.List;

/** The signed ballots on an open proposal, with the proof of its position in its batch. */
public record OpenBallots(
    SignedProposal proposal,
    BlockHeader openingHeader,
    int position,
    List<Digest> batchPath,
    List<BallotRecord> ballots,
    List<EpochTransition> transitions) {

  /** Counts each node's first ballot. */
  public Tally toTally(Epoch epoch) {
    int nodeCount = epoch.snapshot().nodeCount();
    Choice[] choices = new Choice[nodeCount];
    Arrays.fill(choices, Choice.BLANK);
    for (BallotRecord record : ballots) {
      record
          .attestation()
          .streamSigners()
          .filter(nodeIndex -> choices[nodeIndex] == Choice.BLANK)
          .forEach(nodeIndex -> choices[nodeIndex] = record.choices().get(position));
    }
    ChoiceVector counted = ChoiceVector.create(nodeCount, nodeIndex -> choices[nodeIndex]);
    return Tally.create(epoch, proposal, null, counted, counted);
  }
}
