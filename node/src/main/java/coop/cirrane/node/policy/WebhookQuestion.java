package coop.cirrane.node.policy;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.node.policy.rules.Action;
import coop.cirrane.node.policy.rules.Verdict;
import org.jspecify.annotations.Nullable;

/** One proposal about which the webhook is asked. It holds none of the proposal's content. */
final class WebhookQuestion {
  private static final Verdict YES = new Verdict(Action.YES, "webhook", false);

  final AwaitingBatch batch;
  final int position;
  final Digest proposalId;
  final String memberId;
  final long deadlineMs;

  /** Whether the proposal had its outcome when it was sent. */
  final boolean wasDecided;

  /** Whether the position was in {@link AwaitingBatch#unpromisedPositions} when it was sent. */
  final boolean wasUnpromised;

  /** The first of the changes that go to the webhook. */
  @Nullable Item firstItem;

  int unansweredCount;

  /** The combination of the answers so far, and of the rules' verdicts on the other changes. */
  Verdict verdict = YES;

  /** When the proposal is sent again, unless a poll has brought its answer. */
  long repeatMs;

  /** Whether {@link PendingAnswers} has dropped one of its items for lack of space. */
  boolean isEvicted;

  /** Whether the response had {@code later} for an item with a kept yes. */
  boolean hasRevokedYes;

  /**
   * One change, under the ID by which the webhook answers it.
   *
   * @param yesObstacle what turns its yes into a manual ballot
   */
  record Item(
      WebhookQuestion question, Digest id, @Nullable Verdict yesObstacle, @Nullable Item next) {
    Verdict applyObstacle(Verdict answer) {
      return answer.action() == Action.YES && yesObstacle != null ? yesObstacle : answer;
    }
  }

  WebhookQuestion(AwaitingBatch batch, int position, SignedProposal proposal) {
    this.batch = batch;
    this.position = position;
    proposalId = proposal.id();
    memberId = proposal.proposal().memberId();
    deadlineMs = proposal.proposal().deadlineMs();
    wasDecided = batch.decidedPositions.get(position);
    wasUnpromised = batch.unpromisedPositions.get(position);
  }

  void addItem(Digest itemId, @Nullable Verdict yesObstacle) {
    firstItem = new Item(this, itemId, yesObstacle, firstItem);
    unansweredCount++;
  }

  static Verdict createVerdict(Action action) {
    return action == Action.YES ? YES : new Verdict(action, YES.reason(), false);
  }

  void addAnswer(Verdict answer) {
    unansweredCount--;
    verdict = verdict.combine(answer);
  }

  /** Returns false once the position has a choice, awaits the operator, or cannot be sent again. */
  boolean isAwaitingAnswer() {
    AwaitingBatch.State state = batch.getState(position);
    return state == AwaitingBatch.State.ANSWER
        || (state == AwaitingBatch.State.WEBHOOK && !batch.isRemoved);
  }
}
