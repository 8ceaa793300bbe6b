package coop.cirrane.node.api;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Compares the recent submissions of a member's connections. Thread-safe. */
final class SubmissionRates {
  private static final long HALF_LIFE_NS = 1_000_000_000L;

  private final Map<String, Multiset<Object>> countsByMember = new HashMap<>();
  private long decayTimeNs;

  SubmissionRates(long nowNs) {
    decayTimeNs = nowNs;
  }

  /**
   * Counts a submission, and returns whether its connection has under half of the member's mean
   * rate.
   */
  synchronized boolean recordSubmission(String memberId, Object connectionKey, long nowNs) {
    decayCounts(nowNs);
    Multiset<Object> counts = countsByMember.computeIfAbsent(memberId, _ -> HashMultiset.create());
    counts.add(connectionKey);
    return 2L * counts.count(connectionKey) * counts.elementSet().size() < counts.size();
  }

  private void decayCounts(long nowNs) {
    long halvingCount = (nowNs - decayTimeNs) / HALF_LIFE_NS;
    if (halvingCount > 0) {
      decayTimeNs = nowNs;
      for (Multiset<Object> counts : countsByMember.values()) {
        for (Object key : List.copyOf(counts.elementSet())) {
          counts.setCount(key, counts.count(key) >> Math.min(halvingCount, Integer.SIZE - 1));
        }
      }
      countsByMember.values().removeIf(Multiset::isEmpty);
    }
  }
}
