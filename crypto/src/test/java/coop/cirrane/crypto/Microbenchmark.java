package coop.cirrane.crypto;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.function.BooleanSupplier;

/** Measures thread CPU time, which other processes on the machine disturb less than wall time. */
public final class Microbenchmark {
  private static final int WARMUP_ROUND_COUNT = 3;
  private static final int ROUND_COUNT = 5;

  private Microbenchmark() {}

  /** Prints the cost of {@code operation}, which returns whether its result was correct. */
  public static void printCost(String name, int iterationCount, BooleanSupplier operation) {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    double[] costsUs = new double[ROUND_COUNT];
    for (int round = -WARMUP_ROUND_COUNT; round < ROUND_COUNT; round++) {
      long startNs = threads.getCurrentThreadCpuTime();
      for (int iteration = 0; iteration < iterationCount; iteration++) {
        if (!operation.getAsBoolean()) {
          throw new AssertionError(name + " returned a wrong result");
        }
      }
      costsUs[Math.max(round, 0)] =
          (threads.getCurrentThreadCpuTime() - startNs) / 1e3 / iterationCount;
    }
    Arrays.sort(costsUs);
    System.out.printf(
        "%-50s median %9.2f us, range %.2f to %.2f%n",
        name, costsUs[ROUND_COUNT / 2], costsUs[0], costsUs[ROUND_COUNT - 1]);
  }
}
