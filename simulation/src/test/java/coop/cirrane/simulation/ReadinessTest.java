package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.ReplicaStatus.Phase;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.api.ClusterStatus;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.Rejection;
import coop.cirrane.simulation.cluster.ReleasedHistory;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that orders blocks but cannot cast a ballot serves reads, and refuses submissions. */
class ReadinessTest extends ClusterTest {
  private String getRefusalMessage(SimulatedNode node) {
    List<Optional<Rejection>> results = new ArrayList<>();
    node.execute(replica -> results.add(replica.checkAvailability()));
    cluster.runUntil("the replica answers", TIMEOUT, () -> !results.isEmpty());
    Rejection rejection = results.getFirst().orElseThrow();
    assertEquals(Rejection.Code.UNAVAILABLE, rejection.code());
    return rejection.message();
  }

  /** Only the API's read barrier, which starts after 2 s and takes 2.5 s, shows the fault. */
  @Test
  @Tag("known-issue")
  void knownIssueANodeThatCannotSendStaysReadyWhileItsProposalWaits() {
    start(createOptions(1, 4));
    SimulatedNode node = getFollowers().getFirst();
    cluster.getNetwork().partitionOneWay(List.of(node));
    SignedProposal held = client.createProposal(ProposalType.DISPATCH_RULE, "key", "1", LIFETIME);
    node.execute(replica -> replica.submitProposal(held));
    for (int count = 0; count < 40; count++) {
      SignedProposal other =
          client.createProposal(ProposalType.DISPATCH_RULE, "key", "1", LIFETIME);
      getFollowers().getLast().execute(replica -> replica.submitProposal(other));
      cluster.advanceTime(Duration.ofMillis(100));
    }

    assertEquals(1, node.getStatus().pendingProposalCount());
    assertTrue(node.isReady(), "once this is fixed, expect that it is not ready");
  }

  @Test
  void aResumedNodeIsReadyOnlyOnceItsFenceIsFinal() {
    start(createOptions(1, 4));
    cluster.getNodes().forEach(SimulatedNode::crash);
    cluster
        .getNetwork()
        .setFilter(
            (_, _, message) ->
                !(message instanceof Message.InputSubmission
                    || message instanceof Message.InputEscalation
                    || message instanceof Message.BlockProposal));
    cluster.getNodes().forEach(SimulatedNode::start);
    advanceSeconds(10);
    SimulatedNode node = cluster.getNode(0);

    assertEquals(Phase.FENCING, node.getStatus().phase());
    assertEquals("this node accepts no submissions while it is fencing", getRefusalMessage(node));
    assertTrue(runBarrier(node).isComplete());

    cluster.getNetwork().heal();
    cluster.runUntilReady(TIMEOUT);
    assertProposalPasses();
  }

  @ParameterizedTest(name = "rulesVersion={0}")
  @ValueSource(ints = {1, 2, 3})
  void everyNodeNamesTheWeightThatTheUpgradeLacks(int rulesVersion) {
    create(createOptions(1, 7).setRulesVersion(rulesVersion));
    new ReleasedHistory(cluster).addEmptyBlock();
    List<SimulatedNode> upgradedNodes = cluster.getNodes(0, 1, 2, 3, 4);
    upgradedNodes.forEach(SimulatedNode::start);
    advanceSeconds(15);
    long writeCount = cluster.countDiskWrites();

    for (SimulatedNode node : upgradedNodes) {
      assertEquals(Phase.UPGRADING, node.getStatus().phase());
      assertEquals(
          Optional.of(new ClusterStatus.Upgrade(50, 56, List.of("n0005", "n0006"))),
          node.getStatus().upgrade());
      assertEquals(
          "this node accepts no submissions while the ledger awaits its upgrade to rules version 4,"
              + " which needs nodes with a weight of 56 on this release and has 50 (missing: n0005,"
              + " n0006)",
          getRefusalMessage(node));
      assertTrue(runBarrier(node).isComplete());
    }
    advanceSeconds(15);
    assertEquals(writeCount, cluster.countDiskWrites());

    cluster.getNode(5).start();
    cluster.runUntilReady(TIMEOUT);
    assertEquals(Optional.empty(), cluster.getNode(0).getStatus().upgrade());
  }

  @Test
  void aLeaderThatGetsNoConsentIsReplaced() {
    create(createOptions(1, 7).setRulesVersion(RulesVersion.THIRD));
    cluster.getNetwork().setFilter((_, _, message) -> !(message instanceof Message.Consent));
    cluster.getNodes().forEach(SimulatedNode::start);
    advanceSeconds(10);
    SimulatedNode leader = cluster.getLeader();

    cluster
        .getNetwork()
        .setFilter(
            (_, receiver, message) ->
                !(message instanceof Message.Consent && receiver.equals(leader)));
    cluster.runUntilReady(TIMEOUT);

    assertTrue(cluster.getInvariants().getBlocks().getFirst().hasPart(BodyPart.Upgrade.class));
  }
}
