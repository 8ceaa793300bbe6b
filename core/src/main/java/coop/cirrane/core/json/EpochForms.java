package coop.cirrane.core.json;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.Limits;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.epoch.Charter;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.MemberInfo;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.Quotas;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.epoch.SnapshotChange;
import coop.cirrane.core.epoch.VoterTable;
import coop.cirrane.crypto.BlsPublicKey;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The JSON forms of the genesis, snapshots and epoch transitions. */
final class EpochForms {
  private enum ChangeKind {
    SET_WEIGHT,
    PUT_NODE,
    REMOVE_NODE,
    PUT_MEMBER,
    REMOVE_MEMBER,
    SET_RULES_VERSION,
    PUT_TYPE,
    SET_QUOTAS
  }

  private EpochForms() {}

  static void writeGenesis(FieldWriter out, Genesis genesis) {
    out.putVersion().put("name", genesis.name());
    if (genesis.commitQuorumPercent() != 0) {
      out.put("commit_quorum_percent", genesis.commitQuorumPercent());
    }
    if (genesis.snapshot().charter().isEmpty()) {
      out.putObjects("types", genesis.types(), EpochForms::writeType);
    }
    writeSnapshotFields(out, genesis.snapshot());
  }

  static Genesis readGenesis(FieldReader in) {
    in.checkVersion();
    return new Genesis(
        in.getText("name"),
        in.has("commit_quorum_percent") ? (int) in.getInteger("commit_quorum_percent", 67, 100) : 0,
        readTypes(in),
        readSnapshotFields(in, 0));
  }

  static void writeSnapshot(FieldWriter out, Snapshot snapshot) {
    writeSnapshotFields(out.putVersion().put("epoch", snapshot.epoch()), snapshot);
  }

  static Snapshot readSnapshot(FieldReader in) {
    in.checkVersion();
    return readSnapshotFields(in, in.getLong("epoch"));
  }

  private static void writeSnapshotFields(FieldWriter out, Snapshot snapshot) {
    snapshot
        .charter()
        .ifPresent(
            charter ->
                out.put("rules_version", snapshot.rulesVersion())
                    .putObjects("types", charter.types(), EpochForms::writeType)
                    .putObject("quotas", charter.quotas(), EpochForms::writeQuotas));
    boolean hasVoterNumbers = !snapshot.voterTable().isDefault();
    if (hasVoterNumbers) {
      out.put("next_voter_number", snapshot.nextVoterNumber());
    }
    out.putObjects("members", snapshot.members(), EpochForms::writeMember)
        .putObjects(
            "nodes",
            snapshot.nodes(),
            (nodeOut, node) -> {
              writeNode(nodeOut, node);
              if (hasVoterNumbers) {
                nodeOut.put(
                    "voter_number", snapshot.getVoterNumber(snapshot.indexOf(node.nodeId())));
              }
            });
  }

  private static Snapshot readSnapshotFields(FieldReader in, long epoch) {
    boolean hasCharter = in.has("rules_version");
    boolean hasVoterNumbers = in.has("next_voter_number");
    Map<String, Integer> voterNumbersById = new TreeMap<>();
    List<NodeInfo> nodes =
        in.getObjects(
            "nodes",
            Limits.MAX_NODE_COUNT,
            nodeIn -> {
              NodeInfo node = readNode(nodeIn);
              if (hasVoterNumbers) {
                voterNumbersById.put(node.nodeId(), nodeIn.getInt("voter_number"));
              }
              return node;
            });
    VoterTable voterTable =
        hasVoterNumbers
            ? new VoterTable(List.copyOf(voterNumbersById.values()), in.getInt("next_voter_number"))
            : VoterTable.createDefault(nodes.size());
    checkArgument(
        hasVoterNumbers != voterTable.isDefault(), "the default voter numbers must be omitted");
    return new Snapshot(
        hasCharter ? readRulesVersion(in) : RulesVersion.FIRST,
        epoch,
        in.getObjects("members", Limits.MAX_MEMBER_COUNT, EpochForms::readMember),
        nodes,
        hasCharter
            ? Optional.of(
                new Charter(readTypes(in), in.getObject("quotas", EpochForms::readQuotas)))
            : Optional.empty(),
        voterTable);
  }

  private static int readRulesVersion(FieldReader in) {
    return (int) in.getInteger("rules_version", RulesVersion.SECOND, RulesVersion.MAX);
  }

  private static List<ProposalType> readTypes(FieldReader in) {
    return in.getObjects("types", Charter.MAX_TYPE_COUNT, EpochForms::readType);
  }

  private static void writeType(FieldWriter out, ProposalType type) {
    out.put("name", type.name()).put("threshold_percent", type.thresholdPercent());
  }

  private static ProposalType readType(FieldReader in) {
    return new ProposalType(in.getText("name"), in.getInt("threshold_percent"));
  }

  private static void writeQuotas(FieldWriter out, Quotas quotas) {
    out.put("budget_bytes", quotas.budgetBytes())
        .put("refill_bytes_per_day", quotas.refillBytesPerDay());
  }

  private static Quotas readQuotas(FieldReader in) {
    return new Quotas(in.getLong("budget_bytes"), in.getLong("refill_bytes_per_day"));
  }

  static void writeMember(FieldWriter out, MemberInfo member) {
    out.put("member_id", member.memberId()).put("key", member.key());
  }

  static MemberInfo readMember(FieldReader in) {
    return new MemberInfo(in.getText("member_id"), ProposalForms.readKey(in, "key"));
  }

  static void writeNode(FieldWriter out, NodeInfo node) {
    out.put("node_id", node.nodeId())
        .put("member_id", node.memberId())
        .put("weight", node.weight())
        .put("region", node.region())
        .put("address", node.address())
        .put("bls_key", node.blsKey())
        .put("proof_of_possession", node.proofOfPossession())
        .put("ed25519_key", node.ed25519Key())
        .put("tls_key_hash", node.tlsKeyHash());
  }

  static NodeInfo readNode(FieldReader in) {
    return new NodeInfo(
        in.getText("node_id"),
        in.getText("member_id"),
        in.getInt("weight"),
        in.getText("region"),
        in.getText("address"),
        BlsPublicKey.fromBytes(in.getBytes("bls_key", BlsPublicKey.LENGTH)),
        VoteForms.readBlsSignature(in, "proof_of_possession"),
        ProposalForms.readKey(in, "ed25519_key"),
        in.getDigest("tls_key_hash"));
  }

  static void writeTransition(FieldWriter out, EpochTransition transition) {
    out.putObject("closing_head", transition.closingHead(), VoteForms::writeHead)
        .putObjects("changes", transition.changes(), EpochForms::writeChange);
  }

  static EpochTransition readTransition(FieldReader in) {
    return new EpochTransition(
        in.getObject("closing_head", VoteForms::readHead),
        in.getObjects("changes", EpochTransition.MAX_CHANGE_COUNT, EpochForms::readChange));
  }

  static void writeChange(FieldWriter out, SnapshotChange change) {
    switch (change) {
      case SnapshotChange.SetWeight(String nodeId, int weight) ->
          out.put("kind", ChangeKind.SET_WEIGHT).put("node_id", nodeId).put("weight", weight);
      case SnapshotChange.PutNode(NodeInfo node) ->
          writeNode(out.put("kind", ChangeKind.PUT_NODE), node);
      case SnapshotChange.RemoveNode(String nodeId) ->
          out.put("kind", ChangeKind.REMOVE_NODE).put("node_id", nodeId);
      case SnapshotChange.PutMember(MemberInfo member) ->
          writeMember(out.put("kind", ChangeKind.PUT_MEMBER), member);
      case SnapshotChange.RemoveMember(String memberId) ->
          out.put("kind", ChangeKind.REMOVE_MEMBER).put("member_id", memberId);
      case SnapshotChange.SetRulesVersion(int rulesVersion) ->
          out.put("kind", ChangeKind.SET_RULES_VERSION).put("rules_version", rulesVersion);
      case SnapshotChange.PutType(ProposalType type) ->
          writeType(out.put("kind", ChangeKind.PUT_TYPE), type);
      case SnapshotChange.SetQuotas(Quotas quotas) ->
          writeQuotas(out.put("kind", ChangeKind.SET_QUOTAS), quotas);
    }
  }

  static SnapshotChange readChange(FieldReader in) {
    return switch (in.getEnum("kind", ChangeKind.values())) {
      case SET_WEIGHT -> new SnapshotChange.SetWeight(in.getText("node_id"), in.getInt("weight"));
      case PUT_NODE -> new SnapshotChange.PutNode(readNode(in));
      case REMOVE_NODE -> new SnapshotChange.RemoveNode(in.getText("node_id"));
      case PUT_MEMBER -> new SnapshotChange.PutMember(readMember(in));
      case REMOVE_MEMBER -> new SnapshotChange.RemoveMember(in.getText("member_id"));
      case SET_RULES_VERSION -> new SnapshotChange.SetRulesVersion(readRulesVersion(in));
      case PUT_TYPE -> new SnapshotChange.PutType(readType(in));
      case SET_QUOTAS -> new SnapshotChange.SetQuotas(readQuotas(in));
    };
  }
}
