package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.Replica;
import coop.cirrane.consensus.ballotsigning.BallotRequest;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.range.VoterAttestation;
import coop.cirrane.simulation.byzantine.CensoringLeader;
import coop.cirrane.simulation.cluster.ClusterOptions;
import coop.cirrane.simulation.cluster.Messages;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Dissent that arrives after the outcome stays on the record. */
class LateBallotTest extends ClusterTest {
  private static final int DISSENTER_INDEX = 6;

  private SignedProposal passWithoutDissenter(Duration lifetime) {
    return passWithoutDissenter(createOptions(1, 7), lifetime);
  }

  private SignedProposal passWithoutDissenter(ClusterOptions options, Duration lifetime) {
    start(
        options.setVotePattern((index, _) -> index == DISSENTER_INDEX ? Choice.BLANK : Choice.YES));
    SignedProposal proposal = client.submit(ProposalType.DISPATCH_RULE, lifetime);
    assertOutcome(Outcome.PASSED, proposal);
    return proposal;
  }

  private void castNo(SignedProposal proposal) {
    castChoice(proposal, Choice.NO);
  }

  private void castChoice(SignedProposal proposal, Choice choice) {
    cluster.getNode(DISSENTER_INDEX).castChoice(proposal, choice);
  }

  private void waitUntilCold() {
    advanceSeconds(11);
    assertProposalPasses();
    advanceSeconds(1);
  }

  /** Throws {@code LOST_BALLOT} if the chain lacks {@code choice} for too long. */
  private void dissentUnderCensoringLeader(Choice choice, boolean isPageCold, boolean isIdle) {
    SignedProposal proposal =
        passWithoutDissenter(
            createOptions(1, 7).setBehavior(0, new CensoringLeader(false)), LIFETIME);
    if (isPageCold) {
      waitUntilCold();
    }
    rotateLeaderUntil(node -> !node.isHonest());
    cluster.getInvariants().startDelayChecks();
    castChoice(proposal, choice);
    for (int step = 0; step < 80; step++) {
      if (!isIdle) {
        submitProposal();
      }
      cluster.advanceTime(Duration.ofMillis(250));
    }
  }

  @ParameterizedTest(name = "{0} isPageCold={1} isIdle={2}")
  @CsvSource({
    "NO, false, true",
    "NO, false, false",
    "NO, true, true",
    "NO, true, false",
    "ABSTAIN, false, true",
    "ABSTAIN, true, true",
    "YES, false, true",
    "YES, false, false",
    "YES, true, true",
    "YES, true, false"
  })
  void aFaultyLeaderCannotOmitALateChoice(Choice choice, boolean isPageCold, boolean isIdle) {
    assertDoesNotThrow(() -> dissentUnderCensoringLeader(choice, isPageCold, isIdle));
  }

  @Test
  void aRulesYesThatTheLeaderOfAnIdleLedgerNeverGetsIsRecorded() {
    start(createOptions(1, 7));
    rotateLeaderUntil(leader -> leader.getIndex() != DISSENTER_INDEX);
    SimulatedNode leader = cluster.getLeader();
    cluster
        .getNetwork()
        .setFilter(
            (sender, recipient, message) ->
                !(recipient.equals(leader)
                    && (message instanceof Message.InputEscalation
                        || (sender.getIndex() == DISSENTER_INDEX && carriesRecords(message)))));
    SignedProposal proposal = submitProposal();
    assertOutcome(Outcome.PASSED, proposal);
    advanceSeconds(20);

    assertRecorded(Choice.YES, proposal);
  }

  /** Also asserts that exactly one record in the chain holds the dissenter's ballot. */
  private void assertRecorded(Choice expected, SignedProposal proposal) {
    String nodeId = cluster.getNode(DISSENTER_INDEX).getId();
    long number = cluster.getInvariants().getProposalNumber(proposal.id());
    assertEquals(expected, cluster.getInvariants().getRecordedChoice(nodeId, proposal.id()));
    assertEquals(
        1,
        listInputs(RangeRecord.class, 0).stream()
            .filter(
                record ->
                    record.attestation() instanceof VoterAttestation.Single single
                        && single.voterNumber() == DISSENTER_INDEX)
            .filter(record -> record.choices().get(number) != Choice.BLANK)
            .count());
  }

  private static boolean carriesRecords(Message message) {
    return !Messages.listRecords(message).isEmpty();
  }

  static void censorLateRecord() {
    new LateBallotTest().dissentUnderCensoringLeader(Choice.NO, true, true);
  }

  @Test
  void aChoiceSoonAfterTheOutcomeIsRecorded() {
    SignedProposal proposal = passWithoutDissenter(LIFETIME);
    cluster.advanceTime(Duration.ofMillis(600));
    castNo(proposal);
    advanceSeconds(1);

    assertRecorded(Choice.NO, proposal);
    assertEquals(0, getDecision(proposal).noWeight());
  }

  @Test
  void aChoiceOnAColdPageIsRecordedOnceAlsoInALaterEpoch() {
    SignedProposal proposal = passWithoutDissenter(LIFETIME);
    waitUntilCold();
    cluster
        .getNetwork()
        .setFilter(
            (sender, _, message) ->
                sender.getIndex() != DISSENTER_INDEX || !carriesRecords(message));
    castNo(proposal);
    client.submitWeightChange(cluster.getNode(0), 11, LIFETIME);
    runUntilEpoch(1);
    cluster.getNetwork().heal();
    advanceSeconds(10);

    assertRecorded(Choice.NO, proposal);
    cluster.runUntilQuiescent(Duration.ofSeconds(2), TIMEOUT);
  }

  @Test
  void aBallotThatMissesTheEpochOfTheOutcomeIsRecordedInTheNext() {
    start(
        createOptions(1, 7)
            .setVotePattern((index, _) -> index == DISSENTER_INDEX ? Choice.NO : Choice.YES));
    rotateLeaderUntil(leader -> leader.getIndex() != DISSENTER_INDEX);
    cluster
        .getNetwork()
        .setFilter(
            (sender, _, message) ->
                sender.getIndex() != DISSENTER_INDEX
                    || message.epoch() > 0
                    || !carriesRecords(message));
    SignedProposal change = client.submitWeightChange(cluster.getNode(0), 11, LIFETIME);
    runUntilEpoch(1);
    advanceSeconds(2);

    assertEquals(0, getDecision(change).noWeight());
    assertRecorded(Choice.NO, change);
  }

  @Test
  void aChoiceThatMissesItsHotPageIsRecorded() {
    SignedProposal proposal = passWithoutDissenter(LIFETIME);
    cluster
        .getNetwork()
        .setFilter(
            (sender, _, message) ->
                sender.getIndex() != DISSENTER_INDEX || !carriesRecords(message));
    rotateLeaderUntil(leader -> leader.getIndex() != DISSENTER_INDEX);
    castNo(proposal);
    waitUntilCold();
    cluster.getNetwork().heal();
    advanceSeconds(3);
    assertRecorded(Choice.NO, proposal);
  }

  @Test
  void aNodeMakesNoChoiceAfterTheDeadline() {
    SignedProposal proposal = passWithoutDissenter(Duration.ofSeconds(2));
    advanceSeconds(3);
    long height = getCommittedHeight();
    castNo(proposal);
    advanceSeconds(3);

    assertEquals(height, getCommittedHeight());
  }

  /** Drops the records of the dissenter. */
  private void dropDissenterBallots() {
    rotateLeaderUntil(leader -> leader.getIndex() != DISSENTER_INDEX);
    cluster
        .getNetwork()
        .setFilter(
            (sender, _, message) ->
                sender.getIndex() != DISSENTER_INDEX || !carriesRecords(message));
  }

  private void breakLinkToLeader() {
    rotateLeaderUntil(leader -> leader.getIndex() != DISSENTER_INDEX);
    cluster.runUntilQuiescent(Duration.ofSeconds(2), TIMEOUT);
    Set<Integer> linkIndexes = Set.of(DISSENTER_INDEX, cluster.getLeader().getIndex());
    cluster
        .getNetwork()
        .setFilter(
            (sender, recipient, _) ->
                !linkIndexes.contains(sender.getIndex())
                    || !linkIndexes.contains(recipient.getIndex()));
  }

  private void restartDissenter() {
    cluster.getNode(DISSENTER_INDEX).crash();
    cluster.getNetwork().heal();
    cluster.getNode(DISSENTER_INDEX).start();
    cluster.runUntilReady(TIMEOUT);
    advanceSeconds(3);
  }

  /** Lets every node raise the floor of its journal. */
  private void pruneJournals() {
    for (int count = 0; count < 3; count++) {
      cluster.getLeader().execute(Replica::yieldLeadership);
      advanceSeconds(1);
      assertProposalPasses();
      advanceSeconds(2);
    }
  }

  @Test
  void aLateChoiceSurvivesARestartAndIsRecordedOnce() {
    SignedProposal proposal = passWithoutDissenter(LIFETIME);
    waitUntilCold();
    dropDissenterBallots();
    castNo(proposal);
    advanceSeconds(1);
    restartDissenter();
    restartDissenter();

    assertRecorded(Choice.NO, proposal);
  }

  @Test
  void aSignedLateChoiceBindsTheNextProcess() {
    SignedProposal proposal = passWithoutDissenter(LIFETIME);
    waitUntilCold();
    dropDissenterBallots();
    castNo(proposal);
    advanceSeconds(1);
    restartDissenter();
    castChoice(proposal, Choice.ABSTAIN);
    advanceSeconds(3);

    assertRecorded(Choice.NO, proposal);
  }

  @Test
  void aSignedChoiceIsRecordedIfItsPageBecomesColdWhileTheNodeIsDown() {
    SignedProposal proposal = passWithoutDissenter(LIFETIME);
    dropDissenterBallots();
    castNo(proposal);
    advanceSeconds(1);
    cluster.getNode(DISSENTER_INDEX).crash();
    waitUntilCold();
    cluster.getNetwork().heal();
    cluster.getNode(DISSENTER_INDEX).start();
    cluster.runUntilReady(TIMEOUT);
    advanceSeconds(3);

    assertRecorded(Choice.NO, proposal);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anUnrecordedYesBindsTheNodeOnAColdPage(boolean restarts) {
    start(createOptions(1, 7));
    dropDissenterBallots();
    SignedProposal proposal = submitProposal();
    assertOutcome(Outcome.PASSED, proposal);
    waitUntilCold();
    cluster.getNetwork().heal();
    pruneJournals();
    if (restarts) {
      restartDissenter();
    }
    castNo(proposal);
    advanceSeconds(3);

    assertRecorded(Choice.YES, proposal);
  }

  @Test
  void aLateRecordReachesAnIdleLeaderThroughTheOtherNodes() {
    SignedProposal proposal = passWithoutDissenter(LIFETIME);
    waitUntilCold();
    breakLinkToLeader();
    castNo(proposal);
    advanceSeconds(10);

    assertRecorded(Choice.NO, proposal);
  }

  @Test
  void dissentOutlastsABoundaryWhileItsNodeIsDown() {
    Choice[] majorityChoice = {Choice.BLANK};
    start(
        createOptions(1, 7)
            .setVotePattern(
                (index, signed) ->
                    signed.proposal().type().equals(ProposalType.WEIGHT_CHANGE)
                        ? Choice.YES
                        : index == DISSENTER_INDEX ? Choice.NO : majorityChoice[0]));
    SignedProposal proposal = submitProposal();
    advanceSeconds(3);
    cluster.getNode(DISSENTER_INDEX).crash();
    client.submitWeightChange(cluster.getNode(0), 11, LIFETIME);
    runUntilEpoch(1);
    advanceSeconds(2);
    majorityChoice[0] = Choice.YES;
    cluster.getNodes().stream()
        .filter(SimulatedNode::isRunning)
        .forEach(SimulatedNode::reevaluateBallots);
    assertOutcome(Outcome.PASSED, proposal);
    waitUntilCold();
    cluster.getNode(DISSENTER_INDEX).start();
    cluster.runUntilReady(TIMEOUT);
    advanceSeconds(3);

    assertRecorded(Choice.NO, proposal);
  }

  @Test
  void aChoiceOnAHotPageOfAnIdleLedgerIsRecordedDespiteABrokenLink() {
    SignedProposal proposal = passWithoutDissenter(LIFETIME);
    breakLinkToLeader();
    castChoice(proposal, Choice.YES);
    advanceSeconds(5);

    assertRecorded(Choice.YES, proposal);
  }

  @Test
  void aRecordThatReachesNoNodeOfAnIdleLedgerIsSentAgain() {
    SignedProposal proposal = passWithoutDissenter(LIFETIME);
    cluster.getNetwork().setFilter((_, _, message) -> !carriesRecords(message));
    castChoice(proposal, Choice.YES);
    advanceSeconds(20);
    cluster.getNetwork().heal();
    advanceSeconds(5);

    assertRecorded(Choice.YES, proposal);
  }

  @Test
  void dissentOnAnIdleLedgerIsRecordedWhileALinkStaysBroken() {
    SignedProposal proposal = passWithoutDissenter(LIFETIME);
    breakLinkToLeader();
    castNo(proposal);
    advanceSeconds(20);

    assertRecorded(Choice.NO, proposal);
  }

  @Test
  void lateDissentNearItsDeadlineReachesAnIdleLeaderThroughTheOtherNodes() {
    SignedProposal proposal = passWithoutDissenter(Duration.ofSeconds(10));
    advanceSeconds(2);
    breakLinkToLeader();
    castNo(proposal);
    advanceSeconds(9);
    cluster.getNetwork().heal();
    assertProposalPasses();
    advanceSeconds(20);

    assertTrue(
        cluster
            .getInvariants()
            .isBallotRecorded(cluster.getNode(DISSENTER_INDEX).getId(), proposal.id()));
  }

  @Test
  void aNodeThatLostItsJournalRecordsALateChoiceOnAnIdleLedger() {
    Choice[] majorityChoice = {Choice.BLANK};
    start(
        createOptions(1, 7)
            .setVotePattern(
                (index, _) -> index == DISSENTER_INDEX ? Choice.BLANK : majorityChoice[0]));
    SignedProposal proposal = submitProposal();
    advanceSeconds(2);
    cluster.getNode(DISSENTER_INDEX).loseJournal();
    restartDissenter();
    majorityChoice[0] = Choice.YES;
    cluster.getNodes().forEach(SimulatedNode::reevaluateBallots);
    assertOutcome(Outcome.PASSED, proposal);
    advanceSeconds(2);
    castNo(proposal);
    advanceSeconds(3);

    assertRecorded(Choice.NO, proposal);
  }

  @Test
  void aRefusedLateChoiceDropsNoOtherOne() {
    SignedProposal first = passWithoutDissenter(LIFETIME);
    List<SignedProposal> proposals = List.of(first, submitProposal(), submitProposal());
    waitUntilCold();
    SimulatedNode node = cluster.getNode(DISSENTER_INDEX);
    // Only the signer knows this choice.
    RangeRecord journaled = forgeRecord(DISSENTER_INDEX, first, "a").record();
    cluster.getInvariants().onPolicyChoice(node, first, Choice.ABSTAIN);
    node.execute(
        _ ->
            node.getProcess()
                .signBallot(
                    new BallotRequest.SignRecord(journaled.anchor(), journaled.choices(), false),
                    _ -> {}));
    advanceSeconds(1);
    proposals.forEach(this::castNo);
    advanceSeconds(3);
    proposals.forEach(
        proposal -> assertRecorded(proposal.equals(first) ? Choice.ABSTAIN : Choice.NO, proposal));
  }
}
