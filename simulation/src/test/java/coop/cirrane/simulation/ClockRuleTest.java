package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.Rejection;
import coop.cirrane.simulation.byzantine.Adversary;
import coop.cirrane.simulation.cluster.ClusterOptions;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The block times that voters accept, and how a node with a wrong clock finds out. */
class ClockRuleTest extends ClusterTest {
  private final List<String> events = new ArrayList<>();
  private Choice choice = Choice.BLANK;

  /** Node 0 signs a block whose time is {@code offsetMs} from the true time. */
  private Block proposeWithOffset(long offsetMs) {
    start(createOptions(1, 7).setBehavior(0, SCRIPTED).setRegionIndexes(_ -> 0));
    advanceSeconds(10);
    rotateLeaderUntil(leader -> leader.getIndex() == 0);
    Adversary adversary = new Adversary(cluster.getNode(0).getProcess());
    Ledger ledger = adversary.process().getLedger();
    long view = cluster.getNode(0).getStatus().view();
    Block block =
        ledger
            .startBlock(ledger.getFinalizedState(), view, 0, cluster.getWallTimeMs() + offsetMs)
            .build()
            .block();
    adversary.process().transmit(adversary.getPeerIds(), adversary.signBlock(block, List.of()));
    cluster.advanceTime(Duration.ofMillis(50));
    return block;
  }

  @ParameterizedTest(name = "offset {0} ms")
  @CsvSource({"1990, true", "2100, false", "-2790, true", "-2810, false"})
  void votersAcceptTwoSecondsAheadAndTwoTimeoutsMoreBehind(long offsetMs, boolean isAccepted) {
    Block block = proposeWithOffset(offsetMs);
    assertEquals(
        isAccepted,
        cluster.getInvariants().getBlocks().stream()
            .anyMatch(each -> each.hash().equals(block.hash())));
  }

  @Test
  void aTimeThatEqualsTheParentsIsAcceptedByASlowerClock() {
    proposeWithOffset(1_990);
    cluster.getNode(0).crash();
    cluster.getHonestNodes().forEach(node -> node.setClockOffsetMs(-20_000));
    assertEquals(Outcome.PASSED, client.waitForOutcome(submitProposal(), Duration.ofSeconds(3)));
  }

  @ParameterizedTest(name = "offset {0} ms")
  @ValueSource(longs = {-300_000, -2_200, 2_200, 300_000})
  void onlyTheNodeWithAWrongClockReportsIt(long offsetMs) {
    start(createOptions(1, 4).setTraceSink(events::add));
    cluster.getNode(2).crash();
    SimulatedNode skewed = cluster.getNode(3);
    skewed.setClockOffsetMs(offsetMs);
    advanceSeconds(17);
    assertEquals((double) offsetMs, (double) skewed.getStatus().clockOffsetMs(), 70);
    assertTrue(skewed.getStatus().findClockFault().isPresent());
    for (SimulatedNode node : cluster.getNodes(0, 1)) {
      assertEquals(0, node.getStatus().clockOffsetMs());
    }
    assertEquals(1, events.stream().filter(line -> line.contains("synchronize the clock")).count());

    skewed.setClockOffsetMs(0);
    advanceSeconds(3);
    assertEquals(Optional.empty(), skewed.getStatus().findClockFault());
    assertProposalPasses();
  }

  private void setAllClocks(long offsetMs) {
    cluster.getNodes().forEach(node -> node.setClockOffsetMs(offsetMs));
  }

  @Test
  void aShortForwardStepOfAllClocksEntersNoBlock() {
    start(createOptions(1, 4).setVotePattern((_, _) -> choice));
    SignedProposal open = submitProposal();
    advanceSeconds(1);
    setAllClocks(Duration.ofDays(40).toMillis());
    advanceSeconds(20);
    assertEquals(Optional.empty(), client.findOutcome(open));
    cluster.getNodes().forEach(node -> assertTrue(node.getStatus().findClockFault().isPresent()));

    setAllClocks(0);
    choice = Choice.YES;
    assertProposalPasses();
    assertTrue(getLedgerTimeMs() <= cluster.getWallTimeMs());
  }

  @Test
  void aLastingForwardStepOfAllClocksIsAcceptedAfterASixtiethOfItsSize() {
    start(createOptions(1, 4).setVotePattern((_, _) -> choice));
    SignedProposal open = submitProposal();
    advanceSeconds(1);
    setAllClocks(Duration.ofHours(1).toMillis());
    advanceSeconds(55);
    assertEquals(Optional.empty(), client.findOutcome(open));
    assertOutcome(Outcome.EXPIRED, open);
  }

  @Test
  void peersConfirmTheCorrectionOfASlowClock() {
    start(createOptions(1, 4));
    SimulatedNode slow = cluster.getNode(3);
    slow.crash();
    slow.setClockOffsetMs(-Duration.ofDays(40).toMillis());
    slow.start();
    advanceSeconds(5);
    cluster.getNode(2).crash();
    slow.setClockOffsetMs(0);
    assertProposalPasses();
  }

  @Test
  void clocksThatReturnFromABackwardStepNeedNoConfirmation() {
    start(createOptions(1, 4));
    setAllClocks(-Duration.ofDays(40).toMillis());
    advanceSeconds(5);
    setAllClocks(0);
    assertProposalPasses();
  }

  @Test
  void clocksThatStartBeforeTheLastBlockNeedNoConfirmation() {
    start(createOptions(1, 4));
    assertProposalPasses();
    cluster.getNodes().forEach(SimulatedNode::crash);
    setAllClocks(-Duration.ofDays(40).toMillis());
    cluster.getNodes().forEach(SimulatedNode::start);
    advanceSeconds(5);
    setAllClocks(0);
    assertProposalPasses();
  }

  /** No block shows that the old time was wrong, so the correction counts as a forward step. */
  @ParameterizedTest(name = "restarts={0}")
  @ValueSource(booleans = {false, true})
  void correctingAllClocksThatNoBlockContradictsTakesASixtiethOrARestart(boolean restarts) {
    start(createOptions(1, 4));
    cluster.getNodes().forEach(SimulatedNode::crash);
    cluster.advanceTime(Duration.ofHours(2));
    setAllClocks(-Duration.ofHours(1).toMillis());
    cluster.getNodes().forEach(SimulatedNode::start);
    advanceSeconds(5);
    setAllClocks(0);
    if (restarts) {
      cluster.getNodes().forEach(SimulatedNode::crash);
      cluster.getNodes().forEach(SimulatedNode::start);
    }
    advanceSeconds(restarts ? 5 : 60);
    assertEquals(Outcome.PASSED, client.waitForOutcome(submitProposal(), Duration.ofSeconds(10)));
  }

  /** A process that starts during a step cannot notice it. */
  @Test
  void aLedgerWhoseTimeIsAheadKeepsDeciding() {
    long leadMs = Duration.ofDays(40).toMillis();
    start(createOptions(1, 4));
    cluster.getNodes().forEach(SimulatedNode::crash);
    setAllClocks(leadMs);
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runUntilReady(TIMEOUT);
    Duration lifetime = LIFETIME.plusMillis(leadMs);
    assertOutcome(Outcome.PASSED, client.submit(ProposalType.DISPATCH_RULE, lifetime));
    setAllClocks(0);
    advanceSeconds(20);

    // These exceed the burst of ballot sets, whose budget refills in block time.
    for (int count = 0; count < 400; count++) {
      assertOutcome(Outcome.PASSED, client.submit(ProposalType.DISPATCH_RULE, lifetime));
    }
    assertTrue(getLedgerTimeMs() < cluster.getWallTimeMs() + leadMs - 20_000);
  }

  /** Expected failure: with correct clocks, an ordinary deadline should pass. 0 is the control. */
  @ParameterizedTest(name = "{0} days ahead")
  @ValueSource(ints = {0, 40})
  void knownIssueTheLedgerTimeStaysAheadOfCorrectedClocks(int leadDays) {
    start(createOptions(1, 4));
    cluster.getNodes().forEach(SimulatedNode::crash);
    setAllClocks(Duration.ofDays(leadDays).toMillis());
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runUntilReady(TIMEOUT);
    assertOutcome(
        Outcome.PASSED, client.submit(ProposalType.DISPATCH_RULE, LIFETIME.plusDays(leadDays)));
    setAllClocks(0);
    advanceSeconds(20);

    SignedProposal proposal =
        client.createProposal(ProposalType.DISPATCH_RULE, "key", "1", LIFETIME);
    List<Optional<Rejection.Code>> results = new ArrayList<>();
    cluster
        .getNode(0)
        .execute(replica -> results.add(replica.submitProposal(proposal).map(Rejection::code)));
    advanceSeconds(5);
    boolean isAhead = leadDays > 0;
    assertEquals(isAhead, getLedgerTimeMs() > cluster.getWallTimeMs());
    assertEquals(
        List.of(isAhead ? Optional.of(Rejection.Code.DEADLINE_PASSED) : Optional.empty()), results);
    assertEquals(
        isAhead ? Optional.empty() : Optional.of(Outcome.PASSED), client.findOutcome(proposal));
  }

  private long getLedgerTimeMs() {
    return cluster.getInvariants().getBlocks().getLast().header().timestampMs();
  }

  /** The node with the wrong clock signs only nullify votes, so windows end without a commit. */
  @Test
  void aStallStoresTheProposalsABoundedNumberOfTimes() {
    start(createOptions(1, 4));
    cluster.getNode(3).crash();
    cluster.getNode(2).setClockOffsetMs(60_000);
    SimulatedNode node = cluster.getNode(0);
    SignedProposal proposal =
        client.createProposal(ProposalType.DISPATCH_RULE, "key", "1", Duration.ofHours(1));
    node.execute(replica -> replica.submitProposal(proposal));
    advanceSeconds(180);
    long inputCount = node.getDisk().countStoredInputs();
    assertTrue(inputCount > 0);
    advanceSeconds(300);
    assertEquals(inputCount, node.getDisk().countStoredInputs());

    cluster.getNode(2).setClockOffsetMs(0);
    assertEquals(Outcome.PASSED, client.waitForOutcome(proposal, Duration.ofMinutes(2)));
  }

  @Test
  void lessThanAThirdOfTheWeightCannotMakeANodeReportItsClock() {
    start(new ClusterOptions(1, List.of(33, 23, 22, 22)).setBehavior(0, SCRIPTED));
    cluster.getNode(0).setClockOffsetMs(300_000);
    advanceSeconds(20);
    cluster.getHonestNodes().forEach(node -> assertEquals(0, node.getStatus().clockOffsetMs()));
  }
}
