package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.SharedSet;
import coop.cirrane.core.ballot.BallotLeaf;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.SparseChoices;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The chain holds both ballots of node 0, and no honest node holds a claim or evidence. */
class ChainConflictTest extends ClusterTest {
  @BeforeEach
  void startCluster() {
    start(
        createOptions(1, 7)
            .setBehavior(0, SCRIPTED)
            .setVotePattern((index, _) -> index == 0 ? Choice.BLANK : Choice.YES));
  }

  @ParameterizedTest(name = "isBatchClosed={0}, isDamaged={1}")
  @CsvSource({"false, false", "true, false", "true, true"})
  void theOffenseIsDerivedFromTheChainAfterAllNodesCrash(boolean isBatchClosed, boolean isDamaged) {
    recordConflictAndCrash(isBatchClosed);
    setLastDamagedHeight(isDamaged ? getCommittedHeight() : 0);
    cluster.getHonestNodes().forEach(SimulatedNode::start);
    if (isDamaged) {
      advanceSeconds(2);
      setLastDamagedHeight(0);
    }
    advanceSeconds(10);
    assertEquals(1, cluster.getInvariants().getOffenses().size());
  }

  @Test
  void aDamagedBlockDelaysNoLaterComparison() {
    recordVoidLeaf();
    long damagedHeight = getCommittedHeight();
    recordConflictAndCrash(true);
    setLastDamagedHeight(damagedHeight);
    cluster.getHonestNodes().forEach(SimulatedNode::start);

    advanceSeconds(10);
    assertEquals(1, cluster.getInvariants().getOffenses().size());
  }

  @Test
  void theCursorStaysBeforeADamagedBlock() {
    recordConflictAndCrash(true);
    setLastDamagedHeight(getCommittedHeight());
    cluster.getHonestNodes().forEach(SimulatedNode::start);
    advanceSeconds(5);
    recordVoidLeaf();
    advanceSeconds(5);
    assertEquals(List.of(), cluster.getInvariants().getOffenses());
    cluster.getHonestNodes().forEach(SimulatedNode::crash);
    setLastDamagedHeight(0);
    cluster.getHonestNodes().forEach(SimulatedNode::start);

    advanceSeconds(10);
    assertEquals(1, cluster.getInvariants().getOffenses().size());
  }

  private void setLastDamagedHeight(long height) {
    cluster.getHonestNodes().forEach(node -> node.getDisk().setLastDamagedHeight(height));
  }

  private void recordVoidLeaf() {
    recordSet(createLeaf(Digest.ZERO, "y"), createLeaf(openBatch(), "y"));
  }

  private void recordConflictAndCrash(boolean isBatchClosed) {
    rotateLeaderUntil(leader -> !leader.isHonest());
    Digest firstHash = openBatch();
    recordSet(createLeaf(firstHash, "y"));
    if (isBatchClosed) {
      advanceSeconds(15);
    }
    Digest secondHash = openBatch();
    advanceSeconds(1);
    rotateLeaderUntil(leader -> !leader.isHonest());
    cluster
        .getNetwork()
        .setFilter(
            (_, _, message) ->
                switch (message) {
                  case Message.Submission _, Message.Escalation _ -> false;
                  case Message.BlockProposal proposal ->
                      proposal.block().block().getBody().evidence().isEmpty();
                  default -> true;
                });
    // The leaf on a new batch makes the set worth recording.
    recordSet(createLeaf(firstHash, "n"), createLeaf(secondHash, "y"));
    cluster.getNode(0).crash();
    cluster.advanceTime(Duration.ofMillis(50));
    for (SimulatedNode node : cluster.getHonestNodes()) {
      assertEquals(getCommittedHeight(), node.getHeadHeight());
      node.crash();
      node.getDisk().deleteClaims();
    }
    assertEquals(List.of(), cluster.getInvariants().getOffenses());
    cluster.getNetwork().heal();
  }

  @ParameterizedTest(name = "isRecorded={0}")
  @ValueSource(booleans = {false, true})
  void aLeafIsComparedWithBallotsThatManyBlocksHold(boolean isRecorded) {
    int ballotCount = 40;
    List<SignedProposal> proposals =
        Stream.generate(
                () -> client.createProposal(ProposalType.DISPATCH_RULE, "key", "1", LIFETIME))
            .limit(300)
            .toList();
    getFollowers().getFirst().execute(replica -> proposals.forEach(replica::submitProposal));
    assertOutcome(Outcome.PASSED, proposals.getLast());
    advanceSeconds(1);
    Digest openingHash =
        proposals.stream()
            .map(this::getDecision)
            .filter(decision -> decision.position() >= ballotCount)
            .findFirst()
            .orElseThrow()
            .openingHash();
    for (int position = 0; position < ballotCount; position++) {
      recordSet(createLeaf(openingHash, "-".repeat(position) + "y"));
    }
    advanceSeconds(15);
    Digest laterHash = openBatch();
    advanceSeconds(1);
    BallotLeaf leaf = createLeaf(openingHash, "y".repeat(ballotCount - 1) + "n");
    if (isRecorded) {
      recordSet(leaf, createLeaf(laterHash, "y"));
    } else {
      sendSet(getFollowers().getFirst(), signSet(leaf));
    }
    advanceSeconds(10);
    assertEquals(1, cluster.getInvariants().getOffenses().size());
  }

  private Digest openBatch() {
    SignedProposal proposal = submitProposal();
    assertOutcome(Outcome.PASSED, proposal);
    return getDecision(proposal).openingHash();
  }

  private static BallotLeaf createLeaf(Digest openingHash, String choices) {
    return new BallotLeaf(openingHash, SparseChoices.of(TestNetwork.parseChoices(choices)));
  }

  private BallotSet signSet(BallotLeaf... unsortedLeaves) {
    List<BallotLeaf> leaves =
        Stream.of(unsortedLeaves).sorted(Comparator.comparing(BallotLeaf::openingHash)).toList();
    byte[] signedBytes = BallotSet.toSignedBytes(getEpoch().id(), leaves);
    return new BallotSet(0, leaves, cluster.getNode(0).getKeys().ed25519().sign(signedBytes));
  }

  private void sendSet(SimulatedNode receiver, BallotSet set) {
    Message message = new Message.Ballots(0, false, List.of(new SharedSet(set)));
    receiver.execute(replica -> replica.onMessage(cluster.getNode(0).getId(), message));
  }

  private void recordSet(BallotLeaf... leaves) {
    BallotSet set = signSet(leaves);
    for (int attempt = 0;
        cluster.getInvariants().getBlocks().stream()
            .noneMatch(block -> block.getBody().ballotSets().contains(set));
        attempt++) {
      assertTrue(attempt < 1_000, "no block records the set");
      sendSet(cluster.getLeader(), set);
      cluster.advanceTime(Duration.ofMillis(10));
    }
  }
}
