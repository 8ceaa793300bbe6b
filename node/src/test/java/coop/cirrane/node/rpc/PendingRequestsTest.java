package coop.cirrane.node.rpc;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class PendingRequestsTest {
  private final PendingRequests<String> requests = new PendingRequests<>(Duration.ofSeconds(1));

  /** Uses the thread that runs the timeouts, so the order of events does not depend on the load. */
  private static Executor createTimer(long delayMs) {
    return CompletableFuture.delayedExecutor(delayMs, TimeUnit.MILLISECONDS, Runnable::run);
  }

  private Optional<String> requestWithDelay(String peerId, long delayMs) {
    AtomicLong requestId = new AtomicLong();
    var result =
        CompletableFuture.supplyAsync(
            () -> requests.startRequest(peerId, requestId::set), createTimer(100));
    result
        .thenRunAsync(
            () -> requests.completeRequest(peerId, requestId.get(), "response"),
            createTimer(delayMs))
        .join();
    return result.join().join();
  }

  @Test
  void aLateResponseExtendsOnlyItsPeersTimeout() {
    assertEquals(Optional.empty(), requestWithDelay("slow", 5_000));
    assertEquals(Optional.of("response"), requestWithDelay("slow", 1_500));
    assertEquals(Optional.empty(), requestWithDelay("other", 1_500));
  }
}
