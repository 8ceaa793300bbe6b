package coop.cirrane.cli.weights;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.json.Json;
import java.util.LinkedHashMap;
import java.util.Map;

/** Compares the concentration of weight before and after a change of the snapshot. */
public final class Concentration {
  private Concentration() {}

  /** Adds the table {@code concentration} and the warnings about {@code next} to {@code report}. */
  public static void addComparison(ObjectNode report, Epoch current, Snapshot next) {
    Map<String, Number> before = computeMeasures(current.genesis(), current.snapshot());
    ArrayNode rows = report.putArray("concentration");
    computeMeasures(current.genesis(), next)
        .forEach(
            (name, after) -> {
              ObjectNode row = rows.addObject().put("measure", name);
              row.set("before", Json.MAPPER.valueToTree(before.get(name)));
              row.set("after", Json.MAPPER.valueToTree(after));
            });
    new WeightAnalysis(WeightTable.fromSnapshot(next))
        .listWarnings()
        .forEach(report.putArray("warnings")::add);
  }

  private static Map<String, Number> computeMeasures(Genesis genesis, Snapshot snapshot) {
    WeightAnalysis analysis = new WeightAnalysis(WeightTable.fromSnapshot(snapshot));
    Map<String, Number> measures = new LinkedHashMap<>();
    measures.put("total weight", snapshot.totalWeight());
    for (WeightAnalysis.Unit unit : WeightAnalysis.Unit.values()) {
      long weight = analysis.getHolders(unit).getFirst().weight();
      measures.put(
          "percent held by the heaviest " + Json.toName(unit),
          Math.round(10_000.0 * weight / snapshot.totalWeight()) / 100.0);
    }
    for (WeightAnalysis.Threshold threshold :
        analysis.computeThresholds(genesis.types(), genesis.commitQuorumPercent())) {
      if (threshold.unit() != WeightAnalysis.Unit.REGION) {
        measures.put(
            "fewest " + Json.toName(threshold.unit()) + "s that block " + threshold.type(),
            threshold.blockingIds().size());
      }
    }
    return measures;
  }
}
