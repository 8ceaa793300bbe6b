package coop.cirrane.consensus.host;

import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockBody;

/**
 * Decides whether a leader checks its inputs' signatures before it proposes them, or afterwards
 * like every other voter. No node votes for a block that it has not checked, so an invalid
 * signature costs only the window. Every node that sees one then checks first, which finds the
 * sender. See journal/leader-load.md.
 */
public final class VerificationOrder {
  /** With fewer signatures per block, checking first delays a block by a few milliseconds. */
  private static final int MIN_SIGNATURES_PER_BLOCK = 120;

  private static final int AVERAGED_BLOCK_COUNT = 8;
  private static final long CHECK_FIRST_INTERVAL_MS = 600_000;

  private final ReplicaContext replica;
  private double signaturesPerBlock;
  private long checkFirstUntilMs = ReplicaContext.NEVER_MS;

  public VerificationOrder(ReplicaContext replica) {
    this.replica = replica;
  }

  public void onCommitted(Block block) {
    BlockBody body = block.getBody();
    int signatureCount =
        body.proposals().size()
            + body.ballots().stream().mapToInt(ballots -> ballots.records().size()).sum();
    signaturesPerBlock += (signatureCount - signaturesPerBlock) / AVERAGED_BLOCK_COUNT;
  }

  public void onInvalidSignatureInBlock() {
    checkFirstUntilMs = replica.getNowMs() + CHECK_FIRST_INTERVAL_MS;
  }

  public boolean isCheckDeferred() {
    return signaturesPerBlock >= MIN_SIGNATURES_PER_BLOCK
        && replica.getNowMs() >= checkFirstUntilMs;
  }
}
