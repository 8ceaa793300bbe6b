package coop.cirrane.core.epoch;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Encodable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** One edit of a snapshot: the effect of a passed governance proposal. */
public sealed interface SnapshotChange extends Encodable {
  static SnapshotChange read(ByteReader reader) {
    return switch (reader.readTag(5)) {
      case 0 -> new SetWeight(reader.readString(Limits.MAX_IDENTIFIER_LENGTH), reader.readInt());
      case 1 -> new PutNode(NodeInfo.read(reader));
      case 2 -> new RemoveNode(reader.readString(Limits.MAX_IDENTIFIER_LENGTH));
      case 3 -> new PutMember(MemberInfo.read(reader));
      default -> new RemoveMember(reader.readString(Limits.MAX_IDENTIFIER_LENGTH));
    };
  }

  /**
   * Returns the snapshot of {@code epoch} that results from {@code changes}, in order. Throws
   * {@link IllegalArgumentException} if a change names an unknown ID or the result is invalid.
   */
  static Snapshot applyAll(Snapshot base, long epoch, Iterable<SnapshotChange> changes) {
    Map<String, MemberInfo> members = new HashMap<>();
    Map<String, NodeInfo> nodes = new HashMap<>();
    base.members().forEach(member -> members.put(member.memberId(), member));
    base.nodes().forEach(node -> nodes.put(node.nodeId(), node));
    for (SnapshotChange change : changes) {
      switch (change) {
        case SetWeight(String nodeId, int weight) ->
            checkArgument(
                nodes.computeIfPresent(nodeId, (_, node) -> node.withWeight(weight)) != null,
                "unknown node_id %s",
                nodeId);
        case PutNode(NodeInfo node) -> nodes.put(node.nodeId(), node);
        case RemoveNode(String nodeId) ->
            checkArgument(nodes.remove(nodeId) != null, "unknown node_id %s", nodeId);
        case PutMember(MemberInfo member) -> members.put(member.memberId(), member);
        case RemoveMember(String memberId) ->
            checkArgument(members.remove(memberId) != null, "unknown member_id %s", memberId);
      }
    }
    return new Snapshot(epoch, members.values(), nodes.values());
  }

  /**
   * Returns the one list of changes that a transition from {@code base} to {@code next} may hold:
   * one change per differing member, then one per differing node, each in the order of the IDs.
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
    Map<String, SnapshotChange> nodeChanges = new TreeMap<>();
    for (NodeInfo node : base.nodes()) {
      if (next.indexOf(node.nodeId()) < 0) {
        nodeChanges.put(node.nodeId(), new RemoveNode(node.nodeId()));
      }
    }
    for (NodeInfo node : next.nodes()) {
      int baseIndex = base.indexOf(node.nodeId());
      if (baseIndex < 0 || !base.getNode(baseIndex).equals(node)) {
        boolean isWeightOnly =
            baseIndex >= 0 && base.getNode(baseIndex).withWeight(node.weight()).equals(node);
        nodeChanges.put(
            node.nodeId(),
            isWeightOnly ? new SetWeight(node.nodeId(), node.weight()) : new PutNode(node));
      }
    }
    return Stream.concat(memberChanges.values().stream(), nodeChanges.values().stream()).toList();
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
}
