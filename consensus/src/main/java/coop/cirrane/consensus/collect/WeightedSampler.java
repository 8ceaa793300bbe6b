package coop.cirrane.consensus.collect;

import java.util.Arrays;
import java.util.function.IntToLongFunction;

/** Maps random numbers to node indexes in proportion to given weights. */
public final class WeightedSampler {
  private final int[] nodeIndexes;
  private final long[] cumulativeWeights;

  public WeightedSampler(int[] nodeIndexes, IntToLongFunction getWeight) {
    this.nodeIndexes = nodeIndexes;
    cumulativeWeights = Arrays.stream(nodeIndexes).mapToLong(getWeight).toArray();
    Arrays.parallelPrefix(cumulativeWeights, Long::sum);
  }

  public int sample(long randomBits) {
    long offset =
        Long.remainderUnsigned(randomBits, cumulativeWeights[cumulativeWeights.length - 1]);
    int position = Arrays.binarySearch(cumulativeWeights, offset + 1);
    return nodeIndexes[position >= 0 ? position : -position - 1];
  }
}
