package coop.cirrane.ledger.governance;

import static com.google.common.base.Preconditions.checkArgument;
import static coop.cirrane.ledger.governance.ValueFields.checkFields;
import static coop.cirrane.ledger.governance.ValueFields.getText;
import static coop.cirrane.ledger.governance.ValueFields.parseHex;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.MemberInfo;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.epoch.SnapshotChange;
import coop.cirrane.crypto.BlsPublicKey;
import coop.cirrane.crypto.BlsSignature;
import coop.cirrane.crypto.Ed25519PublicKey;
import java.util.HexFormat;
import java.util.Set;

/** Parses the values of {@code membership_change}. */
final class MembershipChanges {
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

  private MembershipChanges() {}

  static Effect parseEffect(String id, JsonNode value, int rulesVersion) {
    String action = getText(value, "action");
    String targetName = action.endsWith("_member") ? "member_id" : "node_id";
    if (rulesVersion > RulesVersion.FIRST && value.has(targetName)) {
      Limits.checkIdentifier(targetName, getText(value, targetName));
      checkArgument(
          getText(value, targetName).equals(id),
          "the value is for %s %s, but the key is %s",
          targetName,
          getText(value, targetName),
          id);
      ((ObjectNode) value).remove(targetName);
    }
    return switch (action) {
      case "add_node" -> parseNodeAddition(id, getOperand(value, "node"));
      case "update_node" -> parseNodeUpdate(id, getOperand(value, "node"));
      case "add_member", "update_member" -> {
        checkFields(value, Set.of("action", "key"));
        MemberInfo member = new MemberInfo(id, parseHex(value, "key", Ed25519PublicKey::fromHex));
        boolean isNew = action.equals("add_member");
        yield (draft, scheme) -> {
          checkExistence("member_id", id, draft.hasMember(id), isNew);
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
    return (draft, scheme) -> {
      checkExistence("node_id", nodeId, draft.findNode(nodeId).isPresent(), true);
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
    return (draft, scheme) -> {
      checkExistence("node_id", nodeId, draft.findNode(nodeId).isPresent(), false);
      NodeInfo node = replaceFields(draft.findNode(nodeId).orElseThrow(), fields);
      if (fields.has("bls_key") || fields.has("ed25519_key")) {
        node.verifyKeys(scheme);
      }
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
}
