package coop.cirrane.node.runtime;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * The CPU time that a node's background jobs share: what the rest of the process leaves, and at
 * least a tenth of a core. A job reports each of its steps, and waits as long as it is told.
 * Thread-safe.
 */
public final class BackgroundBudget {
  private static final double MIN_CORES = 0.1;

  /** Beyond this utilization, blocks and votes wait for the core. */
  private static final double TARGET_UTILIZATION = 0.8;

  /** The CPU time that jobs can take without a pause, after they have been idle. */
  private static final long BURST_NS = Duration.ofMillis(100).toNanos();

  private static final long SAMPLE_INTERVAL_NS = Duration.ofMillis(250).toNanos();

  /** The rate is measured again after a pause, so one is no longer than this. */
  private static final Duration MAX_PAUSE = Duration.ofSeconds(3);

  private final LongSupplier clockNs;
  private final LongSupplier processCpuTimeNs;
  private final int coreCount;
  private double allowedCores = MIN_CORES;
  private long balanceNs = BURST_NS;
  private long balanceTimeNs;
  private long sampleTimeNs;

  /** The CPU time of the process at the last sample, plus that of the steps since. */
  private long accountedCpuTimeNs;

  public BackgroundBudget() {
    this(
        System::nanoTime,
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)::getProcessCpuTime,
        Runtime.getRuntime().availableProcessors());
  }

  BackgroundBudget(LongSupplier clockNs, LongSupplier processCpuTimeNs, int coreCount) {
    this.clockNs = clockNs;
    this.processCpuTimeNs = processCpuTimeNs;
    this.coreCount = coreCount;
    sampleTimeNs = clockNs.getAsLong();
    balanceTimeNs = sampleTimeNs;
    accountedCpuTimeNs = processCpuTimeNs.getAsLong();
  }

  /** Runs {@code step} on this platform thread, and returns the pause that must follow it. */
  public Duration runStep(Runnable step) {
    long startNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    step.run();
    return chargeStep(ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNs);
  }

  synchronized Duration chargeStep(long cpuTimeNs) {
    long nowNs = clockNs.getAsLong();
    accountedCpuTimeNs += cpuTimeNs;
    if (nowNs - sampleTimeNs >= SAMPLE_INTERVAL_NS) {
      long totalNs = processCpuTimeNs.getAsLong();
      double foregroundCores = (double) (totalNs - accountedCpuTimeNs) / (nowNs - sampleTimeNs);
      allowedCores = Math.max(MIN_CORES, TARGET_UTILIZATION * coreCount - foregroundCores);
      sampleTimeNs = nowNs;
      accountedCpuTimeNs = totalNs;
    }
    long earnedNs = (long) ((nowNs - balanceTimeNs) * allowedCores);
    balanceNs = Math.min(BURST_NS, balanceNs + earnedNs - cpuTimeNs);
    balanceTimeNs = nowNs;
    return Duration.ofNanos(Math.clamp((long) (-balanceNs / allowedCores), 0, MAX_PAUSE.toNanos()));
  }
}
