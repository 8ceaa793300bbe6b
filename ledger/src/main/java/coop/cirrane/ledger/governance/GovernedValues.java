package coop.cirrane.ledger.governance;

import com.fasterxml.jackson.databind.JsonNode;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.reads.SnapshotSettings;
import coop.cirrane.ledger.table.KeyValue;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * The values of the keys that stand for a setting of the snapshot: weights, thresholds, quotas and
 * the rules version. A key's row cannot give them, since the genesis writes none, a change of the
 * quotas may name only one field, and other decisions change weights and thresholds too.
 */
public final class GovernedValues {
  private GovernedValues() {}

  public static boolean isGoverned(String type) {
    return ProposalType.isSetting(type);
  }

  /**
   * Returns a key's {@code row} with the snapshot's setting as its value, in the form in which a
   * proposal gives it. A setting that no decision on its key has changed has version 0.
   *
   * @param snapshot includes the changes that wait for the next boundary
   */
  public static Optional<KeyValue> findCurrent(
      Snapshot snapshot, String type, String key, Optional<KeyValue> row) {
    if (!isGoverned(type) || !ProposalType.isGovernance(type, snapshot.rulesVersion())) {
      return row;
    }
    Optional<String> setting = SnapshotSettings.findSetting(snapshot, type, key);
    if (row.isEmpty()) {
      return setting.map(value -> new KeyValue(value, 0, -1));
    }
    KeyValue stored = row.get();
    return Optional.of(
        new KeyValue(
            setting.orElse("null"),
            stored.version(),
            stored.ledgerIndex(),
            stored.changedMs(),
            stored.effectiveMs()));
  }

  /** Returns the rules version that {@code change} would activate, if it is such a change. */
  public static OptionalLong findRulesVersion(KeyChange change) {
    if (!change.type().equals(ProposalType.CHARTER_CHANGE)
        || !change.key().equals(CharterChanges.RULES_VERSION)) {
      return OptionalLong.empty();
    }
    try {
      JsonNode value = ValueFields.parseJson(change.value());
      return OptionalLong.of(ValueFields.getInteger(value, CharterChanges.RULES_VERSION));
    } catch (IllegalArgumentException e) {
      return OptionalLong.empty(); // The ledger applies no version from this value either.
    }
  }
}
