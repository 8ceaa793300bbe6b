package coop.cirrane.consensus.dissemination;

import com.google.common.primitives.Ints;
import coop.cirrane.consensus.collect.WeightedSampler;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.protocol.Schedule;
import coop.cirrane.core.vote.Views;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Divides each zone into groups of about sqrt(n) nodes, each with an equal part of the heavy ones,
 * and gives each group one relay per path and view. Every node derives the same relays, so no
 * leader can give a node more work than its group. See journal/block-dissemination.md.
 */
final class RelayGroups {
  /** The members take turns as its relay, which spreads the bytes evenly. */
  static final int PRIMARY_PATH = 0;

  /** The members get turns by weight, since most members may be faulty. */
  static final int BACKUP_PATH = 1;

  /** Most quorums wait for a node with this multiple of the mean weight, so it rarely forwards. */
  private static final int EXEMPT_WEIGHT_FACTOR = 8;

  private record Group(int[] nodesByWeight, WeightedSampler sampler) {}

  private final EpochContext context;
  private final Schedule schedule;
  private final List<Group> otherZoneGroups = new ArrayList<>();
  private final List<Group> groups;
  private final int ownGroupIndex;
  private final long seed;

  /** Requires that this node is in the snapshot. */
  RelayGroups(EpochContext context) {
    this.context = context;
    schedule = context.schedule;
    seed = schedule.createGenerator(Schedule.Purpose.RELAYS, Views.BASE_VIEW).nextLong();
    Schedule.Zone ownZone = schedule.getZone(context.selfIndex);
    groups = createGroups(context, ownZone.nodesByWeight());
    ownGroupIndex = Ints.indexOf(ownZone.nodesByWeight(), context.selfIndex) % groups.size();
    for (Schedule.Zone zone : schedule.getZones()) {
      if (!zone.equals(ownZone)) {
        otherZoneGroups.addAll(createGroups(context, zone.nodesByWeight()));
      }
    }
  }

  private static List<Group> createGroups(EpochContext context, int[] zoneNodes) {
    int groupCount =
        Math.ceilDiv(zoneNodes.length, (int) Math.ceil(Math.sqrt(context.getNodeCount())));
    long maxWeight =
        Math.ceilDiv(2 * context.epoch.snapshot().totalWeight(), context.getNodeCount());
    List<Group> groups = new ArrayList<>();
    for (int groupIndex = 0; groupIndex < groupCount; groupIndex++) {
      int[] nodes =
          IntStream.iterate(groupIndex, rank -> rank < zoneNodes.length, rank -> rank + groupCount)
              .map(rank -> zoneNodes[rank])
              .toArray();
      groups.add(
          new Group(
              nodes,
              new WeightedSampler(
                  nodes,
                  index ->
                      isExempt(context, index)
                          ? 1
                          : Math.min(context.getWeight(index), maxWeight))));
    }
    return groups;
  }

  static boolean isExempt(EpochContext context, int nodeIndex) {
    return (long) context.getWeight(nodeIndex) * context.getNodeCount()
        >= EXEMPT_WEIGHT_FACTOR * context.epoch.snapshot().totalWeight();
  }

  /** Returns the primary relay of every group, those of other zones first. */
  IntStream streamAllPrimaryRelays(long view) {
    return Stream.concat(otherZoneGroups.stream(), groups.stream())
        .mapToInt(group -> getRelay(group, view, PRIMARY_PATH));
  }

  /**
   * Returns the relay of each group of this node's zone. For a group without a connected relay, it
   * returns the connected members.
   */
  IntStream streamRelays(long view, int path) {
    return groups.stream()
        .flatMapToInt(
            group -> {
              int relayIndex = getRelay(group, view, path);
              int otherPath = path == PRIMARY_PATH ? BACKUP_PATH : PRIMARY_PATH;
              return context.isConnected(relayIndex)
                      || context.isConnected(getRelay(group, view, otherPath))
                  ? IntStream.of(relayIndex)
                  : Arrays.stream(group.nodesByWeight()).filter(context::isConnected);
            });
  }

  private int getOwnRelay(long view, int path) {
    return getRelay(groups.get(ownGroupIndex), view, path);
  }

  boolean isOwnRelay(int nodeIndex, long view) {
    return nodeIndex == getOwnRelay(view, PRIMARY_PATH)
        || nodeIndex == getOwnRelay(view, BACKUP_PATH);
  }

  IntStream streamOwnRelays(long view) {
    return IntStream.of(getOwnRelay(view, PRIMARY_PATH), getOwnRelay(view, BACKUP_PATH));
  }

  /** Returns this node's group, heaviest first. */
  IntStream streamOwnGroup() {
    return Arrays.stream(groups.get(ownGroupIndex).nodesByWeight());
  }

  /** Returns the members to which one of this node's relays sends a block, heaviest first. */
  int[] listOwnHalf(int relayIndex, long view) {
    int primaryIndex = getOwnRelay(view, PRIMARY_PATH);
    int backupIndex = getOwnRelay(view, BACKUP_PATH);
    int[] others =
        streamOwnGroup().filter(index -> index != primaryIndex && index != backupIndex).toArray();
    return primaryIndex == backupIndex
        ? others
        : IntStream.iterate(
                relayIndex == primaryIndex ? 0 : 1, rank -> rank < others.length, rank -> rank + 2)
            .map(rank -> others[rank])
            .toArray();
  }

  /** A group of one or two nodes may get the leader, or one relay for both paths. */
  private int getRelay(Group group, long view, int path) {
    int[] nodes = group.nodesByWeight();
    int leaderIndex = schedule.getLeader(Views.getWindow(view));
    // Most quorums wait for the heaviest member, so it takes a turn only for the leader.
    int primaryIndex = nodes[nodes.length - 1 - Math.floorMod(view, Math.max(1, nodes.length - 1))];
    if (primaryIndex == leaderIndex) {
      primaryIndex = nodes[0];
    }
    if (path == PRIMARY_PATH) {
      return primaryIndex;
    }
    RandomGenerator random = new SplittableRandom(seed + nodes[0]);
    for (int draw = 0; draw < Schedule.MAX_DRAW_COUNT; draw++) {
      int nodeIndex = group.sampler().selectInTurn(random.nextLong(), view);
      if (nodeIndex != primaryIndex && nodeIndex != leaderIndex) {
        return nodeIndex;
      }
    }
    return primaryIndex;
  }
}
