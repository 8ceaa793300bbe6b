package coop.cirrane.node.policy;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import coop.cirrane.core.api.BallotHealth;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.engine.BlockOutcome;
import coop.cirrane.node.policy.ManualVoting.Result;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PolicyEngineTest {
  private static final String APPROVE_ALL = "version: 1\ndefault: yes";

  @TempDir Path directory;
  private PolicyFixture fixture;

  @BeforeEach
  void createFixture() throws IOException {
    fixture = new PolicyFixture(directory, PolicyFixture.DEFERRING_POLICY);
  }

  @AfterEach
  void closeFixture() throws IOException {
    fixture.close();
  }

  private static List<String> listIds(ManualVoting.Listing listing) {
    return listing.ballots().stream().map(ballot -> ballot.path("proposal_id").asText()).toList();
  }

  @Test
  void reloadAppliesToAwaitingProposalsOnceTheFileIsStable() throws IOException {
    SignedProposal proposal = fixture.commitProposal();
    Files.writeString(fixture.policyFile, APPROVE_ALL);
    fixture.advanceTime(500);
    assertEquals(Choice.BLANK, fixture.getBallot(proposal));
    fixture.advanceTime(500);
    assertEquals(Choice.YES, fixture.getBallot(proposal));
    assertEquals(Result.NOT_AWAITING, fixture.castVote(proposal, Choice.NO));
  }

  @Test
  void brokenOrDeletedPolicyStopsAutomaticBallotsAndIsReported() throws IOException {
    fixture.reload(APPROVE_ALL);
    fixture.reload(APPROVE_ALL + "\nrules: [");
    assertEquals(Choice.BLANK, fixture.getBallot(fixture.commitProposal()));
    assertTrue(fixture.engine.getStatus().toHealth().findFault().isPresent());
    fixture.reload(APPROVE_ALL);
    fixture.advanceTime(500);
    assertEquals("", fixture.engine.getStatus().toHealth().explain());
    Files.delete(fixture.policyFile);
    fixture.advanceTime(1_000);
    assertEquals(Choice.BLANK, fixture.getBallot(fixture.commitProposal()));
    assertEquals(1, fixture.listAwaiting().size());
  }

  @Test
  void failingRuleAndUnansweredBallotsAreReported() throws IOException {
    fixture.reload("version: 1\nrules: [{when: value.prise > 0, vote: yes}]");
    fixture.commitProposal(new KeyChange(PolicyFixture.TYPE, "key", "{\"price\": 1}"));
    fixture.advanceTime(90_000);
    BallotHealth health = fixture.engine.getStatus().toHealth();
    assertTrue(health.ruleFailed());
    assertEquals(1, health.awaitingOperatorCount());
    assertEquals(90_000, (double) health.oldestAwaitingMs(), 1_000);
  }

  @Test
  void manualVoteIsWriteOnceAndSurvivesRestartAndPolicyChange() throws IOException {
    SignedProposal proposal = fixture.commitProposal();
    assertEquals(1, fixture.listAwaiting().size());
    assertEquals(Result.ACCEPTED, fixture.castVote(proposal, Choice.NO));
    assertEquals(Choice.NO, fixture.getBallot(proposal));
    assertEquals(List.of(), fixture.listAwaiting());
    Files.writeString(fixture.policyFile, APPROVE_ALL);
    fixture.restart();
    fixture.runTasks();
    assertEquals(Choice.NO, fixture.getBallot(proposal));
    assertEquals(Result.ACCEPTED, fixture.castVote(proposal, Choice.NO));
    assertEquals(Result.CONFLICTING, fixture.castVote(proposal, Choice.YES));
  }

  static KeyChange createRulesVersionChange(long rulesVersion) {
    return new KeyChange(
        ProposalType.CHARTER_CHANGE, "rules_version", "{\"rules_version\": " + rulesVersion + "}");
  }

  @Test
  void neitherRulesNorOperatorVoteYesOnAnUnimplementedRulesVersion() throws IOException {
    fixture.reload("version: 2\ndefault: yes");
    KeyChange upgrade = createRulesVersionChange(RulesVersion.LATEST + 1);
    SignedProposal single = fixture.commitProposal(upgrade);
    SignedProposal atomic =
        fixture.commitProposal(new KeyChange(PolicyFixture.TYPE, "key", "1"), upgrade);
    assertEquals(Map.of(), fixture.ballots);
    assertEquals(
        "would be yes, but this software does not implement rules_version "
            + (RulesVersion.LATEST + 1),
        fixture.listAwaiting().getLast().path("reason").asText());
    assertEquals(Result.UNSUPPORTED_RULES_VERSION, fixture.castVote(single, Choice.YES));
    assertEquals(Result.UNSUPPORTED_RULES_VERSION, fixture.castVote(atomic, Choice.YES));
    assertEquals(Result.ACCEPTED, fixture.castVote(single, Choice.NO));
    assertEquals(Map.of(single.id(), Choice.NO), fixture.ballots);
    assertEquals(
        Choice.YES,
        fixture.getBallot(fixture.commitProposal(createRulesVersionChange(RulesVersion.LATEST))));
  }

  @Test
  void onlyTheOperatorVotesYesOnAThirdOfTheWeightForOneMember() throws IOException {
    fixture.reload("version: 2\ndefault: yes");
    SignedProposal single = fixture.commitProposal(createNodeAddition(5));
    fixture.commitProposal(new KeyChange(PolicyFixture.TYPE, "key", "1"), createNodeAddition(5));
    assertEquals(Map.of(), fixture.ballots);
    assertEquals(
        "would be yes, but member member-1 would hold a third of the weight",
        fixture.listAwaiting().getFirst().path("reason").asText());
    assertEquals(Result.ACCEPTED, fixture.castVote(single, Choice.YES));
    assertEquals(Choice.YES, fixture.getBallot(fixture.commitProposal(createNodeAddition(4))));
  }

  @Test
  void aProposalThatWasDominantInItsOpeningEpochAwaitsTheOperatorInLaterOnes() throws IOException {
    fixture.reload("version: 2\ndefault: yes");
    SignedProposal proposal = fixture.commitProposal(createNodeAddition(5));
    fixture.approveProposals(
        fixture.chain.createProposal(ProposalType.WEIGHT_CHANGE, TestNetwork.getNodeId(0), "11"));
    fixture.commitEmptyBlock();
    assertEquals(101, fixture.chain.getState().epoch().snapshot().totalWeight());

    fixture.reload("version: 2\nrules: []\ndefault: yes");
    assertEquals(Choice.BLANK, fixture.getBallot(proposal));
    fixture.restart();
    fixture.runTasks();
    assertEquals(Choice.BLANK, fixture.getBallot(proposal));
    assertEquals(Result.ACCEPTED, fixture.castVote(proposal, Choice.YES));
  }

  /** Member 1 has 30 of 100. */
  private KeyChange createNodeAddition(int weight) {
    return new KeyChange(
        ProposalType.MEMBERSHIP_CHANGE,
        "extra",
        TestNetwork.formatNodeAddition(
            fixture.network.createNode("extra", TestNetwork.getMemberId(1), weight, "east")));
  }

  @Test
  void ruleCapsAWeightStepFromTheGenesisOn() throws IOException {
    fixture.reload(
        """
        version: 2
        rules: [{when: 'value > current_value * 1.1 || current_changed_ms > now_ms', vote: no}]
        default: yes
        """);
    String nodeId = TestNetwork.getNodeId(0);
    assertEquals(
        List.of(Choice.YES, Choice.NO),
        Stream.of("11", "12")
            .map(weight -> new KeyChange(ProposalType.WEIGHT_CHANGE, nodeId, weight, 0))
            .map(change -> fixture.getBallot(fixture.commitProposal(change)))
            .toList());
  }

  @Test
  void operatorSeesTheSettingsOfTheSnapshotAsCurrentValues() {
    String charter = ProposalType.CHARTER_CHANGE;
    fixture.commitProposal(
        new KeyChange(ProposalType.WEIGHT_CHANGE, TestNetwork.getNodeId(0), "11"),
        new KeyChange(ProposalType.WEIGHT_CHANGE, "unknown", "11"),
        new KeyChange(charter, charter, "{\"threshold_percent\": 95}"),
        new KeyChange(charter, "quotas", "{\"budget_bytes\": 2000000}"),
        createRulesVersionChange(5));
    // The change of one threshold raises that of the charter. Neither has met a boundary yet.
    fixture.approveProposals(
        fixture.createProposal(
            new KeyChange(charter, PolicyFixture.TYPE, "{\"threshold_percent\": 85}"),
            new KeyChange(charter, "quotas", "{\"budget_bytes\": 3000000}")));
    ObjectNode ballot = fixture.listAwaiting().getFirst();
    assertEquals(
        List.of(
            "10",
            "null",
            "{\"threshold_percent\":85}",
            "{\"budget_bytes\":3000000,\"refill_bytes_per_day\":268435456}",
            "{\"rules_version\":5}"),
        ballot.findValuesAsText("current_value"));
    assertEquals(List.of("0", "0", "0", "1", "0"), ballot.findValuesAsText("current_version"));
  }

  @Test
  void verdictOnANewBlockYieldsToAReloadBeforeTheBlockIsFinal() throws IOException {
    List<SignedProposal> proposals = fixture.createProposals(1);
    BlockOutcome block = fixture.receiveBlock(proposals);
    fixture.reload(APPROVE_ALL);
    fixture.chain.commit(block);
    fixture.reportBlocks();
    assertEquals(Choice.YES, fixture.getBallot(proposals.getFirst()));
  }

  @Test
  void failedWriteCastsNoBallot() throws IOException {
    SignedProposal proposal = fixture.commitProposal();
    Path obstacle = Files.createFile(directory.resolve(ManualVoteStore.DIRECTORY_NAME));
    assertThrows(CompletionException.class, () -> fixture.castVote(proposal, Choice.YES));
    assertEquals(Choice.BLANK, fixture.getBallot(proposal));
    assertEquals(1, fixture.failures.size());
    fixture.failures.clear();
    Files.delete(obstacle);
    fixture.restart();
    assertEquals(Result.ACCEPTED, fixture.castVote(proposal, Choice.YES));
  }

  static byte[] encodeVoteFile(Digest proposalId, Choice choice, long deadlineMs) {
    ByteWriter writer =
        new ByteWriter()
            .writeByte(1)
            .writeCount(1)
            .write(proposalId)
            .writeEnum(choice)
            .writeLong(deadlineMs);
    return writer.write(writer.toDigest()).toBytes();
  }

  @Test
  void votesOfTheFirstReleaseAreKept() throws IOException {
    SignedProposal proposal = fixture.commitProposal();
    Path file = directory.resolve(ManualVoteFile.FILE_NAME);
    Files.write(file, encodeVoteFile(proposal.id(), Choice.NO, proposal.proposal().deadlineMs()));
    Files.writeString(fixture.policyFile, APPROVE_ALL);
    fixture.restart();
    assertFalse(Files.exists(file));
    fixture.restart();
    fixture.runTasks();
    assertEquals(Choice.NO, fixture.getBallot(proposal));
  }

  @Test
  void proposalAwaitsOnlyOnceItsBlockIsFinal() {
    fixture.receiveBlock(fixture.createProposals(1));
    assertEquals(List.of(), fixture.listAwaiting());
    SignedProposal proposal = fixture.commitProposal();
    assertEquals(
        List.of(proposal.id().toHex()), listIds(fixture.listAwaiting(BallotCursor.START, 0, 10)));
  }

  @Test
  void operatorRecordsALateChoiceUntilTheDeadline() {
    List<SignedProposal> proposals = Stream.generate(fixture::commitProposal).limit(3).toList();
    proposals.forEach(fixture::passWithoutThisNode);
    assertEquals(List.of(), fixture.listAwaiting());
    assertEquals(Result.LATE, fixture.castVote(proposals.get(0), Choice.NO));
    assertEquals(Result.CONFLICTING, fixture.castVote(proposals.get(0), Choice.YES));
    fixture.advanceTime(2 * AwaitingIndex.LATE_RETENTION_MS);
    assertEquals(Result.LATE, fixture.castVote(proposals.get(1), Choice.ABSTAIN));
    fixture.advanceTime(3_600_000);
    assertEquals(Result.DECIDED, fixture.castVote(proposals.get(2), Choice.NO));
    assertEquals(
        List.of(Choice.NO, Choice.ABSTAIN, Choice.BLANK),
        Lists.transform(proposals, fixture::getBallot));
  }

  @Test
  void acknowledgedVoteIsCastAgainIfTheOutcomeCameWhileTheNodeWasDown() throws IOException {
    SignedProposal proposal = fixture.commitProposal();
    assertEquals(Result.ACCEPTED, fixture.castVote(proposal, Choice.NO));
    fixture.passWithoutThisNode(proposal);
    fixture.advanceTime(60_000);
    fixture.commitEmptyBlock();
    fixture.restartEngine(); // The replica's scan can take long to reach the page.
    fixture.advanceTime(10_000);
    assertEquals(Choice.NO, fixture.getBallot(proposal));
  }

  @Test
  void cursorSkipsAndRepeatsNothingWhileVotesAreCast() {
    List<SignedProposal> proposals = fixture.createProposals(50);
    Lists.partition(proposals, 7).forEach(fixture::commitPage);
    List<String> expectedIds = proposals.stream().map(proposal -> proposal.id().toHex()).toList();
    assertEquals(
        expectedIds.subList(16, 21), listIds(fixture.listAwaiting(BallotCursor.START, 16, 5)));
    List<String> listedIds = new ArrayList<>();
    Optional<BallotCursor> cursor = Optional.of(BallotCursor.START);
    while (cursor.isPresent()) {
      ManualVoting.Listing page = fixture.listAwaiting(cursor.get(), 0, 5);
      fixture.castVote(proposals.get(listedIds.size()), Choice.YES);
      listedIds.addAll(listIds(page));
      cursor = page.next();
    }
    assertEquals(expectedIds, listedIds);
  }

  @Test
  void onlyOldOpenPagesWaitForTheBackgroundBudget() throws IOException {
    Lists.partition(fixture.createProposals(3), 1).forEach(fixture::commitPage);
    fixture.chain.advanceTime(DeferredBallots.URGENT_INTERVAL_MS + 1);
    Lists.partition(fixture.createProposals(4), 1).forEach(fixture::commitPage);
    fixture.chain.advanceTime(30_000);
    fixture.commitEmptyBlock();
    Files.writeString(fixture.policyFile, APPROVE_ALL);
    fixture.backgroundPauseMs = 1_000;
    fixture.restart();

    fixture.advanceTime(100);
    assertEquals(4 + 1, fixture.ballots.size());
    fixture.advanceTime(2_000);
    assertEquals(4 + 3, fixture.ballots.size());
  }

  @Test
  void backlogCostsOtherWorkNoBlockRead() throws IOException {
    List<SignedProposal> backlog = fixture.createProposals(2_000);
    Lists.partition(backlog, 10).forEach(fixture::commitPage);
    fixture.chain.advanceTime(60_000);
    fixture.commitEmptyBlock();
    fixture.restart();
    fixture.runTasks();
    fixture.chain.advanceTime(60_000);
    fixture.commitEmptyBlock(); // Evicts the proposals that the rules have read.
    fixture.advanceTime(500);
    assertEquals(2_000, fixture.engine.getStatus().awaitingOperatorCount());
    fixture.readHeights.clear();
    fixture.advanceTime(60_000);
    assertEquals(Set.of(), fixture.readHeights);
    SignedProposal passed = fixture.commitProposal();
    fixture.passWithoutThisNode(passed);
    assertEquals(Set.of(), fixture.readHeights);
    assertEquals(20, fixture.listAwaiting(BallotCursor.START, 1_500, 20).ballots().size());
    assertEquals(2, fixture.readHeights.size());
    assertEquals(Result.ACCEPTED, fixture.castVote(backlog.get(1_234), Choice.YES));
    assertEquals(3, fixture.readHeights.size());
    assertEquals(Result.ACCEPTED, fixture.castVote(backlog.get(1_235), Choice.NO));

    // After a restart, the replica thread reads none of it, and a new proposal goes first.
    Files.writeString(fixture.policyFile, APPROVE_ALL);
    fixture.restart();
    fixture.receiveBlock(fixture.createProposals(1));
    assertEquals(Set.of(), fixture.readHeights);
    assertEquals(1, fixture.ballots.size());
    fixture.runTasks();
    assertEquals(
        1, backlog.stream().filter(proposal -> fixture.getBallot(proposal) != Choice.YES).count());
  }

  @Test
  void repeatDoesNotAcknowledgeTheRowOfAFailedWrite() throws IOException {
    fixture.castVote(fixture.commitProposal(), Choice.YES);
    SignedProposal proposal = fixture.commitProposal();
    Path countFile = directory.resolve(ManualVoteStore.DIRECTORY_NAME).resolve("write-count");
    Files.delete(countFile);
    Files.createDirectories(countFile.resolve("obstacle"));
    assertThrows(CompletionException.class, () -> fixture.castVote(proposal, Choice.YES));
    assertThrows(CompletionException.class, () -> fixture.castVote(proposal, Choice.YES));
    assertFalse(fixture.failures.isEmpty());
    fixture.failures.clear();
  }

  @Test
  void aWrongClockDecidesNoLateVote() {
    SignedProposal proposal = fixture.commitProposal();
    fixture.passWithoutThisNode(proposal);
    for (long offsetMs : List.of(7_200_000L, -7_200_000L)) {
      fixture.clockOffsetMs = offsetMs;
      var error =
          assertThrows(CompletionException.class, () -> fixture.castVote(proposal, Choice.NO));
      assertTrue(String.valueOf(error.getMessage()).contains("synchronize the clock"));
    }
    fixture.clockOffsetMs = 0;
    assertEquals(Result.LATE, fixture.castVote(proposal, Choice.NO));
  }

  @Test
  void lateVoteIsRefusedWhileTheReplicaHoldsAnUnrecordedChoice() throws IOException {
    fixture.reload(APPROVE_ALL);
    SignedProposal proposal = fixture.commitProposal();
    fixture.passWithoutThisNode(proposal);
    fixture.advanceTime(600_000);
    assertEquals(Result.DECIDED, fixture.castVote(proposal, Choice.NO));
  }

  @Test
  void pageOfProposalsOnLargeValuesStaysWithinItsLimit() {
    String value = '"' + "x".repeat(16_000) + '"';
    KeyChange[] changes = new KeyChange[600];
    for (int index = 0; index < changes.length; index++) {
      changes[index] = new KeyChange(PolicyFixture.TYPE, "k" + index, "1");
      fixture.approveProposals(
          fixture.createProposal(new KeyChange(PolicyFixture.TYPE, "k" + index, value)));
    }
    for (int count = 0; count < 5; count++) {
      fixture.commitProposal(changes);
    }
    ManualVoting.Listing first = fixture.listAwaiting(BallotCursor.START, 0, 100);
    assertTrue(Json.toBytes(first.ballots()).length <= 8 << 20);
    assertEquals(value, first.ballots().getFirst().at("/changes/0/current_value").asText());
    assertTrue(first.ballots().getFirst().at("/changes/599/current_value_omitted").asBoolean());
    assertEquals(1, first.ballots().getFirst().at("/changes/599/current_version").asInt());
    ManualVoting.Listing second = fixture.listAwaiting(first.next().orElseThrow(), 0, 100);
    assertEquals(5, first.ballots().size() + second.ballots().size());
  }

  private static final String REJECT_SECOND_VALUE =
      "version: 2\nrules: [{when: current_version > 0, vote: no}]\ndefault: abstain";

  @Test
  void aRestartedNodeDoesNotJudgeAProposalByItsOwnEffect() throws IOException {
    SignedProposal passed = fixture.commitProposal();
    fixture.passWithoutThisNode(passed);
    SignedProposal open = fixture.commitProposal();
    Files.writeString(fixture.policyFile, REJECT_SECOND_VALUE);
    fixture.restart();
    fixture.advanceTime(100);
    assertEquals(Choice.ABSTAIN, fixture.getBallot(passed));
    assertEquals(Choice.NO, fixture.getBallot(open));

    fixture.areOutcomesUnavailable = true;
    fixture.restart();
    fixture.advanceTime(100);
    assertEquals(Choice.BLANK, fixture.getBallot(passed));
    fixture.areOutcomesUnavailable = false;
    assertEquals(Result.LATE, fixture.castVote(passed, Choice.YES));
  }

  @ParameterizedTest
  @CsvSource({"false, ABSTAIN", "true, BLANK"})
  void anOutcomeThatThePolicyThreadHasNotSeenDecidesNoBallot(
      boolean areOutcomesUnavailable, Choice expected) throws IOException {
    fixture.areOutcomesUnavailable = areOutcomesUnavailable;
    SignedProposal proposal = fixture.createProposals(1).getFirst();
    fixture.chain.vote(fixture.commitPage(List.of(proposal)), "y", 1, 2, 3);
    fixture.reload(REJECT_SECOND_VALUE);
    assertEquals(expected, fixture.getBallot(proposal));
  }

  @Test
  void anOutcomeThatNoHeadCoversLosesNoLateBallot() throws IOException {
    SignedProposal proposal = fixture.commitProposal();
    fixture.passWithoutThisNode(proposal);
    fixture.isHeadBehind = true;
    fixture.reload(REJECT_SECOND_VALUE);
    fixture.advanceTime(100);
    assertEquals(Choice.ABSTAIN, fixture.getBallot(proposal));
  }

  /** The replica has passed the proposal and a later one on its key, and has reported neither. */
  @ParameterizedTest
  @ValueSource(strings = {"current_version > 0", "deadline_ms - now_ms < 3550000"})
  void aReplicaThatIsAheadShowsTheRulesNoLaterState(String condition) throws IOException {
    SignedProposal proposal = fixture.createProposal(0, "1");
    fixture.chain.vote(fixture.commitPage(List.of(proposal)), "y", 1, 2, 3);
    fixture.chain.advanceTime(100_000);
    long laterNumber = fixture.chain.openProposals(fixture.createProposal(0, "2"));
    fixture.chain.vote(laterNumber, "y", 1, 2, 3);
    fixture.engine.ledger.updateTime(fixture.chain.getState());
    fixture.askAboutPage(fixture.chain.openProposals(fixture.createProposal(0, "3")));
    fixture.reload(
        "version: 2\nrules: [{when: %s, vote: no}]\ndefault: abstain".formatted(condition));
    assertEquals(Choice.ABSTAIN, fixture.getBallot(proposal));
  }

  @Test
  void aRemovedNodeAcknowledgesNoVote() {
    SignedProposal open = fixture.commitProposal();
    SignedProposal decided = fixture.commitProposal();
    fixture.passWithoutThisNode(decided);
    String nodeId = TestNetwork.getNodeId(0);
    NodeInfo added =
        fixture.network.createNode("added", TestNetwork.getMemberId(0), 10, "region-1");
    fixture.approveProposals(
        fixture.chain.createProposal(
            ProposalType.MEMBERSHIP_CHANGE, added.nodeId(), TestNetwork.formatNodeAddition(added)),
        fixture.chain.createProposal(
            ProposalType.MEMBERSHIP_CHANGE, nodeId, "{\"action\":\"remove_node\"}"));
    fixture.commitEmptyBlock();
    assertEquals(-1, fixture.chain.getState().epoch().snapshot().indexOf(nodeId));

    assertEquals(
        List.of(Result.NOT_AWAITING, Result.NOT_AWAITING),
        List.of(fixture.castVote(open, Choice.NO), fixture.castVote(decided, Choice.NO)));
  }

  @Test
  void aNodeWhoseIdHasOtherKeysAcknowledgesNoVote() {
    SignedProposal proposal = fixture.commitProposal();
    fixture.hasCurrentKeys = false;
    assertEquals(Result.UNAVAILABLE, fixture.castVote(proposal, Choice.NO));
    fixture.hasCurrentKeys = true;
    assertEquals(Result.ACCEPTED, fixture.castVote(proposal, Choice.YES));
  }

  @Test
  void deletesTheQuestionFileOfEarlierReleases() throws IOException {
    SignedProposal proposal = fixture.commitProposal();
    Path file =
        Files.write(directory.resolve(PolicyEngine.OBSOLETE_FILE_NAME), new byte[] {1, 1, 0});
    Files.writeString(fixture.policyFile, APPROVE_ALL);
    fixture.restart();
    fixture.runTasks();
    assertFalse(Files.exists(file));
    assertEquals(Choice.YES, fixture.getBallot(proposal));
  }

  @Test
  void readsAKeyAsItWasBeforeAnOutcome() throws IOException {
    List<SignedProposal> proposals =
        Stream.of("10", "9", "8").map(value -> fixture.createProposal(0, value)).toList();
    for (SignedProposal proposal : proposals) {
      fixture.commitPage(List.of(proposal));
      fixture.passWithoutThisNode(proposal);
    }
    fixture.reload(
        """
        version: 2
        rules:
          - {when: 'current_version == 0 && value == 10', vote: abstain}
          - {when: 'current_version == 11 - int(current_value) && current_value == value + 1.0', vote: no}
        """);
    fixture.advanceTime(100);
    assertEquals(
        List.of(Choice.ABSTAIN, Choice.NO, Choice.NO),
        Lists.transform(proposals, fixture::getBallot));
  }
}
