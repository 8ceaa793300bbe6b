package coop.cirrane.consensus.collect;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WeightedSamplerTest {
  @Test
  void eachIndexOwnsAsManyConsecutiveNumbersAsItsWeight() {
    WeightedSampler sampler = new WeightedSampler(new int[] {3, 1, 2}, index -> index);

    assertEquals(
        List.of(3, 3, 3, 1, 2, 2, 3), IntStream.range(0, 7).mapToObj(sampler::sample).toList());
    assertEquals(1, sampler.sample(-1)); // 2^64 - 1 leaves the remainder 3.
  }

  @Test
  void sharesSetTheProportions() {
    WeightedSampler sampler = WeightedSampler.fromShares(new double[] {0, 0.1, 0.3});

    long firstCount =
        new SplittableRandom(1).longs(40_000).filter(bits -> sampler.sample(bits) == 1).count();

    assertEquals(1, sampler.sample(0));
    assertEquals(10_000, (double) firstCount, 400);
  }
}
