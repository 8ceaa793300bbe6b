package coop.cirrane.consensus.pacing;

import coop.cirrane.consensus.host.EpochContext;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Compares this node's distance from the voters with that of other nodes. A proposal crosses its
 * leader's distance twice. See journal/central-leader.md.
 */
public final class NetworkPosition {
  /** The distance of a node that has measured none, or that would not lead. */
  public static final int UNKNOWN_DISTANCE_MS = Integer.MAX_VALUE;

  /** A node's distance is the round trip within which this share of the weight lies. */
  private static final int COVERED_WEIGHT_PERCENT = 80;

  /** One of three equal regions has more than this share of the weight in its heavy nodes. */
  private static final int CENTRAL_WEIGHT_PERCENT = 15;

  /** A smaller gain does not repay a change of leader. */
  private static final int MIN_GAIN_MS = 12;

  /** A busy node reads its answers late, so one round raises its distance by no more. */
  private static final int MAX_RISE_MS = 4;

  /** Among fewer answers, the fastest of a zone may be that of a busy node. */
  private static final int MIN_SAMPLE_COUNT = 24;

  private record ZoneDistance(long roundTripMs, long weight) {}

  private long distanceMs = UNKNOWN_DISTANCE_MS;
  private long centralDistanceMs = UNKNOWN_DISTANCE_MS;

  int getDistanceMs() {
    return (int) distanceMs;
  }

  /** Returns whether enough other nodes have claimed a clearly smaller distance. */
  boolean isRemote() {
    return distanceMs != UNKNOWN_DISTANCE_MS && distanceMs - centralDistanceMs >= MIN_GAIN_MS;
  }

  static boolean isMeasurable(EpochContext context) {
    return context.schedule.getZones().size() > 1
        && context.schedule.getHeavyNodeCount() >= MIN_SAMPLE_COUNT;
  }

  void evaluateRound(EpochContext context, PeerClocks answers) {
    distanceMs = Math.min(measureDistanceMs(context, answers), distanceMs + MAX_RISE_MS);
    centralDistanceMs =
        answers
            .findValueAtWeight(
                PeerClocks.Sample::distanceMs,
                Math.ceilDiv(context.epoch.snapshot().totalWeight() * CENTRAL_WEIGHT_PERCENT, 100))
            .orElse(UNKNOWN_DISTANCE_MS);
  }

  /** A zone's fastest answer stands for all of its nodes, since it has waited in no queue. */
  private static long measureDistanceMs(EpochContext context, PeerClocks answers) {
    if (!isMeasurable(context)) {
      return UNKNOWN_DISTANCE_MS;
    }
    List<ZoneDistance> zoneDistances =
        context.schedule.getZones().stream()
            .map(zone -> measureZone(context, answers, zone.nodesByWeight()))
            .sorted(Comparator.comparingLong(ZoneDistance::roundTripMs))
            .toList();
    long weight = 0;
    for (ZoneDistance zone : zoneDistances) {
      weight += zone.weight();
      if (100 * weight >= COVERED_WEIGHT_PERCENT * context.epoch.snapshot().totalWeight()) {
        return zone.roundTripMs();
      }
    }
    throw new IllegalStateException("the zones hold a weight of only " + weight);
  }

  private static ZoneDistance measureZone(EpochContext context, PeerClocks answers, int[] nodes) {
    return new ZoneDistance(
        Arrays.stream(nodes)
            .mapToLong(
                index ->
                    index == context.selfIndex
                        ? 0
                        : answers.findRoundTripMs(index).orElse(UNKNOWN_DISTANCE_MS))
            .min()
            .orElseThrow(),
        Arrays.stream(nodes).mapToLong(context::getWeight).sum());
  }
}
