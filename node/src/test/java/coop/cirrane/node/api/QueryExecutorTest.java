package coop.cirrane.node.api;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.handler.codec.http.EmptyHttpHeaders;
import java.net.InetAddress;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class QueryExecutorTest {
  private static ApiRequest createRequest() {
    return new ApiRequest(
        InetAddress.getLoopbackAddress(),
        EmptyHttpHeaders.INSTANCE,
        Map.of(),
        Map.of(),
        new byte[0],
        new Cancellation());
  }

  @Test
  void runsNoMoreQueriesAtOnceThanItHasThreads() throws Exception {
    AtomicInteger runningCount = new AtomicInteger();
    try (QueryExecutor queries = new QueryExecutor();
        ExecutorService readers = Executors.newVirtualThreadPerTaskExecutor()) {
      Callable<Integer> reader =
          () ->
              queries.run(
                  createRequest(),
                  () -> {
                    int count = runningCount.incrementAndGet();
                    LockSupport.parkNanos(1_000);
                    runningCount.decrementAndGet();
                    return count;
                  });
      for (Future<Integer> count : readers.invokeAll(Collections.nCopies(2_000, reader))) {
        assertTrue(count.get() <= QueryExecutor.THREAD_COUNT);
      }
    }
  }

  @Test
  void throwsTheFailureOfAQuery() {
    try (QueryExecutor queries = new QueryExecutor()) {
      assertThrows(
          NumberFormatException.class,
          () -> queries.run(createRequest(), () -> Integer.valueOf("x")));
    }
  }
}
