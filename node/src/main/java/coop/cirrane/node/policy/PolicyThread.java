package coop.cirrane.node.policy;

import java.time.InstantSource;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The thread that owns the deferred ballots, with its clock. Tests replace both. */
interface PolicyThread extends Executor {
  /**
   * Runs {@code task} on this thread after {@code delayMs}. Thread-safe, as is {@link #execute}.
   */
  void schedule(Runnable task, long delayMs);

  /** Returns monotonic milliseconds. */
  long getElapsedMs();

  /** Returns milliseconds since the Unix epoch, to compare with deadlines. */
  long getWallTimeMs();

  /** Waits for the running task, and drops the others. */
  void close();

  /** Starts a thread that reports an exception of a task to {@code onFailure}. */
  static PolicyThread start(InstantSource clock, Consumer<Throwable> onFailure) {
    var executor =
        new ScheduledThreadPoolExecutor(
            1,
            Thread.ofPlatform().name("policy").daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());
    executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    return new PolicyThread() {
      @Override
      public void execute(Runnable task) {
        schedule(task, 0);
      }

      @Override
      public void schedule(Runnable task, long delayMs) {
        var _ = executor.schedule(() -> runTask(task), delayMs, TimeUnit.MILLISECONDS);
      }

      private void runTask(Runnable task) {
        try {
          if (!executor.isShutdown()) {
            task.run();
          }
        } catch (RuntimeException | Error e) {
          onFailure.accept(e);
        }
      }

      @Override
      public long getElapsedMs() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
      }

      @Override
      public long getWallTimeMs() {
        return clock.millis();
      }

      @Override
      public void close() {
        executor.close();
      }
    };
  }
}
