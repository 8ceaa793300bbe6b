package coop.cirrane.node.runtime;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.PriorityQueue;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BackgroundBudgetTest {
  private static final long STEP_NS = 5_000_000;
  private static final long DURATION_NS = 60_000_000_000L;

  private long nowNs;
  private long backgroundNs;

  @ParameterizedTest(name = "{0} jobs beside {1} of {2} cores get {3}")
  @CsvSource({"1, 0.9, 1, 0.1", "3, 0.9, 1, 0.1", "3, 0.5, 1, 0.3", "1, 0, 1, 0.8", "1, 1, 4, 1"})
  void jobsShareWhatTheForegroundLeaves(
      int jobCount, double foregroundCores, int coreCount, double expectedCores) {
    var budget =
        new BackgroundBudget(
            () -> nowNs, () -> (long) (foregroundCores * nowNs) + backgroundNs, coreCount);
    PriorityQueue<Long> dueTimesNs = new PriorityQueue<>();
    for (int index = 0; index < jobCount; index++) {
      dueTimesNs.add(0L);
    }
    while (nowNs < DURATION_NS) {
      nowNs = Math.max(nowNs, dueTimesNs.remove()) + STEP_NS;
      backgroundNs += STEP_NS;
      dueTimesNs.add(nowNs + budget.chargeStep(STEP_NS).toNanos());
    }
    assertEquals(expectedCores, (double) backgroundNs / nowNs, 0.01);
  }
}
