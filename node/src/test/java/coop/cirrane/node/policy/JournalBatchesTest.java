package coop.cirrane.node.policy;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.consensus.signing.SigningHistory;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.PackedBatch;
import coop.cirrane.ledger.TestNetwork;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The signing journal is the only record of a batch when the process ends. */
class JournalBatchesTest {
  private static final String ABSTAIN_POLICY = "version: 2\ndefault: abstain";

  @TempDir Path directory;
  private final List<JournalRecord> journal = new ArrayList<>(JournalRecord.NEW_JOURNAL);
  private PolicyFixture fixture;
  private List<SignedProposal> proposals;

  /** The policy is invalid, so each position awaits a valid one. */
  @BeforeEach
  void createFixture() throws IOException {
    fixture = new PolicyFixture(directory, "version: 0");
    fixture.beforeEngineStart =
        () -> fixture.engine.restoreJournalBatches(new SigningHistory(journal));
    proposals = fixture.createProposals(3);
  }

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  private void addSheet(PackedBatch batch, ChoiceVector signed) {
    journal.add(
        new JournalRecord.SignedSheet(
            batch.openingHeader().epochView(), new Sheet(batch.openingHash(), signed)));
  }

  /** The chain holds this node's ballot only on position 2. */
  private PackedBatch passBatch(ChoiceVector signed) {
    Digest openingHash = fixture.commitBatch(proposals);
    PackedBatch batch = fixture.chain.ledger().findPackedBatch(openingHash).orElseThrow();
    addSheet(batch, signed);
    fixture.passWithoutThisNode(proposals.getFirst());
    for (int position = 0; position < proposals.size(); position++) {
      SignedProposal proposal = proposals.get(position);
      if (signed.get(position) != Choice.BLANK) {
        fixture.signedChoices.put(proposal.id(), signed.get(position));
      }
      fixture.decisions.put(
          proposal.id(),
          new DecidedProposals.Decision(
              openingHash,
              position,
              proposal.proposal().deadlineMs(),
              position != 2,
              Choice.BLANK,
              true));
    }
    return batch;
  }

  /** The policy thread's clock stands still, as it nearly does in a replay. */
  private void closeBatches() {
    fixture.chain.advanceTime(11_000);
    fixture.chain.commitEmptyBlock();
  }

  private List<Choice> listBallots() {
    return proposals.stream().map(fixture::getBallot).toList();
  }

  @Test
  void aCrashJustAfterABatchHasClosedLosesNoDissentAndNoQuestion() throws IOException {
    var _ = passBatch(TestNetwork.parseChoices("n-n"));
    closeBatches();
    fixture.restart();
    fixture.reload(ABSTAIN_POLICY);

    assertEquals(List.of(Choice.NO, Choice.ABSTAIN, Choice.BLANK), listBallots());
  }

  @Test
  void aCrashJustAfterABatchHasClosedLosesNoUnrecordedYes() throws IOException {
    var _ = passBatch(TestNetwork.parseChoices("y-y"));
    closeBatches();
    fixture.restart();
    fixture.reload(ABSTAIN_POLICY);

    assertEquals(List.of(Choice.YES, Choice.ABSTAIN, Choice.BLANK), listBallots());
  }

  @Test
  void restoringPositionsTakesAQuarterOfTheTime() throws IOException {
    proposals = fixture.createProposals(100);
    var _ = passBatch(TestNetwork.parseChoices("y".repeat(100)));
    closeBatches();
    fixture.decisionReadDurationMs = 10;
    fixture.restart();

    fixture.advanceTime(2_000);
    assertEquals(50, fixture.decisionReadCount, 1);
    fixture.advanceTime(2_000);
    assertEquals(Choice.YES, fixture.getBallot(proposals.getLast()));
  }

  /** The archive ends at the latest head, which a replayed state can be ahead of. */
  @Test
  void aClosedBatchWaitsUntilTheArchiveShowsItsOutcomes() throws IOException {
    var _ = passBatch(TestNetwork.parseChoices("y-y"));
    closeBatches();
    var decisions = Map.copyOf(fixture.decisions);
    fixture.decisions.clear();
    fixture.restart();
    fixture.reload(ABSTAIN_POLICY);
    fixture.decisions.putAll(decisions);
    fixture.advanceTime(6_000);

    assertEquals(List.of(Choice.YES, Choice.ABSTAIN, Choice.BLANK), listBallots());
  }

  @Test
  void aStartReadsNoDecisionOnWhichTheEpochHoldsItsBallot() throws IOException {
    PackedBatch batch = passBatch(TestNetwork.parseChoices("yyy"));
    fixture.chain.vote(batch.openingHash(), "-yy", 0);
    closeBatches();
    fixture.restart();
    fixture.reload(ABSTAIN_POLICY);

    assertEquals(List.of(Choice.YES, Choice.BLANK, Choice.BLANK), listBallots());
    assertEquals(1, fixture.decisionReadCount);
  }

  @Test
  void anUnrecordedYesOfAnEarlierEpochIsCastIfItsBatchClosesDuringTheReplay() throws IOException {
    ChoiceVector signed = TestNetwork.parseChoices("y-y");
    PackedBatch batch = passBatch(signed);
    fixture.chain.approveProposals(
        fixture.chain.createProposal(ProposalType.WEIGHT_CHANGE, TestNetwork.getNodeId(0), "11"));
    fixture.chain.commitEmptyBlock();
    fixture.restartEngine();
    fixture.runTasks();
    closeBatches();
    fixture.engine.onBatchMissed(batch, signed);
    fixture.reload(ABSTAIN_POLICY);
    fixture.advanceTime(6_000);

    assertEquals(List.of(Choice.YES, Choice.ABSTAIN, Choice.BLANK), listBallots());
  }

  /** The replica signs the yes again, but the batch closes before a block takes that set. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anUnrecordedYesOfAnEarlierEpochIsCastIfItsBatchClosesAfterTheReplay(boolean restartsAgain)
      throws IOException {
    ChoiceVector signed = TestNetwork.parseChoices("y-y");
    PackedBatch batch = passBatch(signed);
    fixture.chain.approveProposals(
        fixture.chain.createProposal(ProposalType.WEIGHT_CHANGE, TestNetwork.getNodeId(0), "11"));
    fixture.chain.commitEmptyBlock();
    fixture.restartEngine();
    var state = fixture.chain.getState();
    var _ =
        fixture.engine.decide(state.findBatch(batch.openingHash()).orElseThrow(), signed, state);
    fixture.reload(ABSTAIN_POLICY);
    fixture.advanceTime(6_000);
    assertEquals(List.of(Choice.BLANK, Choice.ABSTAIN, Choice.BLANK), listBallots());

    closeBatches();
    if (restartsAgain) {
      journal.removeLast(); // The closed batch's sheet has been released.
      fixture.restartEngine();
    }
    fixture.advanceTime(6_000);
    assertEquals(Choice.YES, fixture.getBallot(proposals.getFirst()));
    assertEquals(Choice.BLANK, fixture.getBallot(proposals.getLast()));
    assertEquals(0, new QuestionFile(directory).getRows().size());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSheetIsNeededUntilItsQuestionsAreStored(boolean isMissed) throws IOException {
    ChoiceVector signed = ChoiceVector.createBlank(3);
    PackedBatch batch = passBatch(signed);
    if (isMissed) {
      fixture.restartEngine();
    }
    fixture.advanceTime(1_000);
    closeBatches();
    if (isMissed) {
      fixture.engine.onBatchMissed(batch, signed);
    }
    assertTrue(fixture.engine.needsSheet(batch.openingHash()));

    fixture.advanceTime(500);
    assertEquals(1, new QuestionFile(directory).getRows().size());
    assertFalse(fixture.engine.needsSheet(batch.openingHash()));
  }

  @Test
  void aSheetIsNotNeededOnceItsQuestionsAreAnswered() throws IOException {
    PackedBatch batch = passBatch(ChoiceVector.createBlank(3));
    fixture.reload(ABSTAIN_POLICY);
    fixture.advanceTime(500);

    assertEquals(0, new QuestionFile(directory).getRows().size());
    assertFalse(fixture.engine.needsSheet(batch.openingHash()));
  }

  @Test
  void theSheetOfAnAbandonedBlockIsNeededOnlyUntilItsViewIsFinal() throws IOException {
    PackedBatch batch = fixture.receiveBlock(proposals).openedBatch().orElseThrow().packed();
    addSheet(batch, ChoiceVector.createBlank(3));
    fixture.restart();
    fixture.advanceTime(6_000);
    assertTrue(fixture.engine.needsSheet(batch.openingHash()));

    fixture.chain.commitEmptyBlock();
    fixture.advanceTime(6_000);
    assertFalse(fixture.engine.needsSheet(batch.openingHash()));
  }
}
