package coop.cirrane.consensus.pacing;

import coop.cirrane.consensus.host.EpochContext;

/**
 * The time for which the current term has had work. A leader ends its term by this clock, and the
 * other nodes end it for the leader a little later. It stops while the cluster is idle.
 */
final class TermClock {
  private final EpochContext context;
  private long workMs;

  /** The part of {@link #workMs} that commits have excused. */
  private long excusedMs;

  private boolean isContested;
  private long updatedMs;
  private boolean isRunning;

  TermClock(EpochContext context) {
    this.context = context;
  }

  /** Returns the work that counts toward the leader's limit. */
  long getWorkMs() {
    return getTermWorkMs() - excusedMs;
  }

  /** Excuses the work so far, unless a node has objected to the term. */
  void renew() {
    if (!isContested) {
      excusedMs = getTermWorkMs();
    }
  }

  /** Counts the whole term again, but leaves the leader time to end it at {@code limitMs}. */
  void contest(long limitMs) {
    isContested = true;
    excusedMs = Math.clamp(getTermWorkMs() - limitMs, 0, excusedMs);
  }

  boolean isContested() {
    return isContested;
  }

  long getTermWorkMs() {
    return workMs + (isRunning ? context.getNowMs() - updatedMs : 0);
  }

  boolean isRunning() {
    return isRunning;
  }

  void setRunning(boolean hasWork) {
    workMs = getTermWorkMs();
    updatedMs = context.getNowMs();
    isRunning = hasWork;
  }

  /** Leaves out the time since the last update, in which this node could not observe the leader. */
  void skipPause() {
    updatedMs = context.getNowMs();
  }

  void reset() {
    workMs = 0;
    excusedMs = 0;
    isContested = false;
    updatedMs = context.getNowMs();
  }
}
