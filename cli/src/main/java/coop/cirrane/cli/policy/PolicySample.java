package coop.cirrane.cli.policy;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.ledger.table.KeyValue;
import coop.cirrane.node.config.MemberKey;
import coop.cirrane.node.policy.rules.LedgerView;
import coop.cirrane.node.policy.rules.PolicyJson;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * One line of {@code policy test --proposals}: a real proposal within the ledger's limits, and the
 * ledger state that it meets. Nothing is converted between types, as the node could not see that.
 *
 * @param currentValues by type and key
 */
record PolicySample(
    Proposal proposal,
    Digest proposalId,
    Map<List<String>, KeyValue> currentValues,
    List<String> offenders,
    long nowMs)
    implements LedgerView {
  private static final ImmutableList<String> CHANGE_FIELDS =
      ImmutableList.of(
          "type",
          "key",
          "value",
          "value_text",
          "expected_version",
          "current_value",
          "current_version",
          "current_changed_ms",
          "current_effective_ms");
  private static final ImmutableList<String> PROPOSAL_FIELDS =
      ImmutableList.of(
          "changes",
          "proposer",
          "proposal_id",
          "deadline_ms",
          "effective_ms",
          "rationale",
          "now_ms",
          "offenders",
          "expected");
  private static final String DEFAULT_PROPOSER = "sample";
  private static final long DEFAULT_DEADLINE_INTERVAL_MS = 60_000;

  /** Stands for a change long ago. The time 0 means an unknown time. */
  private static final long DEFAULT_CHANGED_MS = 1;

  static PolicySample parse(JsonNode json) {
    boolean hasList = json.has("changes");
    PolicyJson.checkFields(
        "a sample",
        json,
        hasList
            ? PROPOSAL_FIELDS
            : ImmutableList.copyOf(Iterables.concat(CHANGE_FIELDS, PROPOSAL_FIELDS)));
    checkArgument(!hasList || json.get("changes").isArray(), "changes must be a list");
    List<KeyChange> changes = new ArrayList<>();
    Map<List<String>, KeyValue> currentValues = new HashMap<>();
    for (JsonNode item : hasList ? json.get("changes") : List.of(json)) {
      if (hasList) {
        PolicyJson.checkFields("a change", item, CHANGE_FIELDS);
      }
      KeyChange change = parseChange(item);
      changes.add(change);
      parseCurrent(item)
          .ifPresent(value -> currentValues.put(List.of(change.type(), change.key()), value));
    }
    long nowMs = findInteger(json, "now_ms").orElseGet(System::currentTimeMillis);
    Proposal proposal =
        new Proposal(
            findString(json, "proposer").orElse(DEFAULT_PROPOSER),
            MemberKey.generate(DEFAULT_PROPOSER).toMemberInfo().key(),
            changes,
            findString(json, "rationale").orElse(""),
            findInteger(json, "effective_ms"),
            findInteger(json, "deadline_ms").orElse(nowMs + DEFAULT_DEADLINE_INTERVAL_MS),
            0);
    return new PolicySample(
        proposal,
        findString(json, "proposal_id")
            .map(id -> Digest.parseHex("proposal_id", id))
            .orElse(Digest.ZERO),
        currentValues,
        parseOffenders(json.path("offenders")),
        nowMs);
  }

  private static KeyChange parseChange(JsonNode json) {
    checkArgument(
        json.has("value") != json.has("value_text"), "value is required, or else value_text");
    return new KeyChange(
        getString(json, "type"),
        getString(json, "key"),
        findString(json, "value_text").orElseGet(() -> json.get("value").toString()),
        findInteger(json, "expected_version").orElse(Proposal.ANY_VERSION));
  }

  private static Optional<KeyValue> parseCurrent(JsonNode json) {
    boolean isSet = json.has("current_value");
    long version = findInteger(json, "current_version").orElse(isSet ? 1 : 0);
    checkArgument(
        isSet || version == 0, "current_version must be 0 without current_value, got %s", version);
    OptionalLong changedMs = findInteger(json, "current_changed_ms");
    OptionalLong effectiveMs = findInteger(json, "current_effective_ms");
    checkArgument(
        isSet || (changedMs.isEmpty() && effectiveMs.isEmpty()),
        "current_changed_ms and current_effective_ms need current_value");
    return Optional.ofNullable(json.get("current_value"))
        .map(
            value ->
                new KeyValue(
                    value.toString(),
                    version,
                    0,
                    changedMs.orElse(version == 0 ? 0 : DEFAULT_CHANGED_MS),
                    effectiveMs));
  }

  private static List<String> parseOffenders(JsonNode json) {
    checkArgument(
        json.isMissingNode()
            || (json.isArray() && json.valueStream().allMatch(JsonNode::isTextual)),
        "offenders must be a list of node IDs, got %s",
        json);
    return json.valueStream().map(JsonNode::textValue).toList();
  }

  private static String getString(JsonNode json, String field) {
    return findString(json, field)
        .orElseThrow(() -> new IllegalArgumentException(field + " is required"));
  }

  private static Optional<String> findString(JsonNode json, String field) {
    JsonNode value = json.path(field);
    checkArgument(
        value.isMissingNode() || value.isTextual(), "%s must be a string, got %s", field, value);
    return Optional.ofNullable(value.textValue());
  }

  private static OptionalLong findInteger(JsonNode json, String field) {
    if (!json.hasNonNull(field)) {
      return OptionalLong.empty();
    }
    JsonNode value = json.get(field);
    checkArgument(
        value.isIntegralNumber() && value.canConvertToLong() && value.longValue() >= 0,
        "%s must be an integer >= 0, got %s",
        field,
        value);
    return OptionalLong.of(value.longValue());
  }

  @Override
  public Optional<KeyValue> findValue(String type, String key) {
    return Optional.ofNullable(currentValues.get(List.of(type, key)));
  }

  @Override
  public List<String> listOffenders() {
    return offenders;
  }

  @Override
  public long getTimeMs() {
    return nowMs;
  }
}
