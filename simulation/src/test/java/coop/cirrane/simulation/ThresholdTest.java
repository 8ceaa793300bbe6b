package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.read.BarrierResult;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.simulation.byzantine.Adversary;
import coop.cirrane.simulation.byzantine.CensoringLeader;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.ClusterOptions;
import coop.cirrane.simulation.cluster.NodeProcess;
import coop.cirrane.simulation.cluster.SimulatedCluster;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ThresholdTest extends ClusterTest {
  @Test
  void sixNodesOfWeightOneNeedFiveSigners() {
    start(new ClusterOptions(1, Collections.nCopies(6, 1)));
    cluster.getNodes(0, 1).forEach(SimulatedNode::pause);
    long height = getCommittedHeight();
    SignedProposal proposal = submitProposal();
    advanceSeconds(30);
    assertEquals(height, getCommittedHeight());
    BarrierResult result = runBarrier(cluster.getNode(5));
    assertFalse(result.isComplete());
    assertEquals(4, result.reachability().getWeight());

    cluster.getNode(0).start();
    assertOutcome(Outcome.PASSED, proposal);
  }

  @ParameterizedTest(name = "{0} passes at {1} of 101")
  @CsvSource({"dispatch_rule, 68", "tariff_parameter, 76", "charter_amendment, 81"})
  void passesAtTheRequiredWeightAndNotOneUnitBelow(String type, int requiredWeight) {
    Set<Integer> deferringIndexes = new HashSet<>(Set.of(3, 4));
    start(
        new ClusterOptions(1, List.of(30, 30, requiredWeight - 61, 1, 101 - requiredWeight))
            .setVotePattern(
                (nodeIndex, _) ->
                    deferringIndexes.contains(nodeIndex) ? Choice.BLANK : Choice.YES));
    SignedProposal proposal = client.submit(type, LIFETIME);
    advanceSeconds(30);
    assertEquals(Optional.empty(), client.findOutcome(proposal));

    deferringIndexes.remove(3);
    cluster.getNode(3).reevaluateBallots();
    assertOutcome(Outcome.PASSED, proposal);
    assertEquals(requiredWeight, getDecision(proposal).yesWeight());
  }

  @ParameterizedTest
  @EnumSource(names = {"NO", "ABSTAIN"})
  void anEvenSplitIsRejected(Choice dissent) {
    start(
        createOptions(1, 8)
            .setVotePattern((nodeIndex, _) -> nodeIndex % 2 == 0 ? Choice.YES : dissent));
    SignedProposal proposal = submitProposal();
    assertOutcome(Outcome.REJECTED, proposal);
    assertTrue(getDecision(proposal).yesWeight() <= 40);
  }

  @Test
  void unreachableThresholdsDelayOnlyTheirOwnProposals() {
    List<Integer> weights = new ArrayList<>(List.of(90, 70, 60));
    weights.addAll(Collections.nCopies(26, 30));
    start(new ClusterOptions(1, weights));
    rotateLeaderUntil(leader -> leader.getIndex() < 3);
    cluster.getNodes(0, 1, 2).forEach(SimulatedNode::pause); // 78% remains.
    SignedProposal blocked = client.submit(SimulatedCluster.SUPERMAJORITY_TYPE, LIFETIME);
    for (int second = 0; second < 30; second += 3) {
      List<SignedProposal> proposals =
          List.of(submitProposal(), client.submit(ProposalType.TARIFF_PARAMETER, LIFETIME));
      advanceSeconds(3);
      proposals.forEach(
          proposal -> assertEquals(Optional.of(Outcome.PASSED), client.findOutcome(proposal)));
    }
    assertEquals(Optional.empty(), client.findOutcome(blocked));

    cluster.getNodes(0, 1, 2).forEach(SimulatedNode::start);
    assertOutcome(Outcome.PASSED, blocked);
  }

  @Test
  void aWithdrawalClosesAnOpenProposal() {
    start(createOptions(1, 4).setVotePattern((_, _) -> Choice.BLANK));
    SignedProposal proposal = submitProposal();
    advanceSeconds(2);
    client.withdraw(proposal, getFollowers().getFirst());
    assertOutcome(Outcome.WITHDRAWN, proposal);
  }

  @Test
  void aBallotHiddenFromTheLeaderDoesNotBlockAnExpiry() {
    Behavior hidesRecords =
        new Behavior() {
          @Override
          public void send(NodeProcess process, List<String> peerIds, Message message) {
            String leaderId = process.getReplica().getStatus().leaderId();
            process.transmit(
                message instanceof Message.Records
                    ? new Adversary(process)
                        .getPeerIds().stream().filter(peerId -> !peerId.equals(leaderId)).toList()
                    : peerIds,
                message);
          }
        };
    start(
        new ClusterOptions(1, List.of(1, 30, 30, 30, 30))
            .setBehavior(0, hidesRecords)
            .setVotePattern((nodeIndex, _) -> nodeIndex == 0 ? Choice.YES : Choice.BLANK));
    assertOutcome(
        Outcome.EXPIRED, client.submit(ProposalType.DISPATCH_RULE, Duration.ofSeconds(3)));
  }

  @ParameterizedTest(name = "censorsSubmissions={0}")
  @ValueSource(booleans = {false, true})
  void aCensoringLeaderDelaysAProposalByLessThanFiveSeconds(boolean censorsSubmissions) {
    start(createOptions(1, 7).setBehavior(0, new CensoringLeader(censorsSubmissions)));
    rotateLeaderUntil(leader -> !leader.isHonest());
    assertOutcome(Outcome.PASSED, client.submit(ProposalType.DISPATCH_RULE, Duration.ofSeconds(5)));
  }
}
