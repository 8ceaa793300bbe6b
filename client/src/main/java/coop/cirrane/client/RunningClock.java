package coop.cirrane.client;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Measures the time in which this process runs. Timeouts use it, so that a suspended process does
 * not blame a node for its own pause. Thread-safe.
 */
public final class RunningClock extends Ticker {
  private static final long READ_INTERVAL_MS = 100;

  /** A longer gap between two reads is a pause, and counts as this much. */
  private static final long MAX_STEP_NS = 500_000_000L;

  private long lastReadNs = System.nanoTime();
  private long runningTimeNs;

  private RunningClock() {}

  /** The clock runs until {@code eventLoop} shuts down. */
  static RunningClock start(EventLoop eventLoop) {
    RunningClock clock = new RunningClock();
    eventLoop.scheduleWithFixedDelay(clock::read, 0, READ_INTERVAL_MS, TimeUnit.MILLISECONDS);
    return clock;
  }

  @Override
  public synchronized long read() {
    long nowNs = System.nanoTime();
    runningTimeNs += Math.min(nowNs - lastReadNs, MAX_STEP_NS);
    lastReadNs = nowNs;
    return runningTimeNs;
  }

  /** Returns a supplier of the part of {@code timeout} that remains, which is never negative. */
  public Supplier<Duration> startCountdown(Duration timeout) {
    Stopwatch stopwatch = Stopwatch.createStarted(this);
    return () -> {
      Duration remaining = timeout.minus(stopwatch.elapsed());
      return remaining.isNegative() ? Duration.ZERO : remaining;
    };
  }

  /** Runs {@code task} after {@code delayNs} of running time. Requires {@code eventLoop}. */
  Timer startTimer(EventLoop eventLoop, long delayNs, Runnable task) {
    return new Timer(eventLoop, startCountdown(Duration.ofNanos(delayNs)), task);
  }

  /** A scheduled task. It is confined to its event loop. */
  static final class Timer {
    private final EventLoop eventLoop;
    private final Supplier<Duration> remainingTime;
    private final Runnable task;
    private Future<?> nextCheck;

    private Timer(EventLoop eventLoop, Supplier<Duration> remainingTime, Runnable task) {
      this.eventLoop = eventLoop;
      this.remainingTime = remainingTime;
      this.task = task;
      nextCheck = scheduleCheck();
    }

    private Future<?> scheduleCheck() {
      return eventLoop.schedule(
          this::runIfDue, remainingTime.get().toNanos(), TimeUnit.NANOSECONDS);
    }

    private void runIfDue() {
      if (remainingTime.get().isZero()) {
        task.run();
      } else {
        nextCheck = scheduleCheck();
      }
    }

    void cancel() {
      nextCheck.cancel(false);
    }
  }
}
