package coop.cirrane.node.api;

import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ErrorCode;
import java.net.InetAddress;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;

/**
 * Runs the work that loads ledger history, on two threads of the lowest priority. That bounds the
 * heap and the CPU that readers take, since a waiting query holds nothing. Addresses take turns.
 */
final class QueryExecutor implements AutoCloseable {
  static final int THREAD_COUNT = 2;
  private static final long MAX_QUEUE_DELAY_NS = 2_000_000_000L;

  private record Query(Runnable task, long arrivalTimeNs) {}

  private final BlockingFairQueue<InetAddress, Query> queue = new BlockingFairQueue<>(1);

  @SuppressWarnings("ThreadPriorityCheck") // The launcher maps priorities to nice values.
  private final ExecutorService threads =
      Executors.newFixedThreadPool(
          THREAD_COUNT,
          Thread.ofPlatform()
              .name("api-query-", 0)
              .priority(Thread.MIN_PRIORITY)
              .daemon()
              .factory());

  private volatile boolean isClosed;

  /** Refuses the query while an earlier one of {@code clientAddress} has waited too long. */
  <T> T runOrRefuse(InetAddress clientAddress, Supplier<T> query) throws InterruptedException {
    if (queue
        .findOldest(clientAddress)
        .filter(oldest -> System.nanoTime() - oldest.arrivalTimeNs() > MAX_QUEUE_DELAY_NS)
        .isPresent()) {
      throw new ApiException(
          ErrorCode.OVERLOADED,
          "too many queries from " + clientAddress.getHostAddress() + " are waiting");
    }
    return run(clientAddress, query);
  }

  /** Blocks until {@code query} has run. It must not wait for anything but the disk. */
  <T> T run(InetAddress clientAddress, Supplier<T> query) throws InterruptedException {
    FutureTask<T> task = new FutureTask<>(query::get);
    queue.add(clientAddress, new Query(task, System.nanoTime()));
    threads.submit(this::runNextQuery);
    try {
      return task.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new CompletionException(e);
    }
  }

  private boolean runNextQuery() throws InterruptedException {
    Query query = queue.takeTurns(1).getFirst().getFirst();
    if (!isClosed) {
      query.task().run();
    }
    return true;
  }

  /** Waits for the running queries. An interrupt would close the files that they read. */
  @Override
  public void close() {
    isClosed = true;
    threads.close();
  }
}
