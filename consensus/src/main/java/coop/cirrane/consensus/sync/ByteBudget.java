package coop.cirrane.consensus.sync;

import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.core.Limits;
import java.util.HashMap;
import java.util.Map;

/** Limits the bytes per second that a node serves, in total and to each peer. */
final class ByteBudget {
  private static final long TOTAL_BYTES_PER_MS = 32_000;
  private static final long PEER_BYTES_PER_MS = 16_000;
  private static final long BURST_MS = 250;
  private static final int MAX_TRACKED_PEER_COUNT = 2 * Limits.MAX_NODE_COUNT;

  private final ReplicaContext replica;

  /** The time until which the bytes served so far use up the rate. */
  private final Map<String, Long> peerBusyUntilMs = new HashMap<>();

  private long totalBusyUntilMs = ReplicaContext.NEVER_MS;

  ByteBudget(ReplicaContext replica) {
    this.replica = replica;
  }

  boolean isAvailable(String peerId) {
    long limitMs = replica.getNowMs() + BURST_MS;
    return totalBusyUntilMs < limitMs
        && peerBusyUntilMs.getOrDefault(peerId, ReplicaContext.NEVER_MS) < limitMs;
  }

  void charge(String peerId, long byteCount) {
    long nowMs = replica.getNowMs();
    if (peerBusyUntilMs.size() >= MAX_TRACKED_PEER_COUNT) {
      peerBusyUntilMs.values().removeIf(busyUntilMs -> busyUntilMs <= nowMs);
    }
    totalBusyUntilMs =
        Math.max(totalBusyUntilMs, nowMs) + Math.ceilDiv(byteCount, TOTAL_BYTES_PER_MS);
    peerBusyUntilMs.put(
        peerId,
        Math.max(peerBusyUntilMs.getOrDefault(peerId, nowMs), nowMs)
            + Math.ceilDiv(byteCount, PEER_BYTES_PER_MS));
  }
}
