package coop.cirrane.consensus.mempool;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.core.block.Rejoin;
import coop.cirrane.core.vote.Views;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the blocks and leader changes that one node causes with rejoin records. A record beyond
 * the node's budget is not work: it waits for a block that other inputs need, and ends no window.
 */
final class RejoinLimiter {
  /** A signer can know more than this node does. A view beyond this lead is not of this release. */
  private static final long MAX_VIEW_LEAD = 1L << 32;

  private static final class Budget {
    /** The view of the last block with a record of the node that was not obsolete. */
    long committedView = Views.BASE_VIEW;

    long fullMs = ReplicaContext.NEVER_MS;
  }

  private final EpochContext context;
  private final BlockTree tree;
  private final Map<Integer, Budget> budgetsByNode = new HashMap<>();

  RejoinLimiter(EpochContext context, BlockTree tree) {
    this.tree = tree;
    this.context = context;
  }

  /** Charges a committed record, and returns whether it was within the budget. */
  boolean onCommitted(Rejoin rejoin) {
    if (isObsolete(rejoin)) {
      return false;
    }
    boolean isWork = hasBudget(rejoin, 0);
    Budget budget = budgetsByNode.computeIfAbsent(rejoin.nodeIndex(), _ -> new Budget());
    budget.committedView = getCommittedView();
    if (isWork) {
      budget.fullMs = Math.max(budget.fullMs, context.getNowMs()) + Tuning.REJOIN_REFILL_MS;
    }
    return isWork;
  }

  /**
   * Returns whether the record was signed before its node's last one became final. The ledger
   * refuses only a repeat of that last nonce, and any node can replay the others.
   */
  boolean isObsolete(Rejoin rejoin) {
    Budget budget = budgetsByNode.get(rejoin.nodeIndex());
    long view = RejoinNonces.getFinalizedView(rejoin.nonce());
    return budget != null
        && !rejoin.nonce().equals(Rejoin.EPOCH_REQUEST_NONCE)
        && (view < budget.committedView || view > getCommittedView() + MAX_VIEW_LEAD);
  }

  private long getCommittedView() {
    return context.replica.getFinalizedState().view();
  }

  /** Returns whether a leader adds a block for the record. */
  boolean isWork(Rejoin rejoin) {
    return hasBudget(rejoin, 0) && !isNodeRejoining(rejoin.nodeIndex());
  }

  /** Like {@link #isWork}, with a margin for a leader that saw the commits later. */
  boolean isExpected(Rejoin rejoin) {
    return hasBudget(rejoin, Tuning.REJOIN_REFILL_MS / 4) && !isNodeRejoining(rejoin.nodeIndex());
  }

  /** Only a commit charges the budget, so a record on its way to one excludes further ones. */
  private boolean isNodeRejoining(int nodeIndex) {
    return tree.getExecutedPath(tree.getTipState().blockHash()).stream()
        .filter(pending -> !pending.block().hasParts())
        .flatMap(pending -> pending.block().getBody().rejoins().stream())
        .anyMatch(rejoin -> rejoin.nodeIndex() == nodeIndex);
  }

  private boolean hasBudget(Rejoin rejoin, long marginMs) {
    Budget budget = budgetsByNode.get(rejoin.nodeIndex());
    return budget == null
        || (!isObsolete(rejoin)
            && budget.fullMs - context.getNowMs() + marginMs
                <= (Tuning.REJOIN_BURST_COUNT - 1) * Tuning.REJOIN_REFILL_MS);
  }
}
