package coop.cirrane.simulation.command;

import com.google.common.collect.Iterables;
import coop.cirrane.simulation.cluster.SimulatedCluster;
import coop.cirrane.simulation.scenario.RandomScenario;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;

/** Runs a range of seeds of {@link RandomScenario}, and groups the failures by cause. */
final class Sweep {
  private static final long PROGRESS_INTERVAL = 10_000;
  private static final int PRINTED_SEED_COUNT = 12;

  private final Map<String, NavigableSet<Long>> failedSeedsByCause = new TreeMap<>();

  private long blockCount;
  private long epochCount;
  private long offenseCount;
  private long simulatedTimeMs;

  /** Returns whether all seeds passed. The parameters are boxed for reflective calls. */
  static boolean runSeeds(Long firstSeed, Long seedCount, Integer threadCount) {
    return new Sweep().run(firstSeed, seedCount, threadCount);
  }

  boolean run(long firstSeed, long seedCount, int threadCount) {
    long startTimeNs = System.nanoTime();
    AtomicLong nextOffset = new AtomicLong();
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      for (int thread = 0; thread < threadCount; thread++) {
        executor.execute(
            () -> {
              for (long offset; (offset = nextOffset.getAndIncrement()) < seedCount; ) {
                runSeed(firstSeed + offset);
                if (offset > 0 && offset % PROGRESS_INTERVAL == 0) {
                  printSummary(offset, startTimeNs);
                }
              }
            });
      }
    }
    printSummary(seedCount, startTimeNs);
    return failedSeedsByCause.isEmpty();
  }

  private void runSeed(long seed) {
    RandomScenario scenario = new RandomScenario(seed);
    try {
      addResult(scenario.run());
    } catch (RuntimeException | Error failure) {
      addFailure(seed, failure);
      System.err.printf(
          "seed %d (%s): %s%n",
          seed, scenario.describeFaults(), failure.toString().lines().findFirst().orElseThrow());
    }
  }

  private synchronized void addResult(SimulatedCluster cluster) {
    blockCount += cluster.getInvariants().getBlocks().size();
    epochCount += cluster.getInvariants().getEpoch().number();
    offenseCount += cluster.getInvariants().getOffenses().size();
    simulatedTimeMs += cluster.getEvents().getTimeMs();
  }

  private synchronized void addFailure(long seed, Throwable failure) {
    String cause =
        failure
                .toString()
                .lines()
                .findFirst()
                .orElseThrow()
                .replaceAll("[0-9a-f]{64}|\\d+|\\{.*?}", "#")
            + Arrays.stream(failure.getStackTrace())
                .filter(frame -> frame.getClassName().startsWith("coop."))
                .findFirst()
                .map(frame -> " at " + frame)
                .orElse("");
    failedSeedsByCause.computeIfAbsent(cause, _ -> new TreeSet<>()).add(seed);
  }

  private synchronized void printSummary(long seedCount, long startTimeNs) {
    failedSeedsByCause.forEach(
        (cause, seeds) ->
            System.out.printf(
                "%d x %s%n    seeds %s%n",
                seeds.size(), cause, Iterables.limit(seeds, PRINTED_SEED_COUNT)));
    System.out.printf(
        "%d seeds in %d s, %d failed; %d simulated hours, %d blocks, %d epoch changes, %d offenses%n",
        seedCount,
        (System.nanoTime() - startTimeNs) / 1_000_000_000,
        failedSeedsByCause.values().stream().mapToInt(Set::size).sum(),
        simulatedTimeMs / 3_600_000,
        blockCount,
        epochCount,
        offenseCount);
  }
}
