package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.Replica;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.signing.DeferredChoice;
import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.consensus.signing.SigningRequest;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.LateBallots;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.Batch;
import coop.cirrane.simulation.byzantine.CensoringLeader;
import coop.cirrane.simulation.cluster.ClusterOptions;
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
    SimulatedNode node = cluster.getNode(DISSENTER_INDEX);
    cluster.getInvariants().onPolicyChoice(node, proposal, choice);
    node.execute(replica -> replica.castBallots(List.of(createChoice(proposal, choice))));
  }

  private DeferredChoice createChoice(SignedProposal proposal, Choice choice) {
    Entry.Decision decision = getDecision(proposal);
    return new DeferredChoice(
        proposal.id(),
        decision.openingHash(),
        decision.position(),
        proposal.proposal().deadlineMs(),
        choice);
  }

  private List<LateBallots.Item> listLateItems() {
    return cluster.getInvariants().getBlocks().stream()
        .flatMap(block -> block.getBody().lateBallots().stream())
        .flatMap(record -> record.items().stream())
        .toList();
  }

  private void closeBatches() {
    advanceSeconds(11);
    assertProposalPasses();
    advanceSeconds(1);
  }

  /** Throws {@code LOST_BALLOT} if the chain lacks {@code choice} for too long. */
  private void dissentUnderCensoringLeader(Choice choice, boolean closesBatch, boolean isIdle) {
    SignedProposal proposal =
        passWithoutDissenter(
            createOptions(1, 7).setBehavior(0, new CensoringLeader(false)), LIFETIME);
    if (closesBatch) {
      closeBatches();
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

  @ParameterizedTest(name = "{0} closesBatch={1} isIdle={2}")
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
  void aFaultyLeaderCannotOmitALateChoice(Choice choice, boolean closesBatch, boolean isIdle) {
    assertDoesNotThrow(() -> dissentUnderCensoringLeader(choice, closesBatch, isIdle));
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
                    && (message instanceof Message.Escalation
                        || (sender.getIndex() == DISSENTER_INDEX && carriesSets(message)))));
    SignedProposal proposal = submitProposal();
    assertOutcome(Outcome.PASSED, proposal);
    advanceSeconds(20);

    assertRecorded(proposal);
  }

  private void assertRecorded(SignedProposal proposal) {
    String nodeId = cluster.getNode(DISSENTER_INDEX).getId();
    assertTrue(cluster.getInvariants().isBallotRecorded(nodeId, proposal.id()));
  }

  static void censorLateRecord() {
    new LateBallotTest().dissentUnderCensoringLeader(Choice.NO, true, true);
  }

  @Test
  void aChoiceSoonAfterTheOutcomeIsRecordedInItsBatch() {
    SignedProposal proposal = passWithoutDissenter(LIFETIME);
    cluster.advanceTime(Duration.ofMillis(600));
    castNo(proposal);
    advanceSeconds(1);

    Batch batch =
        cluster
            .getNode(0)
            .getProcess()
            .getLedger()
            .getFinalizedState()
            .findBatch(getDecision(proposal).openingHash())
            .orElseThrow();
    assertEquals("n", batch.getRecordedChoices(DISSENTER_INDEX).toString());
    assertEquals(0, getDecision(proposal).noWeight());
    assertEquals(List.of(), listLateItems());
  }

  @Test
  void aChoiceAfterItsBatchHasClosedIsRecordedOnceAlsoInALaterEpoch() {
    SignedProposal proposal = passWithoutDissenter(LIFETIME);
    closeBatches();
    cluster.getNetwork().setFilter((_, _, message) -> !(message instanceof Message.LateVote));
    castNo(proposal);
    client.submitWeightChange(cluster.getNode(0), 11, LIFETIME);
    runUntilEpoch(1);
    cluster.getNetwork().heal();
    advanceSeconds(10);

    assertEquals(List.of(new LateBallots.Item(proposal.id(), Choice.NO)), listLateItems());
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
                    || !(message instanceof Message.Ballots));
    SignedProposal change = client.submitWeightChange(cluster.getNode(0), 11, LIFETIME);
    runUntilEpoch(1);
    advanceSeconds(2);

    Batch batch =
        cluster
            .getNode(0)
            .getProcess()
            .getLedger()
            .getFinalizedState()
            .findBatch(getDecision(change).openingHash())
            .orElseThrow();
    assertEquals(0, getDecision(change).noWeight());
    assertEquals("n", batch.getRecordedChoices(DISSENTER_INDEX).toString());
  }

  @Test
  void aChoiceThatMissesItsBatchBecomesALateRecord() {
    SignedProposal proposal = passWithoutDissenter(LIFETIME);
    cluster
        .getNetwork()
        .setFilter(
            (sender, _, message) -> sender.getIndex() != DISSENTER_INDEX || !carriesSets(message));
    rotateLeaderUntil(leader -> leader.getIndex() != DISSENTER_INDEX);
    castNo(proposal);
    closeBatches();
    advanceSeconds(2);

    assertEquals(List.of(new LateBallots.Item(proposal.id(), Choice.NO)), listLateItems());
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

  /** Drops the ballot sets and late records of the dissenter. */
  private void dropDissenterBallots() {
    rotateLeaderUntil(leader -> leader.getIndex() != DISSENTER_INDEX);
    cluster
        .getNetwork()
        .setFilter(
            (sender, _, message) ->
                sender.getIndex() != DISSENTER_INDEX
                    || !(carriesSets(message) || message instanceof Message.LateVote));
  }

  private static boolean carriesSets(Message message) {
    return message instanceof Message.Ballots
        || (message instanceof Message.Escalation escalation
            && !escalation.input().ballotSets().isEmpty());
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
    closeBatches();
    dropDissenterBallots();
    castNo(proposal);
    advanceSeconds(1);
    restartDissenter();
    restartDissenter();

    assertEquals(List.of(new LateBallots.Item(proposal.id(), Choice.NO)), listLateItems());
  }

  @Test
  void aSignedLateChoiceBindsTheNextProcess() {
    SignedProposal proposal = passWithoutDissenter(LIFETIME);
    closeBatches();
    dropDissenterBallots();
    castNo(proposal);
    advanceSeconds(1);
    restartDissenter();
    castChoice(proposal, Choice.ABSTAIN);
    advanceSeconds(3);

    assertEquals(List.of(new LateBallots.Item(proposal.id(), Choice.NO)), listLateItems());
  }

  @Test
  void aSignedChoiceIsRecordedIfItsBatchClosesWhileTheNodeIsDown() {
    SignedProposal proposal = passWithoutDissenter(LIFETIME);
    dropDissenterBallots();
    castNo(proposal);
    advanceSeconds(1);
    cluster.getNode(DISSENTER_INDEX).crash();
    closeBatches();
    cluster.getNetwork().heal();
    cluster.getNode(DISSENTER_INDEX).start();
    cluster.runUntilReady(TIMEOUT);
    advanceSeconds(3);

    assertEquals(List.of(new LateBallots.Item(proposal.id(), Choice.NO)), listLateItems());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anUnrecordedYesBindsTheNodeAfterItsBatchHasClosed(boolean restarts) {
    start(createOptions(1, 7));
    dropDissenterBallots();
    SignedProposal proposal = submitProposal();
    assertOutcome(Outcome.PASSED, proposal);
    closeBatches();
    cluster.getNetwork().heal();
    pruneJournals();
    if (restarts) {
      restartDissenter();
    }
    castNo(proposal);
    advanceSeconds(3);

    assertEquals(List.of(), listLateItems());
  }

  @Test
  void theJournalDropsARecordedLateChoice() {
    SignedProposal proposal = passWithoutDissenter(LIFETIME);
    closeBatches();
    castNo(proposal);
    advanceSeconds(1);
    assertTrue(hasLateChoice());
    pruneJournals();
    assertFalse(hasLateChoice());
  }

  private boolean hasLateChoice() {
    return cluster.getNode(DISSENTER_INDEX).getDisk().load().stream()
        .anyMatch(record -> record.getClass().getSimpleName().equals("LateChoice"));
  }

  @Test
  void aLateRecordReachesAnIdleLeaderThroughTheOtherNodes() {
    SignedProposal proposal = passWithoutDissenter(LIFETIME);
    closeBatches();
    breakLinkToLeader();
    castNo(proposal);
    advanceSeconds(10);

    assertEquals(List.of(new LateBallots.Item(proposal.id(), Choice.NO)), listLateItems());
  }

  @Test
  void dissentThatABoundaryVoidsIsRecordedAgainAfterARestart() {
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
    closeBatches();
    cluster.getNode(DISSENTER_INDEX).start();
    cluster.runUntilReady(TIMEOUT);
    advanceSeconds(3);

    assertTrue(listLateItems().contains(new LateBallots.Item(proposal.id(), Choice.NO)));
  }

  @Test
  void aChoiceOnABatchThatAnIdleLedgerNeverClosesIsRecordedDespiteABrokenLink() {
    SignedProposal proposal = passWithoutDissenter(LIFETIME);
    breakLinkToLeader();
    castChoice(proposal, Choice.YES);
    advanceSeconds(5);

    assertRecorded(proposal);
  }

  @Test
  void aChoiceWhoseSetReachesNoNodeOfAnIdleLedgerBecomesALateRecord() {
    SignedProposal proposal = passWithoutDissenter(LIFETIME);
    cluster.getNetwork().setFilter((_, _, message) -> !carriesSets(message));
    castChoice(proposal, Choice.YES);
    advanceSeconds(20);

    assertEquals(List.of(new LateBallots.Item(proposal.id(), Choice.YES)), listLateItems());
  }

  @Test
  void dissentOnAnIdleLedgerIsRecordedWhileALinkStaysBroken() {
    SignedProposal proposal = passWithoutDissenter(LIFETIME);
    breakLinkToLeader();
    castNo(proposal);
    advanceSeconds(20);

    Batch batch =
        cluster
            .getNode(0)
            .getProcess()
            .getLedger()
            .getFinalizedState()
            .findBatch(getDecision(proposal).openingHash())
            .orElseThrow();
    assertEquals("n", batch.getRecordedChoices(DISSENTER_INDEX).toString());
  }

  /** The next block closes the batch after the deadline, which rules out a late record. */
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

    assertEquals(List.of(new LateBallots.Item(proposal.id(), Choice.NO)), listLateItems());
  }

  @Test
  void aRefusedLateChoiceDropsNoOtherOne() {
    SignedProposal first = passWithoutDissenter(LIFETIME);
    List<SignedProposal> proposals = List.of(first, submitProposal(), submitProposal());
    closeBatches();
    SimulatedNode node = cluster.getNode(DISSENTER_INDEX);
    // Only the signer knows this choice.
    var record =
        new JournalRecord.LateChoice(createChoice(proposals.get(1), Choice.ABSTAIN), false);
    node.execute(
        _ -> node.getProcess().sign(new SigningRequest.StoreChoices(List.of(record)), _ -> {}));
    List<SignedProposal> signable = List.of(first, proposals.getLast());
    signable.forEach(proposal -> cluster.getInvariants().onPolicyChoice(node, proposal, Choice.NO));
    node.execute(
        replica ->
            replica.castBallots(
                proposals.stream().map(proposal -> createChoice(proposal, Choice.NO)).toList()));
    advanceSeconds(3);

    assertEquals(
        signable.stream().map(proposal -> new LateBallots.Item(proposal.id(), Choice.NO)).toList(),
        listLateItems());
  }
}
