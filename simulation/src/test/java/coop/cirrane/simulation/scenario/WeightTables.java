package coop.cirrane.simulation.scenario;

import coop.cirrane.core.Limits;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Random weight tables, and sets of faulty nodes that hold just under a third of one. */
public final class WeightTables {
  private WeightTables() {}

  /**
   * Returns equal, small, uniform, bimodal or heavy-tailed weights, none of which reaches a third.
   */
  public static List<Integer> drawWeights(RandomGenerator random, int nodeCount) {
    int shape = random.nextInt(5);
    while (true) {
      List<Integer> weights =
          IntStream.range(0, nodeCount)
              .mapToObj(
                  _ ->
                      switch (shape) {
                        case 0 -> 1;
                        case 1 -> random.nextInt(1, 5);
                        case 2 -> random.nextInt(1, Limits.MAX_WEIGHT + 1);
                        case 3 -> random.nextBoolean() ? random.nextInt(1, 20) : Limits.MAX_WEIGHT;
                        default -> Limits.MAX_WEIGHT / random.nextInt(1, 2 * nodeCount);
                      })
              .toList();
      if (3L * Collections.max(weights) < sumWeights(weights)) {
        return weights;
      }
    }
  }

  /** Returns weights in which the node of a random rank r has about 1/r of the greatest weight. */
  public static List<Integer> drawHeavyTailedWeights(RandomGenerator random, int nodeCount) {
    return random.ints(nodeCount, 1, nodeCount).mapToObj(rank -> Limits.MAX_WEIGHT / rank).toList();
  }

  public static long sumWeights(List<Integer> weights) {
    return weights.stream().mapToLong(Integer::longValue).sum();
  }

  /** Takes each node in {@code order} that keeps the set under a third of the weight. */
  public static List<Integer> selectFaultyIndexes(
      List<Integer> weights, Comparator<Integer> order) {
    long totalWeight = sumWeights(weights);
    long faultyWeight = 0;
    List<Integer> faultyIndexes = new ArrayList<>();
    for (int index : IntStream.range(0, weights.size()).boxed().sorted(order).toList()) {
      if (3 * (faultyWeight + weights.get(index)) < totalWeight) {
        faultyWeight += weights.get(index);
        faultyIndexes.add(index);
      }
    }
    return faultyIndexes;
  }
}
