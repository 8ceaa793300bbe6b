package coop.cirrane.node.policy;

import static com.google.common.base.Preconditions.checkState;

import coop.cirrane.node.runtime.BackgroundBudget;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.InstantSource;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The thread that owns the deferred ballots, with its clock. Tests replace both. */
interface PolicyThread extends Executor {
  /**
   * Runs {@code task} on this thread after {@code delayMs}. Thread-safe, as is {@link #execute}.
   */
  void schedule(Runnable task, long delayMs);

  /** Runs a step of a background job, and returns the milliseconds that the next one must wait. */
  long runBackgroundStep(Runnable step);

  /** Returns monotonic milliseconds. */
  long getElapsedMs();

  /** Returns milliseconds since the Unix epoch, to compare with deadlines. */
  long getWallTimeMs();

  /** Waits for the running task, and drops the others. */
  void close();

  /** Returns the event loop for the webhook's connections. */
  EventLoop getEventLoop();

  /**
   * Starts a thread that reports an exception of a task to {@code onFailure}. It is the event loop
   * too, so that a request and its response pass through no other thread.
   */
  static PolicyThread start(
      InstantSource clock, BackgroundBudget budget, Consumer<Throwable> onFailure) {
    EventLoop loop = createEventLoop();
    return new PolicyThread() {
      private volatile boolean isClosed;

      // Scheduled tasks take turns with the connections, also if each one schedules the next.
      @Override
      public void execute(Runnable task) {
        schedule(task, 0);
      }

      @Override
      public void schedule(Runnable task, long delayMs) {
        try {
          var _ = loop.schedule(() -> runTask(task), delayMs, TimeUnit.MILLISECONDS);
        } catch (RejectedExecutionException e) {
          checkState(isClosed, "the policy thread refuses a task: %s", e);
        }
      }

      @Override
      public long runBackgroundStep(Runnable step) {
        return budget.runStep(step).toMillis();
      }

      private void runTask(Runnable task) {
        try {
          if (!isClosed) {
            task.run();
          }
        } catch (RuntimeException | Error e) {
          onFailure.accept(e);
        }
      }

      @Override
      public EventLoop getEventLoop() {
        return loop;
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
        isClosed = true;
        loop.parent().shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
      }
    };
  }

  static EventLoop createEventLoop() {
    return new MultiThreadIoEventLoopGroup(
            1, new DefaultThreadFactory("policy", true), NioIoHandler.newFactory())
        .next();
  }
}
