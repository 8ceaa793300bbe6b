package coop.cirrane.core.epoch;

/** Exact weight arithmetic. */
public final class Quorums {
  private Quorums() {}

  /** Returns the least weight w with 100 * w >= thresholdPercent * totalWeight. */
  public static long computeRequiredWeight(long totalWeight, int thresholdPercent) {
    return Math.ceilDiv(totalWeight * thresholdPercent, 100);
  }

  /** Returns the least weight above two-thirds that also reaches {@code commitQuorumPercent}. */
  public static long computeCommitQuorum(long totalWeight, int commitQuorumPercent) {
    return Math.max(
        2 * totalWeight / 3 + 1, computeRequiredWeight(totalWeight, commitQuorumPercent));
  }
}
