package coop.cirrane.node;

import coop.cirrane.node.runtime.StealTime;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Sums the time in which this process could not run: it was stopped, throttled or in a collector
 * pause, or its virtual machine lost the core. A sleeping thread wakes up promptly on a core that
 * is merely busy, so the node's own work does not count. That thread misses the short stalls of a
 * hypervisor, which the kernel's steal time includes.
 */
final class StallMeter implements AutoCloseable {
  private static final long SLEEP_MS = 20;

  private static final int SLEEP_COUNT_PER_PERIOD = 25;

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
      double stealSeconds = StealTime.readSeconds();
      for (long startNs = System.nanoTime(); ; ) {
        long periodStartMs = stalledMs.get();
        for (int count = 0; count < SLEEP_COUNT_PER_PERIOD; count++) {
          Thread.sleep(SLEEP_MS);
          long nowNs = System.nanoTime();
          stalledMs.addAndGet(estimateStallMs(TimeUnit.NANOSECONDS.toMillis(nowNs - startNs)));
          startNs = nowNs;
        }
        double previousSeconds = stealSeconds;
        stealSeconds = StealTime.readSeconds();
        // Both count a long stall. An unknown steal time is NaN, which rounds to 0.
        stalledMs.accumulateAndGet(
            periodStartMs + Math.round(1_000 * (stealSeconds - previousSeconds)), Math::max);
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
