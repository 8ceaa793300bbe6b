package coop.cirrane.cli.weights;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.json.Json;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Compares the concentration of weight before and after a change of the snapshot. */
public final class Concentration {
  private Concentration() {}

  /**
   * Adds the tables that compare the epochs, and the warnings about {@code next}, to {@code
   * report}.
   */
  public static void addComparison(ObjectNode report, Epoch current, Epoch next) {
    addWeights(report, current.snapshot(), next.snapshot());
    if (!next.types().equals(current.types())) {
      ArrayNode types = report.putArray("types");
      for (ProposalType type : next.types()) {
        types
            .addObject()
            .put("name", type.name())
            .put(
                "threshold_percent_before",
                current.findType(type.name()).map(ProposalType::thresholdPercent).orElse(null))
            .put("threshold_percent", type.thresholdPercent());
      }
    }
    Map<String, Number> before = computeMeasures(current);
    ArrayNode rows = report.putArray("concentration");
    computeMeasures(next)
        .forEach(
            (name, after) -> {
              ObjectNode row = rows.addObject().put("measure", name);
              row.set("before", Json.MAPPER.valueToTree(before.get(name)));
              row.set("after", Json.MAPPER.valueToTree(after));
            });
    new WeightAnalysis(WeightTable.fromSnapshot(next.snapshot()))
        .listWarnings()
        .forEach(report.putArray("warnings")::add);
  }

  /** Lists the nodes that are added or removed or that get another weight. */
  private static void addWeights(ObjectNode report, Snapshot current, Snapshot next) {
    Set<String> nodeIds = new TreeSet<>();
    Stream.of(current, next)
        .forEach(snapshot -> snapshot.nodes().forEach(node -> nodeIds.add(node.nodeId())));
    for (String nodeId : nodeIds) {
      int before = getWeight(current, nodeId);
      int after = getWeight(next, nodeId);
      if (before != after) {
        report
            .withArrayProperty("weights")
            .addObject()
            .put("node_id", nodeId)
            .put("weight_before", before)
            .put("weight", after)
            .put("percent_before", computePercent(before, current))
            .put("percent", computePercent(after, next));
      }
    }
  }

  private static int getWeight(Snapshot snapshot, String nodeId) {
    return snapshot.indexOf(nodeId) < 0 ? 0 : snapshot.getWeight(snapshot.indexOf(nodeId));
  }

  /** Rounds to two decimals. */
  static double computePercent(long weight, Snapshot snapshot) {
    return Math.round(10_000.0 * weight / snapshot.totalWeight()) / 100.0;
  }

  private static Map<String, Number> computeMeasures(Epoch epoch) {
    Snapshot snapshot = epoch.snapshot();
    WeightAnalysis analysis = new WeightAnalysis(WeightTable.fromSnapshot(snapshot));
    Map<String, Number> measures = new LinkedHashMap<>();
    measures.put("total weight", snapshot.totalWeight());
    for (WeightAnalysis.Unit unit : WeightAnalysis.Unit.values()) {
      long weight = analysis.getHolders(unit).getFirst().weight();
      measures.put(
          "percent held by the heaviest " + Json.toName(unit), computePercent(weight, snapshot));
    }
    for (WeightAnalysis.Threshold threshold :
        analysis.computeThresholds(epoch.types(), epoch.genesis().commitQuorumPercent())) {
      if (threshold.unit() != WeightAnalysis.Unit.REGION) {
        measures.put(
            "fewest " + Json.toName(threshold.unit()) + "s that block " + threshold.type(),
            threshold.blockingIds().size());
      }
    }
    return measures;
  }
}
