package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.recovery.RecoveryStatus;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.simulation.cluster.ClusterOptions;
import coop.cirrane.simulation.cluster.SimulatedDisk;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Nodes start on empty volumes, and their operators state that the ledger is new. */
class FirstStartTest extends ClusterTest {
  private static final List<Integer> WEIGHTS = List.of(9, 27, 33, 31);

  private static void startOnEmptyDisks(List<SimulatedNode> nodes) {
    nodes.forEach(SimulatedNode::wipeDisk);
    nodes.forEach(SimulatedNode::start);
  }

  private Optional<String> allowFirstStart(SimulatedNode node) {
    List<Optional<String>> refusals = new ArrayList<>();
    node.execute(replica -> refusals.add(replica.allowFirstStart()));
    cluster.runUntil("the replica answers", TIMEOUT, () -> !refusals.isEmpty());
    return refusals.getFirst();
  }

  private void startNewLedger() {
    cluster.getNodes().forEach(node -> assertEquals(Optional.empty(), allowFirstStart(node)));
    cluster.runUntilReady(TIMEOUT);
  }

  private static RecoveryStatus getRecoveryStatus(SimulatedNode node) {
    return node.getProcess().getReplica().findRecoveryStatus().orElseThrow();
  }

  @Test
  void aNewLedgerStartsOnEmptyDisksOnlyAtTheOperatorsCommand() {
    create(new ClusterOptions(1, WEIGHTS));
    startOnEmptyDisks(cluster.getNodes());
    advanceSeconds(30);
    assertTrue(getRecoveryStatus(cluster.getNode(0)).description().contains("--new-ledger"));

    assertEquals(Optional.empty(), allowFirstStart(cluster.getNode(0)));
    startNewLedger();
    assertProposalPasses();
    assertTrue(allowFirstStart(cluster.getNode(0)).orElseThrow().contains("has a signing journal"));
  }

  /** The wiped node, a faulty one and one that was cut off hold 67%, and all show the genesis. */
  @Test
  void aNodeThatLosesItsVolumeAfterTheFirstStartSignsNoSecondChain() {
    create(new ClusterOptions(1, WEIGHTS).setBehavior(1, SCRIPTED));
    startOnEmptyDisks(cluster.getNodes());
    startNewLedger();
    cluster.runUntilQuiescent(Duration.ofSeconds(1), TIMEOUT);
    SimulatedDisk faultyImage = cluster.getNode(1).getDisk().copy();
    cluster.getNode(3).crash();
    assertProposalPasses();
    long height = getCommittedHeight();

    SimulatedDisk currentImage = cluster.getNode(1).getDisk().copy();
    cluster.getNode(1).rollBackDisk(faultyImage);
    cluster.getNetwork().partition(cluster.getNodes(2));
    startOnEmptyDisks(cluster.getNodes(0));
    cluster.getNodes().forEach(SimulatedNode::start);
    advanceSeconds(30);

    assertFalse(getRecoveryStatus(cluster.getNode(0)).hasJournal());
    assertFalse(runBarrier(cluster.getNode(3)).isComplete());
    cluster.getNode(1).rollBackDisk(currentImage);
    cluster.getNode(1).start();
    cluster.getNetwork().heal();
    cluster.getNode(3).readUntilComplete(TIMEOUT);
    assertTrue(cluster.getNode(3).getHeadHeight() >= height);
  }

  @Test
  void theCommandDoesNotOutliveTheProcess() {
    create(new ClusterOptions(1, WEIGHTS));
    cluster.getNodes().forEach(SimulatedNode::wipeDisk);
    SimulatedNode node = cluster.getNode(0);
    node.start();
    assertEquals(Optional.empty(), allowFirstStart(node));
    node.crash();
    cluster.getNodes().forEach(SimulatedNode::start);
    advanceSeconds(10);

    assertFalse(getRecoveryStatus(node).hasJournal());
  }

  @Test
  void theCommandIsRefusedOnALedgerThatHasBlocks() {
    start(new ClusterOptions(1, WEIGHTS));
    assertProposalPasses();
    startOnEmptyDisks(cluster.getNodes(0, 1));
    advanceSeconds(5);

    assertTrue(allowFirstStart(cluster.getNode(0)).orElseThrow().contains("not new"));
  }

  @Test
  void aBlockVoidsTheCommand() {
    create(new ClusterOptions(1, WEIGHTS));
    cluster.getNodes(1, 2, 3).forEach(SimulatedNode::start); // No certificate holds node 0.
    assertProposalPasses();
    startOnEmptyDisks(cluster.getNodes(0, 1));
    cluster.getNodes(0, 1).forEach(node -> assertEquals(Optional.empty(), allowFirstStart(node)));
    advanceSeconds(30);

    assertFalse(getRecoveryStatus(cluster.getNode(0)).hasJournal());
    assertFalse(getRecoveryStatus(cluster.getNode(1)).hasJournal());
  }

  @Test
  void aNotarizationWithoutItsBlockVoidsTheCommand() {
    create(new ClusterOptions(1, WEIGHTS));
    cluster.getNodes(1, 2, 3).forEach(SimulatedNode::start);
    SimulatedNode node = cluster.getNode(0);
    node.wipeDisk(); // No certificate holds its signature.
    List<Message> finalizeVotes = new ArrayList<>();
    cluster
        .getNetwork()
        .setFilter(
            (_, _, message) -> !carries(message, VoteKind.FINALIZE) || !finalizeVotes.add(message));
    submitProposal();
    cluster.runUntil("a block is notarized", TIMEOUT, () -> !finalizeVotes.isEmpty());
    node.start();
    assertEquals(Optional.empty(), allowFirstStart(node));
    advanceSeconds(10);

    assertEquals(0, getCommittedHeight());
    assertFalse(getRecoveryStatus(node).hasJournal());
  }

  /** The answers with that vote arrive before the command, and no block is ever notarized. */
  @Test
  void aSignatureThatAPeerHoldsVoidsTheCommand() {
    create(new ClusterOptions(1, WEIGHTS));
    cluster.getNetwork().setFilter((_, _, message) -> !(message instanceof Message.BlockProposal));
    cluster.getNodes().forEach(SimulatedNode::start);
    advanceSeconds(3);
    SimulatedNode node = cluster.getNode(2);
    cluster.getNode(3).crash();
    cluster.getNode(0).crash();
    node.execute(
        replica ->
            replica.submitProposal(
                client.createProposal(ProposalType.DISPATCH_RULE, "key", "1", LIFETIME)));
    advanceSeconds(20);
    cluster.getNode(0).start();
    startOnEmptyDisks(List.of(node));
    advanceSeconds(10);
    assertEquals(Optional.empty(), allowFirstStart(node));
    advanceSeconds(10);

    assertFalse(getRecoveryStatus(node).hasJournal());
    assertTrue(allowFirstStart(node).orElseThrow().contains("has signed"));
  }
}
