package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.recovery.RecoveryStatus;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.ClusterOptions;
import coop.cirrane.simulation.cluster.NodeProcess;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes 0 and 1 hold 36% of the weight. */
class LostJournalsTest extends ClusterTest {
  private static final List<Integer> WEIGHTS = List.of(18, 18, 16, 16, 16, 16);
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);

  private List<SimulatedNode> getLostNodes() {
    return cluster.getNodes(0, 1);
  }

  private void wipeLostNodes() {
    getLostNodes().forEach(SimulatedNode::wipeDisk);
    cluster.getNetwork().heal();
    getLostNodes().forEach(SimulatedNode::start);
    advanceSeconds(10);
  }

  private static RecoveryStatus getRecoveryStatus(SimulatedNode node) {
    return node.getProcess().getReplica().findRecoveryStatus().orElseThrow();
  }

  private Optional<String> forceRecovery(SimulatedNode node, int toleratedPercent) {
    List<Optional<String>> refusals = new ArrayList<>();
    node.execute(replica -> refusals.add(replica.forceRecovery(toleratedPercent)));
    cluster.runUntil("the replica answers", TIMEOUT, () -> !refusals.isEmpty());
    return refusals.getFirst();
  }

  private void forceLostNodes() {
    getLostNodes().forEach(node -> assertEquals(Optional.empty(), forceRecovery(node, 30)));
  }

  @Test
  void theNodesSayWhatTheyWaitForAndNeverForceThemselves() {
    start(new ClusterOptions(1, WEIGHTS));
    assertProposalPasses();
    wipeLostNodes();
    long height = getCommittedHeight();
    advanceSeconds(120);

    RecoveryStatus status = getRecoveryStatus(cluster.getNode(0));
    assertEquals(
        new RecoveryStatus(status.description(), false, false, 100, 67, 64, 36, 0, 30), status);
    assertTrue(status.description().contains("cirrane recover"), status.description());
    assertEquals(height, getCommittedHeight());
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void aForcedRecoveryContinuesTheChainAfterALossUnderLoad(long seed) {
    start(new ClusterOptions(seed, WEIGHTS));
    for (int count = 0; count < 10 + 3 * seed; count++) {
      submitProposal();
      cluster.advanceTime(Duration.ofMillis(23));
    }
    wipeLostNodes();
    forceLostNodes();
    cluster.runUntilReady(RECOVERY_TIMEOUT);
    assertProposalPasses();
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3})
  void aFinalizationThatOnlyAClientHoldsSurvives(long seed) {
    start(new ClusterOptions(seed, WEIGHTS));
    long height = getCommittedHeight();
    Predicate<Message> isDropped = matchNewFinalizations();
    cluster.getNetwork().setFilter((_, _, message) -> !isDropped.test(message));
    submitProposal();
    cluster.runUntil(
        "a quorum signs finalize",
        TIMEOUT,
        () -> cluster.getInvariants().getProvableHeight() > height);
    wipeLostNodes();
    forceLostNodes();
    cluster.runUntilReady(RECOVERY_TIMEOUT);
    assertProposalPasses();
  }

  @Test
  void aForcedNodeSignsNothingBeforeTheWitnessesNullify() {
    start(new ClusterOptions(1, WEIGHTS));
    assertProposalPasses();
    wipeLostNodes();
    List<Message> votes = new ArrayList<>();
    cluster
        .getNetwork()
        .setFilter(
            (sender, _, message) -> {
              if (getLostNodes().contains(sender) && message instanceof Message.Vote) {
                votes.add(message);
              }
              return !(message instanceof Message.Vote && sender.getIndex() == 5);
            });
    forceLostNodes();
    advanceSeconds(30);
    assertEquals(List.of(), votes);

    cluster.getNode(5).crash();
    advanceSeconds(10);
    getLostNodes().forEach(node -> assertEquals(Optional.empty(), forceRecovery(node, 14)));
    cluster.runUntil(
        "the forced nodes are ready",
        RECOVERY_TIMEOUT,
        () -> getLostNodes().stream().allMatch(SimulatedNode::isReady));
  }

  @Test
  void aRestartEndsTheConsent() {
    start(new ClusterOptions(1, WEIGHTS));
    assertProposalPasses();
    wipeLostNodes();
    List<Message> votes = new ArrayList<>();
    cluster
        .getNetwork()
        .setFilter(
            (sender, _, message) -> {
              if (getLostNodes().contains(sender)
                  && message instanceof Message.Vote
                  && carries(message, VoteKind.NOTARIZE)) {
                votes.add(message);
              }
              return true;
            });
    forceLostNodes();
    cluster.runUntil("a forced node votes for a block", RECOVERY_TIMEOUT, () -> !votes.isEmpty());
    getLostNodes().forEach(SimulatedNode::crash);
    getLostNodes().forEach(SimulatedNode::start);
    cluster.getNetwork().heal();
    advanceSeconds(30);
    assertTrue(getLostNodes().stream().noneMatch(SimulatedNode::isVoting));

    forceLostNodes();
    cluster.runUntilReady(RECOVERY_TIMEOUT);
    assertProposalPasses();
  }

  /** Returns the proposal that the boundary applies. */
  private SignedProposal wipeLostNodesAtNotarizedBoundary() {
    start(new ClusterOptions(1, WEIGHTS));
    List<Message.BlockProposal> boundaries = new ArrayList<>();
    List<Certificate> notarizations = new ArrayList<>();
    cluster
        .getNetwork()
        .setFilter(
            (_, _, message) -> {
              if (message instanceof Message.BlockProposal proposal
                  && proposal.block().block().header().closesEpoch()) {
                boundaries.add(proposal);
              }
              if (boundaries.isEmpty()) {
                return true;
              }
              message.certificates().stream()
                  .filter(found -> found.view() >= boundaries.getFirst().block().block().view())
                  .forEach(notarizations::add);
              return !carries(message, VoteKind.FINALIZE);
            });
    SignedProposal change = client.submitWeightChange(cluster.getNode(5), 17, LIFETIME);
    cluster.runUntil("the boundary is notarized", TIMEOUT, () -> !notarizations.isEmpty());
    cluster.advanceTime(Duration.ofMillis(100));
    wipeLostNodes();
    assertEquals(0, getEpoch().number());
    return change;
  }

  @Test
  void aForcedNodeNeedsASetOfWitnessesInEachEpoch() {
    wipeLostNodesAtNotarizedBoundary();
    List<Message> votes = new ArrayList<>();
    cluster
        .getNetwork()
        .setFilter(
            (sender, _, message) -> {
              if (message.epoch() == 1
                  && getLostNodes().contains(sender)
                  && message instanceof Message.Vote) {
                votes.add(message);
              }
              return !(message.epoch() == 1
                  && message instanceof Message.RecoveryReply
                  && sender.getIndex() == 5);
            });
    forceLostNodes();
    cluster.runUntil("epoch 1", RECOVERY_TIMEOUT, () -> getEpoch().number() == 1);
    advanceSeconds(60);

    assertEquals(List.of(), votes);
    String description = getRecoveryStatus(cluster.getNode(0)).description();
    assertTrue(description.contains("waits for enough voting nodes"), description);
  }

  @Test
  void aForcedRecoveryRepeatsInTheEpochThatANotarizedBoundaryStarts() {
    SignedProposal change = wipeLostNodesAtNotarizedBoundary();
    forceLostNodes();
    cluster.runUntilReady(RECOVERY_TIMEOUT);
    assertEquals(1, getEpoch().number());
    assertOutcome(Outcome.PASSED, change);
    assertProposalPasses();
  }

  @Test
  void refusesToForceANodeThatDoesNotNeedIt() {
    start(new ClusterOptions(1, WEIGHTS));
    assertProposalPasses();
    assertTrue(forceRecovery(cluster.getNode(0), 0).orElseThrow().contains("not recovering"));
    getLostNodes().forEach(SimulatedNode::wipeDisk);
    getLostNodes().forEach(SimulatedNode::start);
    advanceSeconds(1);
    assertTrue(forceRecovery(cluster.getNode(0), 0).orElseThrow().contains("stalled"));
    advanceSeconds(10);
    assertTrue(forceRecovery(cluster.getNode(0), 31).orElseThrow().contains("0..30"));
  }

  @Test
  void anOverstatedWindowThatTheWitnessesDoNotNeedCostsNoTime() {
    Behavior liar =
        new Behavior() {
          @Override
          public void send(NodeProcess process, List<String> peerIds, Message message) {
            process.transmit(
                peerIds,
                message instanceof Message.RecoveryReply reply
                    ? new Message.RecoveryReply(
                        reply.epoch(), reply.nonce(), true, 60, List.of(), List.of())
                    : message);
          }
        };
    start(new ClusterOptions(1, List.of(18, 18, 20, 20, 20, 4)).setBehavior(5, liar));
    assertProposalPasses();
    wipeLostNodes();
    getLostNodes().forEach(node -> assertEquals(Optional.empty(), forceRecovery(node, 26)));

    cluster.runUntilReady(TIMEOUT);
    assertProposalPasses();
  }
}
