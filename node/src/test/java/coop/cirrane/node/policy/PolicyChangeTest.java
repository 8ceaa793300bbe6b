package coop.cirrane.node.policy;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.base.Splitter;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.crypto.Ed25519PrivateKey;
import coop.cirrane.ledger.InMemoryLedgerStore;
import coop.cirrane.ledger.engine.EngineChain;
import coop.cirrane.node.policy.ManualVoting.Result;
import coop.cirrane.node.policy.rules.PolicyWatcher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a changed, misspelled or broken policy can do to the ballots that await people. */
class PolicyChangeTest {
  private static final String APPROVE_ALL = "version: 2\ndefault: yes\n";
  private static final String BOARD =
      "board: {required_count: 1, officers: {ann: '%s'}}\n"
          .formatted(Ed25519PrivateKey.fromSeed(new byte[32]).getPublicKey().toHex());
  private static final String RESERVE_ALL = "version: 2\ndefault: board\n" + BOARD;

  @TempDir Path directory;
  private PolicyFixture fixture;

  @BeforeEach
  void createFixture() throws IOException {
    fixture = new PolicyFixture(directory, "version: 2");
  }

  @AfterEach
  void closeFixture() throws IOException {
    fixture.close();
  }

  private String getAwaitingField(String name) {
    return fixture.listAwaiting().getLast().path(name).asText();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aManualBallotIsHeldAcrossAPolicyChangeUntilItsRelease(boolean isRestart) throws IOException {
    SignedProposal proposal = fixture.commitProposal();
    if (isRestart) {
      Files.writeString(fixture.policyFile, APPROVE_ALL);
      fixture.restart();
    } else {
      fixture.reload("version: 0");
      fixture.reload(APPROVE_ALL);
    }
    fixture.advanceTime(120_000);
    assertEquals(Choice.BLANK, fixture.getBallot(proposal));
    assertEquals(
        "held until `ballots release`; the policy now gives yes (default)",
        getAwaitingField("reason"));
    assertEquals(Choice.YES, fixture.getBallot(fixture.commitProposal()));

    assertTrue(fixture.releaseHold(proposal));
    assertEquals(Choice.YES, fixture.getBallot(proposal));
    assertFalse(fixture.releaseHold(proposal));
  }

  @Test
  void aHeldBallotGetsNoLateBallotFromANewPolicy() throws IOException {
    SignedProposal proposal = fixture.commitProposal();
    fixture.passWithoutThisNode(proposal);
    fixture.reload(APPROVE_ALL);
    fixture.advanceTime(1_000);
    assertEquals(Result.LATE, fixture.castVote(proposal, Choice.NO));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{when: proposal_type == 'bylwa', vote: manual}",
        "{when: \"'bylwa' == proposal_type\", vote: no}",
        "{when: \"proposal_type in ['node_ban', 'bylwa']\", vote: manual}",
        "{when: proposal_type.startsWith('bylwa'), vote: manual}",
        "{when: proposal_type != 'bylwa', vote: yes}",
        "{when: \"!(proposal_type in ['bylwa'])\", vote: yes}"
      })
  void anUnknownTypeWithholdsYesUnlessItIsExpected(String rule) throws IOException {
    String policy = APPROVE_ALL + "rules: [" + rule + "]\n";
    fixture.reload(policy);
    SignedProposal proposal = fixture.commitProposal();
    assertEquals(Choice.BLANK, fixture.getBallot(proposal));
    assertTrue(getAwaitingField("reason").contains("names the type \"bylwa\""));
    assertEquals(List.of("bylwa"), fixture.engine.getStatus().toHealth().unknownTypes());

    fixture.reload(policy + "expected_types: [bylwa]");
    assertEquals(Choice.YES, fixture.getBallot(proposal));
  }

  @Test
  void aTypeThatTheCharterAddsBecomesKnown() throws IOException {
    fixture.reload(PolicyFixture.DEFERRING_POLICY);
    SignedProposal proposal = fixture.commitProposal();
    fixture.approveProposals(
        fixture.chain.createProposal(
            ProposalType.CHARTER_CHANGE, "bylwa", "{\"threshold_percent\":80}"));
    fixture.commitEmptyBlock();
    fixture.advanceTime(1_000);
    assertEquals(Choice.YES, fixture.getBallot(proposal));
  }

  @Test
  void aReservedProposalStaysWithTheBoardUntilThePolicyAndTheOperatorReleaseIt()
      throws IOException {
    SignedProposal proposal = fixture.commitProposal();
    fixture.reload(RESERVE_ALL);
    assertTrue(fixture.releaseHold(proposal));
    assertEquals(Result.RESERVED, fixture.castVote(proposal, Choice.YES));

    Files.writeString(fixture.policyFile, APPROVE_ALL);
    fixture.restartEngine();
    assertEquals(Result.RESERVED, fixture.castVote(proposal, Choice.YES));
    assertEquals(0, fixture.await(fixture.engine.getManualVoting().releaseOperatorHolds()));
    fixture.runTasks();
    assertEquals("board", getAwaitingField("awaiting"));
    assertTrue(fixture.releaseHold(proposal));
    assertEquals(Choice.YES, fixture.getBallot(proposal));
  }

  @Test
  void aTokenCannotVoteBeforeAReloadReachesTheProposal() throws IOException {
    SignedProposal last = Stream.generate(fixture::commitProposal).limit(20).toList().getLast();
    fixture.startReload(RESERVE_ALL);
    assertEquals(Result.RESERVED, fixture.castVote(last, Choice.YES));
  }

  @Test
  void aTokenCannotVoteWhileTheFileOfABoardIsInvalid() throws IOException {
    fixture.reload(RESERVE_ALL);
    Files.writeString(fixture.policyFile, "version: 0");
    fixture.restart();
    SignedProposal proposal = fixture.commitProposal();
    assertEquals(Result.RESERVED, fixture.castVote(proposal, Choice.YES));
    fixture.reload("version: 2");
    assertEquals(Result.ACCEPTED, fixture.castVote(proposal, Choice.YES));
  }

  @ParameterizedTest
  @ValueSource(strings = {"{}", "500.00000000000000001", "501"})
  void aValueThatTheRulesCannotJudgeDoesNotAvoidTheBoard(String value) throws IOException {
    fixture.reload(
        APPROVE_ALL
            + BOARD
            + "rules: [{when: value < 0, vote: no}, {when: value > 500, vote: board}]");
    SignedProposal proposal =
        fixture.commitProposal(
            new KeyChange(PolicyFixture.TYPE, "a", "-1"),
            new KeyChange(PolicyFixture.TYPE, "b", value));
    assertEquals(Result.RESERVED, fixture.castVote(proposal, Choice.YES));
  }

  /** The rules withhold the yes on "withheld", and on a value that can round to at most 500. */
  @ParameterizedTest
  @ValueSource(strings = {"withheld=1,manual=1", "manual=1,withheld=1", "a=500.00000000000000001"})
  void aTokenCannotVoteIfAnyChangeAwaitsTheCorrectedFile(String changes) throws IOException {
    fixture.reload(
        APPROVE_ALL
            + BOARD
            + """
            rules:
              - {when: proposal_type == 'bylwa', vote: board}
              - {when: key == 'manual', vote: manual}
              - {when: value > 500, vote: no}
            """);
    SignedProposal proposal =
        fixture.commitProposal(
            Splitter.on(',').withKeyValueSeparator('=').split(changes).entrySet().stream()
                .map(each -> new KeyChange(PolicyFixture.TYPE, each.getKey(), each.getValue()))
                .toArray(KeyChange[]::new));
    assertEquals(Result.RESERVED, fixture.castVote(proposal, Choice.YES));
  }

  @ParameterizedTest
  @ValueSource(strings = {"yes", "manual"})
  void aTokenCannotVoteLateIfTheOutcomeHidesARuleForTheBoard(String defaultVote)
      throws IOException {
    fixture.reload(
        "version: 2\nrules: [{when: value > current_value, vote: board}]\ndefault: %s\n%s"
            .formatted(defaultVote, BOARD));
    SignedProposal proposal =
        fixture.chain.createProposal(ProposalType.WEIGHT_CHANGE, PolicyFixture.NODE_ID, "11");
    fixture.chain.vote(fixture.chain.openProposals(proposal), "y", 1, 2, 3);
    fixture.commitEmptyBlock();
    fixture.restart();
    assertEquals(Result.RESERVED, fixture.castVote(proposal, Choice.NO));
  }

  @Test
  void aBallotThatAwaitedTheBoardOnlyAfterTheOutcomeIsHeld() throws IOException {
    fixture.reload(PolicyFixture.DEFERRING_POLICY);
    SignedProposal proposal = fixture.createProposals(1).getFirst();
    fixture.askAboutPage(fixture.passUnasked(proposal));
    fixture.reload(RESERVE_ALL);
    fixture.reload(APPROVE_ALL);
    fixture.restart();
    fixture.advanceTime(1_000);
    assertEquals(Choice.BLANK, fixture.getBallot(proposal));
    assertEquals(Result.RESERVED, fixture.castVote(proposal, Choice.YES));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void thePolicyAtTheOpeningHoldsABallotThatTheNodeHasNotJudged(boolean isDecided)
      throws IOException {
    fixture.reload(APPROVE_ALL + BOARD + "rules: [{when: key == 'bylaw', vote: board}]");
    SignedProposal bylaw = fixture.createProposal(new KeyChange(PolicyFixture.TYPE, "bylaw", "1"));
    SignedProposal tariff = fixture.createProposals(1).getFirst();
    if (isDecided) {
      fixture.passUnasked(bylaw, tariff);
    } else {
      fixture.chain.openProposals(bylaw, tariff);
    }
    fixture.advanceTime(1_000);
    Files.writeString(fixture.policyFile, APPROVE_ALL);
    fixture.restartEngine();
    assertEquals(Result.RESERVED, fixture.castVote(bylaw, Choice.YES));
    fixture.advanceTime(1_000);
    assertEquals(Map.of(tariff.id(), Choice.YES), fixture.ballots);

    assertTrue(fixture.releaseHold(bylaw));
    fixture.restart();
    fixture.advanceTime(1_000);
    assertEquals(Choice.YES, fixture.getBallot(bylaw));
  }

  /** A node that catches up without a restart executes blocks that are not final for it yet. */
  @Test
  void thePolicyAtTheOpeningHoldsABallotOfABlockThatArrivesLate() throws IOException {
    fixture.reload(APPROVE_ALL + BOARD + "rules: [{when: key == 'bylaw', vote: board}]");
    SignedProposal bylaw = fixture.createProposal(new KeyChange(PolicyFixture.TYPE, "bylaw", "1"));
    SignedProposal tariff = fixture.createProposals(1).getFirst();
    fixture.clockOffsetMs = 5_000;
    fixture.reload(APPROVE_ALL);
    fixture.commitPage(List.of(bylaw, tariff));
    assertEquals(Map.of(tariff.id(), Choice.YES), fixture.ballots);
    assertEquals("board", getAwaitingField("awaiting"));
  }

  @Test
  void aClockThatWasAheadAtAReloadHoldsNothingAfterItsCorrection() throws IOException {
    fixture.clockOffsetMs = 86_400_000;
    fixture.reload(APPROVE_ALL);
    fixture.clockOffsetMs = 0;
    fixture.advanceTime(1_000);
    assertEquals(Choice.YES, fixture.getBallot(fixture.commitProposal()));
  }

  /** The node's ledger ends before the opening when it starts, and its clock stays wrong. */
  @ParameterizedTest
  @ValueSource(longs = {-30_000, -86_400_000})
  void aStartWithAClockThatIsBehindKeepsTheOpeningsPolicy(long offsetMs) throws IOException {
    fixture.reload(RESERVE_ALL);
    fixture.advanceTime(60_000);
    Files.writeString(fixture.policyFile, APPROVE_ALL);
    fixture.clockOffsetMs = offsetMs;
    fixture.restartEngine();
    SignedProposal proposal = fixture.createProposals(1).getFirst();
    fixture.chain.openProposals(proposal);
    fixture.chain.advanceTime(5_000); // Both blocks precede the start, and it now catches up.
    fixture.commitEmptyBlock();
    fixture.askAgain();
    fixture.advanceTime(1_000);
    assertEquals(Choice.BLANK, fixture.getBallot(proposal));
    assertEquals("board", getAwaitingField("awaiting"));
    assertEquals(Choice.YES, fixture.getBallot(fixture.commitProposal()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "# edited before the second start"})
  void anIsolatedStartWithAClockThatIsBehindKeepsTheOpeningsPolicy(String comment)
      throws IOException {
    fixture.reload(RESERVE_ALL);
    fixture.advanceTime(60_000);
    Files.writeString(fixture.policyFile, APPROVE_ALL);
    fixture.clockOffsetMs = -30_000;
    fixture.isIsolated = true;
    fixture.restartEngine();
    fixture.advanceTime(1_000);

    SignedProposal proposal = fixture.createProposals(1).getFirst();
    fixture.chain.openProposals(proposal); // The isolated process has not seen this block.
    fixture.chain.advanceTime(5_000);
    fixture.chain.commitEmptyBlock();
    Files.writeString(fixture.policyFile, APPROVE_ALL + comment);
    fixture.clockOffsetMs = 0;
    fixture.isIsolated = false;
    fixture.restart();
    fixture.advanceTime(1_000);
    assertEquals(Choice.BLANK, fixture.getBallot(proposal));
    assertEquals("board", getAwaitingField("awaiting"));
    assertEquals(Choice.YES, fixture.getBallot(fixture.commitProposal()));
  }

  @Test
  void aChangeAtAStartThatBecameReadyHoldsNothingOfTheNextDowntime() throws IOException {
    fixture.reload(RESERVE_ALL);
    Files.writeString(fixture.policyFile, APPROVE_ALL);
    fixture.restart();
    fixture.advanceTime(10_000);
    SignedProposal proposal = fixture.createProposals(1).getFirst();
    fixture.chain.openProposals(proposal);
    fixture.chain.advanceTime(5_000);
    fixture.chain.commitEmptyBlock();
    fixture.restart();
    fixture.advanceTime(1_000);
    assertEquals(Choice.YES, fixture.getBallot(proposal));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLateBallotThatReadsAnEarlierValueIsCastAfterTheBackfill(boolean isPolicyReplaced)
      throws IOException {
    String policy = "version: 2\nrules: [{when: current_version > 0, vote: no}]\ndefault: abstain";
    fixture.reload(policy);
    SignedProposal proposal = fixture.createProposals(1).getFirst();
    long number = fixture.passUnasked(proposal);
    if (isPolicyReplaced) {
      fixture.reload(policy + " # edited");
    }
    fixture.hasHistoryGap = true;
    fixture.askAboutPage(number);
    fixture.advanceTime(2 * AwaitingIndex.LATE_RETENTION_MS);
    assertEquals(Choice.BLANK, fixture.getBallot(proposal));
    fixture.hasHistoryGap = false;
    fixture.advanceTime(11_000);
    assertEquals(Choice.ABSTAIN, fixture.getBallot(proposal));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aManualVoteDuringTheBackfillLeavesNoHold(boolean isPolicyReplaced) throws IOException {
    String policy = APPROVE_ALL + BOARD + "rules: [{when: current_version > 0, vote: board}]";
    fixture.reload(policy.replace("yes", "abstain"));
    SignedProposal proposal = fixture.createProposals(1).getFirst();
    long number = fixture.passUnasked(proposal);
    if (isPolicyReplaced) {
      fixture.reload("version: 2\ndefault: abstain");
    }
    fixture.hasHistoryGap = true;
    fixture.askAboutPage(number);
    Result result = fixture.castVote(proposal, Choice.NO);
    fixture.hasHistoryGap = false;
    fixture.advanceTime(11_000);
    assertEquals(Choice.ABSTAIN, fixture.getBallot(proposal));
    assertEquals(Result.UNAVAILABLE, result);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHoldIsReleasedAfterItsPageHasLeftTheMemory(boolean wasJudged) throws IOException {
    SignedProposal proposal = fixture.createProposals(1).getFirst();
    long number = fixture.passUnasked(proposal);
    if (wasJudged) {
      fixture.askAboutPage(number);
    }
    fixture.reload(APPROVE_ALL);
    fixture.advanceTime(2 * AwaitingIndex.LATE_RETENTION_MS);
    assertEquals(0, fixture.engine.countPages());
    fixture.backgroundPauseMs = 3_000;
    fixture.askAboutPage(fixture.passUnasked(fixture.createProposals(1).getFirst()));

    assertTrue(fixture.releaseHold(proposal));
    fixture.advanceTime(4_000);
    assertEquals(Choice.YES, fixture.getBallot(proposal));
  }

  @Test
  void aNewDiskHoldsWhatItsFirstPolicyLeavesToPeople() throws IOException {
    SignedProposal proposal = fixture.createProposals(1).getFirst();
    fixture.chain.openProposals(proposal);
    fixture.advanceTime(1_000);
    fixture.restartWithNewDisk();
    fixture.reload(APPROVE_ALL);
    fixture.askAgain();
    fixture.advanceTime(1_000);
    assertEquals(Choice.BLANK, fixture.getBallot(proposal));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewDiskHoldsWhatOpenedBeforeTheLastChangeOfThePolicyFile(boolean isDecided)
      throws IOException {
    SignedProposal held = fixture.commitProposal();
    if (isDecided) {
      fixture.passWithoutThisNode(held);
    }
    fixture.advanceTime(1_000);
    Files.writeString(fixture.policyFile, APPROVE_ALL);
    fixture.policyChangeTimeMs = fixture.chain.getTimeMs();
    SignedProposal missed = fixture.createProposals(1).getFirst();
    fixture.chain.openProposals(missed);
    fixture.chain.advanceTime(60_000);
    fixture.chain.commitEmptyBlock();
    fixture.isIsolated = true;
    fixture.restartWithNewDisk();
    fixture.isIsolated = false;
    fixture.restart();
    fixture.advanceTime(1_000);
    assertEquals(Map.of(missed.id(), Choice.YES), fixture.ballots);

    assertTrue(fixture.releaseHold(held));
    fixture.advanceTime(1_000);
    assertEquals(Choice.YES, fixture.getBallot(held));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aVoterThatHasNeverRunHoldsNothingOfTheTimeBeforeItsPolicyFile(boolean hasRun)
      throws IOException {
    fixture.close();
    EngineChain chain = new EngineChain(fixture.network, new InMemoryLedgerStore());
    chain.commitFences(hasRun ? chain.listNodeIndexes() : new int[] {1, 2, 3});
    fixture =
        new PolicyFixture(Files.createDirectory(directory.resolve("new")), APPROVE_ALL, chain);
    SignedProposal proposal = fixture.createProposals(1).getFirst();
    chain.openProposals(proposal);
    chain.advanceTime(60_000);
    fixture.policyChangeTimeMs = chain.getTimeMs();
    fixture.isIsolated = true;
    fixture.restartWithNewDisk();
    chain.commitFences(0);
    fixture.reportBlocks();
    fixture.askAgain();
    fixture.advanceTime(1_000);
    assertEquals(hasRun ? Choice.BLANK : Choice.YES, fixture.getBallot(proposal));
  }

  @Test
  void thePolicyFilesChangeTimeIgnoresAnOldModificationTime() throws IOException {
    long earlierMs = Files.getLastModifiedTime(fixture.policyFile).toMillis();
    Path prepared = Files.writeString(directory.resolve("prepared.yaml"), APPROVE_ALL);
    Files.setLastModifiedTime(prepared, FileTime.fromMillis(1_000));
    Files.move(prepared, fixture.policyFile, StandardCopyOption.REPLACE_EXISTING);
    long changeTimeMs = PolicyWatcher.readChangeTimeMs(fixture.policyFile);
    assertTrue(changeTimeMs >= earlierMs && changeTimeMs < Long.MAX_VALUE);
  }

  @Test
  void aCorrectedTypeDecidesALateBallotLongAfterTheOutcome() throws IOException {
    fixture.reload(PolicyFixture.DEFERRING_POLICY);
    SignedProposal proposal = fixture.commitProposal();
    fixture.passWithoutThisNode(proposal);
    fixture.advanceTime(3 * AwaitingIndex.LATE_RETENTION_MS);
    assertEquals(0, fixture.engine.countPages() + fixture.journalReadCount);
    fixture.reload(APPROVE_ALL);
    fixture.advanceTime(1_000);
    assertEquals(Choice.YES, fixture.getBallot(proposal));
  }
}
