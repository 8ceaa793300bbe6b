package coop.cirrane.testbed.votes;

import coop.cirrane.core.ballot.Choice;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Answers the requests of one node by the delayed pattern. All its work runs on one executor. */
final class NodeWebhook {
  /** Late answers that become due within this interval share a response. */
  private static final long POLL_TICK_MS = 40;

  /**
   * Bounds the memory while a node does not poll. The node asks again about an omitted proposal.
   */
  private static final int MAX_LATE_ANSWER_COUNT = 100_000;

  /** Keeps a response below the 1 MiB that a node accepts. */
  private static final int MAX_VOTES_PER_POLL = 10_000;

  private record Answer(WebhookRequest.Item item, Choice choice, long dueMs) {}

  private final DelayedPattern.Node node;
  private final int nodeIndex;
  private final Map<String, Integer> thresholdsByType;
  private final AnswerRecorder recorder;
  private final ScheduledExecutorService executor;
  private final PriorityQueue<Answer> lateAnswers =
      new PriorityQueue<>(Comparator.comparingLong(Answer::dueMs));

  /** Counts polls, so that one which the node has abandoned takes no answers. */
  private long pollCount;

  NodeWebhook(
      DelayedPattern.Node node,
      int nodeIndex,
      Map<String, Integer> thresholdsByType,
      AnswerRecorder recorder,
      ScheduledExecutorService executor) {
    this.node = node;
    this.nodeIndex = nodeIndex;
    this.thresholdsByType = thresholdsByType;
    this.recorder = recorder;
    this.executor = executor;
  }

  /** Passes the response body to {@code respond} when it is due. Thread-safe. */
  void answerRequest(WebhookRequest request, Consumer<CharSequence> respond) {
    if (request.items().isEmpty()) {
      long endMs = System.currentTimeMillis() + request.waitMs();
      executor.execute(() -> schedulePoll(++pollCount, endMs, respond));
    } else {
      executor.schedule(
          () -> respond.accept(answerItems(request.items())),
          node.getResponseDelayMs(request.items().getFirst().proposalIdPrefix()),
          TimeUnit.MILLISECONDS);
    }
  }

  private CharSequence answerItems(List<WebhookRequest.Item> items) {
    long nowMs = System.currentTimeMillis();
    StringBuilder body = startBody();
    for (WebhookRequest.Item item : items) {
      Integer thresholdPercent = thresholdsByType.get(item.type());
      Choice choice =
          thresholdPercent == null
              ? Choice.BLANK
              : node.getChoice(item.proposalIdPrefix(), thresholdPercent);
      if (thresholdPercent == null || choice == Choice.BLANK) {
        continue;
      }
      int delayMs = node.getAnswerDelayMs(item.proposalIdPrefix(), thresholdPercent);
      if (delayMs == 0) {
        appendAnswer(body, item, choice, nowMs);
      } else if (lateAnswers.size() < MAX_LATE_ANSWER_COUNT) {
        lateAnswers.add(new Answer(item, choice, nowMs + delayMs));
        appendVote(body, item, "later");
      }
    }
    return body.append("}}");
  }

  private void schedulePoll(long pollNumber, long endMs, Consumer<CharSequence> respond) {
    executor.schedule(
        () -> answerPoll(pollNumber, endMs, respond), POLL_TICK_MS, TimeUnit.MILLISECONDS);
  }

  private void answerPoll(long pollNumber, long endMs, Consumer<CharSequence> respond) {
    long nowMs = System.currentTimeMillis();
    boolean isCurrent = pollNumber == pollCount;
    StringBuilder body = startBody();
    int answerCount = 0;
    while (isCurrent
        && answerCount < MAX_VOTES_PER_POLL
        && !lateAnswers.isEmpty()
        && lateAnswers.element().dueMs() <= nowMs) {
      Answer answer = lateAnswers.remove();
      appendAnswer(body, answer.item(), answer.choice(), nowMs);
      answerCount++;
    }
    if (isCurrent && answerCount == 0 && nowMs < endMs) {
      schedulePoll(pollNumber, endMs, respond);
    } else {
      respond.accept(body.append("}}"));
    }
  }

  private static StringBuilder startBody() {
    return new StringBuilder("{\"votes\":{");
  }

  private void appendAnswer(
      StringBuilder body, WebhookRequest.Item item, Choice choice, long nowMs) {
    recorder.recordAnswer(item.proposalIdPrefix(), nodeIndex, nowMs);
    appendVote(body, item, choice == Choice.YES ? "yes" : "no");
  }

  private static void appendVote(StringBuilder body, WebhookRequest.Item item, String vote) {
    body.append(body.charAt(body.length() - 1) == '{' ? "\"" : ",\"");
    body.append(item.proposalId()).append("\":\"").append(vote).append('"');
  }
}
