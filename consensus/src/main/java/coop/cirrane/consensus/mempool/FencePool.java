package coop.cirrane.consensus.mempool;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.core.range.Fence;
import coop.cirrane.ledger.engine.BlockExecutor;
import coop.cirrane.ledger.engine.EngineState;
import java.util.LinkedHashMap;
import java.util.Map;

/** The newest verified fence of each voter that waits for this node's next block. */
public final class FencePool {
  private final EpochContext context;
  private final Map<Integer, Fence> fencesByVoter = new LinkedHashMap<>();

  public FencePool(EpochContext context) {
    this.context = context;
  }

  /** Drops a fence that a child of {@code tip} cannot hold. Its node resends it. */
  public void addFence(int senderIndex, Fence fence, EngineState tip) {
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

  public boolean isEmpty() {
    return fencesByVoter.isEmpty();
  }

  /** Empties the pool, and returns whether the block has taken a fence. */
  public boolean takeFences(BlockExecutor executor) {
    boolean hasFence = false;
    for (Fence fence : fencesByVoter.values()) {
      hasFence |= executor.addFence(fence);
    }
    fencesByVoter.clear();
    return hasFence;
  }
}
