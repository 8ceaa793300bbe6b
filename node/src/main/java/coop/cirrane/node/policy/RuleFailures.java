package coop.cirrane.node.policy;

import coop.cirrane.node.policy.rules.RuleSet;
import coop.cirrane.node.policy.rules.Verdict;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts the proposals on which a rule failed, as it does on a misspelled field. */
final class RuleFailures {
  private static final Logger LOG = LoggerFactory.getLogger(RuleFailures.class);

  private final AtomicLong count = new AtomicLong();
  private final AtomicLong lastFailureTimeMs = new AtomicLong();
  private long reloadTimeMs;
  private @Nullable String latest;

  /** {@code openedMs} is the time of the block that opened the proposal. */
  void recordVerdict(RuleSet rules, Verdict verdict, long openedMs) {
    if (verdict.isError() && rules.findLoadError().isEmpty()) {
      if (latest == null) {
        LOG.warn("A rule has failed and left a ballot to the operator; see cirrane ballots list");
      }
      latest = verdict.reason();
      count.incrementAndGet();
      long timeMs = Math.min(Math.max(openedMs, reloadTimeMs), System.currentTimeMillis());
      lastFailureTimeMs.accumulateAndGet(timeMs, Math::max);
    }
  }

  /** Forgets the failures of the previous policy. */
  void clearLatest() {
    latest = null;
    reloadTimeMs = System.currentTimeMillis();
  }

  Optional<String> findLatest() {
    return Optional.ofNullable(latest);
  }

  /**
   * Returns when the newest failing proposal opened, or the later reload that failed on it, so a
   * replay dates no failure anew. Thread-safe.
   */
  long getLastFailureTimeMs() {
    return lastFailureTimeMs.get();
  }

  /** Thread-safe. */
  long getCount() {
    return count.get();
  }
}
