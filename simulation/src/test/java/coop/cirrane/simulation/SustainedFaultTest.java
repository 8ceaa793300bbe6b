package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.Replica;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Schedule;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.Views;
import coop.cirrane.simulation.byzantine.Adversary;
import coop.cirrane.simulation.byzantine.BehaviorKind;
import coop.cirrane.simulation.cluster.ClusterOptions;
import coop.cirrane.simulation.cluster.CostModel;
import coop.cirrane.simulation.cluster.Network;
import coop.cirrane.simulation.cluster.SimulatedCluster;
import coop.cirrane.simulation.cluster.SimulatedNode;
import coop.cirrane.simulation.scenario.Configs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults that last, or that leave a backlog. */
class SustainedFaultTest extends ClusterTest {
  private void submitFor(Duration duration, String type, int intervalMs) {
    for (long elapsedMs = 0; elapsedMs < duration.toMillis(); elapsedMs += intervalMs) {
      client.submit(type, LIFETIME);
      cluster.advanceTime(Duration.ofMillis(intervalMs));
    }
  }

  @ParameterizedTest(name = "crashes={0}, hasCosts={1}")
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void aReturningNodeVotesOnHundredsOfOpenBatchesUnderLoad(boolean crashes, boolean hasCosts) {
    start(createOptions(1, 4).setCosts(hasCosts ? CostModel.ONE_CORE : CostModel.FREE));
    SimulatedNode node = cluster.getNode(0);
    if (crashes) {
      node.losePower();
    } else {
      node.pause();
    }
    submitFor(Duration.ofSeconds(30), SimulatedCluster.SUPERMAJORITY_TYPE, 40);
    assertTrue(cluster.getInvariants().countOpenProposals() > 700);
    node.start();
    cluster
        .getNetwork()
        .setFilter(
            (sender, _, message) -> !(sender.equals(node) && message instanceof Message.Records));
    submitFor(Duration.ofSeconds(2), ProposalType.DISPATCH_RULE, 40);
    cluster.getNetwork().heal();
    submitFor(Duration.ofSeconds(3), ProposalType.DISPATCH_RULE, 40);
    client.waitUntilSettled(Duration.ofSeconds(1));
  }

  @Test
  void hundredsOfOpenBatchesSurviveAnEpochChangeAndAPowerLoss() {
    Choice[] choice = {Choice.BLANK};
    start(
        createOptions(1, 4)
            .setVotePattern(
                (_, proposal) ->
                    proposal.proposal().type().equals(ProposalType.WEIGHT_CHANGE)
                        ? Choice.YES
                        : choice[0]));
    submitFor(Duration.ofSeconds(12), ProposalType.DISPATCH_RULE, 40);
    client.submitWeightChange(cluster.getNode(0), 11, LIFETIME);
    runUntilEpoch(1);
    cluster.getNodes().forEach(SimulatedNode::losePower);
    cluster.getNodes().forEach(SimulatedNode::start);
    advanceSeconds(5);
    choice[0] = Choice.YES;
    cluster.getNodes().forEach(node -> node.reevaluateBallots());
    client.waitUntilSettled(Duration.ofSeconds(3));
  }

  @ParameterizedTest(name = "loss {0}, delays of up to {1} ms")
  @CsvSource({"0.3, 1", "0, 1500", "0.1, 500"})
  void aNetworkThatStaysPoorStillCommits(double lossProbability, int maxDelayMs) {
    start(createOptions(1, 7));
    cluster.getNode(0).crash();
    cluster.getNetwork().setConditions(new Network.Conditions(lossProbability, 0, 1, maxDelayMs));
    submitFor(Duration.ofSeconds(20), ProposalType.DISPATCH_RULE, 500);
    client.waitUntilSettled(Duration.ofMinutes(1));
  }

  /** Each new leader must have learned the longer timeout from the windows of the others. */
  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void timeoutsOfManyNodesAdaptToASlowNetworkWithinAFewWindows(long seed) {
    start(createOptions(seed, 100).setConfig(Configs.create(true)));
    cluster.getNetwork().setConditions(new Network.Conditions(0, 0, 1, 700));
    assertProposalPasses();
    long windowCount = countNullifiedWindows(cluster.getLeader());
    assertTrue(windowCount <= 5, "nullified windows: " + windowCount);
  }

  /** Every honest vote is needed, and most relays and collectors are faulty. */
  private void startWithFaultyMajority(BehaviorKind kind) {
    List<Integer> weights = new ArrayList<>(Collections.nCopies(135, 1));
    weights.addAll(Collections.nCopies(15, 19));
    ClusterOptions options = new ClusterOptions(1, weights).setConfig(Configs.create(true));
    IntStream.range(0, 135).forEach(index -> options.setBehavior(index, kind.createBehavior()));
    start(options);
  }

  @Test
  void blocksGetPastHundredsOfWithholdingRelays() {
    startWithFaultyMajority(BehaviorKind.WITHHOLDING_RELAY);
    assertProposalPasses();
    assertTrue(cluster.getLeader().getStatus().nullifiedWindowCount() <= 3);
  }

  @ParameterizedTest
  @EnumSource(names = {"SILENT", "WITHHOLDING_RELAY"})
  void decisionsStayFastWhileMostNodesAreFaulty(BehaviorKind kind) {
    startWithFaultyMajority(kind);
    long startMs = cluster.getWallTimeMs();
    for (int index = 0; index < 20; index++) {
      assertEquals(Outcome.PASSED, client.waitForOutcome(submitProposal(), Duration.ofSeconds(3)));
    }
    long elapsedMs = cluster.getWallTimeMs() - startMs;
    assertTrue(elapsedMs < 15_000, "20 decisions took " + elapsedMs + " simulated ms");
  }

  @Test
  void aCertificateThatOnlyAVeryLightNodeHoldsReachesTheOthers() {
    start(new ClusterOptions(1, List.of(10_000, 10_000, 1, 10_000)).setBehavior(0, SCRIPTED));
    Schedule schedule = cluster.getSchedule();
    rotateLeaderUntil(
        leader ->
            leader.getIndex() == 0
                && schedule.getLeader(Views.getWindow(leader.getStatus().view()) + 1) == 0);
    SimulatedNode lightNode = cluster.getNode(2);
    Adversary adversary = new Adversary(cluster.getNode(0).getProcess());
    Message vote = adversary.signVote(Statement.createNullify(lightNode.getStatus().view()));
    cluster.getNode(0).crash();
    lightNode.execute(replica -> replica.onMessage(cluster.getNode(0).getId(), vote));
    cluster.getNetwork().setFilter((sender, _, _) -> !sender.equals(lightNode));
    advanceSeconds(5);
    assertTrue(lightNode.getStatus().view() > cluster.getNode(1).getStatus().view());

    cluster.getNetwork().heal();
    SignedProposal proposal = submitProposal();
    cluster.runUntil(
        "a proposal is opened", TIMEOUT, () -> cluster.getInvariants().isOpened(proposal.id()));
  }

  @Test
  void anOldNullificationThatOnlyAVeryLightNodeStillHoldsReachesTheOthers() {
    start(new ClusterOptions(1, List.of(10_000, 10_000, 1, 10_000)).setBehavior(0, SCRIPTED));
    assertProposalPasses();
    advanceSeconds(1);
    SimulatedNode lightNode = cluster.getNode(2);
    cluster.getNetwork().partitionOneWay(List.of(lightNode));
    lightNode.pause(); // It signs none of the nullifications.
    long window = Views.getWindow(lightNode.getStatus().view());
    for (int windowCount = 0; windowCount < 3; windowCount++) {
      cluster.getLeader().execute(Replica::yieldLeadership);
      advanceSeconds(1);
    }
    cluster.getNodes(0, 1, 3).forEach(SimulatedNode::crash);
    lightNode.start();
    advanceSeconds(1);
    assertEquals(Views.getFirstView(window + 3), lightNode.getStatus().view());

    cluster.getNetwork().heal();
    cluster.getNodes(1, 3).forEach(SimulatedNode::start);
    SignedProposal proposal = submitProposal();
    cluster.runUntil(
        "a proposal is opened", TIMEOUT, () -> cluster.getInvariants().isOpened(proposal.id()));
  }

  @Test
  void aNodeThatCannotReachTheLeaderStillGetsItsProposalDecided() {
    start(createOptions(1, 7));
    SimulatedNode node = getFollowers().getFirst();
    SimulatedNode leader = cluster.getLeader();
    cluster
        .getNetwork()
        .setFilter((sender, receiver, _) -> !(sender.equals(node) && receiver.equals(leader)));
    SignedProposal proposal =
        client.createProposal(ProposalType.DISPATCH_RULE, "key", "1", LIFETIME);
    node.execute(replica -> replica.submitProposal(proposal));
    assertEquals(Outcome.PASSED, client.waitForOutcome(proposal, Duration.ofSeconds(5)));
  }

  @ParameterizedTest(name = "offset {0} s")
  @ValueSource(ints = {-86_400, -30, 30, 700, 86_400})
  void aLeaderWithAWrongClockExpiresNoProposalAndCausesNoLastingWrites(int offsetSeconds) {
    start(createOptions(1, 7).setVotePattern((_, _) -> Choice.BLANK));
    SignedProposal proposal = submitProposal();
    advanceSeconds(2);
    SimulatedNode leader = cluster.getLeader();
    leader.setClockOffsetMs(offsetSeconds * 1_000L);
    advanceSeconds(20);
    assertEquals(Optional.empty(), client.findOutcome(proposal));

    cluster.runUntilQuiescent(Duration.ofSeconds(10), TIMEOUT);
  }

  @Test
  void aHeavyNodeWithASlowDiskDoesNotDelayTheOthers() {
    start(new ClusterOptions(1, List.of(25, 15, 15, 15, 15, 15)));
    cluster.getNode(0).setMaxStallMs(3_000);
    for (int index = 0; index < 50; index++) {
      assertEquals(Outcome.PASSED, client.waitForOutcome(submitProposal(), Duration.ofSeconds(3)));
    }
  }
}
