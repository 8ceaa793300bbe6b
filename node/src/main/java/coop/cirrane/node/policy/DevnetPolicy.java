package coop.cirrane.node.policy;

import coop.cirrane.consensus.host.BallotPolicy;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.LedgerState;

/** Approves every proposal unless its key selects another {@link VotePattern}. For tests only. */
public final class DevnetPolicy implements BallotPolicy {
  private final VotePattern.Voter voter;

  public DevnetPolicy(String nodeId, String memberId) {
    voter = VotePattern.Voter.create(nodeId, memberId);
  }

  @Override
  public Choice decide(SignedProposal proposal, LedgerState state) {
    VotePattern pattern = VotePattern.fromKey(proposal.proposal().key());
    return pattern.isYes(proposal.id().word0(), voter) ? Choice.YES : Choice.NO;
  }
}
