package coop.cirrane.consensus.host;

import coop.cirrane.consensus.protocol.Schedule;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The leaders that should get this node's inputs: those of the windows from {@code currentWindow}
 * to {@code lastWindow}. Near the end of a term they include the next leader, so that a leader
 * change delays nothing.
 *
 * @param lastTermWindow the first window of the term that holds {@code lastWindow}
 * @param lagWindowCount the whole windows that fit in this node's round trip. If positive, an input
 *     arrives that many windows later, or up to two more, so those leaders get it too
 */
public record LeaderTargets(
    long currentWindow, long lastWindow, long lastTermWindow, int lagWindowCount) {
  /** Returns whether {@link #streamLeadersAfter} has a leader. */
  public boolean hasLeaderAfter(long sentWindow) {
    return lastTermWindow > sentWindow;
  }

  /**
   * Returns the leaders that lack an input which was sent with a last window of {@code sentWindow}.
   */
  public IntStream streamLeadersAfter(long sentWindow, Schedule schedule) {
    return LongStream.rangeClosed(Math.max(currentWindow, sentWindow + 1), lastWindow)
        .filter(window -> schedule.getTerms().getTermWindow(window) > sentWindow)
        .flatMap(
            window ->
                LongStream.concat(
                    LongStream.of(window),
                    LongStream.rangeClosed(window + lagWindowCount, getArrivalWindow(window))))
        .mapToInt(schedule::getLeader);
  }

  /** Returns the highest window whose leader gets an input for {@code window}. */
  public long getArrivalWindow(long window) {
    return hasLag() ? window + lagWindowCount + Tuning.UPCOMING_WINDOW_COUNT : window;
  }

  public boolean hasLag() {
    return lagWindowCount > 0;
  }

  public LeaderTargets withLastWindow(long window) {
    return new LeaderTargets(currentWindow, window, lastTermWindow, lagWindowCount);
  }
}
