package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import coop.cirrane.consensus.host.ReplicaConfig;
import coop.cirrane.consensus.protocol.Inputs;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.SubmittedRecord;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.range.VoterAttestation;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Prompt and late ballots, and ballots across boundaries, of nodes that keep running. */
class CastingTest extends CastingClusterTest {
  @ParameterizedTest(name = "nodeCount={0}")
  @ValueSource(ints = {4, 40})
  void recordsEveryBallotAndThenIdles(int nodeCount) {
    startCluster(nodeCount);
    SignedProposal proposal = submitProposal();
    assertOutcome(Outcome.PASSED, proposal);
    cluster.runUntilQuiescent(Duration.ofSeconds(5), TIMEOUT);
    for (SimulatedNode node : cluster.getNodes()) {
      assertEquals(Choice.YES, getRecordedChoice(node, proposal));
      assertEquals(1, node.getProcess().getSignedRecordCount());
    }
    assertEquals(
        nodeCount >= ReplicaConfig.DEFAULT.minBallotGroupSize(),
        streamRecords()
            .anyMatch(record -> record.attestation() instanceof VoterAttestation.Aggregate));
  }

  @Test
  void aBoundaryMakesANodeSignNothing() {
    startCluster(4);
    setChoice(Choice.BLANK, 2, 3);
    List<SignedProposal> proposals = openPages(50, 1, LIFETIME);
    int signedCount = cluster.getNode(0).getProcess().getSignedRecordCount();
    endEpoch();
    advanceSeconds(5);
    // One record is for the change of weight.
    assertEquals(signedCount + 1, cluster.getNode(0).getProcess().getSignedRecordCount());
    castDeferred(cluster.getNode(2), Choice.YES);
    proposals.forEach(proposal -> assertOutcome(Outcome.PASSED, proposal));
  }

  @Test
  void aBallotCountsAfterABoundaryWhileItsNodeIsDown() {
    startCluster(5);
    setChoice(Choice.BLANK, 2, 3);
    SignedProposal proposal = openPages(1, 1, LIFETIME).getFirst();
    cluster.getNode(0).crash();
    endEpoch();
    castDeferred(cluster.getNode(2), Choice.YES);
    assertOutcome(Outcome.PASSED, proposal);
  }

  @Test
  void anUnrecordedRecordCrossesABoundaryWithoutANewSignature() {
    startCluster(7);
    SimulatedNode node = cluster.getNode(6);
    dropRecords(node);
    List<SignedProposal> proposals = openPages(1, 1, LIFETIME);
    assertEquals(Choice.BLANK, getRecordedChoice(node, proposals.getFirst()));
    endEpoch();
    cluster.getNetwork().heal();
    assertRecorded(Choice.YES, node, proposals);
    assertEquals(2, node.getProcess().getSignedRecordCount());
  }

  @Test
  void separateLateVotesAreRecordedAfterABoundary() {
    start(createOptions(1, 7).setVotePattern((index, _) -> index == 6 ? Choice.BLANK : Choice.YES));

    SimulatedNode node = cluster.getNode(6);
    List<SignedProposal> proposals = openPages(1, 24, Duration.ofSeconds(55));
    advanceSeconds(11);
    endEpoch();
    for (SignedProposal proposal : proposals) {
      advanceSeconds(1);
      node.castChoice(proposal, Choice.NO);
    }
    assertRecorded(Choice.NO, node, proposals);
  }

  @ParameterizedTest
  @CsvSource({"YES, 21, 100", "NO, 280, 250"})
  void aBurstOfLateChoicesLosesNone(Choice choice, int pageCount, int pageSize) {
    startCluster(4);
    setChoice(Choice.BLANK, 3);
    List<SignedProposal> proposals = openPages(pageCount, pageSize, LIFETIME);
    advanceSeconds(11);
    assertProposalPasses();
    castDeferred(cluster.getNode(3), choice);
    assertRecorded(choice, cluster.getNode(3), proposals);
  }

  @Test
  void aYesThatMissesItsOutcomeByAMinuteIsRecorded() {
    startCluster(4);
    SimulatedNode node = cluster.getNode(3);
    cluster.getNetwork().partition(List.of(node));
    List<SignedProposal> proposals = openPages(300, 1, LIFETIME);
    cluster.getNetwork().heal();
    assertRecorded(Choice.YES, node, proposals);
  }

  @Test
  void aRepeatedLateRecordMakesAnIdleClusterWriteNothing() {
    startCluster(4);
    SimulatedNode node = cluster.getNode(3);
    setChoice(Choice.BLANK, 3);
    List<SignedProposal> proposals = openPages(1, 1, LIFETIME);
    castDeferred(node, Choice.NO);
    assertRecorded(Choice.NO, node, proposals);
    cluster.runUntilQuiescent(Duration.ofSeconds(3), TIMEOUT);
    RangeRecord late = streamRecords().toList().getLast();
    long writeCount = cluster.countDiskWrites();
    List<String> peerIds = cluster.getNodes(0, 1, 2).stream().map(SimulatedNode::getId).toList();
    for (int count = 0; count < 30; count++) {
      node.getProcess()
          .transmit(peerIds, new Message.Records(0, false, List.of(new SubmittedRecord(late))));
      node.getProcess().transmit(peerIds, new Message.InputEscalation(0, Inputs.ofRecord(late)));
      node.castChoice(proposals.getFirst(), Choice.YES);
      advanceSeconds(1);
    }
    assertEquals(writeCount, cluster.countDiskWrites());
  }

  @Test
  void signsAgainWhenTheAnchorsPageHasLeftTheState() {
    startCluster(7);
    SimulatedNode node = cluster.getNode(6);
    setChoice(Choice.BLANK, 6);
    List<SignedProposal> lasting = openPages(8, 1, LIFETIME);
    openPages(1, 1, Duration.ofSeconds(4));
    dropRecords(node);
    castDeferred(node, Choice.NO);
    advanceSeconds(14);
    assertProposalPasses();
    assertEquals(Choice.BLANK, getRecordedChoice(node, lasting.getFirst()));
    cluster.getNetwork().heal();
    assertRecorded(Choice.NO, node, lasting);
  }

  /** Only the leader and the node see the block at which the node anchors its record. */
  @Test
  void choosesAgainOnTheNumberOfAnAbandonedBlock() {
    startCluster(7);
    SimulatedNode leader = cluster.getLeader();
    SimulatedNode node = getFollowers().getFirst();
    cluster
        .getNetwork()
        .setFilter((sender, receiver, _) -> !sender.equals(leader) || receiver.equals(node));
    setChoice(Choice.NO, node.getIndex());
    SignedProposal abandoned =
        client.createProposal(ProposalType.DISPATCH_RULE, "key", "1", LIFETIME);
    leader.execute(replica -> replica.submitProposal(abandoned));
    cluster.advanceTime(Duration.ofMillis(100));
    assertEquals(1, node.getProcess().getSignedRecordCount());
    leader.crash();
    setChoice(Choice.ABSTAIN, node.getIndex());
    SignedProposal proposal = submitProposal();
    assertOutcome(Outcome.PASSED, proposal);
    assertEquals(0, getDecision(proposal).count().orElseThrow().proposalNumber());
    assertRecorded(Choice.ABSTAIN, node, List.of(proposal));
  }

  /** The chain cannot hold a choice on a proposal that only an abandoned block has opened. */
  @Test
  void aChoiceOnAnAbandonedBlockIsRecordedOnceItsProposalOpens() {
    startCluster(7);
    SimulatedNode leader = cluster.getLeader();
    SimulatedNode node = getFollowers().getFirst();
    cluster
        .getNetwork()
        .setFilter((sender, receiver, _) -> !sender.equals(leader) || receiver.equals(node));
    SignedProposal proposal =
        client.createProposal(ProposalType.DISPATCH_RULE, "key", "1", LIFETIME);
    leader.execute(replica -> replica.submitProposal(proposal));
    cluster.advanceTime(Duration.ofMillis(100));
    assertEquals(1, node.getProcess().getSignedRecordCount());
    leader.crash();
    advanceSeconds(10);
    assertFalse(cluster.getInvariants().isOpened(proposal.id()));

    assertProposalPasses();
    client.submit(proposal);
    assertRecorded(Choice.YES, node, List.of(proposal));
  }

  /** No block shows that those deadlines have passed, so the node keeps their records. */
  @Test
  void recordsThatNoBlockCanHoldDoNotBlockALateVote() {
    startCluster(4);
    SimulatedNode node = cluster.getNode(3);
    setChoice(Choice.BLANK, 3);
    List<SignedProposal> lasting = openPages(1, 1, LIFETIME);
    List<SignedProposal> expired = openPages(1, 40, Duration.ofSeconds(4));
    advanceSeconds(5);
    for (SignedProposal proposal : expired) {
      node.castChoice(proposal, Choice.NO);
      cluster.advanceTime(Duration.ofMillis(200));
    }
    node.castChoice(lasting.getFirst(), Choice.NO);
    assertRecorded(Choice.NO, node, lasting);
  }
}
