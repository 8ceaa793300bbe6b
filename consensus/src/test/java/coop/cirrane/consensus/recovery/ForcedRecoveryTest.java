package coop.cirrane.consensus.recovery;

import static coop.cirrane.consensus.recovery.RecoveryFixture.ALL_NODES;
import static coop.cirrane.consensus.recovery.RecoveryFixture.STALL_ROUND_COUNT;
import static coop.cirrane.consensus.signing.JournalRecord.NEW_JOURNAL;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.consensus.signing.SigningRequest;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nodes 0 and 1 have lost their journals, and the others hold 64. */
class ForcedRecoveryTest {
  private final RecoveryFixture node = new RecoveryFixture();

  private void answerWithoutJournals(int... witnessIndexes) {
    node.answer(witnessIndexes);
    node.answer(0, false, Message.RecoveryReply.NO_JOURNAL);
    node.answer(1, false, Message.RecoveryReply.NO_JOURNAL);
  }

  private void stall(int... witnessIndexes) {
    answerWithoutJournals(witnessIndexes);
    node.runRounds(STALL_ROUND_COUNT);
  }

  private void startAndStall() {
    node.storeBlock();
    node.start(List.of());
    stall(2, 3, 4, 5, 6);
  }

  private void force(int toleratedPercent) {
    assertEquals(Optional.empty(), node.recovery.force(toleratedPercent));
    node.tick();
  }

  private void assertDescription(String expectedPart) {
    String description = node.getStatus().description();
    assertTrue(description.contains(expectedPart), description);
  }

  private boolean nullifiesAfterVotes(Statement statement, int... nodeIndexes) {
    IntStream.of(nodeIndexes).forEach(index -> node.recovery.onVote(index, statement));
    node.sentMessages.clear();
    node.runRounds(1);
    return !node.listSent(Message.Vote.class).isEmpty();
  }

  @Test
  void statesTheWeightsAndTheHighestTolerance() {
    node.storeBlock();
    node.start(List.of());
    stall(2, 3, 4, 5);
    assertEquals(
        new RecoveryStatus(
            "The node has no usable signing journal, and waits for other nodes with a weight of 67"
                + " to commit its fence. Nodes with 63 vote, 36 have no journal, and 1 have"
                + " not answered. Too many journals are lost for that; see 'cirrane recover'.",
            false,
            false,
            100,
            67,
            63,
            36,
            1,
            29),
        node.getStatus());
    assertTrue(node.recovery.force(30).orElseThrow().contains("0..29"));
    assertTrue(node.recovery.force(-1).orElseThrow().contains("0..29"));
    force(0);
    assertTrue(node.getStatus().isForced());
  }

  @Test
  void namesTheMissingNodesIfTheJournalsThatRemainAreAQuorum() {
    node.start(List.of()).answer(2, 3, 4);
    node.answer(0, false, Message.RecoveryReply.NO_JOURNAL);
    node.answer(5, false, Message.RecoveryReply.NO_JOURNAL);
    node.runRounds(STALL_ROUND_COUNT);
    assertDescription("Start the missing nodes");
    node.answer(6, false, Message.RecoveryReply.NO_JOURNAL);
    assertDescription("Too many journals");
  }

  @Test
  void suggestsNoFirstStartOnALedgerWithBlocks() {
    node.storeBlock();
    node.start(List.of()).runRounds(1);
    IntStream.of(ALL_NODES).forEach(index -> node.answer(index, false, -1));
    node.runRounds(STALL_ROUND_COUNT);
    assertDescription("Too many journals");
    assertEquals(-1, node.getStatus().maxToleratedPercent());
  }

  @Test
  void toleratesFromNothingToAThird() {
    node.start(List.of()).stall(0, 1, 2);
    node.answer(3, false, 0);
    node.runRounds(STALL_ROUND_COUNT);
    assertEquals(0, node.getStatus().maxToleratedPercent());
    force(0);
    node.answer(ALL_NODES);
    assertEquals(33, node.getStatus().maxToleratedPercent());
  }

  @Test
  void refusesBeforeTheStallWithAJournalAndBelowTheJournalsEpoch() {
    node.start(List.of());
    answerWithoutJournals(2, 3, 4, 5, 6);
    assertTrue(node.recovery.force(0).orElseThrow().contains("needs a node without"));
    assertEquals(-1, node.getStatus().maxToleratedPercent());

    node.start(NEW_JOURNAL).certificates.add(createFinalization());
    stall(2, 3, 4, 5, 6);
    assertEquals(-1, node.getStatus().maxToleratedPercent());

    node.start(List.of(new JournalRecord.Floor(new EpochView(1, 0)), new JournalRecord.Stale()));
    stall(2, 3, 4, 5, 6);
    assertEquals(-1, node.getStatus().maxToleratedPercent());
  }

  private Certificate createFinalization() {
    return node.createCertificate(new Statement(VoteKind.FINALIZE, 5, new Digest(1, 2, 3, 4)), 1);
  }

  @Test
  void votesTwoWindowsLaterAndCastsNoBallotBeforeItsRejoin() {
    startAndStall();
    force(30);
    assertEquals(List.of(64L), node.firstViews);
    assertEquals(
        new SigningRequest.ForceVoting(new EpochView(0, 1)), node.signingRequests.getLast());
    assertTrue(node.events.getLast().contains("lying weight 30; voting from window 2"));
    assertFalse(node.recovery.isComplete());
    node.nullifyWindow();
    assertDescription("to end window 1. This node votes from window 2 on.");
    node.nullifyWindow();
    assertDescription("waits for a commit quorum");

    node.commitLastFence();
    assertFalse(node.getStatus().isForced());
    node.nullifyWindow();
    assertTrue(node.recovery.isComplete());
  }

  @ParameterizedTest(name = "toleratedPercent={0} reportedWindow={1}")
  @CsvSource({"29, 10, 64", "30, 10, 384", "30, 64, 2112"})
  void aHighWindowCountsOnlyIfTheWitnessesNeedItsReporter(
      int toleratedPercent, long reportedWindow, long expectedView) {
    startAndStall();
    node.answer(6, true, reportedWindow);
    force(toleratedPercent);
    assertEquals(List.of(expectedView), node.firstViews);
  }

  @ParameterizedTest(name = "isReady={0} reportedWindow={1}")
  @CsvSource({"true, 65", "true, -1", "false, 0"})
  void waitsWhileTheWitnessesAreTooFew(boolean isReady, long reportedWindow) {
    startAndStall();
    assertEquals(Optional.empty(), node.recovery.force(30));
    node.answer(6, isReady, reportedWindow);
    node.runRounds(1);
    assertEquals(List.of(), node.firstViews);
    assertDescription("waits for enough voting nodes to tolerate 30% lying weight");
    assertTrue(node.getStatus().isForced());
  }

  @Test
  void needsANewStallInEachEpoch() {
    startAndStall();
    force(30);
    node.closeEpoch();
    answerWithoutJournals(2, 3, 4, 5, 6);
    node.runRounds(STALL_ROUND_COUNT - 1);
    assertEquals(1, node.firstViews.size());
    node.runRounds(1);
    assertEquals(2, node.firstViews.size());
  }

  @Test
  void nullifiesOnlyAfterWitnessesHaveNullifiedTheCurrentView() {
    startAndStall();
    assertFalse(nullifiesAfterVotes(Statement.createNullify(1), ALL_NODES));
    force(30);
    assertFalse(nullifiesAfterVotes(Statement.createNullify(1)));
    assertFalse(
        nullifiesAfterVotes(
            new Statement(VoteKind.FINALIZE, 1, new Digest(1, 2, 3, 4)), ALL_NODES));
    assertFalse(nullifiesAfterVotes(Statement.createNullify(2), ALL_NODES));
    assertFalse(nullifiesAfterVotes(Statement.createNullify(1), 0, 2, 3, 4, 5));
    assertTrue(nullifiesAfterVotes(Statement.createNullify(0), 6));
    assertEquals(
        List.of(1, 2, 3, 4, 5, 6), node.listSent(Message.Vote.class).getFirst().nodeIndexes());

    node.nullifyWindow();
    assertFalse(nullifiesAfterVotes(Statement.createNullify(31), ALL_NODES));
    assertTrue(nullifiesAfterVotes(Statement.createNullify(32), ALL_NODES));
    node.nullifyWindow();
    assertFalse(nullifiesAfterVotes(Statement.createNullify(64), ALL_NODES));
  }
}
