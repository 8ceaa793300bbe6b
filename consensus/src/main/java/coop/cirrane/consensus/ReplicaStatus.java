package coop.cirrane.consensus;

import coop.cirrane.consensus.pacing.ClockProbe;
import coop.cirrane.core.api.ClusterStatus;
import java.util.Optional;

/**
 * A replica's local view of itself, for diagnostics. It is not guarded by a read barrier.
 *
 * @param pendingProposalCount the accepted proposals that no final block has opened
 * @param viewTimeoutMs the current timeout, which failures of successive leaders raise
 * @param clockOffsetMs how far this node's clock is ahead of its peers' clocks; negative if behind
 * @param declineReason why this node leaves its windows to other leaders, if it does
 * @param upgrade present in an epoch of rules versions 1 to 3
 */
public record ReplicaStatus(
    Phase phase,
    long epoch,
    long view,
    String leaderId,
    long finalizedView,
    long finalizedHeight,
    int pendingProposalCount,
    long nullifiedWindowCount,
    long viewTimeoutMs,
    long clockOffsetMs,
    Optional<String> declineReason,
    Optional<ClusterStatus.Upgrade> upgrade) {
  /** Describes a clock that keeps this node from voting. */
  public Optional<String> findClockFault() {
    return ClockProbe.describeFault(clockOffsetMs);
  }

  /** What the replica may do. */
  public enum Phase {
    /** The snapshot does not hold this node's keys. It only follows the chain. */
    OBSERVING,
    /** It catches up and rejoins, and neither votes nor answers barriers. */
    RECOVERING,
    /** It votes, but is too far behind to serve clients. */
    CATCHING_UP,
    /** It orders blocks and serves reads, but the ledger takes no input before its upgrade. */
    UPGRADING,
    /** It orders blocks and serves reads, but casts no ballot until its fence is final. */
    FENCING,
    READY,
    /** It saw conflicting finalizations. */
    HALTED;

    /** Returns whether the node votes on blocks and answers read barriers. */
    public boolean isVoting() {
      return this != OBSERVING && this != RECOVERING && this != HALTED;
    }

    /** Returns whether the node votes on the newest blocks. */
    public boolean isUpToDate() {
      return isVoting() && this != CATCHING_UP;
    }
  }
}
