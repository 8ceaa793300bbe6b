package coop.cirrane.consensus.pacing;

import static java.util.Objects.requireNonNull;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;

/** What this node has heard from the leaders of the current and the upcoming windows. */
final class LeaderPresence {
  private final EpochContext context;
  private final ViewTimeout timeout;

  /** By window, when it became an upcoming one. */
  private final NavigableMap<Long, Long> upcomingMsByWindow = new TreeMap<>();

  private final long[] heardMsByNode;

  /** The start of the current window, or the earlier time at which a heartbeat became overdue. */
  private long silenceStartMs;

  /** By node, the last window that it has declined. It leads none up to that. */
  private final long[] lastDeclinedWindows;

  LeaderPresence(EpochContext context, ViewTimeout timeout) {
    this.context = context;
    this.timeout = timeout;
    heardMsByNode = new long[context.getNodeCount()];
    Arrays.fill(heardMsByNode, ReplicaContext.NEVER_MS);
    lastDeclinedWindows = new long[context.getNodeCount()];
    Arrays.fill(lastDeclinedWindows, -1);
  }

  void onWindowStarted(long window) {
    upcomingMsByWindow.headMap(window).clear();
    for (int offset = 0; offset <= Tuning.HEARTBEAT_WINDOW_COUNT; offset++) {
      upcomingMsByWindow.putIfAbsent(window + offset, context.getNowMs());
    }
    silenceStartMs = Math.min(context.getNowMs(), getHeartbeatDueMs(window));
  }

  void onHeartbeat(int nodeIndex) {
    heardMsByNode[nodeIndex] = context.getNowMs();
  }

  void onDecline(int nodeIndex, long lastWindow) {
    lastDeclinedWindows[nodeIndex] = Math.max(lastDeclinedWindows[nodeIndex], lastWindow);
  }

  void restartTimers() {
    upcomingMsByWindow.replaceAll((_, _) -> context.getNowMs());
    silenceStartMs = context.getNowMs();
  }

  /**
   * A closed connection counts as a decline, which lasts until the node connects again. A node that
   * has not connected yet keeps its timeout.
   */
  boolean isDeclined(long window) {
    int leaderIndex = context.schedule.getLeader(window);
    return lastDeclinedWindows[leaderIndex] >= (context.isConnected(leaderIndex) ? window : 0);
  }

  /** Returns whether the leader of an upcoming window has missed a heartbeat by a timeout. */
  boolean isAbsent(long window) {
    return !context.isLeader(window)
        && context.getNowMs() - getHeartbeatDueMs(window) >= timeout.getTimeoutMs();
  }

  private long getHeartbeatDueMs(long window) {
    return Math.max(
        heardMsByNode[context.schedule.getLeader(window)] + Tuning.UPCOMING_HEARTBEAT_INTERVAL_MS,
        requireNonNull(upcomingMsByWindow.get(window)) + Tuning.HEARTBEAT_INTERVAL_MS);
  }

  /** Requires the current window. */
  long getSilenceMs(long window) {
    return context.isLeader(window)
        ? 0
        : context.getNowMs()
            - Math.max(silenceStartMs, heardMsByNode[context.schedule.getLeader(window)]);
  }
}
