package coop.cirrane.node.policy;

import static java.util.Objects.requireNonNull;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.node.policy.rules.Action;
import coop.cirrane.node.policy.rules.Verdict;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** One proposal about which the webhook has been asked. */
final class WebhookQuestion {
  final AwaitingBatch batch;
  final int position;
  final Digest proposalId;
  final long deadlineMs;
  final boolean isRetry;

  /** The unanswered changes by item ID, each with what turns its yes into a manual ballot. */
  final Map<Digest, Optional<Verdict>> openItems = new HashMap<>(2);

  /** The combination of the answers so far, and of the rules' verdicts on the other changes. */
  Verdict verdict = new Verdict(Action.YES, "webhook", false);

  WebhookQuestion(AwaitingBatch batch, int position, SignedProposal proposal, boolean isRetry) {
    this.batch = batch;
    this.position = position;
    this.isRetry = isRetry;
    proposalId = proposal.id();
    deadlineMs = proposal.proposal().deadlineMs();
  }

  void addAnswer(Digest itemId, Action action) {
    Verdict answer = new Verdict(action, "webhook", false);
    Optional<Verdict> yesObstacle = requireNonNull(openItems.remove(itemId));
    verdict = verdict.combine(action == Action.YES ? yesObstacle.orElse(answer) : answer);
  }

  /** Returns false once the operator has voted. */
  boolean isAwaitingAnswer() {
    return batch.getState(position) == AwaitingBatch.State.ANSWER;
  }

  boolean isDecided() {
    return batch.decidedPositions.get(position);
  }
}
