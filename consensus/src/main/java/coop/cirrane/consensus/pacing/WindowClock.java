package coop.cirrane.consensus.pacing;

import coop.cirrane.consensus.host.EpochContext;

/**
 * The time for which the current window has had work. A leader ends its window by this clock, and
 * the other nodes end it for the leader a little later. It stops while the cluster is idle.
 */
final class WindowClock {
  private final EpochContext context;
  private long workMs;
  private long updatedMs;
  private boolean isRunning;

  WindowClock(EpochContext context) {
    this.context = context;
  }

  long getWorkMs() {
    return workMs + (isRunning ? context.getNowMs() - updatedMs : 0);
  }

  boolean isRunning() {
    return isRunning;
  }

  void setRunning(boolean hasWork) {
    workMs = getWorkMs();
    updatedMs = context.getNowMs();
    isRunning = hasWork;
  }

  /** Leaves out the time since the last update, in which this node could not observe the leader. */
  void skipPause() {
    updatedMs = context.getNowMs();
  }

  void reset() {
    workMs = 0;
    updatedMs = context.getNowMs();
  }
}
