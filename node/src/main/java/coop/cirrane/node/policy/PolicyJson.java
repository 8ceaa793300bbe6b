package coop.cirrane.node.policy;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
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
   * Values stay JSON text inside a string, so that a proposer cannot alter the enclosing document.
   */
  static ObjectNode describeProposal(SignedProposal signed, Optional<KeyValue> current) {
    Proposal proposal = signed.proposal();
    return JsonNodeFactory.instance
        .objectNode()
        .put("proposal_id", signed.id().toHex())
        .put("type", proposal.type())
        .put("proposer", proposal.memberId())
        .put("key", proposal.key())
        .put("value", proposal.value())
        .put("deadline_ms", proposal.deadlineMs())
        .put("current_value", current.map(KeyValue::value).orElse(null))
        .put("current_version", current.map(KeyValue::version).orElse(0L));
  }
}
