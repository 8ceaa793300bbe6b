package coop.cirrane.core.epoch;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Encodable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** One edit of a snapshot: the effect of a passed governance proposal. */
public sealed interface SnapshotChange extends Encodable {
  static SnapshotChange read(ByteReader reader) {
    return switch (reader.readTag(8)) {
      case 0 -> new SetWeight(reader.readString(Limits.MAX_IDENTIFIER_LENGTH), reader.readInt());
      case 1 -> new PutNode(NodeInfo.read(reader));
      case 2 -> new RemoveNode(reader.readString(Limits.MAX_IDENTIFIER_LENGTH));
      case 3 -> new PutMember(MemberInfo.read(reader));
      case 4 -> new RemoveMember(reader.readString(Limits.MAX_IDENTIFIER_LENGTH));
      case 5 -> new SetRulesVersion(reader.readByte());
      case 6 -> new PutType(ProposalType.read(reader));
      default -> new SetQuotas(Quotas.read(reader));
    };
  }

  /**
   * Returns the snapshot of {@code epoch} that results from the {@code changes} of one boundary, in
   * order. Throws {@link IllegalArgumentException} if a change names an unknown ID or the result is
   * invalid.
   */
  static Snapshot applyAll(Snapshot base, long epoch, Iterable<SnapshotChange> changes) {
    SnapshotDraft draft = new SnapshotDraft(base);
    changes.forEach(draft::applyChange);
    return draft.toSnapshot(epoch);
  }

  /**
   * Returns the one list of changes that a transition from {@code base} to {@code next} may hold:
   * the rules version, each type by name and the quotas, as far as they differ; then one change per
   * differing member, then one per differing node, each in the order of the IDs. A node whose ID
   * passes to another voter has two changes: its removal, then its successor.
   */
  static List<SnapshotChange> computeDifference(Snapshot base, Snapshot next) {
    Map<String, SnapshotChange> memberChanges = new TreeMap<>();
    for (MemberInfo member : base.members()) {
      if (next.findMember(member.memberId()).isEmpty()) {
        memberChanges.put(member.memberId(), new RemoveMember(member.memberId()));
      }
    }
    for (MemberInfo member : next.members()) {
      if (!base.findMember(member.memberId()).equals(Optional.of(member))) {
        memberChanges.put(member.memberId(), new PutMember(member));
      }
    }
    Map<String, List<SnapshotChange>> nodeChanges = new TreeMap<>();
    for (NodeInfo node : base.nodes()) {
      if (next.indexOf(node.nodeId()) < 0) {
        nodeChanges.put(node.nodeId(), List.of(new RemoveNode(node.nodeId())));
      }
    }
    for (NodeInfo node : next.nodes()) {
      int baseIndex = base.indexOf(node.nodeId());
      if (baseIndex >= 0
          && base.rulesVersion() >= RulesVersion.FOURTH
          && base.getVoterNumber(baseIndex) != next.getVoterNumber(next.indexOf(node.nodeId()))) {
        nodeChanges.put(node.nodeId(), List.of(new RemoveNode(node.nodeId()), new PutNode(node)));
      } else if (baseIndex < 0 || !base.getNode(baseIndex).equals(node)) {
        boolean isWeightOnly =
            baseIndex >= 0 && base.getNode(baseIndex).withWeight(node.weight()).equals(node);
        nodeChanges.put(
            node.nodeId(),
            List.of(
                isWeightOnly ? new SetWeight(node.nodeId(), node.weight()) : new PutNode(node)));
      }
    }
    List<SnapshotChange> changes = computeCharterDifference(base, next);
    changes.addAll(memberChanges.values());
    nodeChanges.values().forEach(changes::addAll);
    return List.copyOf(changes);
  }

  private static List<SnapshotChange> computeCharterDifference(Snapshot base, Snapshot next) {
    List<SnapshotChange> changes = new ArrayList<>();
    if (next.rulesVersion() != base.rulesVersion()) {
      changes.add(new SetRulesVersion(next.rulesVersion()));
    }
    List<ProposalType> baseTypes = base.charter().map(Charter::types).orElse(List.of());
    for (ProposalType type : next.charter().map(Charter::types).orElse(List.of())) {
      if (!baseTypes.contains(type)) {
        changes.add(new PutType(type));
      }
    }
    Optional<Quotas> quotas = next.charter().map(Charter::quotas);
    if (!quotas.equals(base.charter().map(Charter::quotas))) {
      changes.add(new SetQuotas(quotas.orElseThrow()));
    }
    return changes;
  }

  /** Changes the weight of an existing node. */
  record SetWeight(String nodeId, int weight) implements SnapshotChange {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(0).writeString(nodeId).writeInt(weight);
    }
  }

  /** Adds a node, or replaces the one with the same ID. */
  record PutNode(NodeInfo node) implements SnapshotChange {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(1).write(node);
    }
  }

  /** Removes an existing node. */
  record RemoveNode(String nodeId) implements SnapshotChange {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(2).writeString(nodeId);
    }
  }

  /** Adds a member, or replaces the one with the same ID. */
  record PutMember(MemberInfo member) implements SnapshotChange {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(3).write(member);
    }
  }

  /** Removes an existing member. */
  record RemoveMember(String memberId) implements SnapshotChange {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(4).writeString(memberId);
    }
  }

  /** Raises the rules version. */
  record SetRulesVersion(int rulesVersion) implements SnapshotChange {
    public SetRulesVersion {
      checkArgument(
          rulesVersion >= RulesVersion.SECOND && rulesVersion <= RulesVersion.MAX,
          "rules_version must be in %s..%s, got %s",
          RulesVersion.SECOND,
          RulesVersion.MAX,
          rulesVersion);
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(5).writeByte(rulesVersion);
    }
  }

  /** Adds a proposal type, or changes its threshold. {@code charter_change} follows the highest. */
  record PutType(ProposalType type) implements SnapshotChange {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(6).write(type);
    }
  }

  /** Replaces the quotas. */
  record SetQuotas(Quotas quotas) implements SnapshotChange {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(7).write(quotas);
    }
  }
}
