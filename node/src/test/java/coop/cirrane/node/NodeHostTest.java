package coop.cirrane.node;

import static org.junit.jupiter.api.Assertions.assertEquals;

import coop.cirrane.node.runtime.ReplicaThread;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.InstantSource;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class NodeHostTest {
  /** The launcher maps this priority to a nice value of 19. */
  @Test
  void searchesRunAtTheLowestPriority() {
    CompletableFuture<Integer> priority = new CompletableFuture<>();
    try (var thread = new ReplicaThread(priority::completeExceptionally);
        var host =
            new NodeHost(
                InstantSource.system(),
                thread,
                null,
                null,
                null,
                null,
                () -> {},
                new SimpleMeterRegistry(),
                priority::completeExceptionally)) {
      host.offloadSearch(() -> Thread.currentThread().getPriority(), priority::complete);
      assertEquals(Thread.MIN_PRIORITY, priority.join());
    }
  }
}
