package coop.cirrane.client;

import com.google.common.base.Throwables;
import coop.cirrane.client.Confirmation.RefusalRule;
import coop.cirrane.core.api.ApiError;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ErrorCode;
import io.netty.channel.EventLoop;
import java.net.ConnectException;
import java.net.NoRouteToHostException;
import java.net.URI;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs idempotent HTTP requests against several nodes until an answer is proved or a second node
 * confirms it. A node that fails is replaced at once, and one that is slow is joined by the next.
 * The state is confined to one event loop.
 */
final class RequestExecutor {
  private static final long INITIAL_HEDGE_DELAY_NS = 400_000_000L;
  private static final long INITIAL_RETRY_DELAY_NS = 100_000_000L;
  private static final long MAX_DELAY_NS = 2_000_000_000L;

  /** How long a value waits for silent nodes. A refusal waits for the timeout of its call. */
  private static final long CONFIRMATION_TIMEOUT_NS = 5_000_000_000L;

  private final ClientContext context;
  private final RunningClock clock;
  private final EventLoop eventLoop;
  private final NodeOrder nodeOrder;
  private final HttpTransport transport;
  private final Set<CompletableFuture<?>> pendingResults = new HashSet<>();
  private final Map<URI, Long> answerCountsByNode = new HashMap<>();
  private boolean isClosed;

  /**
   * The longest timeout of a call so far. A shorter one can be the remainder that a slow node has
   * left.
   */
  private long maxTimeoutNs;

  RequestExecutor(ClientContext context, EventLoop eventLoop, List<URI> nodes) {
    this.context = context;
    clock = context.getClock();
    this.eventLoop = eventLoop;
    nodeOrder = new NodeOrder(nodes);
    transport = new HttpTransport(context, eventLoop);
  }

  /** Thread-safe. */
  <T> CompletableFuture<T> execute(Query<T> query, Duration timeout) {
    return execute(query, timeout, 0, new Deliveries());
  }

  /**
   * Thread-safe.
   *
   * @param nodeOffset how many nodes to skip at first, so that a repeat reaches another node
   * @param deliveries the earlier copies of the same submission
   */
  <T> CompletableFuture<T> execute(
      Query<T> query, Duration timeout, int nodeOffset, Deliveries deliveries) {
    Call<T> call = new Call<>(query, timeout, nodeOffset, deliveries);
    startUnlessClosed(call.result, call::start);
    return call.result;
  }

  /** Sends {@code query} to all nodes, and ignores its {@link Confirmation}. Thread-safe. */
  <T> CompletableFuture<Replies<T>> pollNodes(Query<T> query, Duration timeout) {
    NodePoll<T> poll =
        new NodePoll<>(
            eventLoop,
            clock,
            nodeOrder,
            (node, onRead) ->
                new Attempt<>(context, transport, eventLoop, node, query, Duration.ZERO, onRead),
            timeout);
    startUnlessClosed(poll.getResult(), poll::start);
    return poll.getResult();
  }

  private void startUnlessClosed(CompletableFuture<?> result, Runnable start) {
    eventLoop.execute(
        () -> {
          if (isClosed) {
            failAsClosed(result);
          } else {
            pendingResults.add(result);
            var _ = result.whenCompleteAsync((_, _) -> pendingResults.remove(result), eventLoop);
            start.run();
          }
        });
  }

  private static void failAsClosed(CompletableFuture<?> result) {
    result.completeExceptionally(new ApiException(ErrorCode.UNAVAILABLE, "the client is closed"));
  }

  /** Thread-safe. */
  void close() {
    eventLoop.execute(
        () -> {
          isClosed = true;
          List.copyOf(pendingResults).forEach(RequestExecutor::failAsClosed);
          transport.close();
        });
  }

  /** Thread-safe. */
  boolean hasSeveralNodes() {
    return nodeOrder.getNodes().size() > 1;
  }

  /** Requires the event loop. */
  boolean isClosed() {
    return isClosed;
  }

  private final class Call<T> {
    private final CompletableFuture<T> result = new CompletableFuture<>();
    private final Query<T> query;
    private final boolean isSubmission;
    private final Duration timeout;
    private final Deliveries deliveries;
    private final Reports<T> reports;
    private final Map<URI, Attempt<T>> attemptsByNode = new HashMap<>();
    private final Map<URI, Long> requestTimesNs = new HashMap<>();

    /** The nodes whose last attempt gave no valid answer, not even an error. */
    private final Set<URI> unreachableNodes = new HashSet<>();

    /** The nodes that have called the request malformed. */
    private final Set<URI> refusingNodes = new HashSet<>();

    /** The nodes whose answer has begun to arrive, and is not verified yet. */
    private final Set<URI> answeringNodes = new HashSet<>();

    /** The nodes that have answered or failed at least once. */
    private final Set<URI> finishedNodes = new HashSet<>();

    /** The result of two nodes, while a further node may still give a newer one. */
    private Reports.@Nullable Report<T> provisionalResult;

    private List<URI> nodes = List.of();
    private @Nullable Future<?> nextAttempt;
    private RunningClock.@Nullable Timer confirmationTimer;
    private @Nullable ApiError lastError;

    /** A confirmed conditional refusal of a submission, which waits for the other attempts. */
    private @Nullable ApiError refusal;

    private int nextNodeIndex;
    private int attemptCount;
    private long readCount;
    private final long startNs = clock.read();

    Call(Query<T> query, Duration timeout, int nodeOffset, Deliveries deliveries) {
      this.query = query;
      this.timeout = timeout;
      this.deliveries = deliveries;
      nextNodeIndex = nodeOffset;
      isSubmission = query.createRequest().apply(Duration.ZERO).isSubmission();
      reports = new Reports<>(query.confirmation());
    }

    void start() {

      maxTimeoutNs = Math.max(maxTimeoutNs, TimeUnit.NANOSECONDS.convert(timeout));
      nodes = nodeOrder.listNodes();
      RunningClock.Timer timer =
          clock.startTimer(eventLoop, getRemainingNs(timeout), () -> fail(describeTimeout()));
      result.whenCompleteAsync(
          (_, _) -> {
            timer.cancel();
            if (confirmationTimer != null) {
              confirmationTimer.cancel();
            }

            List.copyOf(attemptsByNode.values()).forEach(Attempt::cancel);
          },
          eventLoop);
      startAttempt();
    }

    private ApiError describeTimeout() {
      if (refusal != null) {
        return refusal;
      }
      if (!reports.getNodes().isEmpty()) {
        return new ApiError(
            ErrorCode.UNAVAILABLE,
            reports.describeReports() + (lastError == null ? "" : "; " + lastError.message()));
      }
      return lastError != null
          ? lastError
          : new ApiError(
              ErrorCode.UNAVAILABLE,
              "no answer from " + nodes.getFirst() + " within " + timeout.toMillis() + " ms");
    }

    private void fail(ApiError error) {
      result.completeExceptionally(
          new ApiException(isSubmission ? deliveries.qualifyRefusal(error) : error));
    }

    private long getRemainingNs(Duration duration) {
      return Math.max(0, TimeUnit.NANOSECONDS.convert(duration) - (clock.read() - startNs));
    }

    private URI selectNode() {
      while (true) {
        URI node = nodes.get(Math.floorMod(nextNodeIndex++, nodes.size()));
        if (!attemptsByNode.containsKey(node)) {
          return node;
        }
      }
    }

    private void startAttempt() {
      if (result.isDone()
          || refusal != null
          || provisionalResult != null
          || attemptsByNode.size() == nodes.size()) {
        return;
      }
      sendRequest(selectNode());
    }

    private void sendRequest(URI node) {
      attemptCount++;
      deliveries.recordSent(node);
      Duration serverWait = Duration.ofNanos(getRemainingNs(query.serverWait()));
      List<URI> earlierNodes = List.copyOf(attemptsByNode.keySet());
      Attempt<T> attempt =
          new Attempt<>(
              context,
              transport,
              eventLoop,
              node,
              query,
              serverWait,
              () -> {
                readCount++;
                answeringNodes.add(node);
              });
      attemptsByNode.put(node, attempt);
      requestTimesNs.put(node, clock.read());
      scheduleHedge(node);
      attempt.whenFinished(
          (value, failure) -> {
            attemptsByNode.remove(node);
            requestTimesNs.remove(node);
            finishedNodes.add(node);
            unreachableNodes.remove(node);
            answeringNodes.remove(node);
            if (attempt.hasResponse()) {
              answerCountsByNode.merge(node, 1L, Long::sum);
            }
            if (result.isDone()) {
              return;
            }
            if (failure == null) {
              earlierNodes.stream()
                  .filter(attemptsByNode::containsKey)
                  .forEach(nodeOrder::recordFailure);
              applyValue(node, value);
            } else {
              applyFailure(node, failure);
            }
          });
    }

    private void applyValue(URI node, T value) {
      if (query.demotesNode().test(value)) {
        nodeOrder.recordFailure(node);
      }
      if (!query.confirmation().isRequired().test(value)) {
        reports.getNodes().stream()
            .filter(other -> !other.equals(node))
            .forEach(nodeOrder::recordFailure);
        result.complete(value);
        return;
      }
      if (confirmationTimer == null) {
        startConfirmationTimer(maxTimeoutNs, measureSilenceNs(node));
      }
      applyReport(new Reports.Value<>(node, value));
    }

    /**
     * Returns for how long every reachable node but {@code answeredNode} has had an open request.
     */
    private long measureSilenceNs(URI answeredNode) {
      long nowNs = clock.read();
      return nodes.stream()
          .filter(node -> !node.equals(answeredNode) && !unreachableNodes.contains(node))
          .mapToLong(node -> nowNs - requestTimesNs.getOrDefault(node, nowNs))
          .min()
          .orElse(0);
    }

    private void startConfirmationTimer(long availableNs, long elapsedNs) {
      if (confirmationTimer != null) {
        confirmationTimer.cancel();
      }
      confirmationTimer =
          clock.startTimer(
              eventLoop,
              Math.min(
                  getRemainingNs(query.serverWait()) + CONFIRMATION_TIMEOUT_NS,
                  availableNs / 4 * 3 - elapsedNs),
              this::acceptUnconfirmedValue);
    }

    private void acceptUnconfirmedValue() {
      if (provisionalResult != null) {
        listAwaitedNodes().forEach(nodeOrder::recordMissedPoll);
        continueCall(false);
      } else if (!answeringNodes.isEmpty()) {
        // A current answer has more transitions than a stale one, and so takes longer.
        confirmationTimer =
            clock.startTimer(eventLoop, CONFIRMATION_TIMEOUT_NS, this::acceptUnconfirmedValue);
      } else if (reports.findUndisputed().orElse(null) instanceof Reports.Value<T> report) {
        streamOtherNodes(report).forEach(nodeOrder::recordMissedPoll);
        applyResult(report);
      }
    }

    private Stream<URI> streamOtherNodes(Reports.Report<T> report) {
      return nodes.stream().filter(node -> !node.equals(report.node()));
    }

    private void applyFailure(URI node, Throwable failure) {
      Throwable cause = Throwables.getRootCause(failure);
      ApiError error = Attempt.describeFailure(node, failure);
      deliveries.recordError(node, error);
      if (cause instanceof ConnectException
          || cause instanceof UnknownHostException
          || cause instanceof NoRouteToHostException) {
        deliveries.recordUndelivered(node);
      }
      if (!(cause instanceof ApiException)) {
        unreachableNodes.add(node);
      } else {
        query.onNodeError().accept(error);
      }
      RefusalRule rule = query.confirmation().refusalRule();
      if (rule == RefusalRule.SINGLE_ATTEMPT) {
        fail(error);
      } else if (error.code().isRetryable()) {
        applyError(node, error);
      } else if (rule == RefusalRule.CONFIRM) {
        applyReport(new Reports.Refusal<>(node, error));
      } else if (error.code() == ErrorCode.BAD_REQUEST && isLastToRefuse(node)) {
        fail(error);
      } else {
        applyError(
            node,
            new ApiError(
                ErrorCode.UNAVAILABLE,
                node + " denies what a verified head proves: " + error.message()));
      }
    }

    /** A request that no reachable node accepts is the caller's error, such as another genesis. */
    private boolean isLastToRefuse(URI node) {
      refusingNodes.add(node);
      return nodes.stream()
          .allMatch(other -> refusingNodes.contains(other) || unreachableNodes.contains(other));
    }

    private void applyError(URI node, ApiError error) {
      nodeOrder.recordFailure(node);
      lastError = Attempt.selectError(lastError, error);
      continueCall(attemptCount < nodes.size() && error.code() != ErrorCode.OVERLOADED);
    }

    private void applyReport(Reports.Report<T> report) {
      reports
          .addReport(report)
          .ifPresent(
              query.confirmation().asksAllNodes() ? this::askRemainingNodes : this::applyResult);
      reports.listInferiorNodes().forEach(nodeOrder::recordFailure);
      // Two honest nodes differ if a commit lies between their answers, so a round has no delays.
      continueCall(attemptCount % nodes.size() != 0);
    }

    private void askRemainingNodes(Reports.Report<T> confirmed) {
      if (provisionalResult == null) {
        provisionalResult = confirmed;
        startConfirmationTimer(getRemainingNs(timeout), 0);
        listAwaitedNodes().stream()
            .filter(node -> !attemptsByNode.containsKey(node))
            .forEach(this::sendRequest);
      }
    }

    private List<URI> listAwaitedNodes() {
      return nodes.stream()
          .filter(node -> !finishedNodes.contains(node) && !nodeOrder.hasRecentlyMissedPoll(node))
          .toList();
    }

    private void applyResult(Reports.Report<T> report) {
      switch (report) {
        case Reports.Value<T> value -> result.complete(value.value());
        case Reports.Refusal<T> confirmed -> refusal = confirmed.error();
      }
    }

    private void continueCall(boolean isImmediate) {
      reports.findUndisputed().filter(this::lacksSecondNode).ifPresent(this::applyResult);
      if (provisionalResult != null && listAwaitedNodes().isEmpty()) {
        applyResult(reports.selectNewest(provisionalResult));
      }
      if (refusal != null
          && (attemptsByNode.isEmpty() || !isSubmission || !refusal.code().isConditional())) {
        fail(refusal);
      }
      if (!result.isDone()) {
        scheduleAttempt(
            this::startAttempt,
            isImmediate
                ? 0
                : Backoff.computeDelayNs(
                    INITIAL_RETRY_DELAY_NS, MAX_DELAY_NS, attemptCount / nodes.size()));
      }
    }

    /** Returns whether no other node can confirm or contradict {@code report}. */
    private boolean lacksSecondNode(Reports.Report<T> report) {
      return !(isSubmission && deliveries.hasCopyOutside(report.node()))
          && streamOtherNodes(report)
              .allMatch(
                  node ->
                      unreachableNodes.contains(node)
                          || (report instanceof Reports.Value
                              && nodeOrder.hasRecentlyMissedPoll(node)));
    }

    /**
     * A node that answers other requests meanwhile is busy, and a second copy would add load. A
     * second download would halve the rate of one that makes progress. Both waits are bounded,
     * since the node may hold this request on purpose.
     */
    private void scheduleHedge(URI node) {
      long answerCount = answerCountsByNode.getOrDefault(node, 0L);
      long earlierReadCount = readCount;
      scheduleAttempt(
          () -> {
            boolean isBusy =
                isSubmission
                    && clock.read() - startNs < MAX_DELAY_NS
                    && answerCountsByNode.getOrDefault(node, 0L) > answerCount;
            boolean isDownloading =
                readCount > earlierReadCount && getRemainingNs(timeout.dividedBy(2)) > 0;
            if (!result.isDone() && (isBusy || isDownloading)) {
              scheduleHedge(node);
            } else {
              startAttempt();
            }
          },
          getRemainingNs(query.serverWait())
              + Backoff.computeDelayNs(
                  INITIAL_HEDGE_DELAY_NS, MAX_DELAY_NS, Math.max(0, attemptsByNode.size() - 1)));
    }

    private void scheduleAttempt(Runnable start, long delayNs) {
      if (nextAttempt != null) {
        nextAttempt.cancel(false);
      }
      nextAttempt = eventLoop.schedule(start, delayNs, TimeUnit.NANOSECONDS);
    }
  }
}
