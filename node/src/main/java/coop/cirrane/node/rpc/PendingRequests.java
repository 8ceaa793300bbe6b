package coop.cirrane.node.rpc;

import com.google.common.base.Stopwatch;
import coop.cirrane.consensus.host.Tuning;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/**
 * Matches the responses of peers to requests. A peer's timeout is extended by the time that its
 * last response took, even a late one, so a slow link costs one request and a silent peer gains
 * nothing. Thread-safe.
 */
public final class PendingRequests<R> implements AutoCloseable {
  private final Duration timeout;

  /** Starts at a random value, so that a response to an earlier process matches no request. */
  private final AtomicLong nextRequestId = new AtomicLong(new Random().nextLong());

  private final Map<RequestKey, CompletableFuture<Optional<R>>> responses =
      new ConcurrentHashMap<>();
  private final Map<String, Long> extensionsMsByPeer = new ConcurrentHashMap<>();
  private volatile boolean isClosed;

  private record RequestKey(String peerId, long requestId) {}

  public PendingRequests(Duration timeout) {
    this.timeout = timeout;
  }

  /** Calls {@code send} with a new request ID. The result is empty after the timeout. */
  public CompletableFuture<Optional<R>> startRequest(String peerId, LongConsumer send) {
    RequestKey key = new RequestKey(peerId, nextRequestId.getAndIncrement());
    CompletableFuture<Optional<R>> response = new CompletableFuture<>();
    responses.put(key, response);
    long extensionMs = extensionsMsByPeer.getOrDefault(peerId, 0L);
    Stopwatch stopwatch = Stopwatch.createStarted();
    CompletableFuture<Optional<R>> result =
        response
            .completeOnTimeout(
                Optional.empty(),
                timeout.toMillis() + Tuning.MAX_ROUND_TRIP_MS,
                TimeUnit.MILLISECONDS)
            .whenComplete(
                (received, _) -> {
                  responses.remove(key);
                  if (received.isPresent()) {
                    extensionsMsByPeer.put(
                        peerId, Math.min(stopwatch.elapsed().toMillis(), Tuning.MAX_ROUND_TRIP_MS));
                  } else {
                    extensionsMsByPeer.remove(peerId, extensionMs);
                  }
                })
            .copy()
            .completeOnTimeout(
                Optional.empty(), timeout.toMillis() + extensionMs, TimeUnit.MILLISECONDS);
    if (isClosed) {
      response.complete(Optional.empty());
    } else {
      send.accept(key.requestId());
    }
    return result;
  }

  /** Ignores a response that no request to {@code peerId} awaits. */
  public void completeRequest(String peerId, long requestId, R response) {
    CompletableFuture<Optional<R>> result = responses.get(new RequestKey(peerId, requestId));
    if (result != null) {
      result.complete(Optional.of(response));
    }
  }

  /** Ends all present and future requests without a response. */
  @Override
  public void close() {
    isClosed = true;
    responses.values().forEach(response -> response.complete(Optional.empty()));
  }
}
