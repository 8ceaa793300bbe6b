package coop.cirrane.core.reads;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ImmutableSet;
import coop.cirrane.core.epoch.Charter;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.json.Json;
import java.util.Optional;

/**
 * The weights, thresholds, quotas and rules version of a snapshot, as values of governance keys.
 */
public final class SnapshotSettings {
  public static final String THRESHOLD = "threshold_percent";
  public static final String QUOTAS = "quotas";
  public static final String BUDGET = "budget_bytes";
  public static final String REFILL = "refill_bytes_per_day";
  public static final String RULES_VERSION = "rules_version";

  private static final ImmutableSet<String> CHARTER_FIELDS =
      ImmutableSet.of(THRESHOLD, BUDGET, REFILL, RULES_VERSION);

  private SnapshotSettings() {}

  /** Returns the setting of a weight or charter key, in the form in which a proposal gives it. */
  public static Optional<String> findSetting(Snapshot snapshot, String type, String key) {
    return type.equals(ProposalType.WEIGHT_CHANGE)
        ? findWeight(snapshot, key)
        : findCharterSetting(snapshot, key);
  }

  /** Returns whether {@code snapshot} has the setting that a passed {@code value} of a key gave. */
  public static boolean hasSetting(Snapshot snapshot, String type, String key, String value) {
    if (!ProposalType.isGovernance(type, snapshot.rulesVersion())) {
      return true;
    }
    if (type.equals(ProposalType.NODE_BAN)) {
      return snapshot.indexOf(key) < 0;
    }
    JsonNode decided = parseValue(value);
    if (type.equals(ProposalType.MEMBERSHIP_CHANGE)) {
      // Under another key, only a ban undoes one. Only add_node and update_node have this field.
      return !decided.has("node") || snapshot.indexOf(key) >= 0;
    }
    JsonNode current = parseValue(findSetting(snapshot, type, key).orElse("null"));
    if (type.equals(ProposalType.WEIGHT_CHANGE)) {
      return decided.equals(current);
    }
    // Under rules version 1, this type held plain values that gave no setting.
    boolean isPlainValue =
        !decided
            .propertyStream()
            .allMatch(
                field ->
                    CHARTER_FIELDS.contains(field.getKey()) && field.getValue().isIntegralNumber());
    // A change of the charter can name only some of the fields.
    return isPlainValue
        || decided
            .propertyStream()
            .allMatch(field -> field.getValue().equals(current.get(field.getKey())));
  }

  /**
   * Returns whether a passed {@code membership_change} with {@code value} adds or removes its node,
   * which ends every earlier ban and weight of that ID for good.
   */
  public static boolean addsOrRemovesNode(String value) {
    String action = parseValue(value).path("action").asText();
    return action.equals("add_node") || action.equals("remove_node");
  }

  private static JsonNode parseValue(String value) {
    try {
      return Json.MAPPER.readTree(value);
    } catch (JsonProcessingException _) {
      return MissingNode.getInstance(); // A plain value can exceed the parser's limits.
    }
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
        value.put(THRESHOLD, type.thresholdPercent());
      }
    }
    if (key.equals(QUOTAS)) {
      value
          .put(BUDGET, charter.quotas().budgetBytes())
          .put(REFILL, charter.quotas().refillBytesPerDay());
    } else if (key.equals(RULES_VERSION)) {
      value.put(RULES_VERSION, snapshot.rulesVersion());
    }
    return value.isEmpty() ? Optional.empty() : Optional.of(value.toString());
  }
}
