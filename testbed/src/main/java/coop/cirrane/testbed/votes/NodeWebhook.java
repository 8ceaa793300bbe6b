package coop.cirrane.testbed.votes;

import coop.cirrane.core.ballot.Choice;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Answers the requests of one node by the delayed pattern. Thread-safe, so that each request stays
 * on the thread of its connection.
 */
final class NodeWebhook {
  /** Late answers that become due within this interval share a response. */
  private static final long POLL_TICK_MS = 40;

  /**
   * Bounds the memory while a node does not poll. The node asks again about an omitted proposal.
   */
  private static final int MAX_LATE_ANSWER_COUNT = 100_000;

  /** Keeps a response below the 1 MiB that a node accepts. */
  private static final int MAX_VOTES_PER_POLL = 10_000;

  private static final int MAX_VOTE_LENGTH = 75;

  private record Poll(
      long number, long endMs, ScheduledExecutorService executor, Consumer<String> respond) {}

  private record Answer(WebhookRequest.Item item, Choice choice, long dueMs) {}

  private final DelayedPattern.Node node;
  private final int nodeIndex;
  private final Map<String, Integer> thresholdsByType;
  private final AnswerRecorder recorder;

  /**
   * By the poll tick in which they become due. A heap of single answers costs a cache miss per
   * level.
   */
  private final NavigableMap<Long, List<Answer>> lateAnswers = new TreeMap<>();

  private int lateAnswerCount;

  /** Counts polls, so that one which the node has abandoned takes no answers. */
  private long pollCount;

  NodeWebhook(
      DelayedPattern.Node node,
      int nodeIndex,
      Map<String, Integer> thresholdsByType,
      AnswerRecorder recorder) {
    this.node = node;
    this.nodeIndex = nodeIndex;
    this.thresholdsByType = thresholdsByType;
    this.recorder = recorder;
  }

  /** Passes the response body to {@code respond} on {@code executor} when it is due. */
  synchronized void answerRequest(
      WebhookRequest request, ScheduledExecutorService executor, Consumer<String> respond) {
    if (request.items().isEmpty()) {
      schedulePoll(
          new Poll(++pollCount, System.currentTimeMillis() + request.waitMs(), executor, respond));
    } else {
      executor.schedule(
          () -> respond.accept(answerItems(request.items())),
          node.getResponseDelayMs(request.items().getFirst().proposalIdPrefix()),
          TimeUnit.MILLISECONDS);
    }
  }

  private synchronized String answerItems(List<WebhookRequest.Item> items) {
    long nowMs = System.currentTimeMillis();
    StringBuilder body = startBody(items.size());
    for (WebhookRequest.Item item : items) {
      Integer thresholdPercent = thresholdsByType.get(item.type());
      Choice choice =
          thresholdPercent == null
              ? Choice.BLANK
              : node.getChoice(item.proposalIdPrefix(), thresholdPercent);
      if (thresholdPercent == null || choice == Choice.BLANK) {
        continue;
      }
      if (item.isVarying() && ThreadLocalRandom.current().nextInt(10) == 0) {
        choice = choice == Choice.YES ? Choice.NO : Choice.YES;
      }
      int delayMs = node.getAnswerDelayMs(item.proposalIdPrefix(), thresholdPercent);
      if (delayMs == 0) {
        appendAnswer(body, item, choice, nowMs);
      } else if (lateAnswerCount < MAX_LATE_ANSWER_COUNT) {
        long dueMs = nowMs + delayMs;
        lateAnswers
            .computeIfAbsent(dueMs / POLL_TICK_MS, _ -> new ArrayList<>())
            .add(new Answer(item, choice, dueMs));
        lateAnswerCount++;
        appendVote(body, item, "later");
      }
    }
    return body.append("}}").toString();
  }

  private void schedulePoll(Poll poll) {
    poll.executor.schedule(
        () -> answerPoll(poll).ifPresentOrElse(poll.respond, () -> schedulePoll(poll)),
        POLL_TICK_MS,
        TimeUnit.MILLISECONDS);
  }

  /** Returns empty while the poll is held. */
  private synchronized Optional<String> answerPoll(Poll poll) {
    long nowMs = System.currentTimeMillis();
    boolean isCurrent = poll.number == pollCount;
    List<Answer> answers = isCurrent ? takeDueAnswers(nowMs) : List.of();
    if (isCurrent && answers.isEmpty() && nowMs < poll.endMs) {
      return Optional.empty();
    }
    StringBuilder body = startBody(answers.size());
    answers.forEach(answer -> appendAnswer(body, answer.item, answer.choice, nowMs));
    return Optional.of(body.append("}}").toString());
  }

  private List<Answer> takeDueAnswers(long nowMs) {
    List<Answer> due = new ArrayList<>();
    lateAnswers
        .headMap(nowMs / POLL_TICK_MS, true)
        .values()
        .removeIf(
            answers -> {
              answers.removeIf(
                  answer ->
                      answer.dueMs <= nowMs && due.size() < MAX_VOTES_PER_POLL && due.add(answer));
              return answers.isEmpty();
            });
    lateAnswerCount -= due.size();
    return due;
  }

  private static StringBuilder startBody(int voteCount) {
    return new StringBuilder(MAX_VOTE_LENGTH * (voteCount + 1)).append("{\"votes\":{");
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
