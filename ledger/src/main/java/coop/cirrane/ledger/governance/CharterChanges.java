package coop.cirrane.ledger.governance;

import static com.google.common.base.Preconditions.checkArgument;
import static coop.cirrane.ledger.governance.ValueFields.checkFields;
import static coop.cirrane.ledger.governance.ValueFields.getInteger;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.primitives.Ints;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.Quotas;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.epoch.SnapshotChange;
import coop.cirrane.core.reads.SnapshotSettings;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Parses the values of {@code charter_change}. */
final class CharterChanges {
  static final String THRESHOLD = SnapshotSettings.THRESHOLD;
  static final String QUOTAS = SnapshotSettings.QUOTAS;
  static final String BUDGET = SnapshotSettings.BUDGET;
  static final String REFILL = SnapshotSettings.REFILL;
  static final String RULES_VERSION = SnapshotSettings.RULES_VERSION;

  private CharterChanges() {}

  static Effect parseEffect(String key, JsonNode value) {
    if (key.equals(QUOTAS) && (value.has(BUDGET) || value.has(REFILL))) {
      checkFields(value, Set.of(BUDGET, REFILL));
      replaceQuotas(Quotas.DEFAULT, value);
      return (draft, _) ->
          new SnapshotChange.SetQuotas(replaceQuotas(draft.findQuotas().orElseThrow(), value));
    }
    SnapshotChange change;
    if (key.equals(RULES_VERSION) && value.has(RULES_VERSION)) {
      checkFields(value, Set.of(RULES_VERSION));
      change =
          new SnapshotChange.SetRulesVersion(Ints.saturatedCast(getInteger(value, RULES_VERSION)));
    } else {
      checkArgument(
          value.has(THRESHOLD),
          "value of a charter_change must have threshold_percent under the name of a type, budget_bytes or refill_bytes_per_day under the key quotas, or rules_version under the key rules_version");
      checkFields(value, Set.of(THRESHOLD));
      change =
          new SnapshotChange.PutType(
              new ProposalType(key, Ints.saturatedCast(getInteger(value, THRESHOLD))));
    }
    return (_, _) -> change;
  }

  @CanIgnoreReturnValue
  private static Quotas replaceQuotas(Quotas quotas, JsonNode value) {
    return new Quotas(
        value.has(BUDGET) ? getInteger(value, BUDGET) : quotas.budgetBytes(),
        value.has(REFILL) ? getInteger(value, REFILL) : quotas.refillBytesPerDay());
  }

  /**
   * Returns the change that raises {@code charter_change} to the highest threshold of {@code next},
   * if {@code changes} raise it implicitly. Replaying a list of changes at once then gives the same
   * charter as applying its proposals one by one.
   */
  static Optional<SnapshotChange> findImpliedChange(
      Snapshot base, List<SnapshotChange> changes, Snapshot next) {
    Optional<ProposalType> nextType = findCharterType(next);
    for (SnapshotChange change : changes) {
      if (change instanceof SnapshotChange.PutType(ProposalType type)
          && type.name().equals(ProposalType.CHARTER_CHANGE)) {
        checkArgument(
            nextType.equals(Optional.of(type)),
            "threshold_percent of charter_change must be the highest, %s, got %s",
            nextType.orElseThrow().thresholdPercent(),
            type.thresholdPercent());
        return Optional.empty();
      }
    }
    return nextType.equals(findCharterType(base))
        ? Optional.empty()
        : nextType.map(SnapshotChange.PutType::new);
  }

  private static Optional<ProposalType> findCharterType(Snapshot snapshot) {
    return snapshot.charter().stream()
        .flatMap(charter -> charter.types().stream())
        .filter(type -> type.name().equals(ProposalType.CHARTER_CHANGE))
        .findFirst();
  }
}
