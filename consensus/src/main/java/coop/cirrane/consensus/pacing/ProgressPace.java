package coop.cirrane.consensus.pacing;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;

/**
 * The mean time between view changes, which all nodes observe alike. While it is short, a leader
 * whose next view is late owes a heartbeat, so a stalled one is noticed long before the timeout.
 * See journal/stalled-leaders.md.
 */
final class ProgressPace {
  private final EpochContext context;
  private double meanGapMs = Tuning.HEARTBEAT_INTERVAL_MS;
  private long progressMs = ReplicaContext.NEVER_MS;
  private long heartbeatDueMs = Long.MAX_VALUE;

  ProgressPace(EpochContext context) {
    this.context = context;
  }

  long getMeanGapMs() {
    return Math.round(meanGapMs);
  }

  /** Returns when the leader owes a heartbeat, or {@code Long.MAX_VALUE} if it owes none. */
  long getHeartbeatDueMs() {
    return heartbeatDueMs;
  }

  /** The first view of a window takes longer, because no block is in flight at its start. */
  void onViewChanged(boolean isNewWindow) {
    long nowMs = context.getNowMs();
    long minTimeoutMs = context.replica.config().viewTimeoutMs();
    meanGapMs +=
        (Math.min(nowMs - progressMs, minTimeoutMs) - meanGapMs) / Tuning.AVERAGED_STEP_COUNT;
    progressMs = nowMs;
    long delayMs = Math.max(minTimeoutMs / 5, getMeanGapMs() * 7 / 4) * (isNewWindow ? 2 : 1);
    heartbeatDueMs = delayMs < Tuning.HEARTBEAT_INTERVAL_MS ? nowMs + delayMs : Long.MAX_VALUE;
  }

  /** The leader is alive, so only the regular timeout applies to the rest of this view. */
  void onLeaderHeartbeat() {
    heartbeatDueMs = Long.MAX_VALUE;
  }
}
