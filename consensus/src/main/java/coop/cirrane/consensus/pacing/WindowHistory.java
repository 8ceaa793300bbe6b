package coop.cirrane.consensus.pacing;

import com.google.common.collect.EvictingQueue;
import java.util.Queue;

/** When the latest windows began at this node. It outlives epochs. */
public final class WindowHistory {
  /** Covers the longest round trip under which commits are certain, at 32 blocks per 0.8 s. */
  private static final int MAX_WINDOW_COUNT = 16;

  private final Queue<Long> startTimesMs = EvictingQueue.create(MAX_WINDOW_COUNT);

  /** {@code windowCount} includes the windows that the node has skipped. */
  void addWindows(long windowCount, long startMs) {
    for (int count = 0; count < Math.min(windowCount, MAX_WINDOW_COUNT); count++) {
      startTimesMs.add(startMs);
    }
  }

  /** Counts the windows before the current one that began at or after {@code timeMs}. */
  int countEndedWindows(long timeMs) {
    return (int) startTimesMs.stream().filter(startMs -> startMs >= timeMs).skip(1).count();
  }
}
