package coop.cirrane.testbed.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.cli.Output;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;

/** Derives lag and resource use from the node traces. */
final class NodeReport {
  /** How far a running node trailed the newest commit at one probe. */
  record Lag(String nodeId, long timeMs, long lagMs) {}

  private NodeReport() {}

  /** A node at height h lags by the time since any node committed a height above h. */
  static List<Lag> computeLags(List<NodeTrace> nodes) {
    NavigableMap<Long, Long> firstCommitTimesMs = new TreeMap<>();
    nodes.stream()
        .flatMap(node -> node.probes().stream())
        .filter(NodeTrace.Probe::isRunning)
        .forEach(
            probe -> firstCommitTimesMs.merge(probe.height(), probe.commitTimeMs(), Math::min));
    long earliestMs = Long.MAX_VALUE;
    for (Map.Entry<Long, Long> entry : firstCommitTimesMs.descendingMap().entrySet()) {
      earliestMs = Math.min(earliestMs, entry.getValue());
      entry.setValue(earliestMs);
    }
    List<Lag> lags = new ArrayList<>();
    for (NodeTrace node : nodes) {
      for (NodeTrace.Probe probe : node.probes()) {
        if (probe.isRunning()) {
          Map.Entry<Long, Long> nextCommit = firstCommitTimesMs.higherEntry(probe.height());
          long lagMs = nextCommit == null ? 0 : Math.max(0, probe.timeMs() - nextCommit.getValue());
          lags.add(new Lag(node.nodeId(), probe.timeMs(), lagMs));
        }
      }
    }
    return lags;
  }

  /** Returns the nodes for which the measured period has at least two answered probes. */
  private static List<NodeTrace> sortByMetric(
      List<NodeTrace> nodes, ToDoubleFunction<NodeTrace.Usage> metric) {
    return nodes.stream()
        .filter(node -> node.usage().elapsedMs() > 0)
        .sorted(Comparator.comparingDouble(node -> metric.applyAsDouble(node.usage())))
        .toList();
  }

  /** Returns the median over the nodes, or 0 if no node answered. */
  static double computeMedian(List<NodeTrace> nodes, ToDoubleFunction<NodeTrace.Usage> metric) {
    List<NodeTrace> sorted = sortByMetric(nodes, metric);
    return sorted.isEmpty() ? 0 : metric.applyAsDouble(sorted.get(sorted.size() / 2).usage());
  }

  static ObjectNode summarizeUsage(List<NodeTrace> nodes) {
    Map<String, ToDoubleFunction<NodeTrace.Usage>> metrics = new LinkedHashMap<>();
    metrics.put("cpu_cores", usage -> usage.computeRate(usage.cpuMs()) / 1e3);
    metrics.put("peak_resident_mb", usage -> usage.peakResidentBytes() / 1e6);
    metrics.put(
        "peer_sent_mbit_per_second", usage -> usage.computeRate(usage.peerBytesSent()) * 8e-6);
    metrics.put(
        "api_sent_mbit_per_second", usage -> usage.computeRate(usage.apiBytesSent()) * 8e-6);
    metrics.put("peak_sent_mbit_per_second", usage -> usage.peakSentBytesPerSecond() * 8e-6);
    metrics.put(
        "disk_growth_mb_per_second", usage -> usage.computeRate(usage.diskGrowthBytes()) / 1e6);
    ObjectNode json = Output.createObject();
    metrics.forEach(
        (name, metric) -> {
          List<NodeTrace> sorted = sortByMetric(nodes, metric);
          if (!sorted.isEmpty()) {
            json.putObject(name)
                .put("median", Quantiles.roundTo(computeMedian(nodes, metric), 3))
                .put("worst", Quantiles.roundTo(metric.applyAsDouble(sorted.getLast().usage()), 3))
                .put("worst_node_id", sorted.getLast().nodeId());
          }
        });
    json.setAll(summarizeFigures(nodes));
    return json;
  }

  /** Returns each figure of the nodes' metrics, over the nodes that have it. */
  private static ObjectNode summarizeFigures(List<NodeTrace> nodes) {
    Map<String, List<Map.Entry<String, Double>>> valuesByFigure = new LinkedHashMap<>();
    for (NodeTrace node : nodes) {
      node.figures()
          .forEach(
              (figure, value) ->
                  valuesByFigure
                      .computeIfAbsent(figure, _ -> new ArrayList<>())
                      .add(Map.entry(node.nodeId(), value)));
    }
    ObjectNode json = Output.createObject();
    valuesByFigure.forEach(
        (figure, values) -> {
          values.sort(Map.Entry.comparingByValue());
          json.putObject(figure)
              .put("median", Quantiles.roundTo(values.get(values.size() / 2).getValue(), 1))
              .put("worst", Quantiles.roundTo(values.getLast().getValue(), 1))
              .put("worst_node_id", values.getLast().getKey())
              .put("node_count", values.size());
        });
    return json;
  }
}
