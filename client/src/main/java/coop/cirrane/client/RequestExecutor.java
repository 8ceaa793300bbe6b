package coop.cirrane.client;

import com.google.common.base.Throwables;
import coop.cirrane.core.api.ApiError;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.api.JsonTokens;
import coop.cirrane.core.json.Json;
import io.netty.channel.EventLoop;
import java.net.ConnectException;
import java.net.URI;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs idempotent HTTP requests against several nodes until an answer verifies. A node that fails
 * is replaced at once, and one that is slow is joined by the next. The state is confined to one
 * event loop.
 */
final class RequestExecutor {
  private static final long INITIAL_HEDGE_DELAY_NS = 400_000_000L;
  private static final long INITIAL_RETRY_DELAY_NS = 100_000_000L;
  private static final long MAX_DELAY_NS = 2_000_000_000L;

  /** Longer than a failing read barrier takes. */
  private static final long ATTEMPT_TIMEOUT_NS = 10_000_000_000L;

  private final ClientContext context;
  private final EventLoop eventLoop;
  private final List<URI> nodes;
  private final HttpTransport transport;
  private final Set<Call<?>> calls = new HashSet<>();
  private final long[] answerCountsByNode;
  private int preferredNodeIndex;
  private boolean isClosed;

  RequestExecutor(ClientContext context, EventLoop eventLoop, List<URI> nodes) {
    this.context = context;
    this.eventLoop = eventLoop;
    this.nodes = nodes;
    answerCountsByNode = new long[nodes.size()];
    transport = new HttpTransport(context, eventLoop);
  }

  /**
   * Thread-safe.
   *
   * @param serverWait how long the request asks the node to hold its answer
   * @param verifyBody runs on a verifier thread; any exception counts against the node
   */
  <T> CompletableFuture<T> execute(
      HttpTransport.Request request,
      Duration serverWait,
      Duration timeout,
      Function<byte[], T> verifyBody) {
    Call<T> call = new Call<>(request, serverWait.toNanos(), verifyBody);
    eventLoop.execute(() -> call.start(timeout));
    return call.result;
  }

  /** Thread-safe. */
  void close() {
    eventLoop.execute(
        () -> {
          isClosed = true;
          List.copyOf(calls).forEach(Call::failAsClosed);
          transport.close();
        });
  }

  private final class Call<T> {
    private final CompletableFuture<T> result = new CompletableFuture<>();
    private final HttpTransport.Request request;
    private final long serverWaitNs;
    private final Function<byte[], T> verifyBody;
    private final Map<Integer, CompletableFuture<?>> attemptsByNodeIndex = new HashMap<>();
    private final Deliveries deliveries = new Deliveries();
    private @Nullable Future<?> nextAttempt;
    private @Nullable ApiError lastError;

    /** A permanent refusal, which may still wait for the other attempts. */
    private @Nullable ApiError refusal;

    private int nextNodeIndex;
    private int attemptCount;
    private final long startNs = System.nanoTime();

    Call(HttpTransport.Request request, long serverWaitNs, Function<byte[], T> verifyBody) {
      this.request = request;
      this.serverWaitNs = serverWaitNs;
      this.verifyBody = verifyBody;
    }

    void start(Duration timeout) {
      if (isClosed) {
        failAsClosed();
        return;
      }
      calls.add(this);
      nextNodeIndex = preferredNodeIndex;
      Future<?> timer =
          eventLoop.schedule(
              () -> {
                ApiError silence =
                    new ApiError(
                        ErrorCode.UNAVAILABLE,
                        "no answer from "
                            + nodes.get(preferredNodeIndex)
                            + " within "
                            + timeout.toMillis()
                            + " ms");
                fail(refusal != null ? refusal : Objects.requireNonNullElse(lastError, silence));
              },
              timeout.toNanos(),
              TimeUnit.NANOSECONDS);
      result.whenCompleteAsync(
          (_, _) -> {
            timer.cancel(false);
            calls.remove(this);
            List.copyOf(attemptsByNodeIndex.values()).forEach(attempt -> attempt.cancel(false));
          },
          eventLoop);
      startAttempt();
    }

    void failAsClosed() {
      result.completeExceptionally(new ApiException(ErrorCode.UNAVAILABLE, "the client is closed"));
    }

    private void fail(ApiError error) {
      result.completeExceptionally(
          new ApiException(request.isSubmission() ? deliveries.qualifyRefusal(error) : error));
    }

    private void startAttempt() {
      if (result.isDone() || refusal != null || attemptsByNodeIndex.size() == nodes.size()) {
        return;
      }
      while (attemptsByNodeIndex.containsKey(nextNodeIndex)) {
        nextNodeIndex = (nextNodeIndex + 1) % nodes.size();
      }
      int nodeIndex = nextNodeIndex;
      nextNodeIndex = (nodeIndex + 1) % nodes.size();
      attemptCount++;
      deliveries.recordSent();
      CompletableFuture<HttpTransport.Response> attempt =
          transport.send(nodes.get(nodeIndex), request);
      attemptsByNodeIndex.put(nodeIndex, attempt);
      scheduleHedge(nodeIndex);
      attempt
          .orTimeout(serverWaitNs + ATTEMPT_TIMEOUT_NS, TimeUnit.NANOSECONDS)
          .thenApplyAsync(this::verifyResponse, context.getVerifierThreads())
          .whenCompleteAsync(
              (value, failure) -> {
                attemptsByNodeIndex.remove(nodeIndex);
                if (!attempt.isCompletedExceptionally()) {
                  answerCountsByNode[nodeIndex]++;
                }
                if (failure == null) {
                  preferredNodeIndex = nodeIndex;
                  result.complete(value);
                } else if (!result.isDone()) {
                  applyFailure(nodes.get(nodeIndex), failure);
                }
              },
              eventLoop);
    }

    private T verifyResponse(HttpTransport.Response response) {
      JsonTokens.checkCount(response.body(), ApiLimits.MAX_RESPONSE_TOKENS);
      if (response.status() / 100 == 2) {
        return verifyBody.apply(response.body());
      }
      ApiError error;
      try {
        error = Json.parse(response.body(), ApiError.class);
      } catch (IllegalArgumentException e) {
        error =
            new ApiError(
                ErrorCode.UNAVAILABLE,
                "HTTP status " + response.status() + " without a Cirrane error body");
      }
      throw new ApiException(error);
    }

    private void applyFailure(URI node, Throwable failure) {
      Throwable cause = Throwables.getRootCause(failure);
      ApiError error =
          cause instanceof ApiException answer
              ? answer.getError()
              : new ApiError(
                  ErrorCode.UNAVAILABLE, node + ": " + StreamConnection.describeFailure(failure));
      deliveries.recordError(error);
      if (cause instanceof ConnectException || cause instanceof UnknownHostException) {
        deliveries.recordUndelivered();
      }
      if (!error.code().isRetryable()) {
        refusal = error;
      }
      if (refusal != null) {
        if (attemptsByNodeIndex.isEmpty()
            || !request.isSubmission()
            || !refusal.code().isConditional()) {
          fail(refusal);
        }
        return;
      }
      // The weights of a failed barrier explain more than another node's connection error.
      if (lastError == null
          || lastError.reachableWeight() == null
          || error.reachableWeight() != null) {
        lastError = error;
      }
      boolean hasUntriedNode = attemptCount < nodes.size() && error.code() != ErrorCode.OVERLOADED;
      scheduleAttempt(
          this::startAttempt,
          hasUntriedNode
              ? 0
              : Backoff.computeDelayNs(
                  INITIAL_RETRY_DELAY_NS, MAX_DELAY_NS, attemptCount / nodes.size()));
    }

    /**
     * A node that answers other requests meanwhile is busy, and a second copy would add load. The
     * wait is bounded, since it may hold this one on purpose.
     */
    private void scheduleHedge(int nodeIndex) {
      long answerCount = answerCountsByNode[nodeIndex];
      scheduleAttempt(
          () -> {
            if (request.isSubmission()
                && !result.isDone()
                && System.nanoTime() - startNs < MAX_DELAY_NS
                && answerCountsByNode[nodeIndex] > answerCount) {
              scheduleHedge(nodeIndex);
            } else {
              startAttempt();
            }
          },
          serverWaitNs
              + Backoff.computeDelayNs(
                  INITIAL_HEDGE_DELAY_NS,
                  MAX_DELAY_NS,
                  Math.max(0, attemptsByNodeIndex.size() - 1)));
    }

    private void scheduleAttempt(Runnable start, long delayNs) {
      if (nextAttempt != null) {
        nextAttempt.cancel(false);
      }
      nextAttempt = eventLoop.schedule(start, delayNs, TimeUnit.NANOSECONDS);
    }
  }
}
