package coop.cirrane.consensus.pacing;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.core.vote.Views;
import java.util.Arrays;

/**
 * Decides when this node gives up on a leader: one that is silent, or makes no progress on work.
 */
public final class Pacemaker {
  /**
   * The leaders of this many windows after the current one send heartbeats when it is about to end.
   */
  public static final int UPCOMING_WINDOW_COUNT = 2;

  public static final long HEARTBEAT_INTERVAL_MS = 200;

  private static final long MAX_TIMEOUT_MS = 5_000;
  private static final int TIMEOUT_DECAY_VIEW_COUNT = 64;
  private static final int MAX_SKIPPED_WINDOW_COUNT = 3;

  private final EpochContext context;
  private final CertificateStore certificates;
  private final long minTimeoutMs;
  private final long[] lastHeartbeatMs;

  private long timeoutMs;
  private long view = Views.BASE_VIEW;
  private long viewStartMs;

  /** Since when this node has been able to hear the current leader. */
  private long windowStartMs;

  private long waitStartMs;
  private long previousWaitMs;
  private boolean hasTimedOut;
  private boolean isRunning;

  /** Whether this node was listening just before the window began. */
  private boolean isSkippable;

  /** Whether the leader had time to send a heartbeat while the previous window was completed. */
  private boolean isAnnounced;

  private long handoffStartMs = Long.MAX_VALUE;
  private int failedWindowCount;
  private long lastFailedView = Views.BASE_VIEW;
  private long windowToEnd = -1;
  private long yieldedWindow = -1;

  public Pacemaker(EpochContext context, CertificateStore certificates, long initialTimeoutMs) {
    this.context = context;
    this.certificates = certificates;
    minTimeoutMs = context.replica.config().viewTimeoutMs();
    timeoutMs = initialTimeoutMs;
    lastHeartbeatMs = new long[context.getNodeCount()];
    Arrays.fill(lastHeartbeatMs, ReplicaContext.NEVER_MS);
  }

  public long getTimeoutMs() {
    return timeoutMs;
  }

  /** Returns how long this node has had work in the current view. */
  public long getWaitMs() {
    return context.getNowMs() - waitStartMs;
  }

  public boolean hasTimedOut() {
    return hasTimedOut;
  }

  /** Notes that the current leader has ended its window. */
  public void onLeaderYielded() {
    yieldedWindow = certificates.getCurrentWindow();
  }

  public void onHeartbeat(int nodeIndex) {
    lastHeartbeatMs[nodeIndex] = context.getNowMs();
  }

  /** Makes the end of {@code window} count as work. */
  public void requestWindowEnd(long window) {
    windowToEnd = Math.max(windowToEnd, window);
  }

  public boolean isWindowEndRequested() {
    return windowToEnd >= certificates.getCurrentWindow();
  }

  /** Follows the current view, and returns whether it entered a new window. */
  public boolean updateView() {
    long newView = certificates.getCurrentView();
    if (newView == view) {
      return false;
    }
    boolean isNewWindow = Views.getWindow(newView) != Views.getWindow(view);
    boolean isNotarized = newView == certificates.getNotarizedView() + 1;
    failedWindowCount = isNotarized ? 0 : failedWindowCount + 1;
    // The leader's timer starts first, so it usually ends a slow window before the others time out.
    boolean isAbandoned =
        !isNotarized
            && getLastHeartbeatMs() >= windowStartMs
            && Views.getWindow(lastFailedView) < Views.getWindow(view)
            && Math.max(getWaitMs(), previousWaitMs) >= timeoutMs / 3;
    previousWaitMs = isNewWindow ? 0 : getWaitMs();
    // Only a failure raises the timeout, so that a slow leader cannot stretch it.
    if (hasTimedOut || isAbandoned) {
      boolean isRepeated = certificates.getFinalizedView() < lastFailedView;
      lastFailedView = view;
      timeoutMs =
          Math.min(
              Math.max(MAX_TIMEOUT_MS, minTimeoutMs),
              isRepeated ? timeoutMs * 2 : timeoutMs * 3 / 2);
    } else if (isNotarized) {
      timeoutMs -=
          Math.ceilDiv(
              Math.max(0, timeoutMs - Math.max(minTimeoutMs, 3 * getWaitMs())),
              TIMEOUT_DECAY_VIEW_COUNT);
    }
    view = newView;
    hasTimedOut = false;
    waitStartMs = context.getNowMs();
    viewStartMs = waitStartMs;
    if (isNewWindow) {
      windowStartMs = waitStartMs;
      isSkippable = isRunning;
      isRunning = true;
      isAnnounced = isNotarized && handoffStartMs <= waitStartMs - timeoutMs / 2;
      handoffStartMs = Long.MAX_VALUE;
    } else if (view >= LeaderTargets.getHandoffView(Views.getWindow(view))) {
      handoffStartMs = Math.min(handoffStartMs, waitStartMs);
    }
    return isNewWindow;
  }

  /** Starts all timers again, after a time in which this node could not observe the others. */
  public void restartTimers() {
    waitStartMs = context.getNowMs();
    windowStartMs = waitStartMs;
    isSkippable = false;
  }

  /** Returns whether this node should nullify the current view. */
  public boolean checkTimeout(boolean hasWork) {
    if (!hasWork && !isWindowEndRequested()) {
      waitStartMs = context.getNowMs();
    }
    if (getWaitMs() >= timeoutMs || getLeaderSilenceMs() >= timeoutMs + HEARTBEAT_INTERVAL_MS) {
      hasTimedOut = true;
    }
    return hasTimedOut || yieldedWindow == Views.getWindow(view) || isLeaderAbsent();
  }

  /** Returns whether the window may be about to end by nullification. */
  public boolean isViewLate() {
    return context.getNowMs() - viewStartMs >= HEARTBEAT_INTERVAL_MS;
  }

  /**
   * Returns whether the leader was silent as its window approached, so that it is skipped early.
   */
  private boolean isLeaderAbsent() {
    return isSkippable
        && failedWindowCount <= MAX_SKIPPED_WINDOW_COUNT
        && getLastHeartbeatMs() < windowStartMs - timeoutMs - HEARTBEAT_INTERVAL_MS
        && context.getNowMs() - windowStartMs >= (isAnnounced ? 0 : timeoutMs / 4);
  }

  private long getLeaderSilenceMs() {
    return context.getNowMs() - Math.max(getLastHeartbeatMs(), windowStartMs);
  }

  private long getLastHeartbeatMs() {
    long window = Views.getWindow(view);
    return context.isLeader(window)
        ? context.getNowMs()
        : lastHeartbeatMs[context.schedule.getLeader(window)];
  }
}
