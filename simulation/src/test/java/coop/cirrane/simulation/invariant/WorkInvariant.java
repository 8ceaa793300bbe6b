package coop.cirrane.simulation.invariant;

import coop.cirrane.simulation.cluster.SimulatedNode;
import coop.cirrane.simulation.invariant.Violation.Kind;
import java.util.HashMap;
import java.util.Map;

/**
 * What a faulty peer's messages make an honest node verify and send is proportional to those
 * messages, apart from the blocks that the node serves at a limited rate.
 */
final class WorkInvariant {
  /** A message can also complete work that honest messages have caused. */
  private static final double MAX_BURST_CHECK_COUNT = 512;

  private static final double CHECKS_PER_MESSAGE = 2;

  /** The shortest signature. */
  private static final double BYTES_PER_CHECK = 48;

  private static final double MAX_BURST_BYTE_COUNT = 16 << 20;
  private static final double REPLY_BYTES_PER_MESSAGE = 1_024;
  private static final double SERVED_BYTES_PER_MS = 16 << 10;

  private record Link(SimulatedNode node, SimulatedNode sender) {}

  /** The work that exceeds the allowance so far. */
  private static final class Excess {
    double checkCount;
    double byteCount;
    long updatedMs;
  }

  private final int nodeCount;
  private final Map<Link, Excess> excessByLink = new HashMap<>();

  WorkInvariant(int nodeCount) {
    this.nodeCount = nodeCount;
  }

  void onFaultyMessage(SimulatedNode node, SimulatedNode sender, int byteCount, long nowMs) {
    Excess excess = excessByLink.computeIfAbsent(new Link(node, sender), _ -> new Excess());
    excess.checkCount =
        Math.max(0, excess.checkCount - CHECKS_PER_MESSAGE - byteCount / BYTES_PER_CHECK);
    excess.byteCount =
        Math.max(
            0,
            excess.byteCount
                - REPLY_BYTES_PER_MESSAGE
                - (nowMs - excess.updatedMs) * SERVED_BYTES_PER_MS);
    // A relay forwards each byte to at most all nodes.
    excess.byteCount -= (double) byteCount * nodeCount;
    excess.updatedMs = nowMs;
  }

  void addWork(SimulatedNode node, SimulatedNode sender, long checkCount, long sentByteCount) {
    Excess excess = excessByLink.computeIfAbsent(new Link(node, sender), _ -> new Excess());
    excess.checkCount += checkCount;
    excess.byteCount += sentByteCount;
    Violation.check(
        excess.checkCount <= MAX_BURST_CHECK_COUNT + 4 * nodeCount,
        Kind.WORK,
        "%s made %s check %.0f signatures more than its messages hold",
        sender,
        node,
        excess.checkCount);
    Violation.check(
        excess.byteCount <= MAX_BURST_BYTE_COUNT,
        Kind.WORK,
        "%s made %s send %.0f bytes beyond its allowance",
        sender,
        node,
        excess.byteCount);
  }
}
