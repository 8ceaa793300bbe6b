package coop.cirrane.node.policy;

import coop.cirrane.consensus.signing.DeferredChoice;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.node.policy.AwaitingBatch.State;
import coop.cirrane.node.policy.WebhookQuestion.Item;
import coop.cirrane.node.policy.rules.Action;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;

/** The questions that the webhook has been asked, and the choices that its answers give. */
final class PendingAnswers {
  /** A proposal whose promised answer takes longer is sent again. */
  private static final long LATER_TIMEOUT_MS = 60_000;

  private static final int MAX_ITEM_COUNT = 65_536;

  private final PolicyThread thread;
  private final AwaitingIndex index;
  private final Map<Digest, Item> itemsById = new HashMap<>();

  /** The questions with a promise, by its timeout. Answered ones leave when they reach the head. */
  private final Queue<WebhookQuestion> promisedQuestions = new ArrayDeque<>();

  private List<DeferredChoice> choices = new ArrayList<>();

  /** Until when the webhook may write answers to a poll that this node no longer reads. */
  private long abortedPollEndMs;

  PendingAnswers(PolicyThread thread, AwaitingIndex index) {
    this.thread = thread;
    this.index = index;
  }

  void addQuestion(WebhookQuestion question) {
    index.setState(question.batch, question.position, State.ANSWER);
    for (Item item = question.firstItem; item != null; item = item.next()) {
      itemsById.put(item.id(), item);
    }
    finishIfAnswered(question);
  }

  void addAnswer(Digest itemId, Action action) {
    Item item = itemsById.remove(itemId);
    if (item != null) {
      item.question().addAnswer(item, action);
      finishIfAnswered(item.question());
    }
  }

  private void finishIfAnswered(WebhookQuestion question) {
    if (question.unansweredCount > 0 || !question.isAwaitingAnswer()) {
      return;
    }
    Choice choice = question.verdict.action().toChoice();
    if (choice == Choice.BLANK) {
      index.defer(question.batch, question.position, question.verdict);
    } else {
      index.setState(question.batch, question.position, State.NONE);
      choices.add(
          new DeferredChoice(
              question.proposalId,
              question.batch.openingHash,
              question.position,
              question.deadlineMs,
              choice));
    }
  }

  /** Returns false unless {@code laterIds} promises all answers that the question still lacks. */
  boolean acceptPromise(WebhookQuestion question, Set<Digest> laterIds) {
    // An omission would end the requests for a decided proposal, and so cancel an earlier promise.
    boolean isPromised =
        question.wasDecided && question.batch.promisedPositions.get(question.position);
    for (Item item = question.firstItem; item != null; item = item.next()) {
      if (!isPromised && !laterIds.contains(item.id()) && itemsById.containsKey(item.id())) {
        return false;
      }
    }
    question.batch.promisedPositions.set(question.position);
    long nowMs = thread.getElapsedMs();
    question.laterTimeoutMs =
        nowMs < abortedPollEndMs ? abortedPollEndMs : nowMs + LATER_TIMEOUT_MS;
    promisedQuestions.add(question);
    return true;
  }

  /** Requires that no promise is held. Those of the next {@code waitMs} lapse after that time. */
  void onPollAborted(long waitMs) {
    abortedPollEndMs = thread.getElapsedMs() + waitMs;
  }

  boolean hasPromises() {
    while (!promisedQuestions.isEmpty() && promisedQuestions.element().unansweredCount == 0) {
      promisedQuestions.remove();
    }
    return !promisedQuestions.isEmpty();
  }

  /** Stops waiting for an answer, and returns whether the position still needs one. */
  boolean withdrawQuestion(WebhookQuestion question) {
    if (question.unansweredCount == 0) {
      return false;
    }
    for (Item item = question.firstItem; item != null; item = item.next()) {
      itemsById.remove(item.id());
    }
    question.unansweredCount = 0;
    return question.isAwaitingAnswer();
  }

  /** Passes on all promised questions, and forgets the promises. */
  void dropPromises(Consumer<WebhookQuestion> onDropped) {
    while (hasPromises()) {
      onDropped.accept(promisedQuestions.remove());
    }
  }

  /** Passes on the questions whose promise has lapsed, and those for which there is no space. */
  void dropLapsedPromises(Consumer<WebhookQuestion> onLapsed, Consumer<WebhookQuestion> onEvicted) {
    // One unanswered question at the head would keep a minute of answered ones in memory.
    promisedQuestions.removeIf(question -> question.unansweredCount == 0);
    while (hasPromises()) {
      boolean hasSpace = itemsById.size() <= MAX_ITEM_COUNT;
      if (hasSpace && promisedQuestions.element().laterTimeoutMs > thread.getElapsedMs()) {
        return;
      }
      (hasSpace ? onLapsed : onEvicted).accept(promisedQuestions.remove());
    }
  }

  List<DeferredChoice> takeChoices() {
    if (choices.isEmpty()) {
      return List.of();
    }
    List<DeferredChoice> taken = choices;
    choices = new ArrayList<>();
    return taken;
  }
}
