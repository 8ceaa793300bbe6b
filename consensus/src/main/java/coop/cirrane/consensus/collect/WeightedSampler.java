package coop.cirrane.consensus.collect;

import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** Maps random numbers to indexes in proportion to given weights. */
public final class WeightedSampler {
  /** The weight of a share of 1. It keeps the bias of a 64-bit remainder below 1e-7. */
  private static final double WEIGHT_PER_SHARE = 0x1p40;

  private final int[] indexes;
  private final long[] cumulativeWeights;

  /** Requires that each weight is positive. */
  public WeightedSampler(int[] indexes, IntToLongFunction getWeight) {
    this.indexes = indexes;
    cumulativeWeights = Arrays.stream(indexes).mapToLong(getWeight).toArray();
    Arrays.parallelPrefix(cumulativeWeights, Long::sum);
  }

  /** Returns a sampler of the indexes of {@code shares}, whose sum is above 0 and at most 1. */
  public static WeightedSampler fromShares(double[] shares) {
    return new WeightedSampler(
        IntStream.range(0, shares.length).filter(index -> shares[index] > 0).toArray(),
        index -> (long) Math.ceil(shares[index] * WEIGHT_PER_SHARE));
  }

  public int sample(long randomBits) {
    return findIndex(
        Long.remainderUnsigned(randomBits, cumulativeWeights[cumulativeWeights.length - 1]));
  }

  /**
   * Returns the index whose turn it is. Steps of the golden ratio give each index close to its part
   * of any run of consecutive turns, whereas random draws come in bursts.
   */
  public int selectInTurn(long randomBits, long turn) {
    return findIndex(
        Math.unsignedMultiplyHigh(
            randomBits + turn * 0x9e3779b97f4a7c15L,
            cumulativeWeights[cumulativeWeights.length - 1]));
  }

  private int findIndex(long offset) {
    int position = Arrays.binarySearch(cumulativeWeights, offset + 1);
    return indexes[position >= 0 ? position : -position - 1];
  }
}
