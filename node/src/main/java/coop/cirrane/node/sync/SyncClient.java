package coop.cirrane.node.sync;

import coop.cirrane.core.codec.Encodable;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;

/** Matches the responses of peers to requests. Thread-safe. */
final class SyncClient {
  private final BiConsumer<String, Encodable> send;
  private final Duration timeout;
  private final AtomicLong nextRequestId = new AtomicLong(new Random().nextLong());
  private final Map<Call, CompletableFuture<Optional<SyncMessage.Response>>> calls =
      new ConcurrentHashMap<>();
  private volatile boolean isClosed;

  private record Call(String peerId, long requestId) {}

  SyncClient(BiConsumer<String, Encodable> send, Duration timeout) {
    this.send = send;
    this.timeout = timeout;
  }

  /** The result is empty after the timeout, or if the response has another type. */
  <T extends SyncMessage.Response> CompletableFuture<Optional<T>> sendRequest(
      String peerId, SyncMessage.Request request, Class<T> responseType) {
    Call call = new Call(peerId, nextRequestId.getAndIncrement());
    CompletableFuture<Optional<SyncMessage.Response>> result = new CompletableFuture<>();
    calls.put(call, result);
    if (isClosed) {
      result.complete(Optional.empty());
    } else {
      send.accept(peerId, new SyncMessage(call.requestId, request));
    }
    return result
        .completeOnTimeout(Optional.empty(), timeout.toMillis(), TimeUnit.MILLISECONDS)
        .whenComplete((_, _) -> calls.remove(call))
        .thenApply(response -> response.filter(responseType::isInstance).map(responseType::cast));
  }

  void onResponse(String peerId, long requestId, SyncMessage.Response response) {
    CompletableFuture<Optional<SyncMessage.Response>> result =
        calls.get(new Call(peerId, requestId));
    if (result != null) {
      result.complete(Optional.of(response));
    }
  }

  /** Ends all present and future requests without a response. */
  void cancelRequests() {
    isClosed = true;
    calls.values().forEach(result -> result.complete(Optional.empty()));
  }
}
