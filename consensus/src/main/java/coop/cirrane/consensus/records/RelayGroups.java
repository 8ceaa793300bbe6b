package coop.cirrane.consensus.records;

import com.google.common.primitives.Ints;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.protocol.Schedule;
import java.util.Arrays;
import java.util.BitSet;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Divides the light nodes of this node's zone into groups, and draws two relays per group and
 * window. Every node derives the same from the schedule.
 */
public final class RelayGroups {
  /** The two relays of one group in one window. */
  public record Relays(int firstIndex, int backupIndex) {
    public boolean contains(int nodeIndex) {
      return nodeIndex == firstIndex || nodeIndex == backupIndex;
    }
  }

  /** A relay then spends a few percent of its core, and a leader hears about 12 of them. */
  private static final int MAX_GROUP_SIZE = 50;

  private final EpochContext context;
  private final Schedule.Zone zone;

  /** By node, its group, or -1 if it sends directly or is in another zone. */
  private final int[] groupIndexes;

  private final int groupCount;
  private final long groupWeight;
  private final NavigableMap<Long, int[]> relaysByWindow = new TreeMap<>();

  public RelayGroups(EpochContext context) {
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
    int memberCount = members.length;
    groupCount = Math.ceilDiv(memberCount, MAX_GROUP_SIZE);
    groupWeight =
        Arrays.stream(members).mapToLong(context::getWeight).sum() / Math.max(1, groupCount);
    groupIndexes = new int[context.getNodeCount()];
    Arrays.fill(groupIndexes, -1);
    for (int rank = 0; rank < memberCount; rank++) {
      groupIndexes[members[rank]] = rank % groupCount;
    }
  }

  public long getMeanGroupWeight() {
    return groupWeight;
  }

  /**
   * Returns the node's relays in {@code window}, or null if it sends directly or is in another
   * zone.
   */
  public @Nullable Relays findRelays(int nodeIndex, long window) {
    int groupIndex = nodeIndex < groupIndexes.length && window >= 0 ? groupIndexes[nodeIndex] : -1;
    if (groupIndex < 0) {
      return null;
    }
    int[] relays = relaysByWindow.get(window);
    if (relays == null) {
      relaysByWindow.headMap(window - 2).clear();
      relays = drawRelays(window);
      relaysByWindow.put(window, relays);
    }
    return relays[2 * groupIndex] < 0 || relays[2 * groupIndex + 1] < 0
        ? null
        : new Relays(relays[2 * groupIndex], relays[2 * groupIndex + 1]);
  }

  private int[] drawRelays(long window) {
    // The relays of blocks use the numbers of their views, none of which is negative.
    RandomGenerator random = context.schedule.createGenerator(Schedule.Purpose.RELAYS, -1 - window);
    int[] relays = new int[2 * groupCount];
    Arrays.fill(relays, -1);
    for (int index = 0; index < relays.length; index++) {
      for (int draw = 0; draw < Schedule.MAX_DRAW_COUNT && relays[index] < 0; draw++) {
        int nodeIndex = zone.roleSampler().sample(random.nextLong());
        if (groupIndexes[nodeIndex] >= 0 && !Ints.contains(relays, nodeIndex)) {
          relays[index] = nodeIndex;
        }
      }
    }
    return relays;
  }
}
