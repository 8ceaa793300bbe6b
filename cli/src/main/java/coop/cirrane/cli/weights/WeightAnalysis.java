package coop.cirrane.cli.weights;

import static java.util.Objects.requireNonNull;

import coop.cirrane.core.Limits;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.Quorums;
import coop.cirrane.core.json.Json;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Finds the smallest sets of nodes, members and regions that can block or pass each threshold. */
final class WeightAnalysis {
  /** The label of the commit quorum among the proposal types, which cannot hold a space. */
  static final String COMMIT_QUORUM = "commit quorum";

  enum Unit {
    NODE(WeightTable.Row::nodeId),
    MEMBER(WeightTable.Row::memberId),
    REGION(WeightTable.Row::region);

    @SuppressWarnings("ImmutableEnumChecker") // The method references hold no state.
    private final Function<WeightTable.Row, String> getId;

    Unit(Function<WeightTable.Row, String> getId) {
      this.getId = getId;
    }
  }

  /** A node, member or region with the sum of its nodes' weights. */
  record Holder(String id, long weight) {}

  /** The smallest sets for one type. A blocking set needs only to withhold its yes votes. */
  record Threshold(
      String type,
      long requiredWeight,
      Unit unit,
      List<String> blockingIds,
      List<String> passingIds) {}

  private final long totalWeight;
  private final Map<Unit, List<Holder>> holdersByUnit = new EnumMap<>(Unit.class);

  WeightAnalysis(WeightTable weights) {
    totalWeight = weights.computeTotalWeight();
    for (Unit unit : Unit.values()) {
      holdersByUnit.put(
          unit,
          weights.rows().stream()
              .collect(
                  Collectors.groupingBy(
                      unit.getId, Collectors.summingLong(WeightTable.Row::weight)))
              .entrySet()
              .stream()
              .map(entry -> new Holder(entry.getKey(), entry.getValue()))
              .sorted(Comparator.comparingLong(Holder::weight).reversed().thenComparing(Holder::id))
              .toList());
    }
  }

  /** Returns the holders, heaviest first. */
  List<Holder> getHolders(Unit unit) {
    return requireNonNull(holdersByUnit.get(unit));
  }

  List<Threshold> computeThresholds(List<ProposalType> types, int commitQuorumPercent) {
    Map<String, Long> requiredWeights = new LinkedHashMap<>();
    requiredWeights.put(
        COMMIT_QUORUM, Quorums.computeCommitQuorum(totalWeight, commitQuorumPercent));
    types.stream()
        .sorted(Comparator.comparingInt(ProposalType::thresholdPercent))
        .forEach(
            type ->
                requiredWeights.put(
                    type.name(),
                    Quorums.computeRequiredWeight(totalWeight, type.thresholdPercent())));
    List<Threshold> thresholds = new ArrayList<>();
    requiredWeights.forEach(
        (type, requiredWeight) -> {
          for (Unit unit : Unit.values()) {
            thresholds.add(
                new Threshold(
                    type,
                    requiredWeight,
                    unit,
                    findSmallestSet(unit, totalWeight - requiredWeight + 1),
                    findSmallestSet(unit, requiredWeight)));
          }
        });
    return thresholds;
  }

  /** No set of k holders outweighs the k heaviest, so the shortest prefix is a smallest set. */
  private List<String> findSmallestSet(Unit unit, long minWeight) {
    List<String> ids = new ArrayList<>();
    long weight = 0;
    for (Holder holder : getHolders(unit)) {
      if (weight >= minWeight) {
        break;
      }
      ids.add(holder.id());
      weight += holder.weight();
    }
    return ids;
  }

  List<String> listWarnings() {
    List<String> warnings = new ArrayList<>();
    if (getHolders(Unit.NODE).size() < Limits.MIN_NODE_COUNT) {
      warnings.add("a genesis needs at least " + Limits.MIN_NODE_COUNT + " nodes");
    }
    holdersByUnit.forEach(
        (unit, holders) ->
            holders.stream()
                .filter(
                    holder ->
                        3 * holder.weight() >= totalWeight
                            && !holder.id().equals(WeightTable.DEFAULT_REGION))
                .forEach(
                    holder ->
                        warnings.add(
                            "%s %s holds a third or more of the weight (%d of %d), so %s"
                                .formatted(
                                    Json.toName(unit),
                                    holder.id(),
                                    holder.weight(),
                                    totalWeight,
                                    switch (unit) {
                                      case NODE -> "a genesis is refused";
                                      case MEMBER -> "its nodes alone exceed the fault bound";
                                      case REGION -> "its outage stops all commits";
                                    }))));
    return warnings;
  }
}
