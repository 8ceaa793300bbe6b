package coop.cirrane.consensus.recovery;

import static coop.cirrane.consensus.recovery.RecoveryFixture.ALL_NODES;
import static coop.cirrane.consensus.recovery.RecoveryFixture.SMALL_QUORUM;
import static coop.cirrane.consensus.recovery.RecoveryFixture.STALL_ROUND_COUNT;
import static coop.cirrane.consensus.recovery.RecoveryFixture.createSheetRecord;
import static coop.cirrane.consensus.signing.JournalRecord.NEW_JOURNAL;
import static coop.cirrane.ledger.TestNetwork.parseChoices;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.ledger.Batch;
import coop.cirrane.ledger.ExecutedBlock;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Signatures of this node that its journal lacks, before and after a resume. */
class JournalAuditTest {
  private static final Statement NULLIFY = Statement.createNullify(0);
  private static final long CLOCK_LAG_MS = 3_600_000;

  private final RecoveryFixture node = new RecoveryFixture();

  private void assertStale(boolean expected) {
    assertEquals(expected, !node.recovery.getHistory().isUsable());
    assertEquals(expected, !node.loadHistory().isUsable());
    assertEquals(expected, node.events.stream().anyMatch(event -> event.contains("is stale")));
  }

  private void start(boolean resumes, JournalRecord... records) {
    if (resumes) {
      node.resume(records);
    } else {
      node.start(Stream.concat(NEW_JOURNAL.stream(), Stream.of(records)).toList()).runRounds(1);
    }
  }

  private void checkCertificate(long view) {
    node.recovery.checkCertificate(
        node.createCertificate(Statement.createNullify(view), ALL_NODES));
  }

  @ParameterizedTest(name = "resumes={0} source={1}")
  @CsvSource({
    "false, claim",
    "true, claim",
    "false, reply",
    "true, reply",
    "false, certificate",
    "true, certificate",
    "false, block",
    "true, block"
  })
  void aLostVoteStopsTheNodeUntilItRejoins(boolean resumes, String source) {
    start(resumes);
    node.runRounds(resumes ? 100 : 0);
    List<RecoveryFixture.Submitted> earlierRecords = List.copyOf(node.submissions);
    switch (source) {
      case "claim" -> assertTrue(node.expose(4, node.signVote(NULLIFY, 0)));
      case "reply" ->
          node.expose(4, List.of(node.createCertificate(NULLIFY, ALL_NODES)), List.of(), List.of());
      case "certificate" -> checkCertificate(0);
      default -> node.commitBlock(node.buildBlock(0, _ -> {}), true);
    }
    assertStale(true);
    assertEquals(resumes ? 1 : 0, node.disableCount);
    node.firstViews.clear();
    earlierRecords.forEach(
        earlier -> node.commitBlock(builder -> builder.addRejoin(earlier.rejoin())));
    node.nullifyWindow();
    node.stall(ALL_NODES);
    assertFalse(node.recovery.isComplete());

    node.commitLastRejoin();
    node.nullifyWindow();
    assertEquals(List.of(64L), node.firstViews);
  }

  @Test
  void votesOfTheJournalOfThisProcessAndOfOtherNodesAreNoLoss() {
    start(true, new JournalRecord.SignedVote(0, NULLIFY, Optional.empty()));
    node.signStatement(Statement.createNullify(32));
    checkCertificate(0);
    checkCertificate(32);
    Certificate ofOthers = node.createCertificate(Statement.createNullify(33), 1, 2, 3, 4, 5);
    node.recovery.checkCertificate(ofOthers);
    Batch batch = node.openBatch();
    assertTrue(
        node.expose(
            4,
            List.of(ofOthers),
            List.of(SignedClaim.OfLeaf.fromSet(node.signSet(0, batch, "y-"), 0)),
            List.of(node.signSet(1, batch, "y-"))));
    assertStale(false);
  }

  @Test
  void aVoteOfThisProcessDoesNotAccountForAnotherOneInItsView() {
    start(true);
    node.signStatement(new Statement(VoteKind.NOTARIZE, 0, new Digest(1, 2, 3, 4)));
    checkCertificate(0);
    assertStale(true);
  }

  @Test
  void signaturesBelowTheFloorAreNoLoss() {
    Batch batch = node.storeBatch();
    node.chain.recordSets(node.signSet(0, batch, "y-"));
    node.start(List.of(new JournalRecord.Floor(new EpochView(0, 32))));
    checkCertificate(31);
    assertStale(false);
  }

  @Test
  void aForgedVoteIsCheckedOnlyIfTheJournalLacksIt() {
    start(false, new JournalRecord.SignedVote(0, NULLIFY, Optional.empty()));
    Attestation forged = node.signVote(Statement.createNullify(64), 0).attestation();
    assertTrue(node.expose(4, new SignedClaim.OfVote(NULLIFY, forged)));
    assertFalse(node.expose(4, new SignedClaim.OfVote(Statement.createNullify(32), forged)));
    assertTrue(node.context.isIgnored(4));
    assertStale(false);
  }

  @Test
  void aNodeAnswersOnceAfterAResume() {
    start(true);
    assertFalse(node.answer(1, true, 0));
    assertTrue(node.answer(4, true, 0));
  }

  @Test
  void comparesTheStoredCertificatesAtTheStart() {
    node.start(NEW_JOURNAL).startEpoch(node.createCertificate(NULLIFY, ALL_NODES));
    assertStale(true);
  }

  @ParameterizedTest(name = "journalChoices={0}")
  @CsvSource({"y-, false", "yn, false", "-n, true"})
  void comparesTheStoredBallotsAtTheStart(String journalChoices, boolean expected) {
    Batch batch = node.storeBatch();
    node.storeBatch();
    node.chain.recordSets(node.signSet(0, batch, "y-"));
    start(false, createSheetRecord(batch, journalChoices));
    assertStale(expected);
  }

  @ParameterizedTest(name = "ownChoices={0} signedChoices={1} isRecorded={2}")
  @CsvSource({
    "--, y-, true, false", "-n, yn, true, false", "-n, -n, false, false", "--, yn, true, true",
    "--, -n, false, true", "-y, -n, true, true", "-y, -n, false, true", "-n, y-, false, false"
  })
  void aBallotThatNeitherTheJournalNorThisProcessHoldsStopsTheNode(
      String ownChoices, String signedChoices, boolean isRecorded, boolean expected) {
    Batch batch = node.storeBatch();
    start(true, createSheetRecord(batch, "y-"));
    node.signBallots(batch, ownChoices);
    BallotSet set = node.signSet(0, batch, signedChoices);
    if (isRecorded) {
      node.commitBlock(builder -> assertTrue(builder.addBallotSet(set)));
    } else {
      node.expose(4, set);
    }
    assertStale(expected);
  }

  @Test
  void exposedBallotsBindTheNodeAndPreventAResume() {
    start(false);
    ExecutedBlock opening = node.buildBlock(1, node.createOpening());
    Batch batch = opening.openedBatch().orElseThrow();
    node.expose(4, node.signSet(0, batch, "y-"));
    node.expose(5, node.signSet(0, batch, "-n"));
    assertEquals(parseChoices("yn"), node.recovery.getSignedChoices(batch));
    assertStale(false);

    node.answer(ALL_NODES);
    node.commitBlock(opening, true);
    node.runRounds(STALL_ROUND_COUNT);
    assertStale(true);
  }

  @Test
  void aForgedSetBindsNothing() {
    Batch batch = node.storeBatch();
    start(false);
    BallotSet set = node.signSet(0, batch, "y-");
    node.expose(4, new BallotSet(0, set.leaves(), node.signSet(1, batch, "y-").signature()));
    assertEquals(parseChoices("--"), node.recovery.getSignedChoices(batch));
  }

  @Test
  void aForgedSetEndsTheChecksOfItsReply() {
    Batch batch = node.storeBatch();
    start(false);
    BallotSet later = node.signSet(0, batch, "-n");
    node.expose(
        4,
        node.signSet(0, batch, "y-"),
        new BallotSet(0, later.leaves(), node.signSet(1, batch, "-n").signature()),
        later);
    assertEquals(parseChoices("y-"), node.recovery.getSignedChoices(batch));
  }

  @Test
  void keepsALimitedNumberOfExposedSheets() {
    ExposedSheets sheets = new ExposedSheets();
    for (int index = 0; index < 40_000; index++) {
      sheets.add(new Sheet(new Digest(index, 0, 0, 0), parseChoices("y")));
    }
    assertEquals(32_768, sheets.getChoicesByBatch().size());
  }

  @Test
  void makesNoNewChoiceOnAnEarlierBatchWhileAnAnswerIsOutstanding() {
    Batch chosen = node.storeBatch();
    Batch earlier = node.storeBatch();
    start(true, createSheetRecord(chosen, "yn"));
    node.commitLastRejoin();
    Batch later = node.openBatch();
    assertFalse(node.recovery.isAwaitingSheets(chosen));
    assertFalse(node.recovery.isAwaitingSheets(later));
    node.runRounds(Tuning.RECOVERY_DISCOVERY_ROUND_COUNT - STALL_ROUND_COUNT);
    assertTrue(node.recovery.isAwaitingSheets(earlier));
    node.runRounds(1);
    assertFalse(node.recovery.isAwaitingSheets(earlier));
  }

  @Test
  void awaitsTheSheetsOnABatchOfAnEarlierEpochUntilAllHaveAnswered() {
    node.start(NEW_JOURNAL).nullifyWindow();
    Batch batch = node.openBatch();
    node.closeEpoch();
    node.stall(SMALL_QUORUM);
    node.commitLastRejoin();
    assertTrue(node.recovery.isAwaitingSheets(batch));
    IntStream.of(4, 5, 6).forEach(index -> node.answer(index, true, 0));
    assertFalse(node.recovery.isAwaitingSheets(batch));
  }

  @ParameterizedTest(name = "resumes={0}")
  @ValueSource(booleans = {false, true})
  void aBlockTimeAfterTheStartTimeDoesNotEndTheAudit(boolean resumes) {
    start(resumes);
    node.advanceTime(CLOCK_LAG_MS);
    node.commitBlock(_ -> {});
    checkCertificate(640);
    assertStale(true);
  }

  @ParameterizedTest(name = "resumes={0} hasHead={1} view={2}")
  @CsvSource({
    "false, true, 63, true",
    "false, true, 64, false",
    "false, false, 64, true",
    "true, true, 63, true",
    "true, true, 64, false"
  })
  void theAuditEndsOneWindowAfterABlockThatNoEarlierProcessHasSeen(
      boolean resumes, boolean hasHead, long view, boolean expected) {
    start(resumes);
    node.answer(SMALL_QUORUM);
    node.runRounds(1);
    node.commitBlock(
        node.buildBlock(1, builder -> builder.addRejoin(node.submissions.getLast().rejoin())),
        hasHead);
    assertEquals(resumes, node.recovery.isComplete());
    node.nullifyWindow();
    node.commitBlock(node.buildBlock(1, _ -> {}), hasHead);
    checkCertificate(view);
    assertStale(expected);
  }

  @ParameterizedTest(name = "extraViewCount={0} view={1}")
  @CsvSource({"0, 31, true", "1, 31, false", "1, 32, false", "1, 33, true", "1, 64, false"})
  void theAuditDropsItsOldestViewAtTheLimit(int extraViewCount, long view, boolean expected) {
    start(true);
    for (long window = 1; window <= 4_096 + extraViewCount; window++) {
      node.signStatement(Statement.createNullify(32 * window));
    }
    checkCertificate(view);
    assertStale(expected);
  }

  @Test
  void ballotsOnLaterBatchesAreNotAudited() {
    start(true);
    node.commitLastRejoin();
    node.nullifyWindow();
    node.nullifyWindow();
    Batch batch = node.openBatch();
    node.signBallots(batch, "y-");
    BallotSet set = node.signSet(0, batch, "y-");
    node.expose(4, set);
    node.commitBlock(builder -> assertTrue(builder.addBallotSet(set)));
    assertStale(false);
  }

  @ParameterizedTest(name = "isBoundaryLate={0}")
  @ValueSource(booleans = {false, true})
  void theAuditContinuesInAnEpochThatAnEarlierProcessMayHaveEntered(boolean isBoundaryLate) {
    node.start(NEW_JOURNAL).runRounds(1);
    IntStream.of(ALL_NODES).forEach(index -> node.answer(index, false, 0));
    node.tick();
    assertTrue(node.recovery.isComplete());
    node.advanceTime(isBoundaryLate ? CLOCK_LAG_MS : 0);
    node.closeEpoch();
    checkCertificate(0);
    assertStale(true);
  }

  @Test
  void anEpochAfterTheCommittedRejoinIsNotAudited() {
    start(true);
    node.commitLastRejoin();
    node.closeEpoch();
    node.closeEpoch();
    checkCertificate(0);
    assertStale(false);
  }

  private void resumeWithAllNodes() {
    node.start(NEW_JOURNAL);
    answerAsRecovering();
    assertTrue(node.recovery.isComplete());
  }

  private void answerAsRecovering() {
    node.runRounds(1);
    IntStream.of(ALL_NODES).forEach(index -> node.answer(index, false, 0));
    node.tick();
  }

  @ParameterizedTest(name = "closesEpoch={0}")
  @ValueSource(booleans = {false, true})
  void aResumedNodeMakesNoNewChoiceOnAnEarlierBatchBeforeItsRejoin(boolean closesEpoch) {
    Batch batch = node.storeBatch();
    resumeWithAllNodes();
    if (closesEpoch) {
      node.closeEpoch();
      answerAsRecovering();
    }
    assertFalse(node.recovery.isAwaitingSheets(node.openBatch()));
    node.runRounds(4);
    assertEquals(List.of(), node.submissions);

    assertTrue(node.recovery.isAwaitingSheets(batch));
    node.tick();
    node.commitLastRejoin();
    node.runRounds(20);
    assertEquals(1, node.submissions.size());
    assertFalse(node.recovery.isAwaitingSheets(batch));
    node.closeEpoch();
    node.closeEpoch();
    assertFalse(node.recovery.isAwaitingSheets(batch));
  }

  @Test
  void aNodeThatStartedWithTheLedgerNeedsNoRejoin() {
    resumeWithAllNodes();
    assertFalse(node.recovery.requestRejoinIfMissing());
  }

  @Test
  void aNodeThatResumesAtTheStartOfALaterEpochNeedsARejoin() {
    node.start(NEW_JOURNAL).closeEpoch();
    resumeWithAllNodes();
    assertTrue(node.recovery.requestRejoinIfMissing());
  }

  @Test
  void aRecoveryOutlastsTheAudit() {
    Batch batch = node.storeBatch();
    node.start(NEW_JOURNAL).answer(SMALL_QUORUM);
    node.runRounds(1);
    node.commitLastRejoin();
    node.nullifyWindow();
    node.nullifyWindow();
    node.runRounds(STALL_ROUND_COUNT);
    assertTrue(node.recovery.isAwaitingSheets(batch));
    node.runRounds(Tuning.RECOVERY_DISCOVERY_ROUND_COUNT);
    assertFalse(node.recovery.isAwaitingSheets(batch));

    node.recovery.checkCertificate(node.createCertificate(NULLIFY, ALL_NODES));
    node.answer(ALL_NODES);
    node.runRounds(STALL_ROUND_COUNT);
    assertTrue(node.getStatus().maxToleratedPercent() >= 0);
  }

  @Test
  void choicesOfAnEarlierEpochAreNotThoseOfThisOne() {
    Batch batch = node.storeBatch();
    start(false, createSheetRecord(batch, "y-"));
    node.closeEpoch();
    assertEquals(parseChoices("--"), node.recovery.getSignedChoices(batch));
  }
}
