package coop.cirrane.consensus.mempool;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.core.block.Rejoin;
import coop.cirrane.core.codec.Digest;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the blocks and leader changes that one node causes with rejoin records. A record beyond
 * the node's budget is not work: it waits for a block that other inputs need, and ends no window.
 */
final class RejoinLimiter {
  private static final class Budget {
    /** The ledger refuses only a repeat of the last nonce, and any node can replay older ones. */
    final Deque<Digest> committedNonces = new ArrayDeque<>();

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
    boolean isWork = hasBudget(rejoin, 0);
    Budget budget = budgetsByNode.computeIfAbsent(rejoin.nodeIndex(), _ -> new Budget());
    budget.committedNonces.add(rejoin.nonce());
    if (budget.committedNonces.size() > 2 * Tuning.REJOIN_BURST_COUNT) {
      budget.committedNonces.remove();
    }
    if (isWork) {
      budget.fullMs = Math.max(budget.fullMs, context.getNowMs()) + Tuning.REJOIN_REFILL_MS;
    }
    return isWork;
  }

  boolean isCommitted(Rejoin rejoin) {
    Budget budget = budgetsByNode.get(rejoin.nodeIndex());
    return budget != null && budget.committedNonces.contains(rejoin.nonce());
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
        .flatMap(pending -> pending.block().getBody().rejoins().stream())
        .anyMatch(rejoin -> rejoin.nodeIndex() == nodeIndex);
  }

  private boolean hasBudget(Rejoin rejoin, long marginMs) {
    Budget budget = budgetsByNode.get(rejoin.nodeIndex());
    return budget == null
        || (!isCommitted(rejoin)
            && budget.fullMs - context.getNowMs() + marginMs
                <= (Tuning.REJOIN_BURST_COUNT - 1) * Tuning.REJOIN_REFILL_MS);
  }
}
