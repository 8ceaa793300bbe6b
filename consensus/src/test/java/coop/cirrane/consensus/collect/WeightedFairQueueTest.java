package coop.cirrane.consensus.collect;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WeightedFairQueueTest {
  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3})
  void backloggedFlowsAreServedInProportionToTheirWeights(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int[] weights = random.ints(6, 1, 20).toArray();
    long[] costs = new long[weights.length];
    WeightedFairQueue<Integer, Integer> queue = new WeightedFairQueue<>(1, weights.length);
    IntStream.range(0, weights.length).forEach(flow -> assertTrue(queue.add(flow, flow)));
    for (int count = 0; count < 5_000; count++) {
      int flow = queue.removeNext(_ -> true).orElseThrow();
      int cost = random.nextInt(1, 101);
      queue.charge(flow, cost, weights[flow]);
      costs[flow] += cost;
      assertTrue(queue.add(flow, flow));
    }
    for (int flow = 1; flow < weights.length; flow++) {
      assertEquals(
          (double) costs[0] / weights[0],
          (double) costs[flow] / weights[flow],
          100.0 / weights[0] + 100.0 / weights[flow]);
    }
  }

  @Test
  void anIdleFlowIsServedNextAndSavesNoCredit() {
    WeightedFairQueue<String, String> queue = new WeightedFairQueue<>(8, 2);
    for (int count = 0; count < 8; count++) {
      assertTrue(queue.add("busy", "busy"));
    }
    assertFalse(queue.add("busy", "busy"));
    List<String> order = new ArrayList<>();
    for (int count = 0; count < 8; count++) {
      if (count == 4) {
        IntStream.range(0, 3).forEach(_ -> assertTrue(queue.add("idle", "idle")));
        assertFalse(queue.add("third", "third"));
      }
      order.add(queue.removeNext(_ -> true).orElseThrow());
      queue.charge(order.getLast(), 10, 1);
    }
    assertEquals(List.of("idle", "busy", "idle", "busy"), order.subList(4, 8));
  }
}
