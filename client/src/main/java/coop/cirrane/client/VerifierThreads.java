package coop.cirrane.client;

import java.util.concurrent.Executor;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Runs verifications in the order of their due times, and none waits while a thread is idle. */
final class VerifierThreads {
  private record Task(Runnable work, long dueNs, long sequence)
      implements Runnable, Comparable<Task> {
    @Override
    public void run() {
      work.run();
    }

    @Override
    public int compareTo(Task other) {
      return dueNs == other.dueNs
          ? Long.compare(sequence, other.sequence)
          : Long.signum(dueNs - other.dueNs);
    }
  }

  private final AtomicLong nextSequence = new AtomicLong();
  private final ThreadPoolExecutor threads;

  VerifierThreads(int threadCount) {
    threads =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            0,
            TimeUnit.SECONDS,
            new PriorityBlockingQueue<>(),
            Thread.ofPlatform().name("cirrane-verifier-", 0).daemon().factory());
  }

  /** Returns an executor whose tasks are due {@code deferralNs} after their submission. */
  Executor withDeferral(long deferralNs) {
    return work ->
        threads.execute(
            new Task(work, System.nanoTime() + deferralNs, nextSequence.getAndIncrement()));
  }

  void shutdown() {
    threads.shutdown();
  }
}
