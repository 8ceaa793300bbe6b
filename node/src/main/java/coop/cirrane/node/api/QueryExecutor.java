package coop.cirrane.node.api;

import com.google.common.util.concurrent.Uninterruptibles;
import coop.cirrane.consensus.collect.FairQueue;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.node.objectstore.ArchiveWaits;
import java.net.InetAddress;
import java.util.LinkedHashSet;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the work that loads ledger history, on two threads of the lowest priority. That bounds the
 * heap and the CPU that readers take, since a waiting query holds nothing. Addresses take turns,
 * and a query leaves the queue when its client disconnects.
 */
final class QueryExecutor implements AutoCloseable {
  static final int THREAD_COUNT = 2;

  private static final long MAX_QUEUE_DELAY_NS = 2_000_000_000L;

  private record Query(
      Runnable task, CountDownLatch done, CountDownLatch taken, long arrivalTimeNs) {}

  private final FairQueue<InetAddress, Query> queue = new FairQueue<>(LinkedHashSet::new);

  @SuppressWarnings("ThreadPriorityCheck") // The launcher maps priorities to nice values.
  private final ExecutorService threads =
      Executors.newFixedThreadPool(
          THREAD_COUNT,
          ArchiveWaits.allowWaits(
              Thread.ofPlatform()
                  .name("api-query-", 0)
                  .priority(Thread.MIN_PRIORITY + 1)
                  .daemon()
                  .factory()));

  private int busyThreadCount;
  private boolean isClosed;

  /** Refuses the query while an earlier one of the request's address has waited too long. */
  <T> T runOrRefuse(ApiRequest request, Supplier<T> query) throws InterruptedException {
    if (isDelayed(request.clientAddress())) {
      throw new ApiException(
          ErrorCode.OVERLOADED,
          "too many queries from " + request.clientAddress().getHostAddress() + " are waiting");
    }
    return run(request, query);
  }

  private synchronized boolean isDelayed(InetAddress clientAddress) {
    return queue
        .findOldest(clientAddress)
        .filter(oldest -> System.nanoTime() - oldest.arrivalTimeNs() > MAX_QUEUE_DELAY_NS)
        .isPresent();
  }

  /** Blocks until {@code query} has run. It must not wait for anything but the disk. */
  <T> T run(ApiRequest request, Supplier<T> query) throws InterruptedException {
    FutureTask<T> task = new FutureTask<>(query::get);
    Query queued = new Query(task, new CountDownLatch(1), new CountDownLatch(1), System.nanoTime());
    try {
      request
          .cancellation()
          .await(
              () -> {
                addQuery(request.clientAddress(), queued);
                queued.done().await();
                return true;
              });
      return task.get();
    } catch (InterruptedException e) {
      removeQuery(request.clientAddress(), queued);
      throw e;
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new CompletionException(e);
    } finally {
      queued.taken().countDown();
    }
  }

  private synchronized void addQuery(InetAddress clientAddress, Query query) {
    queue.add(clientAddress, query);
    if (busyThreadCount < THREAD_COUNT) {
      busyThreadCount++;
      threads.execute(this::runQueries);
    }
  }

  private synchronized void removeQuery(InetAddress clientAddress, Query query) {
    queue.remove(clientAddress, query);
  }

  private void runQueries() {
    for (Query query = pollQuery(); query != null; query = pollQuery()) {
      query.task().run();
      query.done().countDown();
      // No limit counts the result until its request runs again, which takes long under overload.
      Uninterruptibles.awaitUninterruptibly(query.taken());
    }
  }

  private synchronized @Nullable Query pollQuery() {
    if (isClosed || queue.isEmpty()) {
      busyThreadCount--;
      return null;
    }
    return queue.removeTurn(1).getFirst();
  }

  /** Waits for the running queries. An interrupt would close the files that they read. */
  @Override
  public void close() {
    synchronized (this) {
      isClosed = true;
    }
    threads.close();
  }
}
