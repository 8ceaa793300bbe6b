package coop.cirrane.ledger.governance;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.core.epoch.Charter;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.proposal.KeyChange;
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
    Optional<String> setting =
        type.equals(ProposalType.WEIGHT_CHANGE)
            ? findWeight(snapshot, key)
            : findCharterSetting(snapshot, key);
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

  /** Returns whether {@code snapshot} has the setting that a passed {@code value} of a key gave. */
  public static boolean hasSetting(Snapshot snapshot, String type, String key, String value) {
    if (!ProposalType.isGovernance(type, snapshot.rulesVersion())) {
      return true;
    }
    try {
      Governance.checkForm(new KeyChange(type, key, value), snapshot.rulesVersion());
    } catch (IllegalArgumentException e) {
      return true; // It passed under rules version 1, as a plain value that gave no setting.
    }
    JsonNode decided = ValueFields.parseJson(value);
    if (type.equals(ProposalType.NODE_BAN)) {
      return snapshot.indexOf(key) < 0;
    }
    if (type.equals(ProposalType.MEMBERSHIP_CHANGE)) {
      // Under another key, only a ban undoes one. Only add_node and update_node have this field.
      return !decided.has("node") || snapshot.indexOf(key) >= 0;
    }
    KeyValue row = new KeyValue(value, 1, 0);
    JsonNode current =
        ValueFields.parseJson(
            findCurrent(snapshot, type, key, Optional.of(row)).orElseThrow().value());
    // A change of the charter can name only some of the fields.
    return decided.isObject()
        ? decided
            .propertyStream()
            .allMatch(field -> field.getValue().equals(current.get(field.getKey())))
        : decided.equals(current);
  }

  /**
   * Returns whether a passed {@code membership_change} with {@code value} adds or removes its node,
   * which ends every earlier ban and weight of that ID for good.
   */
  public static boolean addsOrRemovesNode(String value) {
    String action = ValueFields.parseJson(value).path("action").asText();
    return action.equals("add_node") || action.equals("remove_node");
  }

  private static Optional<String> findWeight(Snapshot snapshot, String nodeId) {
    int nodeIndex = snapshot.indexOf(nodeId);
    return nodeIndex < 0
        ? Optional.empty()
        : Optional.of(Integer.toString(snapshot.getWeight(nodeIndex)));
  }

  /** A type may have the name of one of the other two keys, which then has both settings. */
  private static Optional<String> findCharterSetting(Snapshot snapshot, String key) {
    Charter charter = snapshot.charter().orElseThrow();
    ObjectNode value = JsonNodeFactory.instance.objectNode();
    for (ProposalType type : charter.types()) {
      if (type.name().equals(key)) {
        value.put(CharterChanges.THRESHOLD, type.thresholdPercent());
      }
    }
    if (key.equals(CharterChanges.QUOTAS)) {
      value
          .put(CharterChanges.BUDGET, charter.quotas().budgetBytes())
          .put(CharterChanges.REFILL, charter.quotas().refillBytesPerDay());
    } else if (key.equals(CharterChanges.RULES_VERSION)) {
      value.put(CharterChanges.RULES_VERSION, snapshot.rulesVersion());
    }
    return value.isEmpty() ? Optional.empty() : Optional.of(value.toString());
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
