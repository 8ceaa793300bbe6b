package coop.cirrane.cli.weights;

import static org.junit.jupiter.api.Assertions.assertEquals;

import coop.cirrane.core.epoch.ProposalType;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class WeightAnalysisTest {
  @Test
  void smallestSetsMatchExhaustiveSearch() {
    var random = new SplittableRandom(1);
    for (int iteration = 0; iteration < 200; iteration++) {
      List<Integer> weights = random.ints(8, 1, iteration % 2 == 0 ? 4 : 10_001).boxed().toList();
      WeightTable table = WeightTable.createFromWeights(weights);
      long totalWeight = table.computeTotalWeight();
      for (var threshold : new WeightAnalysis(table).computeThresholds(ProposalType.DEFAULTS, 0)) {
        if (threshold.unit() != WeightAnalysis.Unit.NODE) {
          continue;
        }
        int passingCount = Integer.MAX_VALUE;
        int blockingCount = Integer.MAX_VALUE;
        for (int mask = 0; mask < 1 << weights.size(); mask++) {
          long weight = BitSet.valueOf(new long[] {mask}).stream().mapToLong(weights::get).sum();
          if (weight >= threshold.requiredWeight()) {
            passingCount = Math.min(passingCount, Integer.bitCount(mask));
          }
          if (totalWeight - weight < threshold.requiredWeight()) {
            blockingCount = Math.min(blockingCount, Integer.bitCount(mask));
          }
        }
        assertEquals(passingCount, threshold.passingIds().size(), weights.toString());
        assertEquals(blockingCount, threshold.blockingIds().size(), weights.toString());
      }
    }
  }

  @Test
  void sumsWeightsByMemberAndRegion() {
    var analysis =
        new WeightAnalysis(
            new WeightTable(
                List.of(
                    new WeightTable.Row("a", "m1", 30, "north"),
                    new WeightTable.Row("b", "m2", 20, "east"),
                    new WeightTable.Row("c", "m2", 20, "west"),
                    new WeightTable.Row("d", "m3", 30, "west"))));
    assertEquals(
        List.of(List.of("a", "d"), List.of("m2"), List.of("west")),
        analysis.computeThresholds(List.of(), 0).stream()
            .map(WeightAnalysis.Threshold::blockingIds)
            .toList());
    assertEquals(
        List.of("member m2", "region west"),
        analysis.listWarnings().stream()
            .map(warning -> warning.substring(0, warning.indexOf(" holds")))
            .toList());
  }
}
