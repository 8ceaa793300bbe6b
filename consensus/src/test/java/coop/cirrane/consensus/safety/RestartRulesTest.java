package coop.cirrane.consensus.safety;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.safety.RestartRules.Answers;
import coop.cirrane.consensus.safety.RestartRules.Quorum;
import coop.cirrane.core.vote.EpochView;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RestartRulesTest {
  private static final Quorum QUORUM = new Quorum(100, 67);

  @ParameterizedTest(name = "rejoinView={0}")
  @CsvSource({"0, 1, 32", "30, 31, 32", "31, 32, 32", "32, 33, 64"})
  void aRejoinedNodeVotesFromTheNextWindow(long rejoinView, long floorView, long firstView) {
    EpochView rejoin = new EpochView(3, rejoinView);
    assertEquals(new EpochView(3, floorView), RestartRules.computeRejoinFloor(rejoin));
    assertEquals(new EpochView(3, firstView), RestartRules.computeFirstViewAfterRejoin(rejoin));
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "a quorum has answered and the timeout has passed, 67, 0, 0, true, true",
    "one unit less than a quorum has answered, 66, 0, 66, true, false",
    "all report ready and the timeout has passed, 100, 91, 9, true, true",
    "all have answered and a quorum is recovering, 100, 33, 67, false, true",
    "one unit less than a quorum is recovering, 100, 34, 66, false, false",
    "a faulty third reports recovery, 100, 58, 42, false, false",
    "one unit has not answered, 99, 0, 99, false, false",
    "a quorum has become ready since, 100, 67, 100, false, false",
    "one unit less than a quorum has become ready since, 100, 66, 100, false, true"
  })
  void resumesOnlyAfterTheTimeoutOrAProvedStall(
      String description,
      long answeredWeight,
      long readyWeight,
      long recoveringWeight,
      boolean hasTimeoutPassed,
      boolean expected) {
    Answers answers = new Answers(answeredWeight, readyWeight, recoveringWeight);
    assertEquals(
        expected,
        RestartRules.mayResume(QUORUM, answers, true, true, hasTimeoutPassed),
        description);
  }

  @Test
  void neverResumesWithoutAUsableJournalOrBeforeCatchingUp() {
    Answers answers = new Answers(100, 0, 100);
    assertFalse(RestartRules.mayResume(QUORUM, answers, false, true, true));
    assertFalse(RestartRules.mayResume(QUORUM, answers, true, false, true));
  }

  @ParameterizedTest(name = "witnessWeight={0}")
  @CsvSource({"100, 66", "64, 30", "34, 0", "33, -1"})
  void witnessesShareMoreThanTheToleratedWeightWithEveryQuorum(long witnessWeight, long expected) {
    assertEquals(expected, RestartRules.computeToleratedWeight(QUORUM, witnessWeight));
    assertTrue(RestartRules.isWitnessSet(QUORUM, witnessWeight, expected));
    assertFalse(RestartRules.isWitnessSet(QUORUM, witnessWeight, expected + 1));
  }

  @Test
  void aForcedNodeVotesTwoWindowsAfterTheHighestReportedOne() {
    assertEquals(64, RestartRules.computeFirstForcedView(0));
    assertEquals(224, RestartRules.computeFirstForcedView(5));
  }

  @ParameterizedTest(name = "basis={0} isJournalUsable={1} journalEpoch={2}")
  @CsvSource({
    "NONE, true, 3, NONE",
    "FORCED, false, 3, ORDER",
    "FORCED, false, 4, NONE",
    "REJOINED, true, 3, SIGN_AND_ANSWER",
    "REJOINED, false, 3, NONE",
    "REJOINED, true, 4, NONE",
    "RESUMED, true, 2, SIGN_AND_ANSWER",
    "RESUMED, true, 3, SIGN_AND_ANSWER",
    "RESUMED, false, 3, NONE",
    "RESUMED, true, 4, NONE"
  })
  void permitsSigningOnlyFromAUsableJournalThatTheLedgerHasReached(
      RestartRules.Basis basis,
      boolean isJournalUsable,
      long journalEpoch,
      RestartRules.Permission expected) {
    assertEquals(expected, RestartRules.decidePermission(basis, isJournalUsable, journalEpoch, 3));
  }

  @Test
  void aLedgerIsNewUntilItsFirstNotarization() {
    assertTrue(RestartRules.isLedgerNew(0, false));
    assertFalse(RestartRules.isLedgerNew(0, true));
    assertFalse(RestartRules.isLedgerNew(1, false));
  }
}
