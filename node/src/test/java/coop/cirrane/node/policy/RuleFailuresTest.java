package coop.cirrane.node.policy;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.node.policy.rules.Action;
import coop.cirrane.node.policy.rules.RuleSet;
import coop.cirrane.node.policy.rules.Verdict;
import org.junit.jupiter.api.Test;

class RuleFailuresTest {
  @Test
  void aReplayedFailureHasTheTimeOfItsOpeningUntilAReload() {
    RuleFailures failures = new RuleFailures();
    RuleSet rules = RuleSet.createManual("no policy", false);
    Verdict failure = new Verdict(Action.MANUAL, "rule 1 failed", true);
    failures.recordVerdict(rules, failure, 5_000);
    assertEquals(5_000, failures.getLastFailureTimeMs());

    long reloadTimeMs = System.currentTimeMillis();
    failures.clearLatest();
    failures.recordVerdict(rules, failure, 5_000);
    assertTrue(failures.getLastFailureTimeMs() >= reloadTimeMs);
  }
}
