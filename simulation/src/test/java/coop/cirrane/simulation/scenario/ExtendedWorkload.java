package coop.cirrane.simulation.scenario;

import coop.cirrane.core.Limits;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.Quotas;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.simulation.cluster.SimulatedClient;
import coop.cirrane.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Supplier;

/** Submits what rules version 2 adds: several changes at once, charter changes and large values. */
final class ExtendedWorkload {
  /** Its budget may run out, so the other proposals come from other members. */
  private static final int HEAVY_MEMBER_INDEX = 0;

  private static final List<String> VALUE_TYPES =
      List.of(ProposalType.DISPATCH_RULE, ProposalType.TARIFF_PARAMETER, "added_type");

  private final SimulatedCluster cluster;
  private final SimulatedClient client;
  private final SplittableRandom random;
  private final Supplier<Optional<KeyChange>> drawWeightChange;
  private boolean hasSpentBudget;

  /** {@code drawWeightChange} returns a change that keeps the fault bound, if it finds one. */
  ExtendedWorkload(
      SimulatedCluster cluster,
      SimulatedClient client,
      SplittableRandom random,
      Supplier<Optional<KeyChange>> drawWeightChange) {
    this.cluster = cluster;
    this.client = client;
    this.random = random;
    this.drawWeightChange = drawWeightChange;
    client.reserveMember(HEAVY_MEMBER_INDEX);
  }

  void submitProposal(boolean changesSnapshots, Duration lifetime) {
    Epoch epoch = cluster.getInvariants().getEpoch();
    if (!hasSpentBudget
        && !epoch.isVersion1()
        && epoch.snapshot().charter().orElseThrow().quotas().budgetBytes() == Quotas.MIN_BYTES) {
      hasSpentBudget = true;
      spendBudget(lifetime);
    }
    Map<List<String>, KeyChange> changes = new LinkedHashMap<>();
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      (changesSnapshots && random.nextInt(4) == 0
              ? drawSnapshotChange()
              : Optional.of(drawValueChange()))
          .ifPresent(change -> changes.put(List.of(change.type(), change.key()), change));
    }
    if (!changes.isEmpty()) {
      client.submit(
          client.createProposal(
              random.nextInt(1, SimulatedCluster.MEMBER_COUNT),
              List.copyOf(changes.values()),
              random.nextBoolean() ? "" : "a rationale",
              lifetime));
    }
  }

  private KeyChange drawValueChange() {
    return new KeyChange(
        VALUE_TYPES.get(random.nextInt(random.nextInt(8) == 0 ? 3 : 2)),
        "key-" + random.nextInt(16),
        "2",
        random.nextInt(3) == 0 ? random.nextInt(3) : Proposal.ANY_VERSION);
  }

  /** The liveness check needs the threshold of dispatch rules as it is. */
  private Optional<KeyChange> drawSnapshotChange() {
    return switch (random.nextInt(16)) {
      case 0 ->
          Optional.of(
              new KeyChange(
                  ProposalType.CHARTER_CHANGE,
                  "quotas",
                  "{\"budget_bytes\": %d}".formatted(Quotas.MIN_BYTES)));
      case 1, 2, 3, 4, 5, 6, 7 ->
          Optional.of(
              new KeyChange(
                  ProposalType.CHARTER_CHANGE,
                  VALUE_TYPES.get(random.nextInt(1, 3)),
                  "{\"threshold_percent\": %d}".formatted(random.nextInt(67, 91))));
      default -> drawWeightChange.get();
    };
  }

  private void spendBudget(Duration lifetime) {
    String value = '"' + "v".repeat(Limits.MAX_VALUE_BYTES - 2) + '"';
    for (long count = Quotas.MIN_BYTES / Limits.MAX_VALUE_BYTES + 4; count > 0; count--) {
      client.submit(
          client.createProposal(
              HEAVY_MEMBER_INDEX,
              List.of(new KeyChange(ProposalType.DISPATCH_RULE, "large", value)),
              "",
              lifetime));
    }
  }
}
