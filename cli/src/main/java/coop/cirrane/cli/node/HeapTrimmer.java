package coop.cirrane.cli.node;

import coop.cirrane.consensus.Replica;
import coop.cirrane.node.CirraneNode;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Keeps the heap near its live size. Left alone, the serial collector of JDK 25 grows the old
 * generation to -Xmx before it collects it. See journal/node-footprint.md.
 */
final class HeapTrimmer {
  private static final long INTERVAL_MS = 500;

  /** The old generation's growth between two full collections, each a pause of about 200 ms. */
  private static final long MEAN_GROWTH_BYTES = 112 << 20;

  private static final long NEXT_LEADER_EXCESS_BYTES = 32 << 20;

  private final CirraneNode node;

  /** Of the heap pools, only the old generation supports a usage threshold. */
  private final MemoryPoolMXBean oldGeneration =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
          .findFirst()
          .orElseThrow();

  private long thresholdBytes;

  HeapTrimmer(CirraneNode node) {
    this.node = node;
  }

  /** The random factor keeps nodes, which all allocate at one rate, from pausing together. */
  private long computeThreshold() {
    long usedBytes = oldGeneration.getUsage().getUsed();
    return usedBytes
        + (long)
            (Math.max(MEAN_GROWTH_BYTES, usedBytes / 2)
                * ThreadLocalRandom.current().nextDouble(0.6, 1.4));
  }

  /** Tenures the objects of the start, which the first 15 young collections would each copy. */
  void start() {
    collectGarbage();
    scheduleCheck();
  }

  /** Collects at the next check, for a caller that has dropped many old objects. Thread-safe. */
  void requestCollection() {
    node.runOnReplica(_ -> thresholdBytes = 0);
  }

  private void collectGarbage() {
    System.gc();
    thresholdBytes = computeThreshold();
  }

  private void scheduleCheck() {
    node.getReplicaThread().schedule(INTERVAL_MS, () -> node.runOnReplica(this::trimHeap));
  }

  /** The pause of a leader, or of the next one, would delay every node, so both postpone it. */
  private void trimHeap(Replica replica) {
    long excessBytes = oldGeneration.getUsage().getUsed() - thresholdBytes;
    boolean isLeader = replica.getStatus().leaderId().equals(node.getConfig().nodeId());
    if (!isLeader && excessBytes > (replica.isLeaderSoon() ? NEXT_LEADER_EXCESS_BYTES : 0)) {
      collectGarbage();
    }
    scheduleCheck();
  }
}
