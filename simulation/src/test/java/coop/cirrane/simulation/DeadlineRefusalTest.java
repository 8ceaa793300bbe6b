package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.Rejection;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class DeadlineRefusalTest extends ClusterTest {
  private SimulatedNode findFollower() {
    return cluster.getNode((cluster.getLeader().getIndex() + 1) % cluster.getNodes().size());
  }

  private Optional<Rejection.Code> submitTo(SimulatedNode node, SignedProposal proposal) {
    List<Optional<Rejection>> results = new ArrayList<>();
    node.execute(replica -> results.add(replica.submitProposal(proposal)));
    cluster.runUntil("the replica has answered", TIMEOUT, () -> !results.isEmpty());
    return results.getFirst().map(Rejection::code);
  }

  private SignedProposal createProposal(Duration lifetime) {
    return client.createProposal(ProposalType.DISPATCH_RULE, "key", "1", lifetime);
  }

  @Test
  void aNodeWhoseClockIsAheadDoesNotRefuseAProposalThatCanPass() {
    start(createOptions(1, 7));
    SimulatedNode node = findFollower();
    node.setClockOffsetMs(20_000);
    SignedProposal proposal = createProposal(Duration.ofSeconds(10));

    assertEquals(Optional.empty(), submitTo(node, proposal));
    assertEquals(Outcome.PASSED, client.waitForOutcome(proposal, TIMEOUT));
  }

  @Test
  void anIdleClusterWritesOneBlockBeforeItRefusesAPastDeadline() {
    start(createOptions(1, 7));
    advanceSeconds(60);
    long height = getCommittedHeight();
    SimulatedNode leader = cluster.getLeader();
    SimulatedNode node = findFollower();
    SignedProposal proposal = createProposal(Duration.ofSeconds(-10));

    assertEquals(Optional.empty(), submitTo(node, proposal));
    cluster.advanceTime(Duration.ofMillis(700));
    assertTrue(node.getProcess().hasDropped(proposal.id()));
    for (SimulatedNode each : cluster.getNodes()) {
      assertEquals(Optional.of(Rejection.Code.DEADLINE_PASSED), submitTo(each, proposal));
    }

    advanceSeconds(30);
    assertEquals(height + 1, getCommittedHeight());
    assertEquals(leader, cluster.getLeader());
    assertFalse(cluster.getInvariants().isOpened(proposal.id()));
  }

  @Test
  void aStreamOfLateProposalsCausesOneEmptyBlockInFiveSecondsAndEachIsRefused() {
    start(createOptions(1, 5));
    assertProposalPasses();
    advanceSeconds(1);
    long height = getCommittedHeight();
    SimulatedNode node = findFollower();
    List<SignedProposal> proposals = new ArrayList<>();
    for (int count = 0; count < 400; count++) {
      SignedProposal late = createProposal(Duration.ofMillis(-1));
      proposals.add(late);
      node.execute(replica -> replica.submitProposal(late));
      cluster.advanceTime(Duration.ofMillis(50));
    }
    advanceSeconds(6);

    assertEquals(5, getCommittedHeight() - height);
    assertEquals(0, countNullifiedWindows(node));
    assertEquals(0, node.getStatus().pendingProposalCount());
    assertEquals(Optional.of(Rejection.Code.DEADLINE_PASSED), submitTo(node, proposals.getLast()));
  }
}
