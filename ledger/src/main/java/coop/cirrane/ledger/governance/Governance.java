package coop.cirrane.ledger.governance;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.MemberInfo;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.epoch.SnapshotChange;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.crypto.BlsPublicKey;
import coop.cirrane.crypto.BlsSignature;
import coop.cirrane.crypto.Ed25519PublicKey;
import coop.cirrane.crypto.SignatureScheme;
import java.util.HexFormat;
import java.util.Set;
import java.util.function.Function;

/**
 * Turns the proposals that edit the snapshot into changes. docs/ledger.md gives their formats. The
 * message of an exception from an {@link Effect} becomes an entry's reason, so it is part of the
 * ledger format.
 */
public final class Governance {
  private static final ImmutableSet<String> NODE_FIELDS =
      ImmutableSet.of(
          "member_id",
          "weight",
          "region",
          "address",
          "bls_key",
          "proof_of_possession",
          "ed25519_key",
          "tls_key_hash");
  private static final ImmutableSet<String> MUTABLE_NODE_FIELDS =
      ImmutableSet.of(
          "region", "address", "bls_key", "proof_of_possession", "ed25519_key", "tls_key_hash");

  private Governance() {}

  /** The effect of a well-formed proposal. */
  @FunctionalInterface
  public interface Effect {
    /** Throws {@link IllegalArgumentException} if the effect is invalid for {@code pending}. */
    SnapshotChange createChange(Snapshot pending, SignatureScheme scheme);
  }

  /**
   * Defers loading Jackson until the first governance proposal. It keeps no table of field names,
   * whose overflow would make one parse depend on earlier ones.
   */
  private static final class Parser {
    static final JsonMapper MAPPER =
        JsonMapper.builder(
                JsonFactory.builder().disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES).build())
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .build();
  }

  public static boolean isGovernanceType(String type) {
    return type.equals(ProposalType.WEIGHT_CHANGE)
        || type.equals(ProposalType.NODE_BAN)
        || type.equals(ProposalType.MEMBERSHIP_CHANGE);
  }

  /** Throws {@link IllegalArgumentException} if the key or value has the wrong form. */
  public static Effect parseEffect(Proposal proposal) {
    String id = proposal.key();
    Limits.checkIdentifier("key", id);
    JsonNode value = parseJson(proposal.value());
    return switch (proposal.type()) {
      case ProposalType.WEIGHT_CHANGE -> {
        checkArgument(value.isInt(), "value of a weight_change must be an integer weight");
        yield (_, _) -> new SnapshotChange.SetWeight(id, value.intValue());
      }
      case ProposalType.NODE_BAN -> {
        checkArgument(
            value.isTextual(), "value of a node_ban must be a string that gives the reason");
        yield (_, _) -> new SnapshotChange.RemoveNode(id);
      }
      default -> parseMembershipChange(id, value);
    };
  }

  private static Effect parseMembershipChange(String id, JsonNode value) {
    String action = getText(value, "action");
    return switch (action) {
      case "add_node" -> parseNodeAddition(id, getOperand(value, "node"));
      case "update_node" -> parseNodeUpdate(id, getOperand(value, "node"));
      case "add_member", "update_member" -> {
        checkFields(value, Set.of("action", "key"));
        MemberInfo member = new MemberInfo(id, parseHex(value, "key", Ed25519PublicKey::fromHex));
        boolean isNew = action.equals("add_member");
        yield (pending, scheme) -> {
          checkExistence("member_id", id, pending.findMember(id).isPresent(), isNew);
          member.verifyKey(scheme);
          return new SnapshotChange.PutMember(member);
        };
      }
      case "remove_node", "remove_member" -> {
        checkFields(value, Set.of("action"));
        yield (_, _) ->
            action.equals("remove_node")
                ? new SnapshotChange.RemoveNode(id)
                : new SnapshotChange.RemoveMember(id);
      }
      default ->
          throw new IllegalArgumentException(
              "action must be add_node, update_node, remove_node, add_member, update_member or remove_member");
    };
  }

  private static Effect parseNodeAddition(String nodeId, JsonNode fields) {
    checkFields(fields, Sets.union(NODE_FIELDS, Set.of("node_id")));
    NODE_FIELDS.forEach(name -> checkArgument(fields.has(name), "node lacks the field %s", name));
    checkArgument(
        !fields.has("node_id") || getText(fields, "node_id").equals(nodeId),
        "node_id must equal the key %s",
        nodeId);
    JsonNode weight = fields.get("weight");
    checkArgument(weight.isInt(), "weight must be an integer");
    NodeInfo unweighted =
        replaceFields(createPlaceholder(nodeId, getText(fields, "member_id")), fields);
    return (pending, scheme) -> {
      checkExistence("node_id", nodeId, pending.indexOf(nodeId) >= 0, true);
      NodeInfo node = unweighted.withWeight(weight.intValue());
      node.verifyKeys(scheme);
      return new SnapshotChange.PutNode(node);
    };
  }

  private static Effect parseNodeUpdate(String nodeId, JsonNode fields) {
    checkFields(fields, MUTABLE_NODE_FIELDS);
    checkArgument(!fields.isEmpty(), "node must have at least one of %s", MUTABLE_NODE_FIELDS);
    checkArgument(
        fields.has("bls_key") == fields.has("proof_of_possession"),
        "bls_key and proof_of_possession must be given together");
    replaceFields(createPlaceholder(nodeId, nodeId), fields);
    return (pending, scheme) -> {
      checkExistence("node_id", nodeId, pending.indexOf(nodeId) >= 0, false);
      NodeInfo node = replaceFields(pending.getNode(pending.indexOf(nodeId)), fields);
      node.verifyKeys(scheme);
      return new SnapshotChange.PutNode(node);
    };
  }

  /** Returns a node on which {@link #replaceFields} checks the form of the given fields. */
  private static NodeInfo createPlaceholder(String nodeId, String memberId) {
    return new NodeInfo(
        nodeId,
        memberId,
        1,
        "none",
        "none:1",
        BlsPublicKey.fromBytes(new byte[BlsPublicKey.LENGTH]),
        BlsSignature.fromBytes(new byte[BlsSignature.COMPRESSED_LENGTH]),
        Ed25519PublicKey.fromBytes(new byte[Ed25519PublicKey.LENGTH]),
        Digest.ZERO);
  }

  private static NodeInfo replaceFields(NodeInfo node, JsonNode fields) {
    return new NodeInfo(
        node.nodeId(),
        node.memberId(),
        node.weight(),
        fields.has("region") ? getText(fields, "region") : node.region(),
        fields.has("address") ? getText(fields, "address") : node.address(),
        fields.has("bls_key") ? parseHex(fields, "bls_key", BlsPublicKey::fromHex) : node.blsKey(),
        fields.has("proof_of_possession")
            ? parseHex(
                fields,
                "proof_of_possession",
                hex -> BlsSignature.fromBytes(HexFormat.of().parseHex(hex)))
            : node.proofOfPossession(),
        fields.has("ed25519_key")
            ? parseHex(fields, "ed25519_key", Ed25519PublicKey::fromHex)
            : node.ed25519Key(),
        fields.has("tls_key_hash")
            ? parseHex(fields, "tls_key_hash", Digest::fromHex)
            : node.tlsKeyHash());
  }

  private static void checkExistence(
      String parameterName, String id, boolean exists, boolean isNew) {
    checkArgument(exists != isNew, "%s %s %s", exists ? "duplicate" : "unknown", parameterName, id);
  }

  private static JsonNode getOperand(JsonNode value, String name) {
    checkFields(value, Set.of("action", name));
    checkArgument(value.path(name).isObject(), "field %s must be an object", name);
    return value.get(name);
  }

  private static void checkFields(JsonNode object, Set<String> allowedNames) {
    object
        .fieldNames()
        .forEachRemaining(
            name ->
                checkArgument(
                    allowedNames.contains(name), "value has the unexpected field \"%s\"", name));
  }

  private static String getText(JsonNode object, String name) {
    checkArgument(object.path(name).isTextual(), "value must have the string field %s", name);
    return object.get(name).textValue();
  }

  private static <T> T parseHex(JsonNode object, String name, Function<String, T> parse) {
    String hex = getText(object, name);
    try {
      return parse.apply(hex);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("field " + name + " is invalid: " + e.getMessage(), e);
    }
  }

  private static JsonNode parseJson(String text) {
    try {
      return Parser.MAPPER.readTree(text);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException("value is invalid: " + e.getOriginalMessage(), e);
    }
  }
}
