package coop.cirrane.consensus.signing;

import static coop.cirrane.consensus.signing.SignerFixture.createDigest;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.ledger.TestNetwork;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SigningHistoryTest {
  private static final Digest BATCH = createDigest(1);
  private static final EpochView OPENING = new EpochView(1, 0);

  private final SigningHistory history = new SigningHistory(JournalRecord.NEW_JOURNAL);

  @ParameterizedTest(name = "{0}: {1}")
  @CsvSource({"yn-, true", "y--, true", "y, true", "yy-, false", "yny, false", "yn--, false"})
  void containsASheetOnlyIfItHoldsEachOfItsBallots(String choices, boolean expected) {
    history.add(createSignedSheet(OPENING, "yn-"));

    assertEquals(expected, history.contains(1, createSignedSheet(OPENING, choices).sheet()));
  }

  @Test
  void keepsTheChoicesOfAllEpochsOfABatch() {
    assertEquals(Optional.empty(), history.findAllChoices(BATCH));
    history.add(createSignedSheet(OPENING, "y--"));
    history.add(createSignedSheet(new EpochView(2, 0), "-n-"));

    assertEquals(Optional.of(TestNetwork.parseChoices("yn-")), history.findAllChoices(BATCH));
  }

  @Test
  void aMissingOrStaleJournalIsUnusableAndCoversNoKnownBatch() {
    history.add(createSignedSheet(OPENING, "y--"));
    assertTrue(history.isUsable());
    assertTrue(history.covers(OPENING, BATCH));

    history.add(new JournalRecord.Stale());

    assertFalse(history.isUsable());
    assertFalse(history.covers(OPENING, BATCH));
    assertFalse(new SigningHistory(List.of()).isUsable());
  }

  @Test
  void aMissingJournalHasNoRecordsAndNoUncoveredView() {
    SigningHistory missing = new SigningHistory(List.of());

    assertEquals(List.of(), missing.toRecords());
    assertEquals(OptionalLong.empty(), missing.findLastUncoveredView(0));
  }

  @Test
  void raisingTheFloorDropsTheVotesBelowIt() {
    JournalRecord.SignedVote kept = createNullifyVote(32);
    history.add(createNullifyVote(31));
    history.add(kept);

    history.raiseFloor(new SigningRequest.RaiseFloor(new EpochView(0, 32), List.of()));

    assertEquals(List.of(kept), history.getVotes(0));
  }

  @Test
  void aRefusalNamesTheConflict() {
    history.add(createSignedSheet(OPENING, "y--"));
    history.add(createNotarizeVote(1));

    assertTrue(
        history.check(createSignedSheet(OPENING, "n--")).orElseThrow().contains(BATCH.toString()));
    assertTrue(
        history.check(createNotarizeVote(2)).orElseThrow().contains(createDigest(1).toString()));
  }

  private static JournalRecord.SignedSheet createSignedSheet(EpochView opening, String choices) {
    return new JournalRecord.SignedSheet(
        opening, new Sheet(BATCH, TestNetwork.parseChoices(choices)));
  }

  private static JournalRecord.SignedVote createNullifyVote(long view) {
    return new JournalRecord.SignedVote(0, Statement.createNullify(view), Optional.empty());
  }

  private static JournalRecord.SignedVote createNotarizeVote(long blockNumber) {
    return new JournalRecord.SignedVote(
        0, new Statement(VoteKind.NOTARIZE, 5, createDigest(blockNumber)), Optional.empty());
  }
}
