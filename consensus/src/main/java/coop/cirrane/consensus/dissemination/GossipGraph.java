package coop.cirrane.consensus.dissemination;

import coop.cirrane.consensus.collect.WeightedSampler;
import coop.cirrane.consensus.protocol.Schedule;
import coop.cirrane.core.epoch.Snapshot;
import java.util.BitSet;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * The peers that announce blocks to one node, and those to which it announces. Every node derives
 * the same graph, so no node can make another serve more than its few listeners.
 */
final class GossipGraph {
  /** Faulty nodes may be most of a zone by count or by weight, but hardly by both. */
  private static final int WEIGHTED_ZONE_SOURCE_COUNT = 6;

  private static final int UNIFORM_ZONE_SOURCE_COUNT = 3;

  /** These reach a zone whose relays all withhold. Quorums need the heavy nodes most. */
  private static final int GLOBAL_SOURCE_COUNT = 2;

  private static final int HEAVY_GLOBAL_SOURCE_COUNT = 8;

  /**
   * Keeps the heaviest node from having most nodes as listeners. Faulty nodes can have most of the
   * capped weight, so the few nodes above the cap draw their global sources by full weight.
   */
  private static final int MAX_SOURCE_WEIGHT_PERCENT = 1;

  private final BitSet sources = new BitSet();
  private final BitSet listeners = new BitSet();

  GossipGraph(Schedule schedule, Snapshot snapshot, int selfIndex) {
    WeightedSampler globalSampler = schedule.createCappedSampler(MAX_SOURCE_WEIGHT_PERCENT);
    int[] nodes = schedule.streamNodesByWeight().toArray();
    for (int rank = 0; rank < nodes.length; rank++) {
      int nodeIndex = nodes[rank];
      Schedule.Zone zone = schedule.getZone(nodeIndex);
      RandomGenerator random = schedule.createGenerator(Schedule.Purpose.GOSSIP_SOURCES, nodeIndex);
      boolean exceedsCap =
          100L * snapshot.getWeight(nodeIndex) > MAX_SOURCE_WEIGHT_PERCENT * snapshot.totalWeight();
      BitSet drawn = new BitSet();
      random
          .longs(WEIGHTED_ZONE_SOURCE_COUNT)
          .mapToInt(zone.roleSampler()::sample)
          .forEach(drawn::set);
      random
          .longs(UNIFORM_ZONE_SOURCE_COUNT)
          .forEach(
              bits ->
                  drawn.set(
                      zone.nodesByWeight()[Math.floorMod(bits, zone.nodesByWeight().length)]));
      random
          .longs(
              rank < schedule.getHeavyNodeCount() ? HEAVY_GLOBAL_SOURCE_COUNT : GLOBAL_SOURCE_COUNT)
          .mapToInt(exceedsCap ? schedule::sampleByWeight : globalSampler::sample)
          .forEach(drawn::set);
      drawn.clear(nodeIndex);
      listeners.set(nodeIndex, drawn.get(selfIndex));
      if (nodeIndex == selfIndex) {
        sources.or(drawn);
      }
    }
  }

  boolean isSource(int nodeIndex) {
    return sources.get(nodeIndex);
  }

  IntStream streamListeners() {
    return listeners.stream();
  }
}
