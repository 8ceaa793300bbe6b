package coop.cirrane.cli.node;

import coop.cirrane.consensus.ReplicaStatus;
import coop.cirrane.node.CirraneNode;
import java.util.function.Supplier;

/** Tells a {@link WarmUp} what the node did between its previous two calls. */
final class ActivitySampler implements Supplier<WarmUp.Activity> {
  /** About 200 decisions per second, at which the load itself compiles the code. */
  private static final int BUSY_PROPOSAL_COUNT = 20;

  private final CirraneNode node;
  private volatile WarmUp.Activity activity = WarmUp.Activity.STARTING;

  /** Used on the replica thread only. */
  private long previousLedgerSize = Long.MAX_VALUE;

  ActivitySampler(CirraneNode node) {
    this.node = node;
  }

  @Override
  public WarmUp.Activity get() {
    node.runOnReplica(replica -> sampleActivity(replica.getStatus()));
    return activity;
  }

  private void sampleActivity(ReplicaStatus status) {
    long ledgerSize = node.getLedger().getFinalizedState().ledgerSize();
    if (Math.max(ledgerSize - previousLedgerSize, status.pendingProposalCount())
        >= BUSY_PROPOSAL_COUNT) {
      activity = WarmUp.Activity.BUSY;
    } else if (activity != WarmUp.Activity.BUSY) {
      activity =
          status.phase() == ReplicaStatus.Phase.READY
              ? WarmUp.Activity.IDLE
              : WarmUp.Activity.STARTING;
    }
    previousLedgerSize = ledgerSize;
  }
}
