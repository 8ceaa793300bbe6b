package coop.cirrane.client;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import coop.cirrane.core.api.ApiError;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ErrorCode;
import io.netty.channel.EventLoop;
import java.net.ConnectException;
import java.net.NoRouteToHostException;
import java.net.URI;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs idempotent HTTP requests against several nodes until one answer passes its verification, or
 * the nodes agree on a refusal. A node that fails is replaced at once, and one that is slow is
 * joined by the next. The state is confined to one event loop.
 */
final class RequestExecutor {
  private static final long INITIAL_HEDGE_DELAY_NS = 400_000_000L;
  private static final long INITIAL_RETRY_DELAY_NS = 100_000_000L;
  private static final long MAX_DELAY_NS = 2_000_000_000L;

  /** In the answer to a submission, these describe the server and not the submission. */
  private static final ImmutableSet<ErrorCode> SERVER_REFUSAL_CODES =
      Sets.immutableEnumSet(
          ErrorCode.METHOD_NOT_ALLOWED,
          ErrorCode.NOT_FOUND,
          ErrorCode.FORBIDDEN,
          ErrorCode.UNAUTHORIZED);

  private final ClientContext context;
  private final RunningClock clock;
  private final EventLoop eventLoop;
  private final NodeOrder nodeOrder;
  private final HttpTransport transport;
  private final Set<Runnable> closeActions = new HashSet<>();
  private final Map<URI, Long> answerCountsByNode = new HashMap<>();
  private boolean isClosed;

  /**
   * The longest timeout of a call so far. A shorter one can be the remainder that a slow node has
   * left, and must not shorten the wait for the nodes that would refute it.
   */
  private final AtomicLong maxTimeoutNs = new AtomicLong();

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
    return startCall(new Call<>(query, timeout, nodeOffset, deliveries));
  }

  /** Like {@link #execute(Query, Duration)}, and names the answering node. Thread-safe. */
  <T> CompletableFuture<Reported<T>> executeReported(Query<T> query, Duration timeout) {
    Call<T> call = new Call<>(query, timeout, 0, new Deliveries());
    return CirraneClient.unwrapFailure(
        startCall(call)
            .thenApply(answer -> new Reported<>(answer, requireNonNull(call.answeringNode))));
  }

  private <T> CompletableFuture<T> startCall(Call<T> call) {
    var _ = recordTimeout(call.timeout);
    startUnlessClosed(call.result, call::start);
    return call.result;
  }

  /** Sends {@code query} to all nodes at once. Thread-safe. */
  <T> CompletableFuture<Replies<T>> pollNodes(Query<T> query, Duration timeout) {
    return pollNodes(_ -> query, query.refusalRule(), timeout);
  }

  /** Sends each node its own query, all at once. Thread-safe. */
  <T> CompletableFuture<Replies<T>> pollNodes(
      Function<URI, Query<T>> createQuery, RefusalRule refusalRule, Duration timeout) {
    NodePoll<T> poll =
        new NodePoll<>(
            eventLoop,
            clock,
            nodeOrder,
            (node, onRead) ->
                new Attempt<>(
                    context,
                    transport,
                    eventLoop,
                    node,
                    createQuery.apply(node),
                    Duration.ZERO,
                    onRead),
            refusalRule,
            recordTimeout(timeout) / 2,
            timeout);
    startUnlessClosed(poll.getResult(), poll::start);
    return poll.getResult();
  }

  /**
   * Returns the greatest of all nodes' answers, for one that is proved but can be stale.
   * Thread-safe.
   */
  <T> CompletableFuture<T> pollNewest(Query<T> query, Comparator<T> order, Duration timeout) {
    return CirraneClient.unwrapFailure(
        pollNodes(query, timeout).thenApply(replies -> replies.selectNewest(order)));
  }

  private long recordTimeout(Duration timeout) {
    return maxTimeoutNs.accumulateAndGet(TimeUnit.NANOSECONDS.convert(timeout), Math::max);
  }

  private void startUnlessClosed(CompletableFuture<?> result, Runnable start) {
    eventLoop.execute(
        () -> {
          if (isClosed) {
            failAsClosed(result);
          } else {
            Runnable closeAction = () -> failAsClosed(result);
            closeActions.add(closeAction);
            var _ = result.whenCompleteAsync((_, _) -> closeActions.remove(closeAction), eventLoop);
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
          List.copyOf(closeActions).forEach(Runnable::run);
          transport.close();
        });
  }

  /** Returns the nodes in the caller's order. Thread-safe. */
  List<URI> getNodes() {
    return nodeOrder.getNodes();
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
    private final SequencedMap<URI, ApiError> refusalsByNode = new LinkedHashMap<>();
    private final Map<URI, Attempt<T>> attemptsByNode = new HashMap<>();

    /** The nodes whose last attempt gave no valid answer, not even an error. */
    private final Set<URI> unreachableNodes = new HashSet<>();

    /** The nodes that take no submission from this client. */
    private final Set<URI> unsuitableNodes = new HashSet<>();

    /** The nodes that have answered or failed at least once. */
    private final Set<URI> finishedNodes = new HashSet<>();

    private List<URI> nodes = List.of();
    private @Nullable Future<?> nextAttempt;
    private RunningClock.@Nullable Timer stragglerTimer;
    private @Nullable ApiError lastError;
    private @Nullable URI answeringNode;

    /** A confirmed refusal, while it waits for the other attempts. */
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
    }

    void start() {

      nodes = nodeOrder.listNodes();
      RunningClock.Timer timer =
          clock.startTimer(eventLoop, getRemainingNs(timeout), () -> fail(describeTimeout()));
      result.whenCompleteAsync(
          (_, _) -> {
            timer.cancel();
            if (stragglerTimer != null) {
              stragglerTimer.cancel();
            }

            List.copyOf(attemptsByNode.values()).forEach(Attempt::cancel);
          },
          eventLoop);
      startAttempt();
    }

    private ApiError describeTimeout() {
      if (refusal != null) {
        return describeFinalRefusal(refusal);
      }
      if (!refusalsByNode.isEmpty()) {
        return new ApiError(
            ErrorCode.UNAVAILABLE,
            "no two nodes agree: "
                + Replies.describeRefusals(refusalsByNode)
                + (lastError == null ? "" : "; " + lastError.message()));
      }
      return lastError != null
          ? lastError
          : new ApiError(
              ErrorCode.UNAVAILABLE,
              "no answer from " + nodes.getFirst() + " within " + timeout.toMillis() + " ms");
    }

    private ApiError describeFinalRefusal(ApiError confirmed) {
      return isSubmission
          ? Deliveries.requireAgreement(
              confirmed, Maps.transformValues(refusalsByNode, ApiError::code))
          : confirmed;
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
      if (result.isDone() || refusal != null || attemptsByNode.size() == nodes.size()) {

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
          new Attempt<>(context, transport, eventLoop, node, query, serverWait, () -> readCount++);
      attemptsByNode.put(node, attempt);

      scheduleHedge(node);
      attempt.whenFinished(
          (value, failure) -> {
            attemptsByNode.remove(node);

            finishedNodes.add(node);
            unreachableNodes.remove(node);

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
      refusalsByNode.keySet().stream()
          .filter(other -> !other.equals(node))
          .forEach(nodeOrder::recordFailure);
      answeringNode = node;
      result.complete(value);
    }

    private void applyFailure(URI node, Throwable failure) {
      Throwable cause = Throwables.getRootCause(failure);
      ApiError error = Attempt.describeFailure(node, failure);
      deliveries.recordError(node, error);
      if (cause instanceof ConnectException
          || cause instanceof UnknownHostException
          || cause instanceof NoRouteToHostException) {
        deliveries.recordUndelivered(node);
        query.onConnectFailure().accept(error);
      }
      if (!(cause instanceof ApiException)) {
        unreachableNodes.add(node);
      } else {
        query.onNodeError().accept(error);
      }
      if (query.refusalRule() == RefusalRule.SINGLE_ATTEMPT) {
        fail(error);
      } else if (isSubmission && SERVER_REFUSAL_CODES.contains(error.code())) {
        applyServerRefusal(node, error);
      } else if (query.refusalRule().isRefusal(error)) {
        applyRefusal(node, error);
      } else {
        applyError(node, RefusalRule.toFailure(node, error));
      }
    }

    /** Such a server, as a mirror, has not judged the submission, and so confirms no refusal. */
    private void applyServerRefusal(URI node, ApiError error) {
      unreachableNodes.add(node);
      unsuitableNodes.add(node);
      if (unsuitableNodes.containsAll(nodes) && deliveries.isUnsent()) {
        fail(error);
      } else {
        applyError(node, new ApiError(ErrorCode.UNAVAILABLE, node + ": " + error.message()));
      }
    }

    private void applyError(URI node, ApiError error) {
      nodeOrder.recordFailure(node);
      lastError = Attempt.selectError(lastError, error);
      continueCall(attemptCount < nodes.size() && error.code() != ErrorCode.OVERLOADED);
    }

    private void applyRefusal(URI node, ApiError error) {
      refusalsByNode.put(node, error);
      if (refusal == null
          && refusalsByNode.values().stream().filter(other -> other.code() == error.code()).count()
              > 1) {
        confirmRefusal(error.code());
      }
      continueCall(attemptCount % nodes.size() != 0);
    }

    /** Any node's answer refutes the refusals, so the remaining nodes are asked too. */
    private void confirmRefusal(ErrorCode code) {
      refusal = describeRefusal(code);

      listAwaitedNodes().stream()
          .filter(node -> !attemptsByNode.containsKey(node))
          .forEach(this::sendRequest);
      stragglerTimer =
          clock.startTimer(
              eventLoop,
              Math.min(NodePoll.STRAGGLER_TIMEOUT_NS, getRemainingNs(timeout) / 2),
              () -> {
                listAwaitedNodes().forEach(nodeOrder::recordMissedPoll);
                continueCall(false);
              });
    }

    private ApiError describeRefusal(ErrorCode code) {
      SequencedMap<URI, ApiError> agreeing = new LinkedHashMap<>(refusalsByNode);
      agreeing.values().removeIf(error -> error.code() != code);
      return isSubmission ? agreeing.firstEntry().getValue() : Replies.attributeRefusal(agreeing);
    }

    private List<URI> listAwaitedNodes() {
      return nodes.stream()
          .filter(node -> !finishedNodes.contains(node) && !nodeOrder.hasRecentlyMissedPoll(node))
          .toList();
    }

    private void continueCall(boolean isImmediate) {
      if (refusal == null
          && refusalsByNode.size() == 1
          && lacksSecondNode(refusalsByNode.firstEntry().getKey())) {
        refusal = describeRefusal(refusalsByNode.firstEntry().getValue().code());
      }
      if (refusal != null
          && listAwaitedNodes().isEmpty()
          && (attemptsByNode.isEmpty() || !isSubmission || !refusal.code().isConditional())) {
        fail(describeFinalRefusal(refusal));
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

    /**
     * Returns whether no other node can confirm or contradict the refusal of {@code refusingNode}.
     */
    private boolean lacksSecondNode(URI refusingNode) {
      return !(isSubmission && deliveries.hasCopyOutside(refusingNode))
          && nodes.stream()
              .allMatch(node -> node.equals(refusingNode) || unreachableNodes.contains(node));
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
