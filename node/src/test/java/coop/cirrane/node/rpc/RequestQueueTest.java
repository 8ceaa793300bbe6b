package coop.cirrane.node.rpc;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class RequestQueueTest {
  @Test
  void servesPeersInTurnsAndDropsTheOldestRequestAboveTheLimit() throws InterruptedException {
    List<String> served = new CopyOnWriteArrayList<>();
    CountDownLatch start = new CountDownLatch(1);
    CountDownLatch end = new CountDownLatch(1);
    try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
      thread.execute(() -> Uninterruptibles.awaitUninterruptibly(start));
      RequestQueue queue = new RequestQueue(thread, 3);
      for (String request : List.of("a1", "a2", "a3", "b1", "b2")) {
        queue.submitRequest(request.substring(0, 1), () -> served.add(request));
      }
      queue.submitRequest("a", end::countDown);
      start.countDown();
      end.await();
    }
    assertEquals(List.of("a2", "b1", "a3", "b2"), served);
  }
}
