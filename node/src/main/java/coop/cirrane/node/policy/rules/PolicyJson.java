package coop.cirrane.node.policy.rules;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.ledger.table.KeyValue;
import java.util.List;
import java.util.Optional;

/** JSON handling for policies, samples, webhooks and manual votes. */
public final class PolicyJson {
  private PolicyJson() {}

  public static void checkFields(String description, JsonNode node, List<String> allowedFields) {
    checkArgument(
        node.isObject(), "%s must be a mapping with the fields %s", description, allowedFields);
    node.forEachEntry(
        (field, _) ->
            checkArgument(
                allowedFields.contains(field),
                "unknown field \"%s\" in %s; expected %s",
                field,
                description,
                allowedFields));
  }

  public static String getText(JsonNode node, String field) {
    checkArgument(
        node.hasNonNull(field) && node.get(field).isValueNode(),
        "%s is required and must be a scalar",
        field);
    return node.get(field).asText();
  }

  /**
   * Describes one change and its proposal. Values stay JSON text inside a string, so that a
   * proposer cannot alter the enclosing document.
   */
  public static ObjectNode describeChange(PolicyInput input, boolean includesCurrent) {
    ObjectNode json = describeProposal(input);
    addChange(json, input, includesCurrent);
    return json;
  }

  /** Describes a proposal for the operator. Several changes are listed under {@code changes}. */
  public static ObjectNode describeChanges(List<PolicyInput> inputs) {
    ObjectNode json = describeProposal(inputs.getFirst());
    for (PolicyInput input : inputs) {
      addChange(
          inputs.size() == 1 ? json : json.withArrayProperty("changes").addObject(), input, true);
    }
    return json;
  }

  private static ObjectNode describeProposal(PolicyInput input) {
    Proposal proposal = input.getProposal();
    ObjectNode json =
        JsonNodeFactory.instance
            .objectNode()
            .put("proposal_id", input.getProposalId().toHex())
            .put("proposer", proposal.memberId())
            .put("deadline_ms", proposal.deadlineMs());
    proposal.effectiveMs().ifPresent(timeMs -> json.put("effective_ms", timeMs));
    String rationale = proposal.rationale();
    return rationale.isEmpty() ? json : json.put("rationale", rationale);
  }

  private static void addChange(ObjectNode json, PolicyInput input, boolean includesCurrent) {
    KeyChange change = input.getChange();
    json.put("type", change.type()).put("key", change.key()).put("value", change.value());
    if (change.expectedVersion() != Proposal.ANY_VERSION) {
      json.put("expected_version", change.expectedVersion());
    }
    if (includesCurrent) {
      Optional<KeyValue> current = input.findCurrent();
      json.put("current_value", current.map(KeyValue::value).orElse(null))
          .put("current_version", input.getCurrentVersion());
      current
          .map(KeyValue::changedMs)
          .filter(timeMs -> timeMs != 0)
          .ifPresent(timeMs -> json.put("current_changed_ms", timeMs));
      current.ifPresent(
          value ->
              value.effectiveMs().ifPresent(timeMs -> json.put("current_effective_ms", timeMs)));
    }
  }
}
