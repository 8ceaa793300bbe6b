package coop.cirrane.consensus.pacing;

import static java.util.Objects.requireNonNull;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.Tuning;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;

/** What this node has heard from the leaders of the current and the upcoming windows. */
final class LeaderPresence {
  private final EpochContext context;

  /** By window, the later of its leader's last heartbeat and the time when one became due. */
  private final NavigableMap<Long, Long> heardMsByWindow = new TreeMap<>();

  /** By node, the last window that it has declined. It leads none up to that. */
  private final long[] lastDeclinedWindows;

  LeaderPresence(EpochContext context) {
    this.context = context;
    lastDeclinedWindows = new long[context.getNodeCount()];
    Arrays.fill(lastDeclinedWindows, -1);
  }

  void onWindowStarted(long window) {
    heardMsByWindow.headMap(window).clear();

    for (int offset = 0; offset <= Tuning.UPCOMING_WINDOW_COUNT; offset++) {
      heardMsByWindow.putIfAbsent(window + offset, context.getNowMs());
    }
  }

  void onHeartbeat(int nodeIndex) {
    heardMsByWindow.replaceAll(
        (window, heardMs) ->
            context.schedule.getLeader(window) == nodeIndex ? context.getNowMs() : heardMs);
  }

  void onDecline(int nodeIndex, long lastWindow) {
    lastDeclinedWindows[nodeIndex] = Math.max(lastDeclinedWindows[nodeIndex], lastWindow);
  }

  void restartTimers() {
    heardMsByWindow.replaceAll((_, _) -> context.getNowMs());
  }

  boolean isDeclined(long window) {
    return lastDeclinedWindows[context.schedule.getLeader(window)] >= window;
  }

  /** Requires the current window or an upcoming one. */
  long getSilenceMs(long window) {
    return context.isLeader(window)
        ? 0
        : context.getNowMs() - requireNonNull(heardMsByWindow.get(window));
  }
}
