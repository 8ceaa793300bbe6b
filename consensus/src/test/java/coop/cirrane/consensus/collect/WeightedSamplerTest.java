package coop.cirrane.consensus.collect;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WeightedSamplerTest {
  @Test
  void anyRunOfTurnsGivesEachIndexCloseToItsPart() {
    for (long seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      int[] weights = random.ints(25, 1, 300).toArray();
      double totalWeight = IntStream.of(weights).sum();
      WeightedSampler sampler =
          new WeightedSampler(IntStream.range(0, 25).toArray(), index -> weights[index]);
      long randomBits = random.nextLong();
      long firstTurn = random.nextLong(1L << 52);
      int turnCount = random.nextInt(1, 200);
      int[] counts = new int[25];
      for (int turn = 0; turn < turnCount; turn++) {
        counts[sampler.selectInTurn(randomBits, firstTurn + turn)]++;
      }
      for (int index = 0; index < 25; index++) {
        assertEquals(turnCount * weights[index] / totalWeight, counts[index], 2.5);
      }
    }
  }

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
