package coop.cirrane.consensus.dissemination;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.protocol.Schedule;
import coop.cirrane.core.epoch.NodeSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The relays of one leader: one for each group of about sqrt(n) near nodes. The leader feeds some
 * of them, and each of those feeds a few others. See journal/block-dissemination.md.
 */
final class RelayTree {
  /** The relays that one relay feeds. */
  static final int MAX_FED_RELAY_COUNT = 3;

  private static final long RESPONSIVE_INTERVAL_MS = 1_000;
  private static final int MAX_DRAW_COUNT = 32;

  /**
   * Most quorums wait for a node with this multiple of the mean weight, so it relays only as a
   * replacement.
   */
  private static final int EXEMPT_WEIGHT_FACTOR = 8;

  private static final int NO_NODE = -1;

  /** Nodes of one zone that share a relay. */
  static final class Group {
    final Schedule.Zone zone;
    final int[] members;

    /** A backup group repeats members of other groups, and draws its relay from them. */
    final boolean isBackup;

    int relayIndex = NO_NODE;

    /** The group whose relay feeds this one's, or null if the leader does. */
    @Nullable Group parent;

    Group(Schedule.Zone zone, int[] members, boolean isBackup) {
      this.isBackup = isBackup;
      this.zone = zone;
      this.members = members;
    }
  }

  /** The nodes to which one relay forwards. */
  record Assignment(NodeSet relays, NodeSet targets) {}

  private final EpochContext context;
  private final List<Group> groups = new ArrayList<>();
  private final long[] lastMessageMs;

  RelayTree(EpochContext context) {
    this.context = context;
    lastMessageMs = new long[context.getNodeCount()];
    Arrays.fill(lastMessageMs, ReplicaContext.NEVER_MS);
  }

  private void createGroups() {
    groups.clear();
    int groupSize = getGroupSize(context.getNodeCount());
    // Each group gets an equal share of its zone's heavy nodes, and the zones take turns.
    for (int groupIndex = 0; groupIndex < groupSize; groupIndex++) {
      for (Schedule.Zone zone : context.schedule.getZones()) {
        int[] nodes = zone.nodesByWeight();
        int groupCount = Math.ceilDiv(nodes.length, groupSize);
        int[] members =
            IntStream.iterate(groupIndex, rank -> rank < nodes.length, rank -> rank + groupCount)
                .map(rank -> nodes[rank])
                .filter(index -> index != context.selfIndex)
                .toArray();
        if (groupIndex < groupCount && members.length > 0) {
          groups.add(new Group(zone, members, false));
        }
      }
    }
  }

  static int getGroupSize(int nodeCount) {
    return (int) Math.ceil(Math.sqrt(nodeCount));
  }

  List<Group> getGroups() {
    return groups;
  }

  void onMessage(int senderIndex) {
    lastMessageMs[senderIndex] = context.getNowMs();
  }

  /** Adds a second path to the nodes of the smallest quorum, and returns its new groups. */
  List<Group> drawBackupRelays(long window) {
    groups.removeIf(group -> group.isBackup);
    List<Group> backups = new ArrayList<>();
    for (Schedule.Zone zone : context.schedule.getZones()) {
      List<Integer> nodes =
          context
              .schedule
              .streamQuorumNodes()
              .filter(
                  index ->
                      index != context.selfIndex && context.schedule.getZone(index).equals(zone))
              .boxed()
              .toList();
      for (List<Integer> members : Lists.partition(nodes, getGroupSize(context.getNodeCount()))) {
        Group group = new Group(zone, Ints.toArray(members), true);
        group.relayIndex = selectRelay(group, window, true);
        backups.add(group);
      }
    }
    groups.addAll(backups);
    return backups;
  }

  void drawRelays(long window) {
    createGroups();
    groups.forEach(group -> group.relayIndex = selectRelay(group, window, false));
    for (Schedule.Zone zone : context.schedule.getZones()) {
      List<Group> zoneGroups = groups.stream().filter(group -> group.zone.equals(zone)).toList();
      int parentCount = Math.ceilDiv(zoneGroups.size(), MAX_FED_RELAY_COUNT + 1);
      for (int index = 0; index < zoneGroups.size(); index++) {
        zoneGroups.get(index).parent =
            index < parentCount ? null : zoneGroups.get(index % parentCount);
      }
    }
  }

  /** The leader feeds the new relay, and those that the old one fed. */
  void replaceRelay(Group failed, long window) {
    lastMessageMs[failed.relayIndex] = ReplicaContext.NEVER_MS;
    failed.relayIndex = selectRelay(failed, window, true);
    failed.parent = null;
    groups.stream()
        .filter(group -> failed.equals(group.parent))
        .forEach(group -> group.parent = null);
  }

  /** Returns the assignments by relay index. A relay is no other relay's target. */
  Map<Integer, Assignment> computeAssignments() {
    Map<Integer, List<Group>> groupsByRelay =
        groups.stream()
            .collect(
                Collectors.groupingBy(
                    group -> group.relayIndex, LinkedHashMap::new, Collectors.toList()));
    Map<Integer, Assignment> assignments = new LinkedHashMap<>();
    groupsByRelay.forEach(
        (relayIndex, served) -> {
          IntStream relays =
              groups.stream()
                  .filter(group -> served.contains(group.parent))
                  .mapToInt(group -> group.relayIndex);
          IntStream targets =
              served.stream()
                  .flatMapToInt(
                      group ->
                          Arrays.stream(group.members)
                              .filter(
                                  index -> group.isBackup || !groupsByRelay.containsKey(index)));
          assignments.put(
              relayIndex,
              new Assignment(
                  NodeSet.of(context.getNodeCount(), relays),
                  NodeSet.of(context.getNodeCount(), targets)));
        });
    return assignments;
  }

  /**
   * Prefers a node of the group's zone that was heard from recently and has no other assignment.
   */
  private int selectRelay(Group group, long window, boolean isReplacement) {
    int fallback = NO_NODE;
    for (int draw = 0; draw < MAX_DRAW_COUNT; draw++) {
      int candidate =
          group.isBackup
              ? group.members[Math.floorMod(context.nextRandomLong(), group.members.length)]
              : group.zone.roleSampler().sample(context.nextRandomLong());
      if (isAvailable(candidate, window) && (isReplacement || !isExempt(candidate))) {
        if (context.getNowMs() - lastMessageMs[candidate] <= RESPONSIVE_INTERVAL_MS) {
          return candidate;
        }
        if (fallback == NO_NODE || lastMessageMs[candidate] > lastMessageMs[fallback]) {
          fallback = candidate;
        }
      }
    }
    return fallback == NO_NODE ? group.members[0] : fallback;
  }

  private boolean isExempt(int nodeIndex) {
    return (long) context.getWeight(nodeIndex) * context.getNodeCount()
        >= EXEMPT_WEIGHT_FACTOR * context.epoch.snapshot().totalWeight();
  }

  private boolean isAvailable(int nodeIndex, long window) {
    return nodeIndex != context.selfIndex
        && nodeIndex != context.schedule.getLeader(window + 1)
        && !context.isIgnored(nodeIndex)
        && groups.stream().noneMatch(other -> other.relayIndex == nodeIndex);
  }
}
