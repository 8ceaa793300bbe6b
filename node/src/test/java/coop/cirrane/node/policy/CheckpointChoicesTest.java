package coop.cirrane.node.policy;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.consensus.signing.SigningHistory;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.node.policy.ManualVoting.Result;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node starts from a checkpoint with a data directory that is older than its last choices. */
class CheckpointChoicesTest {
  @TempDir Path directory;
  private final List<JournalRecord> journal = new ArrayList<>(JournalRecord.NEW_JOURNAL);
  private PolicyFixture fixture;

  @BeforeEach
  void createFixture() throws IOException {
    fixture = new PolicyFixture(directory, "version: 1");
  }

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  private void restartWithAbstainPolicy() throws IOException {
    Files.writeString(fixture.policyFile, "version: 1\ndefault: abstain");
    fixture.restart();
    fixture.advanceTime(6_000);
  }

  private List<Choice> listBallots(List<SignedProposal> proposals) {
    return proposals.stream().map(fixture::getBallot).toList();
  }

  /**
   * The node votes no on positions 0 and 1, which pass before and after a boundary. It has no
   * ballot on position 2, which passes, or on position 3, which stays open.
   */
  private List<SignedProposal> commitBatchAcrossBoundary() {
    List<SignedProposal> proposals = fixture.createProposals(4);
    Digest openingHash = fixture.commitBatch(proposals);
    fixture.chain.vote(openingHash, "nn--", 0);
    fixture.chain.vote(openingHash, "y---", 1, 2, 3);
    fixture.chain.approveProposals(
        fixture.chain.createProposal(ProposalType.WEIGHT_CHANGE, TestNetwork.getNodeId(0), "11"));
    fixture.chain.commitEmptyBlock();
    assertEquals(1, fixture.chain.getState().epoch().number());
    fixture.chain.vote(openingHash, "-yy-", 1, 2, 3);
    for (int position = 0; position < 3; position++) {
      SignedProposal proposal = proposals.get(position);
      fixture.decisions.put(
          proposal.id(),
          new DecidedProposals.Decision(
              openingHash,
              position,
              proposal.proposal().deadlineMs(),
              position != 0,
              position == 1 ? Choice.NO : Choice.BLANK,
              true));
    }
    return proposals;
  }

  @Test
  void aRestoredNodeKeepsItsRecordedChoicesOnDecidedProposals() throws IOException {
    List<SignedProposal> proposals = commitBatchAcrossBoundary();
    restartWithAbstainPolicy();

    assertEquals(
        List.of(Choice.BLANK, Choice.NO, Choice.ABSTAIN, Choice.ABSTAIN), listBallots(proposals));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyDecidedProposalsWaitForTheBackfill(boolean isBatchDecidedMeanwhile) throws IOException {
    List<SignedProposal> proposals = commitBatchAcrossBoundary();
    fixture.areDecisionsUnavailable = true;
    restartWithAbstainPolicy();
    if (isBatchDecidedMeanwhile) {
      fixture.passWithoutThisNode(proposals.getLast());
    }
    fixture.reload("version: 1\ndefault: yes");
    fixture.advanceTime(2 * AwaitingIndex.LATE_RETENTION_MS);
    assertEquals(
        List.of(Choice.BLANK, Choice.BLANK, Choice.BLANK, Choice.ABSTAIN), listBallots(proposals));

    fixture.areDecisionsUnavailable = false;
    fixture.advanceTime(6_000);
    assertEquals(
        List.of(Choice.BLANK, Choice.NO, Choice.YES, Choice.ABSTAIN), listBallots(proposals));
  }

  /** A late record leaves the tally blank. During a backfill, the index can lack it too. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoredNodeKeepsItsLateRecordOnABatchOfTheCurrentEpoch(boolean isBackfilling)
      throws IOException {
    List<SignedProposal> proposals = fixture.createProposals(3);
    Digest openingHash = fixture.commitBatch(proposals);
    fixture.chain.vote(openingHash, "yy-", 1, 2, 3);
    SignedProposal first = proposals.getFirst();
    fixture.decisions.put(
        first.id(),
        new DecidedProposals.Decision(
            openingHash, 0, first.proposal().deadlineMs(), false, Choice.BLANK, true));
    if (isBackfilling) {
      fixture.isHistoryMissing = true;
      fixture.areDecisionsUnavailable = true;
      restartWithAbstainPolicy();
    }
    var record =
        fixture.network.signLateBallots(
            fixture.chain.getState().epoch(), 0, 0, first.id(), Choice.NO);
    fixture.chain.commitBlock(builder -> assertTrue(builder.addLateBallots(record)));
    fixture.isHistoryMissing = false;
    fixture.areDecisionsUnavailable = false;
    if (!isBackfilling) {
      restartWithAbstainPolicy();
    }
    fixture.advanceTime(6_000);

    assertEquals(List.of(Choice.BLANK, Choice.ABSTAIN, Choice.ABSTAIN), listBallots(proposals));
  }

  /**
   * Starts without the opening header of a closed batch. The journal holds {@code signed} on its
   * first proposal, and no choice on its second.
   */
  private List<SignedProposal> startWithOnlyAJournal(Choice signed) throws IOException {
    List<SignedProposal> proposals = fixture.createProposals(2);
    ExecutedBlock block = fixture.receiveBlock(proposals);
    BlockHeader header = block.block().header();
    ChoiceVector choices =
        ChoiceVector.create(2, position -> position == 0 ? signed : Choice.BLANK);
    journal.add(
        new JournalRecord.SignedSheet(
            header.epochView(), new Sheet(header.computeHash(), choices)));
    fixture.signedChoices.put(proposals.getFirst().id(), signed);
    for (int position = 0; position < proposals.size(); position++) {
      SignedProposal proposal = proposals.get(position);
      fixture.decisions.put(
          proposal.id(),
          new DecidedProposals.Decision(
              header.computeHash(),
              position,
              proposal.proposal().deadlineMs(),
              true,
              Choice.BLANK,
              true));
    }
    fixture.beforeEngineStart =
        () -> {
          fixture.engine.storeUnrecordedBatches(new SigningHistory(journal), List.of());
          fixture.chain.commit(block);
          fixture.chain.vote(header.computeHash(), "yy", 1, 2, 3);
          fixture.chain.advanceTime(11_000);
          fixture.chain.commitEmptyBlock();
        };
    fixture.isHistoryMissing = true;
    restartWithAbstainPolicy();
    fixture.beforeEngineStart =
        () -> fixture.engine.restoreJournalBatches(new SigningHistory(journal));
    assertEquals(List.of(Choice.BLANK, Choice.BLANK), listBallots(proposals));
    return proposals;
  }

  @Test
  void anEmptyDataDirectoryKeepsTheSignersUnrecordedBallots() throws IOException {
    List<SignedProposal> proposals = startWithOnlyAJournal(Choice.NO);
    fixture.isHistoryMissing = false;
    fixture.advanceTime(6_000);

    assertEquals(List.of(Choice.NO, Choice.ABSTAIN), listBallots(proposals));
  }

  @ParameterizedTest
  @ValueSource(strings = {"NO", "YES"})
  void aRestartDuringTheBackfillKeepsTheSignersUnrecordedBallots(Choice signed) throws IOException {
    List<SignedProposal> proposals = startWithOnlyAJournal(signed);
    Digest openingHash = ((JournalRecord.SignedSheet) journal.getLast()).sheet().openingHash();
    assertTrue(fixture.engine.needsSheet(openingHash));
    restartWithAbstainPolicy();
    assertTrue(fixture.engine.needsSheet(openingHash));
    fixture.isHistoryMissing = false;
    fixture.advanceTime(6_000);

    assertEquals(List.of(signed, Choice.ABSTAIN), listBallots(proposals));
    assertEquals(Result.DECIDED, fixture.castVote(proposals.getFirst(), Choice.ABSTAIN));
    assertFalse(fixture.engine.needsSheet(openingHash));
  }
}
