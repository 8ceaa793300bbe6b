package coop.cirrane.consensus.mempool;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.range.Fence;
import coop.cirrane.ledger.engine.BlockExecutor;
import coop.cirrane.ledger.engine.EngineState;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The newest verified fence of each voter that waits for this node's next block. The ledger allows
 * a voter far more fences than an idle cluster should write blocks and change leaders for. A fence
 * beyond the voter's budget here is not work: it waits for a block that other inputs need, and ends
 * no window.
 */
public final class FencePool {
  private final EpochContext context;
  private final Map<Integer, Fence> fencesByVoter = new LinkedHashMap<>();

  /** By voter, the time at which its budget is full again. Only commits charge it. */
  private final Map<Integer, Long> fullTimesMs = new HashMap<>();

  FencePool(EpochContext context) {
    this.context = context;
  }

  /** Drops a fence that a child of {@code tip} cannot hold. Its node resends it. */
  void addFence(int senderIndex, Fence fence, EngineState tip) {
    if (fence.equals(fencesByVoter.get(fence.voterNumber()))
        || !tip.voters().acceptsFence(fence, context.replica.getBlockTimeMs(tip))) {
      return;
    }
    if (fence.verify(context.replica.scheme(), context.epoch)) {
      fencesByVoter.put(fence.voterNumber(), fence);
    } else {
      context.ignoreNode(senderIndex, "invalid signature on a fence");
    }
  }

  public boolean needsBlock() {
    return fencesByVoter.values().stream().anyMatch(fence -> hasBudget(fence, 0));
  }

  /** Returns whether the fence is work also for a leader that saw the commits later. */
  public boolean isExpected(Fence fence) {
    return hasBudget(fence, Tuning.REJOIN_REFILL_MS / 4);
  }

  private boolean hasBudget(Fence fence, long marginMs) {
    return getFullTimeMs(fence) - context.getNowMs() + marginMs
        <= (Tuning.REJOIN_BURST_COUNT - 1) * Tuning.REJOIN_REFILL_MS;
  }

  private long getFullTimeMs(Fence fence) {
    return Math.max(
        context.getNowMs(), fullTimesMs.getOrDefault(fence.voterNumber(), ReplicaContext.NEVER_MS));
  }

  /** Charges the fences of a committed block, and returns whether one was within its budget. */
  boolean onCommitted(Block block) {
    boolean hasWork = false;
    for (BodyPart part : block.hasParts() ? block.getParts() : List.<BodyPart>of()) {
      if (part instanceof BodyPart.Fences(List<Fence> fences)) {
        for (Fence fence : fences) {
          if (hasBudget(fence, 0)) {
            fullTimesMs.put(fence.voterNumber(), getFullTimeMs(fence) + Tuning.REJOIN_REFILL_MS);
            hasWork = true;
          }
        }
      }
    }
    return hasWork;
  }

  /** Empties the pool, and returns whether the block has taken a fence that needs it. */
  public boolean takeFences(BlockExecutor executor) {
    boolean hasFence = false;
    for (Fence fence : fencesByVoter.values()) {
      hasFence |= executor.addFence(fence) && hasBudget(fence, 0);
    }
    fencesByVoter.clear();
    return hasFence;
  }

  void clear() {
    fencesByVoter.clear();
  }
}
