package coop.cirrane.consensus.recovery;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import java.util.Arrays;

/**
 * Limits each node's recovery queries, since one small query can return many certificates and
 * votes.
 */
public final class QueryLimiter {
  private final EpochContext context;
  private final long[] answeredMs;

  public QueryLimiter(EpochContext context) {
    this.context = context;
    answeredMs = new long[context.getNodeCount()];
    Arrays.fill(answeredMs, ReplicaContext.NEVER_MS);
  }

  /** A refused query must get no answer at all, because an incomplete one would end a wait. */
  public boolean tryAcquire(int senderIndex) {
    long nowMs = context.getNowMs();
    if (nowMs - answeredMs[senderIndex] < Tuning.RECOVERY_ROUND_MS / 2) {
      return false;
    }
    answeredMs[senderIndex] = nowMs;
    return true;
  }
}
