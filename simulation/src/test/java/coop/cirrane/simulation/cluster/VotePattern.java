package coop.cirrane.simulation.cluster;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.proposal.SignedProposal;
import java.util.SplittableRandom;

/** The ballot policies of all nodes. */
@FunctionalInterface
public interface VotePattern {
  VotePattern UNANIMOUS = (_, _) -> Choice.YES;

  /** Each of 8 blocs votes no with probability 0.1. */
  VotePattern BLOCS = (nodeIndex, proposal) -> drawChoice(nodeIndex % 8, proposal);

  /** Each node votes no with probability 0.1. */
  VotePattern INDEPENDENT = VotePattern::drawChoice;

  /** Defers every ballot for good, for a caller that delivers the choices itself. */
  VotePattern EXTERNAL = (_, _) -> Choice.BLANK;

  Choice decide(int nodeIndex, SignedProposal proposal);

  private static Choice drawChoice(int voterIndex, SignedProposal proposal) {
    return new SplittableRandom(proposal.id().word0() + voterIndex).nextInt(10) == 0
        ? Choice.NO
        : Choice.YES;
  }
}
