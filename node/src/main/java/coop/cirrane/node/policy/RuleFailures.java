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
  private @Nullable String latest;

  void recordVerdict(RuleSet rules, Verdict verdict) {
    if (verdict.isError() && rules.findLoadError().isEmpty()) {
      if (latest == null) {
        LOG.warn("A rule has failed and left a ballot to the operator; see cirrane ballots list");
      }
      latest = verdict.reason();
      count.incrementAndGet();
    }
  }

  /** Forgets the failures of the previous policy. */
  void clearLatest() {
    latest = null;
  }

  Optional<String> findLatest() {
    return Optional.ofNullable(latest);
  }

  /** Thread-safe. */
  long getCount() {
    return count.get();
  }
}
