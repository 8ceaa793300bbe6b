package coop.cirrane.simulation.invariant;

import coop.cirrane.simulation.cluster.SimulatedNode;
import coop.cirrane.simulation.invariant.Violation.Kind;
import java.util.HashMap;
import java.util.Map;

/** Faulty peers cannot make an honest node hold more than a fixed amount of memory. */
public final class MemoryInvariant {
  /** A sixth of a node's heap. The honest load of a random run needs under 4 MiB. */
  private static final long MAX_BYTE_COUNT = 160 << 20;

  /** A node is measured each time that faulty peers have sent it this much. */
  private static final long CHECK_INTERVAL_BYTES = 64 << 20;

  private final Map<SimulatedNode, Long> uncheckedByteCounts = new HashMap<>();

  public static RetainedMemory measure(SimulatedNode node) {
    return RetainedMemory.measure(node.getProcess().getReplica());
  }

  public static void checkNode(SimulatedNode node) {
    long byteCount = measure(node).byteCount();
    Violation.check(
        byteCount <= MAX_BYTE_COUNT, Kind.MEMORY, "%s holds %d MiB", node, byteCount >> 20);
  }

  void onFaultyMessage(SimulatedNode node, int byteCount) {
    if (uncheckedByteCounts.merge(node, (long) byteCount, Long::sum) >= CHECK_INTERVAL_BYTES) {
      uncheckedByteCounts.remove(node);
      checkNode(node);
    }
  }
}
