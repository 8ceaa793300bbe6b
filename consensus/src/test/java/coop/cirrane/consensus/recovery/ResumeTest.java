package coop.cirrane.consensus.recovery;

import static coop.cirrane.consensus.recovery.RecoveryFixture.ALL_NODES;
import static coop.cirrane.consensus.recovery.RecoveryFixture.SMALL_QUORUM;
import static coop.cirrane.consensus.recovery.RecoveryFixture.STALL_ROUND_COUNT;
import static coop.cirrane.consensus.signing.JournalRecord.NEW_JOURNAL;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.ledger.TestNetwork;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node that trusts its journal, or starts one on a new ledger. */
class ResumeTest {
  private final RecoveryFixture node = new RecoveryFixture();

  private List<List<Integer>> listQueriedNodes(int roundCount) {
    node.sentMessages.clear();
    node.runRounds(roundCount);
    return node.listSent(Message.RecoveryQuery.class).stream()
        .map(RecoveryFixture.Sent::nodeIndexes)
        .toList();
  }

  @Test
  void resumesOnceAfterTheStallTimeoutSinceAQuorumAnswered() {
    node.start(NEW_JOURNAL).stall(0, 1, 2, 6);
    assertEquals(
        "The node waits for answers from nodes with a weight of 67, and has 53.",
        node.getStatus().description());
    assertEquals(List.of(), node.submissions);
    node.answer(0, 1, 2, 5);
    node.runRounds(STALL_ROUND_COUNT - 1);
    assertFalse(node.recovery.isComplete());

    node.runRounds(1);
    assertTrue(node.recovery.isComplete());
    int submissionCount = node.submissions.size();
    node.runRounds(10);
    assertEquals(List.of(0L), node.firstViews);
    assertEquals(submissionCount, node.submissions.size());
    assertEquals(Optional.empty(), node.recovery.findStatus());
    assertEquals(NEW_JOURNAL, node.load());
    assertTrue(node.events.getLast().contains("resuming from the signing journal"));
  }

  @Test
  void exactlyAQuorumOfAnswersSuffices() {
    node.start(NEW_JOURNAL).stall(0, 1, 2, 5);
    assertTrue(node.recovery.isComplete());
  }

  @Test
  void aCommitRestartsTheStallTimeout() {
    node.start(NEW_JOURNAL).answer(SMALL_QUORUM);
    node.runRounds(STALL_ROUND_COUNT - 1);
    node.commitBlock(_ -> {});
    node.runRounds(STALL_ROUND_COUNT - 1);
    assertFalse(node.recovery.isComplete());
    node.runRounds(1);
    assertTrue(node.recovery.isComplete());
  }

  @Test
  void ticksWithinARoundDoNotCount() {
    node.start(NEW_JOURNAL).answer(SMALL_QUORUM);
    node.sentMessages.clear();
    node.advanceTime(Tuning.RECOVERY_ROUND_MS - 1);
    IntStream.range(0, 100).forEach(_ -> node.tick());
    assertEquals(List.of(), node.sentMessages);
    assertEquals(List.of(), node.delayReports);
    assertFalse(node.recovery.isComplete());
  }

  @Test
  void resumesAtOnceAndWithoutARejoinIfAQuorumIsRecovering() {
    node.start(NEW_JOURNAL).runRounds(1);
    IntStream.range(0, 6).forEach(index -> node.answer(index, false, 0));
    node.runRounds(2);
    assertFalse(node.recovery.isComplete());
    node.answer(6, true, 0);
    node.tick();
    assertTrue(node.recovery.isComplete());
    assertEquals(List.of(), node.submissions);
  }

  @ParameterizedTest(name = "isReady={0} commits={1}")
  @CsvSource({"false, false, true", "true, false, false", "false, true, false"})
  void aQueryShowsThatItsSenderRecoversUntilTheNextCommit(
      boolean isReady, boolean commits, boolean expected) {
    node.start(NEW_JOURNAL).runRounds(1);
    node.recovery.onQuery(3, new Message.RecoveryQuery(0, 1, isReady));
    if (commits) {
      node.commitBlock(_ -> {});
    }
    IntStream.of(ALL_NODES).forEach(index -> node.answer(index, index >= 3, 0));
    node.tick();
    assertEquals(expected, node.recovery.isComplete());
  }

  @Test
  void doesNotResumeBeforeItHasTheFinalBlocks() {
    node.start(NEW_JOURNAL);
    node.certificates.add(
        node.createCertificate(new Statement(VoteKind.FINALIZE, 3, new Digest(1, 2, 3, 4)), 1));
    node.stall(SMALL_QUORUM);
    assertEquals(
        "The node is fetching the final blocks after height 0.", node.getStatus().description());
    node.certificates.onCommitted(3);
    assertTrue(node.getStatus().description().contains("waits for the other nodes to commit"));
  }

  @Test
  void doesNotResumeBelowTheEpochOfItsJournal() {
    node.start(List.of(new JournalRecord.Floor(new EpochView(1, 0)))).stall(ALL_NODES);
    assertEquals(List.of(), node.firstViews);
    assertTrue(node.getStatus().description().contains("journal is of epoch 1"));

    node.closeEpoch();
    node.stall(ALL_NODES);
    assertEquals(List.of(0L), node.firstViews);
  }

  @Test
  void ignoresAnAnswerToAnotherQuery() {
    node.start(NEW_JOURNAL).runRounds(1);
    Message.RecoveryReply reply =
        new Message.RecoveryReply(0, node.getNonce() + 1, true, 0, List.of(), List.of());
    assertFalse(node.recovery.onReply(1, reply));
    assertEquals(100, node.getStatus().silentWeight());
    assertTrue(node.answer(1, true, 0));
    assertTrue(node.answer(1, false, 0));
    assertEquals(0, node.getStatus().readyWeight());
  }

  @Test
  void asksReadyNodesAgainOnlyInEveryTenthRoundOfAStall() {
    node.start(List.of()).answer(1, 2, 3);
    List<Integer> others = List.of(4, 5, 6);
    assertEquals(Collections.nCopies(10, others), listQueriedNodes(10));
    node.recovery.onQuery(0, new Message.RecoveryQuery(0, 1, false));
    node.answer(0, false, 0);
    assertEquals(Collections.nCopies(8, others), listQueriedNodes(8));
    assertEquals(List.of(List.of(1, 2, 3, 4, 5, 6), others), listQueriedNodes(2));
    assertEquals(Collections.nCopies(8, others), listQueriedNodes(8));
  }

  @Test
  void asksSilentNodesAfterAResumeUntilTheLedgerHasLeftTheEarlierWindows() {
    node.resume().answer(4, false, 0);
    List<Integer> silentNodes = List.of(5, 6);
    assertEquals(Collections.nCopies(3, silentNodes), listQueriedNodes(9));
    assertEquals(List.of(silentNodes), listQueriedNodes(1));
    assertEquals(List.of(), node.delayReports);
    node.commitBlock(_ -> {});
    node.nullifyWindow();
    node.nullifyWindow();
    assertEquals(List.of(silentNodes), listQueriedNodes(10));
    node.commitLastFence();
    node.nullifyWindow();
    assertEquals(List.of(silentNodes), listQueriedNodes(10));
    node.nullifyWindow();
    assertEquals(List.of(), listQueriedNodes(10));
  }

  @Test
  void aResumedNodeReportsTheBlocksThatItsJournalFollows() {
    node.resume(new JournalRecord.Floor(new EpochView(0, 1)));
    assertTrue(node.getStatus().description().contains("the later blocks"));
    node.commitBlock(_ -> {});
    assertEquals(Optional.empty(), node.recovery.findStatus());
  }

  @Test
  void reportsALongRecoveryEvery30Seconds() {
    node.start(NEW_JOURNAL).runRounds(11);
    assertEquals(List.of(), node.delayReports);
    node.runRounds(1);
    node.tick();
    assertEquals(List.of(node.getStatus().description()), node.delayReports);
    node.runRounds(60);
    assertEquals(2, node.delayReports.size());
  }

  @Test
  void reportsTheHighestWindowOfItsJournal() {
    node.start(
        List.of(
            NEW_JOURNAL.getFirst(),
            new JournalRecord.SignedVote(0, Statement.createNullify(96), Optional.empty())));
    assertEquals(3, node.recovery.getHighestWindow(0, 1));
    assertEquals(5, node.recovery.getHighestWindow(0, 5));
    assertEquals(
        Message.RecoveryReply.NO_JOURNAL,
        new RecoveryFixture().start(List.of()).recovery.getHighestWindow(0, 5));
  }

  @Test
  void anObserverNeverRecovers() {

    node.start("observer", NEW_JOURNAL);
    node.runRounds(20);
    node.commitBlock(_ -> {});
    node.signStatement(Statement.createNullify(0));
    node.nullifyWindow();
    node.recovery.checkCertificate(node.createCertificate(Statement.createNullify(1), ALL_NODES));
    assertFalse(
        node.recovery.needsCertificate(
            node.createCertificate(Statement.createNullify(1), ALL_NODES)));
    node.recovery.onQuery(1, new Message.RecoveryQuery(0, 1, false));

    assertEquals(List.of(), node.sentMessages);
    assertEquals(Optional.empty(), node.recovery.findStatus());
    assertEquals(Optional.of("this node is not recovering"), node.recovery.force(0));
    assertEquals(Optional.of("this node is not recovering"), node.recovery.allowFirstStart());
    assertFalse(
        node.recovery.onReply(1, new Message.RecoveryReply(0, 1, true, 0, List.of(), List.of())));
  }

  @Test
  void aFirstStartAsksAllNodesAgainAndThenStartsAJournal() {
    node.start(List.of()).runRounds(1);
    IntStream.of(SMALL_QUORUM).forEach(index -> node.answer(index, false, -1));
    node.runRounds(STALL_ROUND_COUNT);
    assertTrue(node.getStatus().description().contains("recover --new-ledger"));
    assertEquals(Optional.empty(), node.recovery.allowFirstStart());
    assertEquals(100, node.getStatus().silentWeight());

    node.answer(SMALL_QUORUM);
    assertEquals(Optional.empty(), node.recovery.allowFirstStart());
    assertEquals(List.of(), node.load());
    node.runRounds(STALL_ROUND_COUNT);
    assertEquals(NEW_JOURNAL, node.load());
    assertTrue(node.events.getLast().contains("the ledger is new"));
    node.commitBlock(_ -> {});
    assertTrue(node.recovery.isComplete());
  }

  @Test
  void aFirstStartIsRefusedWithAJournalOrABlock() {
    assertTrue(
        node.start(NEW_JOURNAL).recovery.allowFirstStart().orElseThrow().contains("journal"));
    node.storeBlock();
    assertTrue(node.start(List.of()).recovery.allowFirstStart().orElseThrow().contains("not new"));
  }

  @Test
  void aFirstStartIsVoidAfterANotarization() {
    assertEquals(Optional.empty(), node.start(List.of()).recovery.allowFirstStart());
    node.certificates.add(
        node.createCertificate(new Statement(VoteKind.NOTARIZE, 0, new Digest(1, 2, 3, 4)), 1));
    node.stall(ALL_NODES);
    assertFalse(node.getStatus().hasJournal());
    assertEquals(List.of(), node.load());
  }

  @Test
  void aFirstStartIsVoidAfterACommit() {
    assertEquals(Optional.empty(), node.start(List.of()).recovery.allowFirstStart());
    node.commitBlock(_ -> {});
    assertFalse(node.getStatus().hasJournal());
  }

  @Test
  void aFirstStartIsVoidOnceAPeerProvesASignature() {
    assertEquals(Optional.empty(), node.start(List.of()).recovery.allowFirstStart());
    node.answer(SMALL_QUORUM);
    node.expose(4, node.signVote(Statement.createNullify(0), 0));
    node.runRounds(STALL_ROUND_COUNT);
    assertEquals(List.of(), node.firstViews);
    assertEquals(List.of(), node.load());
    assertTrue(node.recovery.allowFirstStart().orElseThrow().contains("has signed"));
  }

  @Test
  void answersEachNodeAtMostTwicePerRound() {
    QueryLimiter limiter = new QueryLimiter(node.start(NEW_JOURNAL).context);
    assertTrue(limiter.tryAcquire(1));
    node.advanceTime(Tuning.RECOVERY_ROUND_MS / 2 - 1);
    assertFalse(limiter.tryAcquire(1));
    assertTrue(limiter.tryAcquire(2));
    node.advanceTime(1);
    assertTrue(limiter.tryAcquire(1));
    assertFalse(limiter.tryAcquire(2));
  }

  @Test
  void theNodesThatHaveAnsweredTakeTurnsExceptInAFullRound() {
    int nodeCount = 130;
    RecoveryFixture large =
        new RecoveryFixture(
                TestNetwork.createModelled(IntStream.generate(() -> 1).limit(nodeCount).toArray()))
            .start(List.of());
    large.runRounds(1);
    IntStream.range(0, nodeCount - 1).forEach(nodeIndex -> large.answer(nodeIndex, false, 0));

    for (int round : IntStream.rangeClosed(2, 10).toArray()) {
      large.runRounds(1);

      assertEquals(
          IntStream.range(1, nodeCount)
              .filter(index -> round == 10 || index == nodeCount - 1 || (index + round) % 3 == 0)
              .boxed()
              .toList(),
          large.listSent(Message.RecoveryQuery.class).getLast().nodeIndexes());
    }
  }
}
