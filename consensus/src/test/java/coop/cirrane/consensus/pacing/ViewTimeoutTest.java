package coop.cirrane.consensus.pacing;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ViewTimeoutTest {
  private final ViewTimeout timeout = new ViewTimeout(400);

  private void failWindows(int windowCount, long tickGapMs) {
    for (int index = 0; index < windowCount; index++) {
      timeout.onTick(tickGapMs);
      timeout.onWindowFailed("node-" + index, false);
    }
  }

  @ParameterizedTest
  @CsvSource({"40, 5000", "7000, 40000", "60000, 80000"})
  void theCapGrowsOnlyAsFarAsThisNodesOwnStepsExplain(long tickGapMs, long expectedMs) {
    failWindows(100, tickGapMs);
    assertEquals(expectedMs, timeout.getTimeoutMs());
  }

  /** Expected: over 7 s. See journal/timeout-cap-stops-chain.md. */
  @Test
  @Tag("known-issue")
  void knownIssueEmptyBlocksKeepTheTimeoutBelowASlowBlocksTime() {
    for (int round = 0; round < 20; round++) {
      timeout.onWindowNotarized(50);
      failWindows(8, 7_000);
    }
    assertEquals(5_000, timeout.getTimeoutMs());
  }
}
