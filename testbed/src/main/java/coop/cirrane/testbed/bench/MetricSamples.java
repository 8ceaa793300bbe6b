package coop.cirrane.testbed.bench;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One scrape of a node's /metrics: the value of each series, by its name with its labels. */
record MetricSamples(long timeUs, Map<String, Double> valuesBySeries) {
  private static final Pattern SAMPLE = Pattern.compile("(?m)^(\\w+(?:\\{.*})?) ([-+.\\dE]+)$");
  private static final Pattern BUCKET_BOUND = Pattern.compile("le=\"([^\"]+)\"");
  private static final Pattern NULLIFY_REASON =
      Pattern.compile("cirrane_nullified_windows_by_reason_total\\{reason=\"(.*)\"}");
  private static final List<String> PROPOSAL_STAGES =
      List.of("accepted", "opened", "decided", "committed", "receipt_sent");
  private static final List<String> BLOCK_STAGES =
      List.of(
          "spacing",
          "handoff",
          "built",
          "received",
          "executed",
          "verified",
          "stored",
          "notarized",
          "finalized",
          "committed");

  static MetricSamples parse(long timeUs, String text) {
    Map<String, Double> values = new HashMap<>();
    SAMPLE
        .matcher(text)
        .results()
        .forEach(sample -> values.put(sample.group(1), Double.valueOf(sample.group(2))));
    return new MetricSamples(timeUs, values);
  }

  /** Returns the figures of the period since {@code start}, or none if the node has restarted. */
  Map<String, Double> computeFigures(MetricSamples start) {
    Map<String, Double> growth = new TreeMap<>();
    valuesBySeries.forEach(
        (series, value) ->
            growth.put(series, value - start.valuesBySeries.getOrDefault(series, 0.0)));
    Map<String, Double> figures = new LinkedHashMap<>();
    double seconds = (timeUs - start.timeUs) / 1e6;
    if (seconds <= 0 || growth.getOrDefault("process_start_time_seconds", 0.0) != 0) {
      return figures;
    }
    for (String stage : PROPOSAL_STAGES) {
      addTimer(figures, "proposal_" + stage, growth, "cirrane_proposal_stage_seconds", stage);
    }
    for (String stage : BLOCK_STAGES) {
      addTimer(figures, "block_" + stage, growth, "cirrane_block_stage_seconds", stage);
    }
    addTimer(figures, "gc_pause", growth, "jvm_gc_pause_seconds", "");
    Map<String, Double> rates = new LinkedHashMap<>();
    rates.put("gc_pause_ms_per_second", sumSeries(growth, "jvm_gc_pause_seconds_sum", "") * 1e3);
    rates.put(
        "allocated_mb_per_second", sumSeries(growth, "jvm_gc_memory_allocated_bytes", "") / 1e6);
    rates.put("steal_ms_per_second", sumSeries(growth, "cirrane_cpu_steal_seconds", "") * 1e3);
    if (growth.containsKey("jvm_gc_memory_allocated_bytes_total")) {
      rates.forEach((name, total) -> figures.put(name, total / seconds));
    }
    growth.forEach(
        (series, count) -> {
          Matcher reason = NULLIFY_REASON.matcher(series);
          if (reason.matches() && count > 0) {
            figures.put("nullified: " + reason.group(1), count);
          }
        });
    return figures;
  }

  private static double sumSeries(Map<String, Double> growth, String prefix, String stage) {
    return growth.entrySet().stream()
        .filter(entry -> isSeriesOf(entry.getKey(), prefix, stage))
        .mapToDouble(Map.Entry::getValue)
        .sum();
  }

  private static boolean isSeriesOf(String series, String prefix, String stage) {
    return series.startsWith(prefix) && (stage.isEmpty() || series.contains('"' + stage + '"'));
  }

  /** Adds a timer's mean, and its p99 by interpolation within a bucket. */
  private static void addTimer(
      Map<String, Double> figures,
      String figure,
      Map<String, Double> growth,
      String metric,
      String stage) {
    double count = sumSeries(growth, metric + "_count", stage);
    if (count <= 0) {
      return;
    }
    figures.put(figure + "_mean_ms", 1e3 * sumSeries(growth, metric + "_sum", stage) / count);
    NavigableMap<Double, Double> countsByBound = new TreeMap<>();
    growth.forEach(
        (series, bucketCount) -> {
          Matcher bound = BUCKET_BOUND.matcher(series);
          if (isSeriesOf(series, metric + "_bucket", stage)
              && bound.find()
              && !bound.group(1).equals("+Inf")) {
            countsByBound.merge(Double.valueOf(bound.group(1)), bucketCount, Double::sum);
          }
        });
    double p99Seconds = 0;
    double lowerCount = 0;
    for (Map.Entry<Double, Double> bucket : countsByBound.entrySet()) {
      if (bucket.getValue() >= 0.99 * count) {
        p99Seconds +=
            (bucket.getKey() - p99Seconds)
                * (0.99 * count - lowerCount)
                / (bucket.getValue() - lowerCount);
        break;
      }
      p99Seconds = bucket.getKey();
      lowerCount = bucket.getValue();
    }
    figures.put(figure + "_p99_ms", 1e3 * p99Seconds);
  }
}
