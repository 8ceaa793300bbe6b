package coop.cirrane.node.policy;

import coop.cirrane.consensus.signing.DeferredChoice;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.node.policy.AwaitingBatch.State;
import coop.cirrane.node.policy.WebhookQuestion.Item;
import coop.cirrane.node.policy.rules.Action;
import coop.cirrane.node.policy.rules.Verdict;
import coop.cirrane.node.policy.rules.WebhookEndpoint;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;

/**
 * The questions that the webhook has been asked, and the choices that its answers give. A question
 * counts as promised unless the node has seen every request for it omitted, because a response can
 * be lost, and an earlier process can have asked. Any response can carry its answer.
 */
final class PendingAnswers {
  static final long SHORT_REPEAT_DELAY_MS = 4_000;
  private static final long LONG_REPEAT_DELAY_MS = 60_000;

  /** The highest {@code wait_ms} of any policy. */
  private static final long MAX_POLL_WAIT_MS = WebhookEndpoint.MAX_TIMEOUT_MS / 2;

  private static final int MAX_ITEM_COUNT = 65_536;

  private final PolicyThread thread;
  private final AwaitingIndex index;

  /** The unanswered items, in the order of their latest requests. */
  private final SequencedMap<Digest, Item> itemsById = new LinkedHashMap<>();

  /**
   * The answers that have completed no question, oldest first: those to some changes of a proposal,
   * and those that precede this object's request. The webhook need not give an answer twice.
   */
  private final SequencedMap<Digest, Verdict> unusedAnswers = new LinkedHashMap<>();

  /** The questions that a response has left unanswered, until they are repeated. */
  private final Queue<WebhookQuestion> polledQuestions = new ArrayDeque<>();

  private List<DeferredChoice> choices = new ArrayList<>();

  /** Until when the webhook may write answers to a poll that this node no longer reads. */
  private long abortedPollEndMs;

  PendingAnswers(PolicyThread thread, AwaitingIndex index) {
    this.thread = thread;
    this.index = index;
    abortedPollEndMs = thread.getElapsedMs() + MAX_POLL_WAIT_MS; // Of an earlier policy or process.
  }

  void addQuestion(WebhookQuestion question) {
    index.setState(question.batch, question.position, State.ANSWER);
    question.batch.unpromisedPositions.clear(question.position);
    for (Item item = question.firstItem; item != null; item = item.next()) {
      itemsById.putLast(item.id(), item);
    }
    finishIfAnswered(question);
  }

  /**
   * Takes the response to a request with {@code questions}. Kept answers fill the items that it
   * leaves unanswered, but {@code later} revokes a kept yes. No question ends before all of {@code
   * answers} are known.
   */
  void addAnswers(
      Map<Digest, Action> answers, Set<Digest> laterIds, List<WebhookQuestion> questions) {
    List<WebhookQuestion> answeredQuestions = new ArrayList<>(questions);
    answers.forEach(
        (itemId, action) -> {
          Item item = itemsById.get(itemId);
          Verdict verdict = WebhookQuestion.createVerdict(action);
          if (item == null) {
            unusedAnswers.merge(itemId, verdict, Verdict::combine);
          } else {
            answerItem(item, verdict);
            answeredQuestions.add(item.question());
          }
        });
    for (WebhookQuestion question : questions) {
      for (Item item = question.firstItem; item != null; item = item.next()) {
        Verdict kept = unusedAnswers.get(item.id());
        Item unanswered = itemsById.get(item.id());
        if (kept == null || unanswered == null || unanswered.question() != question) {
          continue;
        }
        if (kept.action() == Action.YES && laterIds.contains(item.id())) {
          unusedAnswers.remove(item.id());
          question.hasRevokedYes = true;
        } else {
          answerItem(item, kept);
        }
      }
    }
    answeredQuestions.forEach(this::finishIfAnswered);
    while (unusedAnswers.size() > MAX_ITEM_COUNT) {
      unusedAnswers.pollFirstEntry();
    }
  }

  /**
   * The lost response to a request with {@code questions} can have revoked any of their yes
   * answers.
   */
  void onResponseLost(List<WebhookQuestion> questions) {
    for (WebhookQuestion question : questions) {
      for (Item item = question.firstItem; item != null; item = item.next()) {
        unusedAnswers.computeIfPresent(
            item.id(), (_, kept) -> kept.action() == Action.YES ? null : kept);
      }
    }
  }

  private void answerItem(Item item, Verdict answer) {
    itemsById.remove(item.id());
    Verdict verdict = item.applyObstacle(answer);
    item.question().addAnswer(verdict);
    unusedAnswers.putLast(item.id(), verdict);
  }

  private void finishIfAnswered(WebhookQuestion question) {
    if (question.unansweredCount > 0 || !question.isAwaitingAnswer()) {
      return;
    }
    for (Item item = question.firstItem; item != null; item = item.next()) {
      Verdict kept = unusedAnswers.remove(item.id());
      if (kept != null) {
        question.verdict = question.verdict.combine(kept);
      }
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

  /** Polls for the answers that a response lacks. Returns false if none can have been promised. */
  boolean startPolling(WebhookQuestion question, Set<Digest> laterIds) {
    boolean isPromised = !question.wasUnpromised;
    boolean isOmitted = false;
    for (Item item = question.firstItem; item != null; item = item.next()) {
      isOmitted |= !laterIds.contains(item.id()) && itemsById.containsKey(item.id());
      isPromised |= laterIds.contains(item.id());
    }
    if (!isPromised) {
      question.batch.unpromisedPositions.set(question.position);
      for (Item item = question.firstItem; item != null; item = item.next()) {
        itemsById.remove(item.id());
      }
      return false;
    }
    long nowMs = thread.getElapsedMs();
    // A webhook that has revoked one yes would revoke the others at an early repeat.
    boolean isUrgent =
        (isOmitted && !question.wasDecided)
            || (nowMs < abortedPollEndMs && !question.hasRevokedYes);
    question.repeatMs = nowMs + (isUrgent ? SHORT_REPEAT_DELAY_MS : LONG_REPEAT_DELAY_MS);
    polledQuestions.add(question);
    return true;
  }

  boolean needsPoll() {
    while (!polledQuestions.isEmpty() && !polledQuestions.element().isAwaitingAnswer()) {
      polledQuestions.remove();
    }
    return !polledQuestions.isEmpty();
  }

  /** Passes on all polled questions, since the lost response may have held any of the answers. */
  void onPollFailed(Consumer<WebhookQuestion> repeatQuestion) {
    abortedPollEndMs = thread.getElapsedMs() + MAX_POLL_WAIT_MS;
    while (needsPoll()) {
      repeatQuestion.accept(polledQuestions.remove());
    }
  }

  /** Passes on the polled questions that are due or evicted, each with its delay in ms. */
  void repeatDueQuestions(ObjLongConsumer<WebhookQuestion> repeatQuestion) {
    itemsById.values().removeIf(item -> !item.question().isAwaitingAnswer());
    while (itemsById.size() > MAX_ITEM_COUNT) {
      itemsById.pollFirstEntry().getValue().question().isEvicted = true;
    }
    long nowMs = thread.getElapsedMs();
    for (int count = polledQuestions.size(); count > 0; count--) {
      WebhookQuestion question = polledQuestions.remove();
      if (question.repeatMs <= nowMs || question.isEvicted) {
        repeatQuestion.accept(
            question, Math.clamp(question.repeatMs - nowMs, 0, SHORT_REPEAT_DELAY_MS));
      } else if (question.isAwaitingAnswer()) {
        polledQuestions.add(question);
      }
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
