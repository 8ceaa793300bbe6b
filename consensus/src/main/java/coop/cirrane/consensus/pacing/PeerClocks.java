package coop.cirrane.consensus.pacing;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.Limits;
import coop.cirrane.core.epoch.Snapshot;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.ToLongFunction;

/**
 * The times in the answers to one query. Faulty nodes alone cannot cause a value that a third of
 * the total weight supports.
 */
public final class PeerClocks {
  record Sample(int weight, long peerTimeMs, long roundTripMs, int busyPercent, int distanceMs) {}

  private final ReplicaContext replica;
  private final Snapshot snapshot;
  private final long sentMs;
  private final Map<Integer, Sample> samplesByNode = new HashMap<>();

  /** Must be created when the query is sent. */
  public PeerClocks(EpochContext context) {
    replica = context.replica;
    snapshot = context.epoch.snapshot();
    sentMs = context.getNowMs();
  }

  /** A node's first answer stands. */
  public void addReply(int nodeIndex, Message.ClockReply reply) {
    samplesByNode.putIfAbsent(
        nodeIndex,
        new Sample(
            snapshot.getNode(nodeIndex).weight(),
            Math.clamp(reply.wallTimeMs(), 0, Limits.MAX_JSON_INTEGER),
            getAgeMs(),
            Math.clamp(reply.busyPercent(), 0, 100),
            reply.distanceMs()));
  }

  long getAgeMs() {
    return replica.getNowMs() - sentMs;
  }

  boolean hasThirdAnswered() {
    return 3 * sumAnsweredWeight() >= snapshot.totalWeight();
  }

  boolean haveTwoThirdsAnswered() {
    return 3 * sumAnsweredWeight() > 2 * snapshot.totalWeight();
  }

  private long sumAnsweredWeight() {
    return samplesByNode.values().stream().mapToLong(Sample::weight).sum();
  }

  /** Returns how far this node's clock is now at least ahead of the peers'; negative if behind. */
  public long computeOffsetMs() {
    long sentTimeMs = replica.host().getWallTimeMs() - getAgeMs();
    // A peer read its clock at some time during the round trip.
    return findSupportedValue(sample -> sentTimeMs - sample.peerTimeMs())
        - findSupportedValue(sample -> sample.peerTimeMs() - sentTimeMs - sample.roundTripMs());
  }

  /** Returns the highest positive value that a third of the weight reaches, or else 0. */
  long findSupportedValue(ToLongFunction<Sample> getValue) {
    long thirdWeight = Math.ceilDiv(snapshot.totalWeight(), 3);
    return Math.max(
        0, -findValueAtWeight(sample -> -getValue.applyAsLong(sample), thirdWeight).orElse(0));
  }

  /** Returns the lowest value that answers with {@code minWeight} together do not exceed. */
  OptionalLong findValueAtWeight(ToLongFunction<Sample> getValue, long minWeight) {
    List<Sample> samples = new ArrayList<>(samplesByNode.values());
    samples.sort(Comparator.comparingLong(getValue));
    long weight = 0;
    for (Sample sample : samples) {
      weight += sample.weight();
      if (weight >= minWeight) {
        return OptionalLong.of(getValue.applyAsLong(sample));
      }
    }
    return OptionalLong.empty();
  }

  OptionalLong findRoundTripMs(int nodeIndex) {
    Sample sample = samplesByNode.get(nodeIndex);
    return sample == null ? OptionalLong.empty() : OptionalLong.of(sample.roundTripMs());
  }
}
