package coop.cirrane.node.runtime;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReplicaThreadTest {
  @Test
  void completionsRunOnceInOrderAndBeforeTheNextFrame() {
    List<String> events = new ArrayList<>();
    CompletableFuture<Void> done = new CompletableFuture<>();
    try (ReplicaThread thread = new ReplicaThread(done::completeExceptionally)) {
      thread.execute(
          () -> {
            thread.execute(() -> events.add("queued task"));
            thread.executeCompletion(() -> thread.defer(() -> events.add("first completion")));
            thread.executeCompletion(() -> events.add("second completion"));
            thread.defer(() -> events.add("deferred action"));
            thread.runCompletions();
            events.add("frame");
            thread.executeCompletion(() -> events.add("third completion"));
            thread.execute(() -> done.complete(null));
          });
      done.join();
    }
    assertEquals(
        List.of(
            "deferred action",
            "first completion",
            "second completion",
            "frame",
            "queued task",
            "third completion"),
        events);
  }
}
