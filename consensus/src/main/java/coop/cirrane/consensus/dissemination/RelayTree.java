package coop.cirrane.consensus.dissemination;

import com.google.common.primitives.Ints;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.protocol.Schedule;
import coop.cirrane.core.vote.Views;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * The relays of one view in one zone: one for each group of about sqrt(n) nodes. Every node derives
 * them from the schedule, and they change with each view, so no link stays busy and no leader can
 * give a node more work than its group. See journal/block-dissemination.md.
 */
final class RelayTree {
  private static final int MAX_DRAW_COUNT = 16;

  /** Most quorums wait for a node with this multiple of the mean weight, so it does not relay. */
  private static final int EXEMPT_WEIGHT_FACTOR = 8;

  private final int[] zoneNodes;
  private final int leaderIndex;

  /** By group, its relay. */
  private final int[] relays;

  RelayTree(EpochContext context, Schedule.Zone zone, long view) {
    zoneNodes = zone.nodesByWeight();
    leaderIndex = context.schedule.getLeader(Views.getWindow(view));
    int groupSize = (int) Math.ceil(Math.sqrt(context.getNodeCount()));
    relays = new int[Math.ceilDiv(zoneNodes.length, groupSize)];
    Arrays.fill(relays, -1);
    RandomGenerator random = context.schedule.createGenerator(Schedule.Purpose.RELAYS, view);
    for (int group = 0; group < relays.length; group++) {
      relays[group] =
          drawNode(context, zone, random, index -> index != leaderIndex && !isRelay(index));
    }
  }

  /** Prefers a node that is not exempt, then any that is allowed. Returns -1 if none is. */
  static int drawNode(
      EpochContext context, Schedule.Zone zone, RandomGenerator random, IntPredicate isAllowed) {
    for (int draw = 0; draw < MAX_DRAW_COUNT; draw++) {
      int nodeIndex = zone.roleSampler().sample(random.nextLong());
      if (isAllowed.test(nodeIndex) && !isExempt(context, nodeIndex)) {
        return nodeIndex;
      }
    }
    return Arrays.stream(zone.nodesByWeight())
        .filter(isAllowed)
        .reduce(-1, (_, lighter) -> lighter);
  }

  private static boolean isExempt(EpochContext context, int nodeIndex) {
    return (long) context.getWeight(nodeIndex) * context.getNodeCount()
        >= EXEMPT_WEIGHT_FACTOR * context.epoch.snapshot().totalWeight();
  }

  boolean isRelay(int nodeIndex) {
    return Ints.contains(relays, nodeIndex);
  }

  IntStream streamRelays() {
    return Arrays.stream(relays).filter(nodeIndex -> nodeIndex >= 0);
  }

  /** Returns a relay's group, heaviest first. Each group has an equal share of the heavy nodes. */
  IntStream streamTargets(int relayIndex) {
    int group = Ints.indexOf(relays, relayIndex);
    return group < 0
        ? IntStream.empty()
        : IntStream.iterate(group, rank -> rank < zoneNodes.length, rank -> rank + relays.length)
            .map(rank -> zoneNodes[rank])
            .filter(nodeIndex -> nodeIndex != leaderIndex && !isRelay(nodeIndex));
  }
}
