package coop.cirrane.testbed.bench;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.testbed.votes.VotePattern;

/**
 * The parameters that all shards of one run share. A run has a warm-up period, an idle period and
 * the measured period, in that order, and every time in a recording is relative to its start.
 *
 * @param rate proposals per second, over all shards
 * @param proposalsPerSignature the size of the set that one member signs and submits at once
 * @param headReadRate head reads per second, over all shards
 * @param startTimeMs milliseconds since the Unix epoch
 */
public record BenchSettings(
    Digest ledgerId,
    double rate,
    VotePattern votes,
    long seed,
    int proposalsPerSignature,
    int nodesPerMember,
    double headReadRate,
    long warmupMs,
    long idleMs,
    long durationMs,
    long startTimeMs) {
  long getMeasuredStartUs() {
    return (warmupMs + idleMs) * 1000;
  }

  long getMeasuredEndUs() {
    return getMeasuredStartUs() + durationMs * 1000;
  }

  boolean isMeasured(long timeUs) {
    return timeUs >= getMeasuredStartUs() && timeUs < getMeasuredEndUs();
  }
}
