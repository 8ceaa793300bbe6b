package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.Replica;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.simulation.cluster.ClusterOptions;
import coop.cirrane.simulation.cluster.SimulatedDisk;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node's journal survives, and its ledger is older. */
class RestoredDiskTest extends ClusterTest {
  private static final int FAULTY_INDEX = 1;

  private void isolateNode(int nodeIndex) {
    cluster.getNetwork().partition(cluster.getNodes(nodeIndex));
  }

  /** The restored node, a faulty one and one that was cut off hold 67%, and all show epoch 0. */
  @ParameterizedTest(name = "isLedgerWiped={0}")
  @ValueSource(booleans = {false, true})
  void aLedgerBelowItsJournalsEpochAnswersNoBarrier(boolean isLedgerWiped) {
    start(new ClusterOptions(1, List.of(33, 30, 19, 18)).setBehavior(FAULTY_INDEX, SCRIPTED));
    assertProposalPasses();
    advanceSeconds(2);
    SimulatedNode restored = cluster.getNode(3);
    SimulatedDisk backup = isLedgerWiped ? new SimulatedDisk() : restored.getDisk().copy();
    SimulatedDisk faultyImage = cluster.getNode(FAULTY_INDEX).getDisk().copy();
    cluster.getNode(2).crash();
    client.submitWeightChange(cluster.getNode(0), 32, LIFETIME);
    runUntilEpoch(1);
    assertProposalPasses();
    advanceSeconds(2);

    restored.restoreLedger(backup);
    cluster.getNode(FAULTY_INDEX).rollBackDisk(faultyImage);
    isolateNode(0);
    cluster.getNodes().forEach(SimulatedNode::start);
    advanceSeconds(10);

    assertFalse(runBarrier(restored).isComplete());
    assertFalse(runBarrier(cluster.getNode(2)).isComplete());
    String description =
        restored.getProcess().getReplica().findRecoveryStatus().orElseThrow().description();
    assertTrue(description.contains("journal is of epoch 1"), description);

    cluster.getNetwork().heal();
    restored.readUntilComplete(TIMEOUT);
    assertProposalPasses();
    assertTrue(restored.isReady());
  }

  @Test
  void aLedgerBelowItsJournalsViewIsNotReadyAndNamesTheCause() {
    start(createOptions(1, 4));
    assertProposalPasses();
    advanceSeconds(2);
    SimulatedDisk backup = cluster.getNode(0).getDisk().copy();
    for (int windowCount = 0; windowCount < 3; windowCount++) {
      cluster.getLeader().execute(Replica::yieldLeadership);
      advanceSeconds(1);
      assertProposalPasses();
      advanceSeconds(2);
    }
    cluster.getNode(3).crash();
    List<SimulatedNode> restoredNodes = cluster.getNodes(0, 1, 2);
    restoredNodes.forEach(node -> node.restoreLedger(backup));
    advanceSeconds(1); // The last messages of the stopped processes hold later finalizations.
    restoredNodes.forEach(SimulatedNode::start);
    advanceSeconds(20);

    for (SimulatedNode node : restoredNodes) {
      assertFalse(node.isReady());
      String description =
          node.getProcess().getReplica().findRecoveryStatus().orElseThrow().description();
      assertTrue(description.contains("a peer that has the later blocks"), description);
    }
    cluster.getNode(3).start();
    cluster.runUntilReady(TIMEOUT);
    assertProposalPasses();
  }

  @Test
  void aNodeThatFollowsTheChainInRecoveryPrunesItsSignatureLog() {
    start(createOptions(1, 4));
    SimulatedNode node = cluster.getNode(0);
    node.crash();
    cluster.getNetwork().setFilter((_, _, message) -> !(message instanceof Message.RecoveryReply));
    node.start();
    List<Long> byteCounts = new ArrayList<>();
    for (int count = 0; count < 300; count++) {
      SignedProposal proposal =
          client.createProposal(ProposalType.DISPATCH_RULE, "key", "1", LIFETIME);
      cluster.getNode(1).execute(replica -> replica.submitProposal(proposal));
      cluster.advanceTime(Duration.ofMillis(500));
      byteCounts.add(node.getDisk().countSignatureBytes());
    }

    assertFalse(node.isReady());
    assertTrue(byteCounts.getLast() < 1.5 * Collections.max(byteCounts.subList(0, 150)));
  }

  /** No commit is synced at a boundary, so only the journal's floor may hold a node back. */
  @Test
  void nodesThatLoseTheBoundaryWithTheirPowerResumeInTheEarlierEpoch() {
    start(createOptions(1, 4));
    cluster
        .getNetwork()
        .setFilter((_, _, message) -> message.epoch() == 0 || !carries(message, VoteKind.FINALIZE));
    client.submitWeightChange(cluster.getNode(0), 11, LIFETIME);
    runUntilEpoch(1);
    submitProposal();
    cluster.runUntil(
        "all nodes have signed in epoch 1",
        TIMEOUT,
        () -> cluster.getNodes().stream().allMatch(RestoredDiskTest::hasVoteOfEpoch1));
    cluster.getNodes().forEach(node -> node.losePower(0));
    cluster.getNetwork().heal();
    cluster.getNodes().forEach(SimulatedNode::start);
    assertEquals(0, cluster.getNode(0).getStatus().epoch());

    cluster.runUntilReady(TIMEOUT);
    assertProposalPasses();
  }

  private static boolean hasVoteOfEpoch1(SimulatedNode node) {
    return node.getDisk().load().stream()
        .anyMatch(record -> record instanceof JournalRecord.SignedVote vote && vote.epoch() == 1);
  }
}
