package coop.cirrane.client;

import coop.cirrane.client.TransitionFetch.EpochRange;
import coop.cirrane.core.block.EpochTransition;
import io.netty.channel.EventLoop;
import java.net.URI;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;

/**
 * Fetches the transitions that one node has left out of its bundles. Bundles of one range share a
 * fetch, and one fetch runs at a time, so that many bundles do not fill the heap. Thread-safe.
 */
final class StreamTransitions {
  private static final Duration PAGE_TIMEOUT = Duration.ofMinutes(5);

  private final ClientContext context;
  private final RequestExecutor requests;
  private final Map<EpochRange, CompletableFuture<List<EpochTransition>>> fetchesByRange =
      new ConcurrentSkipListMap<>(
          Comparator.comparingLong(EpochRange::firstEpoch).thenComparingLong(EpochRange::endEpoch));
  private CompletableFuture<?> lastFetch = CompletableFuture.completedFuture(null);

  StreamTransitions(ClientContext context, EventLoop eventLoop, URI node) {
    this.context = context;
    requests = new RequestExecutor(context, eventLoop, List.of(node));
  }

  synchronized CompletableFuture<List<EpochTransition>> fetchRange(EpochRange range) {
    CompletableFuture<List<EpochTransition>> fetch = fetchesByRange.get(range);
    if (fetch == null) {
      fetch =
          lastFetch.thenComposeAsync(
              _ -> TransitionFetch.fetchRange(context.getVerifier(), this::fetchBody, range),
              context.getVerifierThreads());
      fetchesByRange.put(range, fetch);
      lastFetch = fetch.handle((_, _) -> fetchesByRange.remove(range) != null);
    }
    return fetch;
  }

  boolean isFetching() {
    return !fetchesByRange.isEmpty();
  }

  private CompletableFuture<byte[]> fetchBody(String target) {
    return requests
        .execute(
            new Query<byte[]>(
                    HttpTransport.Request.createGet(target), Duration.ZERO, Function.identity())
                .withRefusalRule(RefusalRule.SINGLE_ATTEMPT),
            PAGE_TIMEOUT)
        .thenApplyAsync(Function.identity(), context.getVerifierThreads());
  }

  void close() {
    requests.close();
  }
}
