package coop.cirrane.consensus.ordering;

import static java.util.Objects.requireNonNull;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.consensus.safety.PendingBlock;
import coop.cirrane.core.vote.Views;
import coop.cirrane.ledger.LedgerState;
import java.util.BitSet;

/**
 * Tells an overloaded leader from one that omits inputs: the first keeps taking them at a high
 * rate. Replacing it would only move the backlog to the next leader.
 */
final class LeaderThroughput {
  private final EpochContext context;
  private final BlockTree tree;
  private final BitSet recordedSigners = new BitSet();
  private long countedView = Views.BASE_VIEW;
  private int proposalCount;
  private long proposalsServedMs;
  private long ballotsServedMs;

  LeaderThroughput(EpochContext context, BlockTree tree) {
    this.context = context;
    this.tree = tree;
  }

  /** Starts both waits again. */
  void restart() {
    proposalCount = 0;
    recordedSigners.clear();
    proposalsServedMs = context.getNowMs();
    ballotsServedMs = proposalsServedMs;
  }

  /** Counts the blocks up to {@code tip} that it has not seen. */
  void countBlocks(LedgerState tip) {
    if (tip.view() <= countedView) {
      return;
    }
    for (PendingBlock pending : tree.getExecutedPath(tip.blockHash())) {
      if (pending.view() > countedView) {
        proposalCount +=
            pending.header().batchSize()
                + pending.block().getBodyByteCount() / Tuning.VALUE_BYTES_PER_SHARE;
        requireNonNull(pending.getExecuted())
            .addedBallots()
            .forEach(added -> recordedSigners.or(added.signers()));
      }
    }
    countedView = tip.view();
    // The monitors' inputs alone must not reach this count.
    if (proposalCount > 2 * Tuning.MONITORED_INPUT_COUNT * context.schedule.getMonitorCount()) {
      proposalCount = 0;
      proposalsServedMs = context.getNowMs();
    }
    if (recordedSigners.stream().mapToLong(context::getWeight).sum()
        >= context.epoch.getCommitQuorum()) {
      recordedSigners.clear();
      ballotsServedMs = context.getNowMs();
    }
  }

  /** Returns how long the leader has needed for more proposals than the monitors can send it. */
  long getProposalWaitMs() {
    return context.getNowMs() - proposalsServedMs;
  }

  /** Returns how long the leader has needed to record ballots of a commit quorum. */
  long getBallotWaitMs() {
    return context.getNowMs() - ballotsServedMs;
  }
}
