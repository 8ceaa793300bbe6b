package coop.cirrane.consensus.mempool;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.BlockBuilder;
import coop.cirrane.ledger.LedgerState;

/**
 * Judges an escalated input by offering it to a block that is never built. Monitors and leaders
 * thereby apply the ledger's own rules, whatever the kind of input.
 */
public final class InputTrial {
  private InputTrial() {}

  /** Returns whether {@code body} is one input whose check needs no pairing, or is evidence. */
  static boolean isSingleInput(BlockBody body) {
    return body.countInputs() == 1 && body.ballots().isEmpty();
  }

  static int countProposalBytes(BlockBody body) {
    return body.proposals().stream().mapToInt(signed -> signed.proposal().byteCount()).sum();
  }

  static BlockBuilder startBlock(EpochContext context, LedgerState parent, long timestampMs) {
    return context
        .replica
        .ledger()
        .startBlock(parent, parent.view() + 1, context.selfIndex, timestampMs);
  }

  /**
   * Returns whether an honest leader that holds {@code input} adds a block to {@code tip} for it.
   * That block holds the input, or makes it final that a proposal is late.
   */
  public static boolean needsBlock(EpochContext context, LedgerState tip, BlockBody input) {
    if (tip.epoch().number() != context.getEpochNumber()) {
      return false; // Only tail blocks follow, and this node's index is not of that snapshot.
    }
    long timestampMs = context.replica.host().getWallTimeMs() - Tuning.MAX_CLOCK_SKEW_MS;
    boolean isEmptyBlockDue =
        timestampMs - tip.timestampMs() >= ProposalPool.EMPTY_BLOCK_INTERVAL_MS;
    long latestLeaderTimeMs = context.replica.host().getWallTimeMs() + Tuning.MAX_CLOCK_SKEW_MS;
    for (SignedProposal signed : input.proposals()) {
      if (!isEmptyBlockDue && signed.proposal().deadlineMs() < latestLeaderTimeMs) {
        return false;
      }
      timestampMs = Math.min(timestampMs, signed.proposal().deadlineMs());
    }
    return startBlock(context, tip, Math.max(tip.timestampMs(), timestampMs)).addInputs(input) > 0;
  }

  /** Returns whether {@code block}, a child of {@code parent}, had no space for {@code input}. */
  static boolean isCrowdedOut(
      EpochContext context, LedgerState parent, Block block, BlockBody input) {
    // A leader with a backlog gets the input late, behind the sender's other messages.
    if (block.getBodyByteCount() >= Tuning.LARGE_BLOCK_BYTES) {
      return true;
    }
    if (!input.proposals().isEmpty()) {
      return false;
    }
    BlockBuilder builder = startBlock(context, parent, block.header().timestampMs());
    builder.addInputs(block.getBody().removeProposals());
    return builder.addInputs(input) == 0;
  }
}
