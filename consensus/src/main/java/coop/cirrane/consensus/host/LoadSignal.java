package coop.cirrane.consensus.host;

import coop.cirrane.core.block.Block;

/**
 * Tells from recent blocks whether the leader's core is busy. Retries and escalations all go to the
 * leader, so under load they must wait longer, or a late input would make the next ones later.
 */
public final class LoadSignal {
  private final ReplicaContext replica;
  private long highUntilMs = ReplicaContext.NEVER_MS;

  LoadSignal(ReplicaContext replica) {
    this.replica = replica;
  }

  /** Takes a block that has entered the tree. */
  public void onBlock(Block block) {
    if (block.getBodyByteCount() >= Tuning.SMALL_BLOCK_BYTES) {
      highUntilMs = replica.getNowMs() + Tuning.LOADED_RETRY_DELAY_MS;
    }
  }

  public boolean isHigh() {
    return replica.getNowMs() < highUntilMs;
  }

  /** Returns the age at which an input that no block holds is resent directly, and escalated. */
  public long getRetryDelayMs() {
    long timeoutMs = replica.config().viewTimeoutMs();
    return isHigh() ? Math.max(timeoutMs, Tuning.LOADED_RETRY_DELAY_MS) : timeoutMs;
  }
}
