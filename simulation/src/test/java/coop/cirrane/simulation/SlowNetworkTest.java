package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.ReplicaStatus;
import coop.cirrane.consensus.host.ReplicaConfig;
import coop.cirrane.consensus.protocol.Schedule;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The timeout follows message delays of seconds, and nothing that only resembles them. */
class SlowNetworkTest extends ClusterTest {
  @ParameterizedTest(name = "nodeCount={0}, downCount={1}, delayMs={2}")
  @CsvSource({"4, 0, 3000", "4, 1, 4000", "4, 0, 4900", "31, 0, 4900", "31, 5, 4000"})
  void aSuddenDelayOfSecondsCostsOnlyAFewWindows(int nodeCount, int downCount, int delayMs) {
    start(createOptions(1, nodeCount));
    SimulatedNode observer = cluster.getLeader();
    ReplicaStatus initial = observer.getStatus();
    getFollowers().stream().limit(downCount).forEach(SimulatedNode::crash);
    cluster.getNodes().forEach(node -> cluster.getNetwork().setSendDelayMs(node, delayMs));

    assertEquals(Outcome.PASSED, client.waitForOutcome(submitProposal(), Duration.ofMinutes(3)));
    Schedule schedule = cluster.getSchedule();
    long downLeaderCount =
        LongStream.range(
                Views.getWindow(initial.view()), Views.getWindow(observer.getStatus().view()))
            .filter(window -> !cluster.getNode(schedule.getLeader(window)).isStarted())
            .count();
    long windowCount =
        observer.getStatus().nullifiedWindowCount()
            - initial.nullifiedWindowCount()
            - downLeaderCount;
    assertTrue(windowCount <= 4, "nullified windows of running leaders: " + windowCount);
  }

  @ParameterizedTest(name = "roundTripMs={0}")
  @ValueSource(ints = {8_200, 9_800})
  void aNodeCatchesUpOverTheLongestSupportedRoundTrip(int roundTripMs) {
    start(createOptions(1, 64));
    SimulatedNode node = getFollowers().getFirst();
    node.crash();
    while (getCommittedHeight() < 150) {
      assertProposalPasses();
    }
    cluster.getNetwork().setSendDelayMs(node, roundTripMs);
    node.start();

    cluster.runUntil(
        "the node catches up", Duration.ofMinutes(2), () -> node.getHeadHeight() >= 150);
  }

  @Test
  void aNodeBehindASlowLinkNoticesAWrongClockAndItsCorrection() {
    start(createOptions(1, 4));
    SimulatedNode node = getFollowers().getFirst();
    cluster.getNetwork().setSendDelayMs(node, 1_200);
    node.setClockOffsetMs(-7_200_000);
    advanceSeconds(60);
    assertEquals(-7_200_000, (double) node.getStatus().clockOffsetMs(), 1_500);

    node.setClockOffsetMs(0);
    advanceSeconds(10);
    assertEquals(0, node.getStatus().clockOffsetMs());
  }

  @Test
  void lateAnswersOfUnderAThirdOfTheWeightDoNotRaiseTheTimeout() {
    start(createOptions(1, 7));
    List<SimulatedNode> followers = getFollowers();
    followers.subList(0, 2).forEach(node -> cluster.getNetwork().setSendDelayMs(node, 4_000));
    cluster
        .getNetwork()
        .setFilter(
            (_, _, message) ->
                !carries(message, VoteKind.NOTARIZE) && !carries(message, VoteKind.NULLIFY));
    submitProposal();
    advanceSeconds(15);
    assertEquals(
        ReplicaConfig.DEFAULT.viewTimeoutMs(), followers.getLast().getStatus().viewTimeoutMs());
  }

  @Test
  void peersThatResumeAfterAPauseDoNotRaiseTheTimeoutToItsCap() {
    start(createOptions(1, 4));
    SimulatedNode leader = cluster.getLeader();
    List<SimulatedNode> followers = getFollowers();
    followers.forEach(SimulatedNode::pause);
    submitProposal();
    advanceSeconds(9);
    followers.forEach(SimulatedNode::start);
    cluster.advanceTime(Duration.ofMillis(200));
    long timeoutMs = leader.getStatus().viewTimeoutMs();
    assertTrue(timeoutMs <= 2L * ReplicaConfig.DEFAULT.viewTimeoutMs(), timeoutMs + " ms");
  }
}
