package coop.cirrane.node.policy;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.node.policy.rules.Action;
import coop.cirrane.node.policy.rules.Verdict;
import org.jspecify.annotations.Nullable;

/** One proposal about which the webhook is asked. It holds none of the proposal's content. */
final class PendingBallot {
  private static final Verdict YES = new Verdict(Action.YES, "webhook", false);

  final AwaitingPage page;
  final int position;
  final String memberId;

  /** Whether the proposal had its outcome when it was sent. */
  final boolean wasDecided;

  /** Whether the position was in {@link AwaitingPage#unpromisedPositions} when it was sent. */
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
  record Item(PendingBallot ballot, Digest id, @Nullable Verdict yesObstacle, @Nullable Item next) {
    Verdict applyObstacle(Verdict answer) {
      return answer.action() == Action.YES && yesObstacle != null ? yesObstacle : answer;
    }
  }

  PendingBallot(AwaitingPage page, int position, SignedProposal proposal) {
    this.page = page;
    this.position = position;
    memberId = proposal.proposal().memberId();
    wasDecided = page.decidedPositions.get(position);
    wasUnpromised = page.unpromisedPositions.get(position);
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
    AwaitingPage.State state = page.getState(position);
    return state == AwaitingPage.State.ANSWER || state == AwaitingPage.State.WEBHOOK;
  }
}
