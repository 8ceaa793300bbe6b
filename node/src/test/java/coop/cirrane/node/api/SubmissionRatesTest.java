package coop.cirrane.node.api;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class SubmissionRatesTest {
  private final SubmissionRates rates = new SubmissionRates(0);

  @Test
  void aRateIsLowOnlyBesideARecentBacklogOfTheSameMember() {
    for (int count = 0; count < 1_000; count++) {
      assertFalse(rates.recordSubmission("member", "backlog" + count % 8, 0));
    }
    assertTrue(rates.recordSubmission("member", "steady", 2_000_000_000L));
    assertFalse(rates.recordSubmission("other", "steady", 2_000_000_000L));
    assertFalse(rates.recordSubmission("member", "steady", 34_000_000_000L));
  }
}
