package coop.cirrane.core.proposal;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * The versions of one key that are still to come into force, in the order of their times. The value
 * in force is the highest version whose time has come. Not thread-safe.
 *
 * @param <T> what identifies a version
 */
public final class ValueSchedule<T> {
  private final NavigableMap<Long, T> versionsByTimeMs = new TreeMap<>();

  /** Returns whether a version is never in force, because of a higher version's time. */
  public static boolean isCancelled(long timeMs, long higherTimeMs) {
    return higherTimeMs <= timeMs;
  }

  /**
   * Adds the highest version, and returns the scheduled ones that it cancels, earliest first.
   *
   * @param passedMs the time of its entry, which is at least that of the previous call
   */
  @CanIgnoreReturnValue
  public List<T> addVersion(T version, OptionalLong effectiveMs, long passedMs) {
    long timeMs = effectiveMs.orElse(passedMs);
    versionsByTimeMs.headMap(passedMs, true).clear();
    List<T> cancelled = new ArrayList<>();
    while (!isEmpty() && isCancelled(versionsByTimeMs.lastKey(), timeMs)) {
      cancelled.add(versionsByTimeMs.pollLastEntry().getValue());
    }
    if (timeMs > passedMs) {
      versionsByTimeMs.put(timeMs, version);
    }
    return cancelled.reversed();
  }

  /** Counts the versions that come into force after {@code nowMs} and before {@code timeMs}. */
  public int countVersionsBetween(long nowMs, long timeMs) {
    return timeMs <= nowMs ? 0 : versionsByTimeMs.subMap(nowMs, false, timeMs, false).size();
  }

  public boolean isEmpty() {
    return versionsByTimeMs.isEmpty();
  }
}
