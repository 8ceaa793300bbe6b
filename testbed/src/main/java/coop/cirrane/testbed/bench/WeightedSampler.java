package coop.cirrane.testbed.bench;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Draws indexes with probabilities proportional to fixed weights. */
final class WeightedSampler {
  private final double[] cumulativeWeights;

  WeightedSampler(double[] weights) {
    cumulativeWeights = weights.clone();
    for (int index = 1; index < weights.length; index++) {
      cumulativeWeights[index] += cumulativeWeights[index - 1];
    }
  }

  /** Returns the probabilities of the Zipf distribution with exponent 1, highest first. */
  static double[] computeZipfProbabilities(int count) {
    double sum = IntStream.rangeClosed(1, count).mapToDouble(rank -> 1.0 / rank).sum();
    return IntStream.rangeClosed(1, count).mapToDouble(rank -> 1.0 / rank / sum).toArray();
  }

  int drawIndex(SplittableRandom random) {
    double point = random.nextDouble(cumulativeWeights[cumulativeWeights.length - 1]);
    int position = Arrays.binarySearch(cumulativeWeights, point);
    return position >= 0 ? position : -position - 1;
  }
}
