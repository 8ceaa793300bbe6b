package coop.cirrane.core.epoch;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;

/** A mutable copy of a snapshot. Only the result of {@link #toSnapshot} must be valid. */
public final class SnapshotDraft {
  private final Map<String, MemberInfo> members = new HashMap<>();
  private final Map<String, NodeInfo> nodes = new HashMap<>();
  private final Map<String, ProposalType> types = new HashMap<>();

  /** Lacks the nodes in {@link #admittedIds}. Empty until an epoch has rules version 4. */
  private final Map<String, Integer> voterNumbersById = new HashMap<>();

  private final SortedSet<String> admittedIds = new TreeSet<>();
  private final Snapshot base;
  private boolean hasOnlyWeightChanges = true;
  private int nextVoterNumber;
  private int rulesVersion;
  private Optional<Quotas> quotas;

  public SnapshotDraft(Snapshot base) {
    this.base = base;
    base.members().forEach(member -> members.put(member.memberId(), member));
    base.nodes().forEach(node -> nodes.put(node.nodeId(), node));
    base.charter()
        .ifPresent(charter -> charter.types().forEach(type -> types.put(type.name(), type)));
    rulesVersion = base.rulesVersion();
    quotas = base.charter().map(Charter::quotas);
    if (rulesVersion >= RulesVersion.FOURTH) {
      for (int index = 0; index < base.nodeCount(); index++) {
        voterNumbersById.put(base.getNode(index).nodeId(), base.getVoterNumber(index));
      }
      nextVoterNumber = base.nextVoterNumber();
    } else {
      admittedIds.addAll(nodes.keySet());
    }
  }

  public boolean hasMember(String memberId) {
    return members.containsKey(memberId);
  }

  public Optional<NodeInfo> findNode(String nodeId) {
    return Optional.ofNullable(nodes.get(nodeId));
  }

  public Optional<Quotas> findQuotas() {
    return quotas;
  }

  /** Throws {@link IllegalArgumentException} for an unknown ID or a value out of range. */
  public void applyChange(SnapshotChange change) {
    hasOnlyWeightChanges &= change instanceof SnapshotChange.SetWeight;
    switch (change) {
      case SnapshotChange.SetRulesVersion(int nextVersion) -> {
        checkArgument(
            nextVersion > rulesVersion,
            "rules_version must be above %s, got %s",
            rulesVersion,
            nextVersion);
        rulesVersion = nextVersion;
      }
      case SnapshotChange.PutType(ProposalType type) -> types.put(type.name(), type);
      case SnapshotChange.SetQuotas(Quotas nextQuotas) -> quotas = Optional.of(nextQuotas);
      case SnapshotChange.SetWeight(String nodeId, int weight) ->
          checkArgument(
              nodes.computeIfPresent(nodeId, (_, node) -> node.withWeight(weight)) != null,
              "unknown node_id %s",
              nodeId);
      case SnapshotChange.PutNode(NodeInfo node) -> {
        if (nodes.put(node.nodeId(), node) == null) {
          admittedIds.add(node.nodeId());
        }
      }
      case SnapshotChange.RemoveNode(String nodeId) -> {
        checkArgument(nodes.remove(nodeId) != null, "unknown node_id %s", nodeId);
        voterNumbersById.remove(nodeId);
        admittedIds.remove(nodeId);
      }
      case SnapshotChange.PutMember(MemberInfo member) -> members.put(member.memberId(), member);
      case SnapshotChange.RemoveMember(String memberId) ->
          checkArgument(members.remove(memberId) != null, "unknown member_id %s", memberId);
    }
  }

  /**
   * Marks a boundary: from rules version 4 on, the nodes without a voter number get one, in the
   * order of their IDs. A caller that applies several transitions calls it after each.
   */
  public void closeEpoch() {
    if (rulesVersion >= RulesVersion.FOURTH) {
      admittedIds.forEach(nodeId -> voterNumbersById.put(nodeId, nextVoterNumber++));
      admittedIds.clear();
    }
  }

  /** Implies {@link #closeEpoch}. Throws {@link IllegalArgumentException} if it is invalid. */
  public Snapshot toSnapshot(long epoch) {
    checkArgument(types.isEmpty() == quotas.isEmpty(), "a charter needs both types and quotas");
    closeEpoch();
    if (hasOnlyWeightChanges) {
      return new Snapshot(
          base,
          epoch,
          Lists.transform(base.nodes(), node -> requireNonNull(nodes.get(node.nodeId()))));
    }
    VoterTable voterTable =
        rulesVersion >= RulesVersion.FOURTH
            ? new VoterTable(
                nodes.keySet().stream().sorted().map(voterNumbersById::get).toList(),
                nextVoterNumber)
            : VoterTable.createDefault(nodes.size());
    return new Snapshot(
        rulesVersion,
        epoch,
        members.values(),
        nodes.values(),
        quotas.map(value -> Charter.create(types.values(), value)),
        voterTable);
  }
}
