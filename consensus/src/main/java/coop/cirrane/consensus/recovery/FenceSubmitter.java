package coop.cirrane.consensus.recovery;

import coop.cirrane.consensus.casting.OwnFence;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.pacing.CatchUpRules;
import coop.cirrane.core.block.Block;

/**
 * From rules version 4 on, the fence that the node's ballots need is also its proof of a rejoin.
 */
final class FenceSubmitter implements RejoinProof {
  /** A leader normally ends the window for a committed fence, and each fence costs a token. */
  private static final long RENEWAL_DELAY_MS = Tuning.REJOIN_INTERVAL_MS + 2 * Tuning.MIN_WINDOW_MS;

  private final EpochParts parts;
  private final OwnFence fence;
  private boolean isCommitted;

  FenceSubmitter(EpochParts parts, OwnFence fence) {
    this.parts = parts;
    this.fence = fence;
  }

  @Override
  public void submitIfDue() {
    if (!CatchUpRules.isLagging(parts.certificates())) {
      fence.renewIfDue(parts.context(), parts.fenceSink(), RENEWAL_DELAY_MS);
    }
  }

  @Override
  public void onCommitted(Block block) {
    isCommitted |= fence.isCommittedAt(block.header().height());
  }

  @Override
  public boolean isCommitted() {
    return isCommitted;
  }
}
