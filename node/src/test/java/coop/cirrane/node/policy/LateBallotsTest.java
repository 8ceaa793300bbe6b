package coop.cirrane.node.policy;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Lists;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.node.policy.ManualVoting.Result;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The ballots on decided proposals, after restarts, checkpoints and changes of the node. */
class LateBallotsTest {
  private static final String ABSTAIN_POLICY = "version: 2\ndefault: abstain";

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

  private void restartWithPolicy(String policy) throws IOException {
    fixture.commitUntilPagesAreCold();
    Files.writeString(fixture.policyFile, policy);
    fixture.restart();
  }

  private List<Choice> listBallots(List<SignedProposal> proposals) {
    return proposals.stream().map(fixture::getBallot).toList();
  }

  private List<SignedProposal> passPage(int size) {
    List<SignedProposal> proposals = fixture.createProposals(size);
    fixture.commitPage(proposals);
    fixture.passWithoutThisNode(proposals.getFirst());
    return proposals;
  }

  private void changeWeight() {
    fixture.approveProposals(
        fixture.chain.createProposal(ProposalType.WEIGHT_CHANGE, PolicyFixture.NODE_ID, "11"));
    fixture.commitEmptyBlock();
  }

  @Test
  void aRestartedNodeJudgesOnlyWhatNeitherTheTallyNorTheJournalHolds() throws IOException {
    List<SignedProposal> proposals = fixture.createProposals(5);
    fixture.chain.vote(fixture.commitPage(proposals), "n", 0);
    changeWeight();
    fixture.chain.vote(0, "yyyy", 1, 2, 3);
    fixture.chain.vote(0, "-n", 0);
    fixture.journaledChoices.put(proposals.get(2).id(), Choice.YES);
    restartWithPolicy(ABSTAIN_POLICY);
    fixture.advanceTime(1_000);

    assertEquals(
        List.of(Choice.BLANK, Choice.BLANK, Choice.BLANK, Choice.ABSTAIN, Choice.ABSTAIN),
        listBallots(proposals));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aManualVoteReplacesNoChoiceOfTheTallyOrTheJournal(boolean hasScanned) throws IOException {
    List<SignedProposal> proposals = fixture.createProposals(3);
    fixture.chain.vote(fixture.commitPage(proposals), "y", 0);
    changeWeight();
    fixture.passWithoutThisNode(proposals.getLast());
    fixture.journaledChoices.put(proposals.get(1).id(), Choice.YES);
    fixture.restartEngine();
    if (hasScanned) {
      fixture.askAgain();
    }

    assertEquals(
        List.of(Result.DECIDED, Result.DECIDED, Result.LATE),
        proposals.stream().map(proposal -> fixture.castVote(proposal, Choice.NO)).toList());
    assertEquals(Choice.YES, fixture.findTarget(proposals.get(0), Choice.NO).recordedChoice());
    assertEquals(Map.of(proposals.get(2).id(), Choice.NO), fixture.ballots);
  }

  @Test
  void aManualVoteIsNotStoredWhileTheJournalIsUnknown() throws IOException {
    SignedProposal proposal = passPage(1).getFirst();
    fixture.restartEngine();
    fixture.isSignerReachable = false;
    assertEquals(Result.UNAVAILABLE, fixture.castVote(proposal, Choice.NO));
    fixture.isSignerReachable = true;
    assertEquals(Result.LATE, fixture.castVote(proposal, Choice.YES));
  }

  @Test
  void aManualVoteReplacesNoChoiceThatTheReplicaHasYetToAccept() throws IOException {
    SignedProposal proposal = passPage(1).getFirst();
    fixture.acceptedPageLimit = 0;
    fixture.reload(ABSTAIN_POLICY);
    fixture.advanceTime(3 * AwaitingIndex.LATE_RETENTION_MS);
    assertEquals(Result.DECIDED, fixture.castVote(proposal, Choice.NO));
    fixture.acceptedPageLimit = 1;
    fixture.advanceTime(ChoiceSender.RETRY_DELAY_MS);
    assertEquals(Choice.ABSTAIN, fixture.getBallot(proposal));
  }

  @Test
  void aRecordedChoiceIsReportedAfterItsPageHasLeftTheState() {
    SignedProposal proposal = passPage(1).getFirst();
    assertEquals(Result.LATE, fixture.castVote(proposal, Choice.NO));
    assertEquals(Choice.BLANK, fixture.findTarget(proposal, Choice.NO).recordedChoice());
    fixture.chain.vote(0, "n", 0);
    assertEquals(Choice.NO, fixture.findTarget(proposal, Choice.NO).recordedChoice());
    fixture.chain.advanceTime(3_700_000);
    Stream.of(1, 2).forEach(_ -> fixture.commitEmptyBlock());
    assertTrue(fixture.chain.getState().findPage(0).isEmpty());
    assertEquals(Choice.NO, fixture.findTarget(proposal, Choice.NO).recordedChoice());
  }

  @Test
  void onlyDecidedPagesWaitForTheBackfill() throws IOException {
    long height = fixture.chain.getState().height() + 1;
    List<SignedProposal> proposals = List.of(passPage(1).getFirst(), fixture.commitProposal());
    fixture.missingHeights.add(height);
    restartWithPolicy(ABSTAIN_POLICY);
    fixture.advanceTime(1_000);
    fixture.reload("version: 2\ndefault: yes");
    fixture.advanceTime(2 * AwaitingIndex.LATE_RETENTION_MS);
    assertEquals(List.of(Choice.BLANK, Choice.ABSTAIN), listBallots(proposals));
    assertTrue(fixture.journalReadCount <= 26, "one in 5 s, got " + fixture.journalReadCount);
    assertEquals(Result.UNAVAILABLE, fixture.castVote(proposals.getFirst(), Choice.YES));

    fixture.missingHeights.clear();
    fixture.advanceTime(6_000);
    assertEquals(List.of(Choice.YES, Choice.ABSTAIN), listBallots(proposals));
  }

  @Test
  void afterARestartOpenPagesComeFirstAndDecidedOnesTakeAQuarterOfTheTime() throws IOException {
    List<SignedProposal> decided =
        Stream.generate(() -> passPage(1).getFirst()).limit(100).toList();
    SignedProposal open = fixture.commitProposal();
    restartWithPolicy(ABSTAIN_POLICY);
    fixture.blockReadDurationMs = 10;
    fixture.runTasks();
    assertEquals(Choice.ABSTAIN, fixture.getBallot(open));
    assertTrue(fixture.ballots.size() <= 2, "got " + fixture.ballots.size());

    fixture.advanceTime(2_000);
    assertEquals(50, fixture.ballots.size(), 3);
    fixture.advanceTime(2_100);
    assertEquals(Set.of(Choice.ABSTAIN), Set.copyOf(listBallots(decided)));
  }

  @Test
  void aLargeBacklogAfterARestartStaysOutOfMemoryUntilItsTurn() throws IOException {
    int pageSize = 1_024;
    int loadedPageCount = DeferredBallots.MAX_LATE_BACKLOG / pageSize;
    List<SignedProposal> proposals = new ArrayList<>();
    for (int count = 0; count < 3 * loadedPageCount; count++) {
      proposals.addAll(passPage(pageSize));
    }
    restartWithPolicy(ABSTAIN_POLICY);
    for (int count = 0; count < 100; count++) {
      fixture.advanceTime(100);
      assertTrue(fixture.engine.countPages() <= loadedPageCount + 1);
    }
    assertEquals(proposals.size(), Collections.frequency(listBallots(proposals), Choice.ABSTAIN));
    assertEquals(2 * loadedPageCount, fixture.journalReadCount);
  }

  private SignedProposal createProposal(long lifetimeMs) {
    return fixture.network.createProposal(
        List.of(new KeyChange(PolicyFixture.TYPE, "short", "1")),
        "",
        OptionalLong.empty(),
        fixture.chain.getTimeMs() + lifetimeMs);
  }

  /** The backlog fills the memory, and a backfill leaves it one page in 3 s. */
  @ParameterizedTest
  @ValueSource(longs = {10_000, 64_000})
  void aLateBallotNearItsDeadlinePrecedesABacklog(long lifetimeMs) throws IOException {
    for (int count = 0; count < 40; count++) {
      passPage(256);
    }
    restartWithPolicy(ABSTAIN_POLICY);
    fixture.backgroundPauseMs = 3_000;
    fixture.runTasks();
    SignedProposal proposal = createProposal(lifetimeMs);
    fixture.askAboutPage(fixture.passUnasked(proposal, createProposal(3_600_000)));
    fixture.advanceTime(5_000);
    fixture.commitEmptyBlock();
    fixture.advanceTime(1_000);
    assertEquals(Choice.ABSTAIN, fixture.getBallot(proposal));
    assertTrue(fixture.ballots.size() <= 4 * 256, "got " + fixture.ballots.size());
  }

  @Test
  void anOldOpenPageIsJudgedWhenItsFirstDeadlineGetsNear() throws IOException {
    Stream.generate(fixture::commitProposal).limit(20).forEach(_ -> {});
    SignedProposal proposal = createProposal(135_000);
    fixture.commitPage(List.of(proposal, createProposal(3_600_000)));
    fixture.advanceTime(DeferredBallots.URGENT_INTERVAL_MS);
    restartWithPolicy(ABSTAIN_POLICY);
    fixture.backgroundPauseMs = 3_000;
    fixture.advanceTime(7_000);
    assertEquals(Choice.ABSTAIN, fixture.getBallot(proposal));
  }

  @Test
  void aStoredVoteDoesNotWaitForAValidPolicy() throws IOException {
    List<SignedProposal> proposals = passPage(2);
    assertEquals(Result.LATE, fixture.castVote(proposals.getFirst(), Choice.NO));
    restartWithPolicy("version: 0");
    fixture.advanceTime(3 * AwaitingIndex.LATE_RETENTION_MS);
    assertEquals(List.of(Choice.NO, Choice.BLANK), listBallots(proposals));
    fixture.reload(ABSTAIN_POLICY);
    fixture.advanceTime(1_000);
    assertEquals(List.of(Choice.NO, Choice.ABSTAIN), listBallots(proposals));
  }

  @Test
  void aPageIsForgottenAtItsLastDeadline() throws IOException {
    fixture.reload("version: 0");
    passPage(1);
    fixture.advanceTime(3_000_000);
    fixture.commitEmptyBlock();
    assertEquals(1, fixture.engine.countPages());
    fixture.advanceTime(700_000);
    fixture.commitEmptyBlock();
    fixture.advanceTime(AwaitingIndex.LATE_RETENTION_MS);
    assertEquals(0, fixture.engine.countPages());
  }

  private void admitSuccessor(boolean isWithinOneBoundary) {
    String nodeId = PolicyFixture.NODE_ID;
    NodeInfo spare = fixture.network.createNode("spare", TestNetwork.getMemberId(0), 10, "east");
    NodeInfo successor = fixture.chain.createNode(nodeId, "successor", 10);
    List<SignedProposal> changes =
        List.of(
            createAddition(spare),
            fixture.chain.createProposal(ProposalType.NODE_BAN, nodeId, "\"transfer\""),
            createAddition(successor));
    for (List<SignedProposal> part : Lists.partition(changes, isWithinOneBoundary ? 3 : 2)) {
      fixture.chain.commitFences(fixture.chain.listNodeIndexes());
      fixture.approveProposals(part.toArray(SignedProposal[]::new));
      fixture.commitEmptyBlock();
    }
    assertEquals(successor, fixture.chain.getSnapshot().getNode(0));
    fixture.chain.commitFences(fixture.chain.listNodeIndexes());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSuccessorInheritsNoStoredVote(boolean isOfEarlierRelease) throws IOException {
    SignedProposal proposal = fixture.commitProposal();
    if (isOfEarlierRelease) {
      long deadlineMs = proposal.proposal().deadlineMs();
      try (var store = new ManualVoteStore(directory)) {
        store.writeVotes(
            List.of(new ManualVoteStore.Vote(proposal.id(), Choice.YES, deadlineMs, false)));
      }
    } else {
      assertEquals(Result.ACCEPTED, fixture.castVote(proposal, Choice.YES));
    }
    fixture.restart();
    fixture.runTasks();
    assertEquals(Choice.YES, fixture.getBallot(proposal));

    admitSuccessor(false);
    fixture.restart();
    fixture.advanceTime(10_000);
    assertEquals(Choice.BLANK, fixture.getBallot(proposal));
    assertEquals(Result.ACCEPTED, fixture.castVote(proposal, Choice.NO));
    fixture.restart();
    fixture.advanceTime(10_000);
    assertEquals(Choice.NO, fixture.getBallot(proposal));
  }

  @Test
  void aSuccessorInheritsNoHold() throws IOException {
    fixture.reload("version: 2");
    SignedProposal proposal = fixture.commitProposal();
    fixture.advanceTime(1_000);
    admitSuccessor(false);
    restartWithPolicy(ABSTAIN_POLICY);
    fixture.advanceTime(1_000);
    assertEquals(Choice.ABSTAIN, fixture.getBallot(proposal));
  }

  /** A lagging replica asks about the open position first. */
  @Test
  void aVoteIsAcceptedOnAPositionAboutWhichTheReplicaHasNotAsked() throws IOException {
    List<SignedProposal> proposals = fixture.createProposals(2);
    fixture.chain.vote(fixture.commitPage(proposals), "y", 1, 2, 3);
    fixture.restartEngine();
    fixture.askAboutOpenPositions(0);

    fixture.isSignerReachable = false;
    assertEquals(Result.UNAVAILABLE, fixture.castVote(proposals.getFirst(), Choice.NO));
    fixture.isSignerReachable = true;
    assertEquals(Result.LATE, fixture.castVote(proposals.getFirst(), Choice.NO));
    assertEquals(List.of(Choice.NO, Choice.BLANK), listBallots(proposals));
  }

  /** The node votes yes on three proposals, of which one passes. Then its ID gets a new holder. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSuccessorInheritsNoChoice(boolean isWithinOneBoundary) throws IOException {
    List<SignedProposal> proposals = fixture.createProposals(3);
    fixture.chain.vote(fixture.commitPage(proposals), "yyy", 0);
    fixture.chain.vote(0, "y", 1, 2, 3);
    admitSuccessor(isWithinOneBoundary);
    fixture.chain.vote(0, "-y", 1, 2, 3, 4);
    restartWithPolicy("version: 2");
    fixture.advanceTime(10_000);

    assertEquals(Map.of(), fixture.ballots);
    proposals.forEach(
        each -> assertEquals(Choice.BLANK, fixture.findTarget(each, Choice.NO).recordedChoice()));
    assertEquals(
        List.of(Result.DECIDED, Result.LATE, Result.ACCEPTED),
        proposals.stream().map(proposal -> fixture.castVote(proposal, Choice.NO)).toList());
    assertEquals(List.of(Choice.BLANK, Choice.NO, Choice.NO), listBallots(proposals));
  }

  @Test
  void aKeyChangeAllowsNoSecondVoteOnADecidedProposal() throws IOException {
    List<SignedProposal> proposals = fixture.createProposals(4);
    fixture.chain.vote(fixture.commitPage(proposals), "n--n", 0);
    fixture.chain.vote(0, "yyy", 1, 2, 3);
    fixture.chain.vote(0, "-n", 0);
    fixture.approveProposals(fixture.chain.createKeyChange(PolicyFixture.NODE_ID, "rotated"));
    fixture.commitEmptyBlock();
    fixture.chain.commitFences(0);
    restartWithPolicy("version: 2");
    fixture.advanceTime(10_000);

    // The proposals have a counted ballot, a late one, none, and a void one while still open.
    assertEquals(
        List.of(Result.DECIDED, Result.DECIDED, Result.LATE, Result.ACCEPTED),
        proposals.stream().map(proposal -> fixture.castVote(proposal, Choice.YES)).toList());
    fixture.chain.vote(0, "-yy", 0);
    assertEquals(
        List.of(Choice.NO, Choice.NO, Choice.YES, Choice.BLANK),
        Lists.transform(proposals, each -> fixture.findTarget(each, Choice.YES).recordedChoice()));
  }

  /** Without trusted old keys, the node cannot tell the yes from a thief's. */
  @Test
  void aVoidedVoteThatTheDiskLacksAwaitsTheOperator() throws IOException {
    fixture.reload("version: 2");
    SignedProposal proposal = fixture.commitProposal();
    fixture.chain.vote(fixture.getNumber(proposal), "y", 0);
    fixture.restartWithNewDisk();
    fixture.approveProposals(fixture.chain.createKeyChange(PolicyFixture.NODE_ID, "rotated"));
    fixture.commitEmptyBlock();
    fixture.chain.commitFences(0);
    fixture.restart();
    fixture.advanceTime(10_000);

    assertEquals(Choice.BLANK, fixture.findTarget(proposal, Choice.YES).recordedChoice());
    assertEquals(Choice.BLANK, fixture.getBallot(proposal));
    assertEquals(
        proposal.id().toHex(), fixture.listAwaiting().getFirst().path("proposal_id").asText());
  }

  @Test
  void aPageThatIsDecidedDuringAReloadFollowsTheNewRules() throws IOException {
    List<SignedProposal> proposals = Stream.generate(fixture::commitProposal).limit(3).toList();
    fixture.startReload(ABSTAIN_POLICY);
    fixture.passWithoutThisNode(proposals.getLast());
    fixture.advanceTime(1_000);
    assertEquals(Collections.nCopies(3, Choice.ABSTAIN), listBallots(proposals));
  }

  private SignedProposal createAddition(NodeInfo node) {
    return fixture.chain.createProposal(
        ProposalType.MEMBERSHIP_CHANGE, node.nodeId(), TestNetwork.formatNodeAddition(node));
  }
}
