package coop.cirrane.consensus.host;

import coop.cirrane.consensus.protocol.Schedule;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The leaders that should get this node's inputs: those of the windows from {@code currentWindow}
 * to {@code lastWindow}. Near the end of a window they include the next leader, so that a leader
 * change delays nothing.
 */
public record LeaderTargets(long currentWindow, long lastWindow) {
  /** Returns the leaders of the target windows after {@code sentWindow}. */
  public IntStream streamLeadersAfter(long sentWindow, Schedule schedule) {
    return LongStream.rangeClosed(Math.max(currentWindow, sentWindow + 1), lastWindow)
        .mapToInt(schedule::getLeader);
  }
}
