package coop.cirrane.consensus.recovery;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.safety.RestartRules;
import coop.cirrane.consensus.signing.SigningRequest;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Ends the windows in which a forced node may have lost votes. It signs a nullify vote only after a
 * set of witnesses has. A vote comes over its signer's authenticated connection, so its signature
 * needs no check here.
 */
final class ForcedNullifier {
  private final EpochParts parts;
  private final long toleratedWeight;
  private final long firstVotingView;

  /** By node, the view of its last nullify vote. A stalled node keeps resending that vote. */
  private final long[] nullifiedViews;

  ForcedNullifier(EpochParts parts, long toleratedWeight, long firstVotingView) {
    this.parts = parts;
    this.toleratedWeight = toleratedWeight;
    this.firstVotingView = firstVotingView;
    nullifiedViews = new long[parts.context().getNodeCount()];
    Arrays.fill(nullifiedViews, Views.MAX_VIEW);
  }

  long getFirstVotingView() {
    return firstVotingView;
  }

  void onVote(int senderIndex, Statement statement) {
    if (statement.kind() == VoteKind.NULLIFY && senderIndex != parts.context().selfIndex) {
      nullifiedViews[senderIndex] = statement.view();
    }
  }

  /** Sends this node's vote for the current view to all nodes, if the rules allow one. */
  void nullifyIfWitnessed() {
    EpochContext context = parts.context();
    long view = parts.certificates().getCurrentView();
    long windowStart = Views.getFirstView(Views.getWindow(view));
    long nullifyingWeight =
        IntStream.range(0, nullifiedViews.length)
            .filter(index -> nullifiedViews[index] >= windowStart && nullifiedViews[index] <= view)
            .mapToLong(context::getWeight)
            .sum();
    if (view < firstVotingView
        && RestartRules.isWitnessSet(parts.getQuorum(), nullifyingWeight, toleratedWeight)) {
      Statement statement = Statement.createNullify(view);
      context.sign(
          new SigningRequest.SignVote(context.epoch.id(), statement, Optional.empty()),
          result ->
              context.send(
                  context.schedule.streamNodesByWeight(),
                  new Message.Vote(
                      context.getEpochNumber(), statement, result.bls().orElseThrow())));
    }
  }
}
