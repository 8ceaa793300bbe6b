package coop.cirrane.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.client.ResendBudget.Cause;
import coop.cirrane.core.codec.Digest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ResendBudgetTest {
  private final ResendBudget budget = new ResendBudget(0);
  private long nowNs;

  /** Offers 1,000 proposals per second, and returns how many tokens {@code causes} could spend. */
  private int offerLoad(int seconds, Cause... causes) {
    int spentCount = 0;
    for (int index = 0; index < 1_000 * seconds; index++) {
      nowNs += 1_000_000;
      budget.advanceTime(nowNs);
      budget.recordProposal();
      spentCount += Arrays.stream(causes).mapToInt(this::spendAll).sum();
    }
    return spentCount;
  }

  private int spendAll(Cause cause) {
    int count = 0;
    for (; budget.hasToken(cause); count++) {
      budget.spendToken(cause);
    }
    return count;
  }

  @Test
  void letsOneFailoverMoveMoreThanASecondOfProposals() {
    offerLoad(3);
    assertTrue(spendAll(Cause.FAILOVER) > 1_500);
  }

  @Test
  void addsLessThanAFifthWhileNothingCommits() {
    assertTrue(offerLoad(30, Cause.values()) < 30_000 / 5);
  }

  @Test
  void aLightSteadyLoadGetsNoLargeMinimumOfRetries() {
    int retryCount = 0;
    for (int index = 0; index < 600; index++) {
      nowNs += 50_000_000;
      budget.advanceTime(nowNs);
      budget.recordProposal();
      budget.recordReceipt(0, false, true);
      retryCount += spendAll(Cause.RETRY);
    }
    assertTrue(retryCount >= 60 && retryCount < 120, retryCount + " retries");
  }

  @Test
  void retriesShortLifetimesFirstAndThenTheNewest() {
    List<PendingProposal> expected = new ArrayList<>();
    long[][] rows = {{10_000, 1, 3}, {60_000, 3, 1}, {59_000, 2, 1}, {10_000, 4, 4}};
    for (long[] row : rows) {
      var pending = new PendingProposal(Digest.ZERO, 0, row[1]);
      pending.lifetimeMs = row[0];
      pending.retryCount = (int) row[2];
      expected.add(pending);
    }
    assertEquals(
        expected, expected.reversed().stream().sorted(ReceiptTracker.RETRY_ORDER).toList());
  }

  @Test
  void retriesFasterOnceReceiptsArrive() {
    spendAll(Cause.RETRY);
    IntStream.range(0, 50).forEach(_ -> budget.recordReceipt(0, false, true));
    assertEquals(100, spendAll(Cause.RETRY));
  }

  @Test
  void retriesAddATenthToALoadOfWhichTheClusterRefusesHalf() {
    int retryCount = 0;
    for (int index = 0; index < 30_000; index++) {
      nowNs += 1_000_000;
      budget.advanceTime(nowNs);
      budget.recordProposal();
      if (index % 2 == 0) {
        budget.recordReceipt(0, false, true);
      }
      retryCount += spendAll(Cause.RETRY);
    }
    assertTrue(retryCount > 1_000 && retryCount < 2_000, "retries: " + retryCount);
  }

  /** Offers 100 proposals per second for 5 s, and returns how many of 4,000 retries it sent. */
  private int drainBacklog(int latencyMs, boolean isExcessLoad) {
    return drainBacklog(latencyMs, isExcessLoad, Integer.MAX_VALUE);
  }

  /** Nodes refuse other proposals as overloaded during the first {@code overloadMs}. */
  private int drainBacklog(int latencyMs, boolean isExcessLoad, int overloadMs) {
    budget.recordReceipt(200_000_000L, false, true);
    long latencyNs = latencyMs * 1_000_000L;
    int[] retryCounts = new int[500];
    int sentCount = 0;
    for (int step = 0; step < retryCounts.length; step++) {
      nowNs += 10_000_000;
      budget.advanceTime(nowNs);
      budget.recordProposal();
      budget.recordReceipt(latencyNs, false, true);
      if (isExcessLoad && 10 * step < overloadMs) {
        budget.recordOverload();
      }
      int sendStep = step - latencyMs / 10;
      for (int count = 0; sendStep >= 0 && count < retryCounts[sendStep]; count++) {
        budget.recordRetriedReceipt(latencyNs, isExcessLoad);
        budget.recordReceipt(latencyNs, false, true);
      }
      for (; sentCount < 4_000 && budget.hasToken(Cause.RETRY); sentCount++) {
        budget.spendToken(Cause.RETRY);
        retryCounts[step]++;
      }
    }
    return sentCount;
  }

  @Test
  void aBacklogBesideASteadyLoadDrainsWithinSecondsIfItsReceiptsArePrompt() {
    assertEquals(4_000, drainBacklog(300, true));
  }

  @Test
  void theImmediateReceiptOfASecondCopyDoesNotSlowABacklog() {
    budget.recordReceipt(2_000_000L, false, false);
    assertEquals(4_000, drainBacklog(300, true));
  }

  @Test
  void aBacklogBesideASteadyLoadStaysWithinItsBudgetIfReceiptsAreSlow() {
    assertTrue(drainBacklog(900, true) < 150);
  }

  /** Under delayed votes nearly no receipt is prompt, however idle the cluster is. */
  @Test
  void aBacklogWithSlowReceiptsDrainsOnceTheRefusalsHaveEnded() {
    int sentCount = drainBacklog(500, true, 100);
    assertTrue(sentCount > 1_000, "retries: " + sentCount);
  }

  @Test
  void theBacklogOfAnOutageDrainsWithinSecondsAlthoughReceiptsAreSlow() {
    assertEquals(4_000, drainBacklog(500, false));
  }

  /** A client with a steady load retries a tenth of that load at this latency. */
  @Test
  void aClientWithOnlyABacklogKeepsItsRetryRateWhenReceiptsAreSlow() {
    long slowLatencyNs = 1_500_000_000L;
    budget.recordReceipt(60_000_000L, false, true);
    int retryCount = 0;
    for (int index = 0; index < 10_000; index++) {
      nowNs += 1_000_000;
      budget.advanceTime(nowNs);
      budget.recordRetriedReceipt(slowLatencyNs, true);
      budget.recordReceipt(slowLatencyNs, false, true);
      retryCount += spendAll(Cause.RETRY);
    }
    assertTrue(retryCount > 15_000, "retries: " + retryCount);
  }

  @Test
  void theReceiptsOfAnEarlierOverloadDoNotPayForAnotherOne() {
    int retryCount = 0;
    for (int index = 0; index < 10_000; index++) {
      nowNs += 1_000_000;
      budget.advanceTime(nowNs);
      budget.recordProposal();
      IntStream.range(0, 3).forEach(_ -> budget.recordReceipt(0, false, true));
      retryCount += spendAll(Cause.RETRY);
    }
    assertTrue(retryCount < 1_200, "retries: " + retryCount);
  }
}
