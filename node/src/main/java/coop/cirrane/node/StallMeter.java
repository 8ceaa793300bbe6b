package coop.cirrane.node;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Sums the time in which this process could not run: it was stopped, throttled or in a collector
 * pause, or its virtual machine lost the core. A sleeping thread wakes up promptly on a core that
 * is merely busy, so the node's own work does not count.
 */
final class StallMeter implements AutoCloseable {
  private static final long SLEEP_MS = 20;

  private final AtomicLong stalledMs = new AtomicLong();
  private final Thread thread =
      Thread.ofPlatform().name("stall_meter").daemon().unstarted(this::measureStalls);

  StallMeter() {
    thread.start();
  }

  long getStalledMs() {
    return stalledMs.get();
  }

  /** Returns the probable length of the stall during a sleep that took {@code elapsedMs}. */
  static long estimateStallMs(long elapsedMs) {
    return elapsedMs < 2 * SLEEP_MS ? 0 : elapsedMs - SLEEP_MS / 2;
  }

  private void measureStalls() {
    try {
      for (long startNs = System.nanoTime(); ; ) {
        Thread.sleep(SLEEP_MS);
        long nowNs = System.nanoTime();
        stalledMs.addAndGet(estimateStallMs(TimeUnit.NANOSECONDS.toMillis(nowNs - startNs)));
        startNs = nowNs;
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
