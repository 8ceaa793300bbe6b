package coop.cirrane.consensus.recovery;

import static coop.cirrane.consensus.recovery.RecoveryFixture.ALL_NODES;
import static coop.cirrane.consensus.recovery.RecoveryFixture.SMALL_QUORUM;
import static coop.cirrane.consensus.recovery.RecoveryFixture.STALL_ROUND_COUNT;
import static coop.cirrane.consensus.signing.JournalRecord.NEW_JOURNAL;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.ledger.TestNetwork;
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
          node.expose(4, List.of(node.createCertificate(NULLIFY, ALL_NODES)), List.of());
      case "certificate" -> checkCertificate(0);
      default -> node.commitBlock(node.buildBlock(0, _ -> {}), true);
    }
    assertStale(true);
    assertEquals(resumes ? 1 : 0, node.disableCount);
    node.firstViews.clear();
    earlierRecords.stream().limit(1).forEach(earlier -> node.commitFence(earlier.fence(), true));
    node.nullifyWindow();
    node.stall(ALL_NODES);
    assertFalse(node.recovery.isComplete());

    node.commitLastFence();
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
    assertTrue(
        node.expose(
            4,
            List.of(ofOthers),
            List.of(
                node.signVote(Statement.createNullify(64), 1),
                new SignedClaim.OfSheet(
                    new Sheet(Digest.ZERO, TestNetwork.parseChoices("y")),
                    node.signVote(NULLIFY, 0).attestation()))));
    assertStale(false);
  }

  @Test
  void onlyACertificateWithALostVoteNeedsVerification() {
    start(true, new JournalRecord.SignedVote(0, NULLIFY, Optional.empty()));
    Statement lost = Statement.createNullify(32);
    assertTrue(node.recovery.needsCertificate(node.createCertificate(lost, ALL_NODES)));
    assertFalse(node.recovery.needsCertificate(node.createCertificate(lost, 1, 2, 3, 4, 5)));
    assertFalse(node.recovery.needsCertificate(node.createCertificate(NULLIFY, ALL_NODES)));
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
    node.commitFence(node.submissions.getLast().fence(), hasHead);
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
    node.commitLastFence();
    node.closeEpoch();
    node.closeEpoch();
    checkCertificate(0);
    assertStale(false);
  }

  @Test
  void aRecoveryOutlastsTheAudit() {
    node.storeBlock();
    node.start(NEW_JOURNAL).answer(SMALL_QUORUM);
    node.runRounds(1);
    node.commitLastFence();
    node.nullifyWindow();
    node.nullifyWindow();
    node.runRounds(STALL_ROUND_COUNT);
    node.runRounds(Tuning.RECOVERY_DISCOVERY_ROUND_COUNT);

    node.recovery.checkCertificate(node.createCertificate(NULLIFY, ALL_NODES));
    node.answer(ALL_NODES);
    node.runRounds(STALL_ROUND_COUNT);
    assertTrue(node.getStatus().maxToleratedPercent() >= 0);
  }
}
