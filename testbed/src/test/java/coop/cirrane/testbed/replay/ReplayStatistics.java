package coop.cirrane.testbed.replay;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import java.io.PrintStream;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** What the emulated nodes have observed since the measurement started. Thread-safe. */
final class ReplayStatistics {
  private final Map<String, Long> counts = new TreeMap<>();
  private final Map<String, Map<Long, Long>> countsBySecond = new TreeMap<>();
  private final ListMultimap<String, Long> samples =
      MultimapBuilder.treeKeys().arrayListValues().build();
  private final Map<String, Long> firstTimesMs = new TreeMap<>();
  private long startMs = System.currentTimeMillis();

  synchronized void reset() {
    counts.clear();
    countsBySecond.clear();
    samples.clear();
    firstTimesMs.clear();
    startMs = System.currentTimeMillis();
  }

  synchronized void addCount(String name, long count) {
    counts.merge(name, count, Long::sum);
    countsBySecond
        .computeIfAbsent(name, _ -> new TreeMap<>())
        .merge((System.currentTimeMillis() - startMs) / 1_000, count, Long::sum);
  }

  synchronized void addSample(String name, long value) {
    samples.put(name, value);
  }

  synchronized void addEvent(String name) {
    firstTimesMs.putIfAbsent(name, System.currentTimeMillis() - startMs);
  }

  synchronized boolean hasEvent(String name) {
    return firstTimesMs.containsKey(name);
  }

  synchronized void print(PrintStream output) {
    double seconds = (System.currentTimeMillis() - startMs) / 1e3;
    output.print("per second:");
    counts.forEach((name, count) -> output.printf(Locale.ROOT, " %s=%.1f", name, count / seconds));
    output.println();
    for (String name : List.of("blocks", "proposals", "records", "decisions")) {
      output.print(name + " by second:");
      for (long second = 0; second < (long) seconds; second++) {
        output.print(" " + countsBySecond.getOrDefault(name, Map.of()).getOrDefault(second, 0L));
      }
      output.println();
    }
    output.println("first, in ms from the start: " + firstTimesMs);
    samples
        .asMap()
        .forEach(
            (name, values) -> {
              Map<Integer, Double> quantiles =
                  com.google.common.math.Quantiles.percentiles()
                      .indexes(50, 90, 99, 100)
                      .compute(values);
              output.printf(
                  Locale.ROOT,
                  "%s: p50=%.0f p90=%.0f p99=%.0f max=%.0f count=%d%n",
                  name,
                  quantiles.get(50),
                  quantiles.get(90),
                  quantiles.get(99),
                  quantiles.get(100),
                  values.size());
            });
  }
}
