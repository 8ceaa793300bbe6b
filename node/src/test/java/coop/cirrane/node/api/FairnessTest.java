package coop.cirrane.node.api;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FairnessTest {
  private static int acquireAll(FairLimiter<String> limiter, String key) {
    int count = 0;
    while (limiter.tryAcquire(key, 1)) {
      count++;
    }
    return count;
  }

  @Test
  void leavesCapacityAfterGreedyKeys() {
    FairLimiter<String> limiter = new FairLimiter<>(1_000);
    assertEquals(500, acquireAll(limiter, "first"));
    assertEquals(250, acquireAll(limiter, "second"));
    assertTrue(limiter.tryAcquire("third", 100));
    limiter.release("second", 250);
    limiter.release("third", 100);
    limiter.release("first", 500);
    assertEquals(500, acquireAll(limiter, "second"));
  }

  @Test
  void servesALateFlowAfterOneTurnOfAFloodingFlow() throws InterruptedException {
    BlockingFairQueue<String, Integer> queue = new BlockingFairQueue<>(2);
    IntStream.range(0, 1_000).forEach(item -> queue.add("flooding", item));
    queue.add("late", -1);
    assertEquals(List.of(List.of(0, 1), List.of(-1), List.of(2, 3)), queue.takeTurns(5));
  }
}
