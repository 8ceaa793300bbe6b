package coop.cirrane.consensus.pacing;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.core.vote.Views;

/**
 * The mean time between view changes, which all nodes observe alike. While it is short, a leader
 * whose next view is late owes a heartbeat, so a stalled one is noticed long before the timeout.
 * See journal/stalled-leaders.md.
 */
public final class ProgressPace {
  private final EpochContext context;
  private final CertificateStore certificates;
  private final BlockTree tree;
  private final ViewTimeout timeout;
  private double meanGapMs = Tuning.HEARTBEAT_INTERVAL_MS;
  private long usualGapMs;
  private long view = Views.BASE_VIEW;
  private long viewStartMs = ReplicaContext.NEVER_MS;
  private long heartbeatView = Views.BASE_VIEW;
  private long stalledView = Views.BASE_VIEW;

  ProgressPace(
      EpochContext context, CertificateStore certificates, BlockTree tree, ViewTimeout timeout) {
    this.context = context;
    this.certificates = certificates;
    this.tree = tree;
    this.timeout = timeout;
  }

  /** Returns the mean time between view changes before the current term. */
  public long getUsualGapMs() {
    return usualGapMs;
  }

  long getMeanGapMs() {
    return Math.round(meanGapMs);
  }

  /** Returns when the leader owes a heartbeat in this view, or {@code Long.MAX_VALUE}. */
  public long getHeartbeatDueMs() {
    // The first view of a window takes longer, because no block is in flight at its start.
    long delayMs =
        Math.max(context.replica.config().viewTimeoutMs() / 5, Math.round(meanGapMs * 7 / 4))
            * (Views.isWindowStart(view) ? 2 : 1);
    return view == certificates.getCurrentView()
            && view != heartbeatView
            && delayMs < Tuning.HEARTBEAT_INTERVAL_MS
        ? viewStartMs + delayMs
        : Long.MAX_VALUE;
  }

  /** Takes a heartbeat, after its certificates. Only the regular timeout applies from then on. */
  public void onHeartbeat(int senderIndex) {
    if (senderIndex == context.schedule.getLeader(certificates.getCurrentWindow())) {
      heartbeatView = certificates.getCurrentView();
    }
  }

  /**
   * Runs {@code onStalled} if the owed heartbeat becomes overdue before the next tick. A check that
   * runs late shows that this node itself was held up, so the next tick repeats it.
   */
  public void scheduleStallCheck(Runnable onStalled) {
    long nowMs = context.getNowMs();
    long dueMs = Math.max(getStallDueMs(), nowMs + Tuning.POLL_INTERVAL_MS);
    if (dueMs < nowMs + Tuning.TICK_INTERVAL_MS) {
      context.runLater(
          dueMs - nowMs,
          () -> {
            if (context.getNowMs() - dueMs < Tuning.TICK_INTERVAL_MS / 2
                && context.getNowMs() >= getStallDueMs()) {
              stalledView = view;
              onStalled.run();
            }
          });
    }
  }

  /** A block that awaits notarization shows that the delay may not be the leader's. */
  private long getStallDueMs() {
    long heartbeatDueMs = getHeartbeatDueMs();
    return heartbeatDueMs == Long.MAX_VALUE
            || context.isLeader(Views.getWindow(view))
            || tree.hasBlockAt(view)
            || timeout.isClusterSlow()
        ? Long.MAX_VALUE
        : heartbeatDueMs + Math.max(timeout.getTimeoutMs() / 4, timeout.getRoundTripMs());
  }

  boolean isLeaderStalled() {
    return Views.getWindow(stalledView) == Views.getWindow(view);
  }

  void onTermStarted() {
    usualGapMs = Math.round(meanGapMs);
  }

  void followView() {
    long nowMs = context.getNowMs();
    long gapMs = Math.min(nowMs - viewStartMs, context.replica.config().viewTimeoutMs());
    meanGapMs += (gapMs - meanGapMs) / Tuning.AVERAGED_STEP_COUNT;
    view = certificates.getCurrentView();
    viewStartMs = nowMs;
  }
}
