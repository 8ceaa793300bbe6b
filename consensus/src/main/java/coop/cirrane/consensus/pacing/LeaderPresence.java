package coop.cirrane.consensus.pacing;

import static java.util.Objects.requireNonNull;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.Tuning;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** What this node has heard from the leaders of the current and the upcoming windows. */
final class LeaderPresence {
  private final EpochContext context;

  /** By window, the later of its leader's last heartbeat and the time when one became due. */
  private final NavigableMap<Long, Long> heardMsByWindow = new TreeMap<>();

  private final NavigableSet<Long> declinedWindows = new TreeSet<>();

  LeaderPresence(EpochContext context) {
    this.context = context;
  }

  void onWindowStarted(long window) {
    heardMsByWindow.headMap(window).clear();
    declinedWindows.headSet(window).clear();
    for (int offset = 0; offset <= Tuning.UPCOMING_WINDOW_COUNT; offset++) {
      heardMsByWindow.putIfAbsent(window + offset, context.getNowMs());
    }
  }

  void onHeartbeat(int nodeIndex) {
    heardMsByWindow.replaceAll(
        (window, heardMs) ->
            context.schedule.getLeader(window) == nodeIndex ? context.getNowMs() : heardMs);
  }

  void onDecline(int nodeIndex, long window) {
    if (heardMsByWindow.containsKey(window) && context.schedule.getLeader(window) == nodeIndex) {
      declinedWindows.add(window);
    }
  }

  /** Forgets the silence and the refusal of the window's leader. */
  void reset(long window) {
    heardMsByWindow.put(window, context.getNowMs());
    declinedWindows.remove(window);
  }

  void restartTimers() {
    heardMsByWindow.replaceAll((_, _) -> context.getNowMs());
  }

  boolean isDeclined(long window) {
    return declinedWindows.contains(window);
  }

  /** Requires the current window. */
  long getSilenceMs(long window) {
    return context.isLeader(window)
        ? 0
        : context.getNowMs() - requireNonNull(heardMsByWindow.get(window));
  }
}
