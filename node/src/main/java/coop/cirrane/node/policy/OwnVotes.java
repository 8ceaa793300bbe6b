package coop.cirrane.node.policy;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.ledger.PackedBatch;
import coop.cirrane.node.policy.ManualVoteStore.Vote;
import java.util.Optional;

/** The stored votes of the voter that this node is at present. A successor inherits none. */
record OwnVotes(ManualVoteStore store, ProposalLocator locator) {
  /** {@code batch} holds the proposal, and is absent once that takes no ballot. */
  Choice getChoice(Digest proposalId, Optional<PackedBatch> batch) {
    return store
        .findVote(proposalId)
        .filter(vote -> isOwn(vote, batch))
        .map(Vote::choice)
        .orElse(Choice.BLANK);
  }

  /**
   * A vote without a voter number can be a predecessor's if this voter joined after the opening.
   */
  boolean isOwn(Vote vote, Optional<PackedBatch> batch) {
    return vote.voterNumber().isPresent()
        ? vote.voterNumber().getAsInt() == locator.getVoterNumber()
        : batch.map(locator::wasVoterAtOpening).orElse(true);
  }
}
