package coop.cirrane.client;

import com.google.common.base.Throwables;
import coop.cirrane.core.api.ApiError;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ErrorCode;
import io.netty.channel.EventLoop;
import java.net.URI;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends one query to all nodes at once, and collects their replies. It ends when it has a reply and
 * no further node is awaited. Confined to one event loop.
 */
final class NodePoll<T> {
  /** How long the other nodes are awaited after the first reply, or after their last bytes. */
  static final long STRAGGLER_TIMEOUT_NS = 5_000_000_000L;

  private static final long INITIAL_RETRY_DELAY_NS = 100_000_000L;
  private static final long MAX_RETRY_DELAY_NS = 2_000_000_000L;

  private final CompletableFuture<Replies<T>> result = new CompletableFuture<>();
  private final EventLoop eventLoop;
  private final RunningClock clock;
  private final NodeOrder nodeOrder;
  private final BiFunction<URI, Runnable, Attempt<T>> startAttempt;
  private final RefusalRule refusalRule;
  private final Duration timeout;
  private final long startNs;
  private final long maxSilenceNs;
  private final Supplier<Duration> remainingTime;
  private final Map<URI, Attempt<T>> attemptsByNode = new HashMap<>();
  private final Map<URI, T> answersByNode = new HashMap<>();
  private final Map<URI, ApiError> refusalsByNode = new HashMap<>();
  private final Set<URI> awaitedNodes = new HashSet<>();

  /** The nodes whose open attempt has delivered bytes during the current straggler timeout. */
  private final Set<URI> sendingNodes = new HashSet<>();

  private RunningClock.@Nullable Timer stragglerTimer;
  private @Nullable ApiError lastError;

  /**
   * @param startAttempt gets a node and the listener for its bytes
   * @param maxSilenceNs the time from the start at which a silent node is no longer awaited, if
   *     there is a reply. The poll fails if its timeout comes first.
   */
  NodePoll(
      EventLoop eventLoop,
      RunningClock clock,
      NodeOrder nodeOrder,
      BiFunction<URI, Runnable, Attempt<T>> startAttempt,
      RefusalRule refusalRule,
      long maxSilenceNs,
      Duration timeout) {
    startNs = clock.read();
    this.maxSilenceNs = maxSilenceNs;
    this.refusalRule = refusalRule;
    this.eventLoop = eventLoop;
    this.clock = clock;
    this.nodeOrder = nodeOrder;
    this.startAttempt = startAttempt;
    this.timeout = timeout;
    remainingTime = clock.startCountdown(timeout);
  }

  CompletableFuture<Replies<T>> getResult() {
    return result;
  }

  void start() {
    RunningClock.Timer timer = clock.startTimer(eventLoop, getRemainingNs(), this::failPoll);
    var _ =
        result.whenCompleteAsync(
            (_, _) -> {
              timer.cancel();
              if (stragglerTimer != null) {
                stragglerTimer.cancel();
              }
              List.copyOf(attemptsByNode.values()).forEach(Attempt::cancel);
            },
            eventLoop);
    nodeOrder.getNodes().stream()
        .filter(node -> !nodeOrder.hasRecentlyMissedPoll(node))
        .forEach(awaitedNodes::add);
    nodeOrder.getNodes().forEach(node -> askNode(node, 0));
  }

  private long getRemainingNs() {
    return TimeUnit.NANOSECONDS.convert(remainingTime.get());
  }

  private void askNode(URI node, int retryCount) {
    if (result.isDone()) {
      return;
    }
    Attempt<T> attempt = startAttempt.apply(node, () -> sendingNodes.add(node));
    attemptsByNode.put(node, attempt);
    attempt.whenFinished(
        (answer, failure) -> {
          attemptsByNode.remove(node);
          sendingNodes.remove(node);
          if (result.isDone()) {
            return;
          }
          if (failure == null) {
            answersByNode.put(node, answer);
            awaitedNodes.remove(node);
            nodeOrder.recordAnsweredPoll(node);
          } else {
            applyFailure(node, attempt, failure, retryCount);
          }
          continuePoll();
        });
  }

  private void applyFailure(URI node, Attempt<T> attempt, Throwable failure, int retryCount) {
    ApiError error = Attempt.describeFailure(node, failure);
    if (refusalRule.isRefusal(error)) {
      refusalsByNode.put(node, error);
      awaitedNodes.remove(node);
      return;
    }
    // A node that is busy or behind may answer soon. One without a valid response is not awaited,
    // unless its head may have expired during the verification of its transitions.
    if (!(Throwables.getRootCause(failure) instanceof ApiException
        ? error.code().isRetryable()
        : attempt.hasResponse() && attempt.hasKnownEpochAdvanced())) {
      awaitedNodes.remove(node);
    }
    nodeOrder.recordFailure(node);
    lastError = Attempt.selectError(lastError, RefusalRule.toFailure(node, error));
    var _ =
        eventLoop.schedule(
            () -> askNode(node, retryCount + 1),
            Backoff.computeDelayNs(INITIAL_RETRY_DELAY_NS, MAX_RETRY_DELAY_NS, retryCount),
            TimeUnit.NANOSECONDS);
  }

  private void continuePoll() {
    if (answersByNode.isEmpty() && refusalsByNode.isEmpty()) {
      return;
    }
    if (awaitedNodes.isEmpty()) {
      finishPoll();
    } else if (stragglerTimer == null) {
      awaitStragglers();
    }
  }

  /** Half of the time stays for the caller's next step, whatever a straggler does. */
  private void awaitStragglers() {
    sendingNodes.clear();
    stragglerTimer =
        clock.startTimer(
            eventLoop,
            Math.min(STRAGGLER_TIMEOUT_NS, maxSilenceNs - (clock.read() - startNs)),
            () -> {
              if (remainingTime.get().compareTo(timeout.dividedBy(2)) > 0
                  && !Collections.disjoint(awaitedNodes, sendingNodes)) {
                awaitStragglers();
              } else {
                awaitedNodes.forEach(nodeOrder::recordMissedPoll);
                finishPoll();
              }
            });
  }

  private void finishPoll() {
    result.complete(new Replies<>(sortByNode(answersByNode), sortByNode(refusalsByNode)));
  }

  private void failPoll() {
    URI silentNode =
        nodeOrder.getNodes().stream()
            .filter(awaitedNodes::contains)
            .findFirst()
            .orElse(nodeOrder.getNodes().getFirst());
    result.completeExceptionally(
        new ApiException(
            lastError != null
                ? lastError
                : new ApiError(
                    ErrorCode.UNAVAILABLE,
                    "no answer from " + silentNode + " within " + timeout.toMillis() + " ms")));
  }

  private <V> SequencedMap<URI, V> sortByNode(Map<URI, V> valuesByNode) {
    SequencedMap<URI, V> sorted = new LinkedHashMap<>();
    nodeOrder.getNodes().forEach(node -> sorted.compute(node, (_, _) -> valuesByNode.get(node)));
    return sorted;
  }
}
