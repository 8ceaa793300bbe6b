package coop.cirrane.consensus.signing;

import static coop.cirrane.consensus.signing.SignerFixture.createDigest;
import static coop.cirrane.consensus.signing.SignerFixture.createEpochId;
import static coop.cirrane.consensus.signing.SignerFixture.createSheet;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.signing.JournalRecord.ClosedChoice;
import coop.cirrane.consensus.signing.JournalRecord.LateChoice;
import coop.cirrane.consensus.signing.JournalRecord.RetainedSheet;
import coop.cirrane.consensus.signing.SigningRequest.RaiseFloor;
import coop.cirrane.consensus.signing.SigningRequest.SignBallots;
import coop.cirrane.core.Limits;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.LateBallots;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.vote.EpochView;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The signer refuses a second choice on a proposal, in every form. */
class ClosedChoicesTest {
  private static final long DEADLINE_MS = 1_000;
  private static final SignBallots SHEET = createSheet(0, 1, "y--");
  private static final Digest OPENING_HASH = SHEET.batches().getFirst().opening().computeHash();

  private final SignerFixture fixture = new SignerFixture(JournalRecord.NEW_JOURNAL);

  private static DeferredChoice createChoice(int position, Choice choice) {
    return new DeferredChoice(createDigest(position), OPENING_HASH, position, DEADLINE_MS, choice);
  }

  private static RetainedSheet createRetainedSheet(
      Digest openingHash, String choices, long expiryMs) {
    ChoiceVector vector = createSheet(0, 1, choices).batches().getFirst().choices();
    return new RetainedSheet(new Sheet(openingHash, vector), expiryMs);
  }

  private static SigningRequest createLateRequest(int position, Choice choice) {
    return new SigningRequest.SignLateBallots(
        createEpochId(1), 0, List.of(createChoice(position, choice)));
  }

  private boolean signLateChoice(int position, Choice choice) {
    return fixture.isAccepted(createLateRequest(position, choice));
  }

  private void storeRecord(ClosedChoice record) {
    assertTrue(fixture.isAccepted(new SigningRequest.StoreChoices(List.of(record))));
  }

  private void raiseFloor(long blockTimeMs, Digest... releasedHashes) {
    fixture.process(new RaiseFloor(new EpochView(0, 64), List.of(releasedHashes), blockTimeMs));
    fixture.restart();
  }

  @Test
  void aLateChoiceMustMatchTheSheets() {
    fixture.process(SHEET);
    assertFalse(signLateChoice(0, Choice.NO));
    storeRecord(new LateChoice(createChoice(0, Choice.NO), false));
    assertFalse(new SigningHistory(fixture.records).containsLateChoice(createChoice(0, Choice.NO)));
    assertEquals(
        fixture.ed25519Key.sign(
            LateBallots.toSignedBytes(
                createEpochId(1), 0, List.of(new LateBallots.Item(createDigest(0), Choice.YES)))),
        fixture.process(createLateRequest(0, Choice.YES)).ed25519().orElseThrow());
  }

  @Test
  @Tag("known-issue")
  void knownIssueAFalseOpeningHashGetsASecondLateChoiceSigned() {
    assertTrue(signLateChoice(0, Choice.YES));
    assertFalse(signLateChoice(0, Choice.NO));
    var choice = new DeferredChoice(createDigest(0), Digest.ZERO, 0, DEADLINE_MS, Choice.NO);
    assertTrue(
        fixture.isAccepted(
            new SigningRequest.SignLateBallots(createEpochId(1), 1, List.of(choice))),
        "once this bug is fixed, expect a refusal");
  }

  @Test
  @Tag("known-issue")
  void knownIssueAnUnprovedReleaseGetsASecondChoiceSignedInTheNextEpoch() {
    var secondSheet =
        new SignBallots(
            createEpochId(1),
            List.of(
                new SigningRequest.BatchChoices(
                    SHEET.batches().getFirst().opening(),
                    createSheet(0, 1, "n--").batches().getFirst().choices())),
            false);
    assertTrue(fixture.isAccepted(SHEET));
    assertFalse(fixture.isAccepted(secondSheet));
    raiseFloor(0, OPENING_HASH);
    assertTrue(fixture.isAccepted(secondSheet), "once this bug is fixed, expect a refusal");
  }

  @Test
  void aLateChoiceBindsSheetsAndLateRecordsAfterARestart() {
    assertTrue(signLateChoice(0, Choice.NO));
    fixture.restart();
    assertFalse(signLateChoice(0, Choice.YES));
    assertFalse(fixture.isAccepted(SHEET));
    assertTrue(fixture.isAccepted(createSheet(0, 1, "ny-")));
    int syncCount = fixture.syncCount;
    assertTrue(signLateChoice(0, Choice.NO));
    assertEquals(syncCount, fixture.syncCount);
  }

  @Test
  void aLateChoiceStaysUntilItsReleaseOrDeadline() {
    storeRecord(new LateChoice(createChoice(0, Choice.NO), false));
    storeRecord(new LateChoice(createChoice(1, Choice.NO), false));
    storeRecord(new LateChoice(createChoice(1, Choice.NO), true));
    storeRecord(new LateChoice(createChoice(1, Choice.NO), false));
    raiseFloor(DEADLINE_MS, createDigest(0));
    assertEquals(
        List.of(new LateChoice(createChoice(1, Choice.NO), true)),
        fixture.records.subList(1, fixture.records.size()));
    raiseFloor(DEADLINE_MS + 1);
    assertEquals(1, fixture.records.size());
  }

  @Test
  void aRetainedSheetBindsUntilItExpires() {
    fixture.process(SHEET);
    storeRecord(createRetainedSheet(OPENING_HASH, "y--", DEADLINE_MS));
    storeRecord(createRetainedSheet(OPENING_HASH, "nn-", 0));
    raiseFloor(DEADLINE_MS, OPENING_HASH);
    assertFalse(signLateChoice(0, Choice.NO));
    assertFalse(signLateChoice(1, Choice.YES));
    assertTrue(signLateChoice(3, Choice.YES));
    raiseFloor(DEADLINE_MS + 1);
    assertEquals(1, fixture.records.size());
  }

  @Test
  void theChoicesOfAStaleJournalBindAfterTheRejoin() {
    fixture.process(SHEET);
    fixture.process(createSheet(0, 2, "---"));
    fixture.process(new SigningRequest.MarkStale());
    raiseFloor(0);
    assertEquals(2, fixture.records.size());
    raiseFloor(DEADLINE_MS);
    assertFalse(
        fixture.isAccepted(
            new SignBallots(createEpochId(1), createSheet(0, 1, "n--").batches(), false)));
    assertEquals(
        createRetainedSheet(OPENING_HASH, "y--", DEADLINE_MS + Limits.MAX_DEADLINE_INTERVAL_MS),
        fixture.records.getLast());
    assertTrue(fixture.isAccepted(new SignBallots(createEpochId(1), SHEET.batches(), false)));
  }

  @Test
  void aMissingJournalTakesNoLateChoice() {
    var wiped = new SignerFixture(List.of());
    wiped.process(
        new SigningRequest.StoreChoices(List.of(createRetainedSheet(OPENING_HASH, "y--", 1))));
    assertFalse(wiped.isAccepted(createLateRequest(0, Choice.NO)));
    assertEquals(List.of(), wiped.records);
  }

  @Test
  void theOldestRetainedSheetIsEvictedAtTheLimit() {
    var history = new SigningHistory(JournalRecord.NEW_JOURNAL);
    for (int index = 0; index <= ClosedChoices.MAX_RETAINED_SHEET_COUNT; index++) {
      history.add(createRetainedSheet(createDigest(index), "y--", DEADLINE_MS));
    }
    history.add(new LateChoice(createChoice(0, Choice.NO), false));
    assertEquals(ClosedChoices.MAX_RETAINED_SHEET_COUNT + 1, history.countClosedChoices());
    assertTrue(history.mayHaveEvictedChoice(DEADLINE_MS));
    assertFalse(history.mayHaveEvictedChoice(DEADLINE_MS + 1));
    assertEquals(Choice.BLANK, history.getBindingChoice(createDigest(0), 0));
    assertEquals(Choice.YES, history.getBindingChoice(createDigest(1), 0));
    assertTrue(history.containsLateChoice(createChoice(0, Choice.NO)));
  }

  @Test
  void theBindingChoicesMergeAllForms() {
    fixture.process(SHEET);
    storeRecord(createRetainedSheet(OPENING_HASH, "na-", DEADLINE_MS));
    storeRecord(new LateChoice(createChoice(2, Choice.NO), false));
    var history = new SigningHistory(fixture.records);
    assertEquals("yan", history.getBindingChoices(OPENING_HASH, 3).toString());
    assertEquals("---", history.getBindingChoices(createDigest(9), 3).toString());
    assertEquals(Choice.BLANK, history.getBindingChoice(OPENING_HASH, 3));
    assertEquals(Choice.ABSTAIN, history.getBindingChoice(OPENING_HASH, 1));
    history.add(new LateChoice(createChoice(2, Choice.YES), true));
    assertEquals(Choice.NO, history.getBindingChoice(OPENING_HASH, 2));
    assertFalse(history.containsLateChoice(createChoice(1, Choice.NO)));
  }

  @Test
  void aRetainedSheetAloneBindsASheet() {
    storeRecord(createRetainedSheet(OPENING_HASH, "n--", DEADLINE_MS));
    assertFalse(fixture.isAccepted(SHEET));
  }

  @Test
  void aDeferredChoiceNeedsAPositionAndABallot() {
    assertThrows(IllegalArgumentException.class, () -> createChoice(-1, Choice.NO));
    assertThrows(IllegalArgumentException.class, () -> createChoice(0, Choice.BLANK));
  }
}
