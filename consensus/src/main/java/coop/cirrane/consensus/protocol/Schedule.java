package coop.cirrane.consensus.protocol;

import static java.util.Objects.requireNonNull;

import coop.cirrane.consensus.collect.WeightedSampler;
import coop.cirrane.core.codec.Domain;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.EpochId;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntToLongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * The leaders and vote collectors of an epoch. Every node draws them from the snapshot alone, and
 * its {@link Terms} assign the leaders to windows.
 */
public final class Schedule {
  private static final int MAX_ZONE_COUNT = 8;
  private static final int COLLECTORS_PER_ZONE = 2;

  /** Bounds every search for a suitable node by random draws. It is part of the schedule. */
  public static final int MAX_DRAW_COUNT = 16;

  private static final int LEADER_CACHE_SIZE = 8;
  private static final int MAX_QUORUM_NODE_PERCENT = 25;
  private static final int MIN_QUORUM_ROLE_PERCENT = 30;
  private static final int MAX_DIRECT_NODE_COUNT = 32;
  private static final int HEAVY_WEIGHT_PERCENT = 80;
  private static final int MIN_HEAVY_NODE_COUNT = 16;

  /** Nodes that are near each other: one region, or all of the lightest regions of many. */
  public record Zone(int[] nodesByWeight, WeightedSampler roleSampler) {}

  /** What a generator draws. */
  public enum Purpose {
    RELAYS,
    GOSSIP_SOURCES
  }

  private final EpochId epochId;
  private final Snapshot snapshot;
  private final int[] nodesByWeight;
  private final int[] quorumNodes;
  private final int[] directNodes;
  private final int heavyNodeCount;
  private final WeightedSampler weightSampler;
  private final List<Zone> zones = new ArrayList<>();
  private final int[] zoneIndexes;
  private final long[] cachedDraws = new long[LEADER_CACHE_SIZE];
  private final int[] cachedLeaders = new int[LEADER_CACHE_SIZE];
  private final Terms terms = new Terms(this::drawLeader);

  public Schedule(Epoch epoch) {
    snapshot = epoch.snapshot();
    epochId = epoch.id();
    nodesByWeight =
        IntStream.range(0, snapshot.nodeCount())
            .boxed()
            .sorted(Comparator.comparingInt(index -> -snapshot.getWeight(index)))
            .mapToInt(Integer::intValue)
            .toArray();
    int[] heaviestNodes = streamHeaviestNodes(epoch.getCommitQuorum()).toArray();
    quorumNodes =
        100 * heaviestNodes.length <= MAX_QUORUM_NODE_PERCENT * snapshot.nodeCount()
            ? heaviestNodes
            : new int[0];
    heavyNodeCount =
        Math.max(
            Math.min(MIN_HEAVY_NODE_COUNT, nodesByWeight.length),
            (int)
                streamHeaviestNodes(
                        Math.ceilDiv(snapshot.totalWeight() * HEAVY_WEIGHT_PERCENT, 100))
                    .count());
    weightSampler = new WeightedSampler(nodesByWeight, snapshot::getWeight);
    zoneIndexes = new int[snapshot.nodeCount()];
    Map<String, Integer> zonesByRegion = new HashMap<>();
    for (int nodeIndex : nodesByWeight) {
      zonesByRegion.putIfAbsent(
          snapshot.getNode(nodeIndex).region(), Math.min(zonesByRegion.size(), MAX_ZONE_COUNT - 1));
      zoneIndexes[nodeIndex] =
          requireNonNull(zonesByRegion.get(snapshot.getNode(nodeIndex).region()));
    }
    // Roles follow weight, since most nodes may be faulty by count. The cap keeps them from
    // piling up on the few nodes whose votes every quorum waits for.
    long roleWeightCap = Math.ceilDiv(2 * snapshot.totalWeight(), snapshot.nodeCount());
    IntToLongFunction getRoleWeight = index -> Math.min(snapshot.getWeight(index), roleWeightCap);
    directNodes =
        quorumNodes.length <= MAX_DIRECT_NODE_COUNT
                && 100 * Arrays.stream(quorumNodes).mapToLong(getRoleWeight).sum()
                    < MIN_QUORUM_ROLE_PERCENT
                        * Arrays.stream(nodesByWeight).mapToLong(getRoleWeight).sum()
            ? quorumNodes
            : new int[0];
    for (int zoneIndex = 0;
        zoneIndex < Math.min(zonesByRegion.size(), MAX_ZONE_COUNT);
        zoneIndex++) {
      int currentZoneIndex = zoneIndex;
      int[] members =
          Arrays.stream(nodesByWeight)
              .filter(index -> zoneIndexes[index] == currentZoneIndex)
              .toArray();
      zones.add(new Zone(members, new WeightedSampler(members, getRoleWeight)));
    }
    Arrays.fill(cachedDraws, Long.MIN_VALUE);
  }

  public int getLeader(long window) {
    return terms.getLeader(window);
  }

  public Terms getTerms() {
    return terms;
  }

  /** Returns a node by weight. Unlike the leader of a window, it depends on no finalization. */
  public int drawLeader(long drawNumber) {
    int slot = Math.floorMod(drawNumber, LEADER_CACHE_SIZE);
    if (cachedDraws[slot] != drawNumber) {
      cachedDraws[slot] = drawNumber;
      cachedLeaders[slot] = weightSampler.sample(draw(VoteKind.PROPOSE, drawNumber, 0));
    }
    return cachedLeaders[slot];
  }

  /**
   * Returns the nodes that aggregate a statement's votes and send the certificate to their zones.
   */
  public IntStream streamCollectors(Statement statement) {
    return streamCollectors(statement, COLLECTORS_PER_ZONE);
  }

  /** Returns the first {@code countPerZone} collectors of each zone, and all of a tiny zone. */
  public IntStream streamCollectors(Statement statement, int countPerZone) {
    int leader = getLeader(statement.window());
    return IntStream.range(0, zones.size())
        .flatMap(
            zoneIndex -> {
              Zone zone = zones.get(zoneIndex);
              if (zone.nodesByWeight().length <= COLLECTORS_PER_ZONE) {
                return Arrays.stream(zone.nodesByWeight());
              }
              return IntStream.range(0, MAX_DRAW_COUNT)
                  .map(
                      draw ->
                          zone.roleSampler()
                              .sample(
                                  draw(
                                      statement.kind(),
                                      statement.view(),
                                      zoneIndex * MAX_DRAW_COUNT + draw)))
                  .filter(nodeIndex -> nodeIndex != leader)
                  .distinct()
                  .limit(countPerZone);
            });
  }

  /**
   * Returns further collectors for a late certificate, drawn by full weight. They send it to all
   * nodes.
   */
  public IntStream streamBackupCollectors(Statement statement, int drawCount) {
    return IntStream.rangeClosed(1, drawCount)
        .map(draw -> weightSampler.sample(draw(statement.kind(), statement.view(), -draw)));
  }

  public IntStream streamNodesByWeight() {
    return Arrays.stream(nodesByWeight);
  }

  /**
   * Returns the heaviest nodes with 80% of the weight, whose honest part exceeds a third of all.
   */
  public IntStream streamHeavyNodes() {
    return Arrays.stream(nodesByWeight, 0, heavyNodeCount);
  }

  public int getHeavyNodeCount() {
    return heavyNodeCount;
  }

  /** Returns the fewest nodes that hold {@code weight} together, or all nodes. */
  public IntStream streamHeaviestNodes(long weight) {
    int count = 0;
    for (long sum = 0; sum < weight && count < nodesByWeight.length; count++) {
      sum += snapshot.getWeight(nodesByWeight[count]);
    }
    return Arrays.stream(nodesByWeight, 0, count);
  }

  /**
   * Returns the smallest commit quorum if it has few of the nodes, and otherwise none. Most
   * collectors can then be faulty, so each of them sends its certificate to these nodes.
   */
  public IntStream streamQuorumNodes() {
    return Arrays.stream(quorumNodes);
  }

  /**
   * Returns the smallest commit quorum if it is small and gets few of the roles, and otherwise
   * none. Nearly all collectors and relays can then be faulty, so these nodes get blocks from the
   * leader and votes from each other. See journal/light-nodes-down.md.
   */
  public IntStream streamDirectNodes() {
    return Arrays.stream(directNodes);
  }

  public int sampleByWeight(long randomBits) {
    return weightSampler.sample(randomBits);
  }

  public List<Zone> getZones() {
    return zones;
  }

  public Zone getZone(int nodeIndex) {
    return zones.get(zoneIndexes[nodeIndex]);
  }

  /** Returns a sampler of all nodes by weight, with each capped at a percentage of the total. */
  public WeightedSampler createCappedSampler(int maxPercent) {
    long maxWeight = Math.ceilDiv(snapshot.totalWeight() * maxPercent, 100);
    return new WeightedSampler(
        nodesByWeight, index -> Math.min(snapshot.getWeight(index), maxWeight));
  }

  /** Returns a generator that is the same on every node. */
  public RandomGenerator createGenerator(Purpose purpose, long number) {
    return new SplittableRandom(draw(VoteKind.PROPOSE, number, 1 + purpose.ordinal()));
  }

  private long draw(VoteKind kind, long viewOrWindow, int drawIndex) {
    return epochId
        .startMessage(Domain.SCHEDULE)
        .writeEnum(kind)
        .writeLong(viewOrWindow)
        .writeInt(drawIndex)
        .toDigest()
        .word0();
  }
}
