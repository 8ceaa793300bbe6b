package coop.cirrane.testbed.bench;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Map;
import org.junit.jupiter.api.Test;

class MetricSamplesTest {
  private static MetricSamples createScrape(int second, int count, int processStartSecond) {
    return MetricSamples.parse(
        second * 1_000_000L,
        """
        # HELP cirrane_block_stage_seconds A description 5
        cirrane_block_stage_seconds_bucket{stage="stored",le="0.01"} 7
        cirrane_block_stage_seconds_bucket{stage="stored",le="0.02"} %d
        cirrane_block_stage_seconds_bucket{stage="stored",le="+Inf"} %<d
        cirrane_block_stage_seconds_count{stage="stored"} %<d
        cirrane_block_stage_seconds_sum{stage="stored"} %s
        cirrane_block_stage_seconds_count{stage="verified"} 3
        cirrane_nullified_windows_by_reason_total{reason="the view timed out"} %d
        cirrane_cpu_steal_seconds_total %s
        jvm_gc_memory_allocated_bytes_total %d.0E6
        process_start_time_seconds %d
        """
            .formatted(count, count * 0.015, second, second * 0.1, second, processStartSecond));
  }

  @Test
  void derivesFiguresFromTheGrowthBetweenTwoScrapes() {
    Map<String, Double> figures = createScrape(12, 107, 0).computeFigures(createScrape(2, 7, 0));

    assertEquals(15, figures.get("block_stored_mean_ms"), 1e-6);
    assertEquals(19.9, figures.get("block_stored_p99_ms"), 1e-6);
    assertEquals(null, figures.get("block_verified_mean_ms"));
    assertEquals(10, figures.get("nullified: the view timed out"));
    assertEquals(100, figures.get("steal_ms_per_second"), 1e-6);
    assertEquals(1, figures.get("allocated_mb_per_second"), 1e-6);
  }

  @Test
  void derivesNothingAcrossARestart() {
    assertEquals(Map.of(), createScrape(12, 107, 5).computeFigures(createScrape(2, 7, 0)));
  }
}
