package coop.cirrane.testbed.bench;

import java.util.stream.IntStream;

/** The Zipf distribution with exponent 1. */
final class Zipf {
  private Zipf() {}

  /** Returns the probabilities of {@code count} ranks, highest first. */
  static double[] computeProbabilities(int count) {
    double sum = IntStream.rangeClosed(1, count).mapToDouble(rank -> 1.0 / rank).sum();
    return IntStream.rangeClosed(1, count).mapToDouble(rank -> 1.0 / rank / sum).toArray();
  }
}
