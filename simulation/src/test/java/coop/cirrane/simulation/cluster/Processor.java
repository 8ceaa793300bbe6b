package coop.cirrane.simulation.cluster;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The one core of a process. It runs tasks in arrival order, each for the time that it charges. */
public final class Processor {
  /** A worker thread is preempted after this long. */
  private static final long TIME_SLICE_NS = 1_000_000;

  private final EventQueue events;
  private final Deque<Runnable> tasks = new ArrayDeque<>();
  private boolean isBusy;
  private boolean isPaused;
  private boolean isStopped;
  private int speedPercent = 100;
  private long pauseStartUs;
  private long pausedUs;
  private long stopTimeMs = Long.MAX_VALUE;
  private long chargedNs;
  private long totalBusyNs;
  private long signatureCheckCount;
  private long maxTaskCheckCount;

  Processor(EventQueue events) {
    this.events = events;
  }

  /** Returns the time that the running task has reached. */
  long getTimeUs() {
    return events.getTimeUs() + chargedNs / 1_000;
  }

  long getTotalBusyNs() {
    return totalBusyNs;
  }

  boolean isPaused() {
    return isPaused;
  }

  long getPausedUs() {
    return pausedUs;
  }

  void setSpeedPercent(int speedPercent) {
    this.speedPercent = speedPercent;
  }

  void charge(long costNs) {
    chargedNs += costNs * 100 / speedPercent;
  }

  void countSignatureChecks(int count) {
    signatureCheckCount += count;
  }

  long getMaxTaskCheckCount() {
    return maxTaskCheckCount;
  }

  long getSignatureCheckCount() {
    return signatureCheckCount;
  }

  void schedule(long delayUs, Runnable task) {
    events.scheduleAt(getTimeUs() + delayUs, () -> enqueue(task));
  }

  void enqueue(Runnable task) {
    if (!isStopped) {
      tasks.add(task);
      runTasks();
    }
  }

  /** Runs {@code work} on another thread, which shares the core with the queued tasks. */
  <T> void runPreemptibly(Supplier<T> work, Consumer<T> onResult) {
    schedule(
        0,
        () -> {
          T result = work.get();
          long costNs = chargedNs;
          chargedNs = 0;
          consumeTime(costNs, () -> onResult.accept(result));
        });
  }

  private void consumeTime(long costNs, Runnable onDone) {
    chargedNs += Math.min(costNs, TIME_SLICE_NS);
    schedule(
        0, costNs > TIME_SLICE_NS ? () -> consumeTime(costNs - TIME_SLICE_NS, onDone) : onDone);
  }

  void setPaused(boolean isPaused) {
    pausedUs += this.isPaused ? events.getTimeUs() - pauseStartUs : 0;
    pauseStartUs = events.getTimeUs();
    this.isPaused = isPaused;
    runTasks();
  }

  void stop() {
    isStopped = true;
    stopTimeMs = events.getTimeMs();
    tasks.clear();
  }

  long getStopTimeMs() {
    return stopTimeMs;
  }

  private void runTasks() {
    while (!isBusy && !isPaused && !tasks.isEmpty()) {
      isBusy = true;
      long checkCount = getSignatureCheckCount();
      tasks.poll().run();
      maxTaskCheckCount = Math.max(maxTaskCheckCount, getSignatureCheckCount() - checkCount);
      totalBusyNs += chargedNs;
      long endTimeUs = getTimeUs();
      chargedNs = 0;
      if (endTimeUs == events.getTimeUs()) {
        isBusy = false;
      } else {
        events.scheduleAt(
            endTimeUs,
            () -> {
              isBusy = false;
              runTasks();
            });
      }
    }
  }
}
