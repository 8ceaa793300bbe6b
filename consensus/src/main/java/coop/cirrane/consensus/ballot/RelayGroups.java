package coop.cirrane.consensus.ballot;

import com.google.common.primitives.Ints;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.protocol.Schedule;
import java.util.Arrays;
import java.util.BitSet;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * Divides the light nodes of this node's zone into groups, and draws two relays per group and
 * window. Every node derives the same from the schedule.
 */
final class RelayGroups {
  static final int PATH_COUNT = 2;

  /** A relay then spends a few percent of its core, and a leader hears about 12 pairs of relays. */
  private static final int MAX_GROUP_SIZE = 50;

  private static final int MAX_DRAW_COUNT = 16;

  private final EpochContext context;
  private final Schedule.Zone zone;

  /** By node, its group, or -1 if it sends directly or is in another zone. */
  private final int[] groupIndexes;

  private final int groupCount;
  private final int memberCount;
  private final NavigableMap<Long, int[]> relaysByWindow = new TreeMap<>();

  RelayGroups(EpochContext context) {
    this.context = context;
    zone = context.schedule.getZone(Math.max(0, context.selfIndex));
    BitSet directNodes = new BitSet();
    context
        .schedule
        .streamNodesByWeight()
        .limit(context.replica.config().directSendLimit())
        .forEach(directNodes::set);
    int[] members =
        Arrays.stream(zone.nodesByWeight()).filter(index -> !directNodes.get(index)).toArray();
    memberCount = members.length;
    groupCount = Math.ceilDiv(memberCount, MAX_GROUP_SIZE);
    groupIndexes = new int[context.getNodeCount()];
    Arrays.fill(groupIndexes, -1);
    for (int rank = 0; rank < memberCount; rank++) {
      groupIndexes[members[rank]] = rank % groupCount;
    }
  }

  /** Returns the size of the node's group. Requires that it has one. */
  int getGroupSize(int nodeIndex) {
    return Math.ceilDiv(memberCount - groupIndexes[nodeIndex], groupCount);
  }

  /** Returns the node's relay on one path to the leader of {@code window}, or -1 if it has none. */
  int findRelay(int nodeIndex, long window, int pathIndex) {
    if (groupIndexes[nodeIndex] < 0 || window < 0) {
      return -1;
    }
    relaysByWindow.headMap(window - 2).clear();
    return relaysByWindow
        .computeIfAbsent(window, this::drawRelays)[
        PATH_COUNT * groupIndexes[nodeIndex] + pathIndex];
  }

  private int[] drawRelays(long window) {
    // The relays of blocks use the numbers of their views, none of which is negative.
    RandomGenerator random = context.schedule.createGenerator(Schedule.Purpose.RELAYS, -1 - window);
    int[] relays = new int[PATH_COUNT * groupCount];
    Arrays.fill(relays, -1);
    for (int index = 0; index < relays.length; index++) {
      for (int draw = 0; draw < MAX_DRAW_COUNT && relays[index] < 0; draw++) {
        int nodeIndex = zone.roleSampler().sample(random.nextLong());
        if (groupIndexes[nodeIndex] >= 0
            && nodeIndex != context.schedule.getLeader(window)
            && !Ints.contains(relays, nodeIndex)) {
          relays[index] = nodeIndex;
        }
      }
    }
    return relays;
  }
}
