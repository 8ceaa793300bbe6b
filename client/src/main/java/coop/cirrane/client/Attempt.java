package coop.cirrane.client;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Throwables;
import coop.cirrane.core.api.ApiError;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.api.JsonTokens;
import coop.cirrane.core.receipt.VerificationException;
import io.netty.channel.EventLoop;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One request to one node, with the verification of its answer. Confined to one event loop. */
final class Attempt<T> {
  /** An attempt fails after this time without a byte. A failing read barrier takes less. */
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);

  private final ClientContext context;
  private final HttpTransport transport;
  private final EventLoop eventLoop;
  private final URI node;
  private final Runnable onRead;
  private final long knownEpochAtStart;
  private final CompletableFuture<HttpTransport.Response> response;
  private final CompletableFuture<T> value;
  private CompletableFuture<?> lastRequest;
  private boolean isCancelled;

  /** Sends the request. {@code onRead} runs whenever bytes arrive. */
  Attempt(
      ClientContext context,
      HttpTransport transport,
      EventLoop eventLoop,
      URI node,
      Query<T> query,
      Duration serverWait,
      Runnable onRead) {
    this.context = context;
    this.transport = transport;
    this.eventLoop = eventLoop;
    this.node = node;
    this.onRead = onRead;
    knownEpochAtStart = context.getKnownEpoch();
    Query.PageCheck<T> pageCheck = query.createPageCheck().get();
    response =
        transport.send(
            node, query.createRequest().apply(serverWait), serverWait.plus(READ_TIMEOUT), onRead);
    lastRequest = response;
    value =
        response.thenComposeAsync(
            received -> verifyBody(getSuccessBody(received), query, pageCheck),
            context.getVerifierThreads());
  }

  /** Runs {@code action} on the event loop, with the verified value or else the failure. */
  void whenFinished(BiConsumer<T, Throwable> action) {
    var _ = value.whenCompleteAsync(action, eventLoop);
  }

  boolean hasResponse() {
    return response.state() == Future.State.SUCCESS;
  }

  /**
   * Returns whether the client has verified a later epoch since the request. A head can exceed its
   * maximum age during that verification, which a retry does not repeat.
   */
  boolean hasKnownEpochAdvanced() {
    return context.getKnownEpoch() > knownEpochAtStart;
  }

  void cancel() {
    isCancelled = true;
    lastRequest.cancel(false);
  }

  /** Returns the error that {@code node} has sent, or else one that describes {@code failure}. */
  static ApiError describeFailure(URI node, Throwable failure) {
    return Throwables.getRootCause(failure) instanceof ApiException answer
        ? answer.getError()
        : new ApiError(
            ErrorCode.UNAVAILABLE, node + ": " + StreamConnection.describeFailure(failure));
  }

  /** The weights of a failed barrier explain more than another node's connection error. */
  static ApiError selectError(@Nullable ApiError earlier, ApiError later) {
    return earlier == null || earlier.reachableWeight() == null || later.reachableWeight() != null
        ? later
        : earlier;
  }

  private CompletableFuture<T> verifyBody(
      byte[] body, Query<T> query, Query.PageCheck<T> pageCheck) {
    return TransitionFetch.verifyAnswer(
            () -> query.verifyBody().apply(body),
            range -> TransitionFetch.fetchRange(context.getVerifier(), this::fetchPage, range))
        .thenCompose(verified -> pageCheck.verifyValue(verified, this::fetchPage));
  }

  /** A refusal of a page is a failure of the node, and no answer to the call. */
  private CompletableFuture<byte[]> fetchPage(String target) {
    return CompletableFuture.supplyAsync(
            () -> {
              checkState(!isCancelled, "the call has ended");
              var request =
                  transport.send(
                      node, HttpTransport.Request.createGet(target), READ_TIMEOUT, onRead);
              lastRequest = request;
              return request;
            },
            eventLoop)
        .thenCompose(Function.identity())
        .thenApplyAsync(
            page -> {
              VerificationException.check(
                  page.status() == 200, "HTTP status %s for %s", page.status(), target);
              return getSuccessBody(page);
            },
            context.getVerifierThreads());
  }

  private static byte[] getSuccessBody(HttpTransport.Response response) {
    JsonTokens.checkCount(response.body(), ApiLimits.MAX_RESPONSE_TOKENS);
    if (response.status() / 100 == 2) {
      return response.body();
    }
    throw new ApiException(response.parseError());
  }
}
