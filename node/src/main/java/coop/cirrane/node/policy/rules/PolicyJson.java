package coop.cirrane.node.policy.rules;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.ledger.table.KeyValue;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** JSON handling for policies, samples, webhooks and manual votes. */
public final class PolicyJson {
  private static final SerializedString PROPOSAL_ID = new SerializedString("proposal_id");
  private static final SerializedString PROPOSER = new SerializedString("proposer");
  private static final SerializedString DEADLINE_MS = new SerializedString("deadline_ms");
  private static final SerializedString TYPE = new SerializedString("type");
  private static final SerializedString KEY = new SerializedString("key");
  private static final SerializedString VALUE = new SerializedString("value");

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

  /** Describes a proposal for the operator. Several changes are listed under {@code changes}. */
  public static ObjectNode describeChanges(List<PolicyInput> inputs) {
    Proposal proposal = inputs.getFirst().getProposal();
    var text = new ByteArrayOutputStream();
    try (JsonGenerator json = Json.MAPPER.createGenerator(text)) {
      json.writeStartObject();
      writeProposal(json, inputs.getFirst().getProposalId(), proposal, proposal.rationale());
      if (inputs.size() == 1) {
        writeChange(json, inputs.getFirst(), true);
      } else {
        json.writeArrayFieldStart("changes");
        for (PolicyInput input : inputs) {
          json.writeStartObject();
          writeChange(json, input, true);
          json.writeEndObject();
        }
        json.writeEndArray();
      }
      json.writeEndObject();
      json.flush();
      return (ObjectNode) Json.MAPPER.readTree(text.toByteArray());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Writes the fields that all changes of a proposal share. */
  public static void writeProposal(
      JsonGenerator json, Digest id, Proposal proposal, String rationale) throws IOException {
    json.writeFieldName(PROPOSAL_ID);
    byte[] hex = id.toHex().getBytes(StandardCharsets.ISO_8859_1);
    json.writeRawUTF8String(hex, 0, hex.length);
    json.writeFieldName(PROPOSER);
    json.writeString(proposal.memberId());
    json.writeFieldName(DEADLINE_MS);
    json.writeNumber(proposal.deadlineMs());
    if (proposal.effectiveMs().isPresent()) {
      json.writeNumberField("effective_ms", proposal.effectiveMs().getAsLong());
    }
    if (!rationale.isEmpty()) {
      json.writeStringField("rationale", rationale);
    }
  }

  /**
   * Writes the fields of one change. Values stay JSON text inside a string, so that a proposer
   * cannot alter the enclosing document.
   */
  public static void writeChange(JsonGenerator json, PolicyInput input, boolean includesCurrent)
      throws IOException {
    json.writeFieldName(TYPE);
    json.writeString(input.getType());
    json.writeFieldName(KEY);
    json.writeString(input.getKey());
    json.writeFieldName(VALUE);
    byte[] value = input.copyValueBytes();
    json.writeUTF8String(value, 0, value.length);
    if (input.getExpectedVersion() != Proposal.ANY_VERSION) {
      json.writeNumberField("expected_version", input.getExpectedVersion());
    }
    if (!includesCurrent) {
      return;
    }
    KeyValue current = input.findCurrent().orElse(null);
    json.writeStringField("current_value", current == null ? null : current.value());
    json.writeNumberField("current_version", input.getCurrentVersion());
    if (current != null && current.changedMs() != 0) {
      json.writeNumberField("current_changed_ms", current.changedMs());
    }
    if (current != null && current.effectiveMs().isPresent()) {
      json.writeNumberField("current_effective_ms", current.effectiveMs().getAsLong());
    }
  }
}
