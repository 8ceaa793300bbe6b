package coop.cirrane.node.api;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.node.TestSupport;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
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
  void startsNoQueryWhileEarlierResultsAwaitTheirRequests() throws Exception {
    ApiRequest request = createRequest();
    Set<Thread> queryThreads = ConcurrentHashMap.newKeySet();
    Semaphore endPermits = new Semaphore(0);
    AtomicInteger endedCount = new AtomicInteger();
    List<Thread> readers = new ArrayList<>();
    try (QueryExecutor queries = new QueryExecutor()) {
      for (int count = 0; count < 10; count++) {
        Thread reader =
            Thread.ofPlatform()
                .start(
                    new FutureTask<>(
                        () ->
                            queries.run(
                                request,
                                () -> {
                                  queryThreads.add(Thread.currentThread());
                                  endPermits.acquireUninterruptibly();
                                  return endedCount.incrementAndGet();
                                })));
        readers.add(reader);
        TestSupport.waitUntil("the reader waits", () -> reader.getState() == Thread.State.WAITING);
      }
      // A reader needs this monitor to take its result, so none is scheduled meanwhile.
      synchronized (request.cancellation()) {
        endPermits.release(readers.size());
        TestSupport.waitUntil(
            "the query threads are idle",
            () ->
                endedCount.get() >= QueryExecutor.THREAD_COUNT
                    && queryThreads.stream()
                        .allMatch(thread -> thread.getState() == Thread.State.WAITING));
        assertEquals(QueryExecutor.THREAD_COUNT, endedCount.get());
      }
      for (Thread reader : readers) {
        reader.join();
      }
      assertEquals(readers.size(), endedCount.get());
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
