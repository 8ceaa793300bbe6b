package coop.cirrane.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.client.ResendBudget.Cause;
import java.util.Arrays;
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
  void retriesFasterOnceReceiptsArrive() {
    spendAll(Cause.RETRY);
    IntStream.range(0, 50).forEach(_ -> budget.recordReceipt(0, false));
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
        budget.recordReceipt(0, false);
      } else {
        budget.recordFirstRefusal();
      }
      retryCount += spendAll(Cause.RETRY);
    }
    assertTrue(retryCount > 1_000 && retryCount < 2_000, "retries: " + retryCount);
  }
}
