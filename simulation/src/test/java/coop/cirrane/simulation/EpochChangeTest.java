package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.ReplicaStatus;
import coop.cirrane.consensus.protocol.Message.BlockProposal;
import coop.cirrane.consensus.protocol.Message.Vote;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.ledger.BlockBuilder;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.simulation.byzantine.Adversary;
import coop.cirrane.simulation.byzantine.InvalidBlockLeader;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.ClusterOptions;
import coop.cirrane.simulation.cluster.SimulatedKeys;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EpochChangeTest extends ClusterTest {
  private final Set<Integer> deferringIndexes = new HashSet<>();

  /** The nodes in {@link #deferringIndexes} vote only on changes of the snapshot. */
  private Choice decide(int nodeIndex, SignedProposal proposal) {
    return deferringIndexes.contains(nodeIndex)
            && proposal.proposal().type().equals(ProposalType.DISPATCH_RULE)
        ? Choice.BLANK
        : Choice.YES;
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2})
  void twoThousandOpenProposalsAreDecidedUnderTheNewWeights(long seed) {
    deferringIndexes.addAll(List.of(0, 1, 2));
    start(createOptions(seed, 7).setVotePattern(this::decide));
    List<SignedProposal> proposals = new ArrayList<>();
    while (proposals.size() < 2_000) {
      proposals.add(submitProposal());
      cluster.advanceTime(Duration.ofMillis(1));
    }
    cluster.runUntil(
        "2,000 open proposals",
        TIMEOUT,
        () -> cluster.getInvariants().countOpenProposals() == 2_000);

    // The yes weight rises from 40 of 70 to 78 of 108, and nodes keep their choices through a
    // restart.
    cluster.getNodes(3, 4).forEach(node -> client.submitWeightChange(node, 29, LIFETIME));
    runUntilEpoch(1);
    cluster.getNode(5).losePower();
    cluster.getNode(5).start();
    client.waitUntilSettled(TIMEOUT);
    for (SignedProposal proposal : proposals) {
      assertEquals(Outcome.PASSED, getDecision(proposal).outcome());
      assertEquals(getEpoch().number(), getEntry(proposal).epoch());
      assertEquals(78, getDecision(proposal).yesWeight());
    }
  }

  @Test
  void aCarriedBacklogDelaysNoNewProposal() {
    deferringIndexes.addAll(List.of(0, 1, 2));
    start(createOptions(1, 7).setVotePattern(this::decide));
    for (int step = 0; step < 200; step++) {
      for (int count = 0; count < 10; count++) {
        submitProposal();
      }
      cluster.advanceTime(Duration.ofMillis(30));
    }
    advanceSeconds(2);
    assertEquals(2_000, cluster.getInvariants().countOpenProposals());

    client.submitWeightChange(cluster.getNode(3), 11, LIFETIME);
    for (int count = 0; count < 20; count++) {
      SignedProposal proposal = client.submit(ProposalType.TARIFF_PARAMETER, LIFETIME);
      assertEquals(Outcome.PASSED, client.waitForOutcome(proposal, Duration.ofSeconds(1)));
    }
    assertEquals(1, getEpoch().number());
    assertEquals(2_000, cluster.getInvariants().countOpenProposals());
  }

  @Test
  void aBannedNodesBallotStopsCounting() {
    deferringIndexes.addAll(List.of(2, 3, 4, 5));
    start(new ClusterOptions(1, List.of(30, 20, 20, 10, 10, 10)).setVotePattern(this::decide));
    SignedProposal proposal = submitProposal();
    advanceSeconds(2);
    client.submit(ProposalType.NODE_BAN, cluster.getNode(0).getId(), "\"reason\"", LIFETIME);
    runUntilEpoch(1);

    deferringIndexes.remove(2); // 70 of 100 under the old weights, but 40 of 70 under the new.
    cluster.getNode(2).reevaluateBallots();
    advanceSeconds(10);
    assertEquals(Optional.empty(), client.findOutcome(proposal));

    deferringIndexes.remove(3);
    cluster.getNode(3).reevaluateBallots();
    assertOutcome(Outcome.PASSED, proposal);
    assertEquals(50, getDecision(proposal).yesWeight());
  }

  @Test
  void aBannedNodeDropsItsPendingProposals() {
    start(createOptions(1, 7));
    SimulatedNode node = getFollowers().getFirst();
    cluster.getNetwork().partitionOneWay(List.of(node));
    SignedProposal proposal =
        client.createProposal(ProposalType.DISPATCH_RULE, "key", "1", LIFETIME);
    node.execute(replica -> assertEquals(Optional.empty(), replica.submitProposal(proposal)));

    SignedProposal ban =
        client.createProposal(ProposalType.NODE_BAN, node.getId(), "\"reason\"", LIFETIME);
    cluster.getLeader().execute(replica -> replica.submitProposal(ban));

    cluster.runUntil(
        "the proposal is dropped", TIMEOUT, () -> node.getProcess().hasDropped(proposal.id()));
  }

  @Test
  void anEpochClosesAlthoughItsBoundaryBlockIsNeverFinalizedDirectly() {
    start(createOptions(1, 4));
    Set<Digest> boundaryHashes = new HashSet<>();
    cluster
        .getNetwork()
        .setFilter(
            (_, _, message) -> {
              if (message instanceof BlockProposal proposal
                  && proposal.block().block().header().closesEpoch()) {
                boundaryHashes.add(proposal.block().block().header().computeChainHash());
              }
              return !(message instanceof Vote vote
                  && carries(vote, VoteKind.FINALIZE)
                  && boundaryHashes.contains(vote.statement().blockHash()));
            });
    client.submitWeightChange(cluster.getNode(0), 11, LIFETIME);
    runUntilEpoch(1);
    assertProposalPasses();
  }

  @Test
  void aBarrierThatStartsInAClosedEpochCoversTheNextOne() {
    start(createOptions(1, 7));
    SimulatedNode reader = getFollowers().getFirst();
    cluster.getNetwork().partition(List.of(reader));
    reader.pause();
    client.submitWeightChange(reader, 1, LIFETIME);
    runUntilEpoch(1);
    assertProposalPasses();
    reader.start();
    assertFalse(runBarrier(reader).isComplete());

    long height = getCommittedHeight();
    cluster.getNetwork().heal();
    assertTrue(runBarrier(reader).isComplete());
    assertTrue(reader.getHeadHeight() >= height);
  }

  @Test
  void aChoiceForABlockThatNeverBecameFinalIsNotCarriedOver() {
    Choice[] choice = {Choice.BLANK};
    start(createOptions(1, 7).setBehavior(0, SCRIPTED).setVotePattern((_, _) -> choice[0]));
    client.submitWeightChange(cluster.getNode(1), 11, LIFETIME);
    advanceSeconds(2);
    rotateLeaderUntil(leader -> !leader.isHonest());
    SimulatedNode leader = cluster.getNode(0);
    Adversary adversary = new Adversary(leader.getProcess());
    Ledger ledger = leader.getProcess().getLedger();
    SignedProposal proposal =
        client.createProposal(ProposalType.DISPATCH_RULE, "key", "1", LIFETIME);
    BlockBuilder builder =
        ledger.startBlock(
            ledger.getFinalizedState(), leader.getStatus().view(), 0, cluster.getWallTimeMs());
    builder.addProposal(proposal);
    InvalidBlockLeader.addForgedBallots(adversary, builder);

    // The policies approve on the state of a block with forged content.
    choice[0] = Choice.YES;
    leader
        .getProcess()
        .transmit(adversary.getPeerIds(), adversary.signBlock(builder.build().block(), List.of()));
    leader.crash();
    cluster.advanceTime(Duration.ofMillis(100));
    cluster.getHonestNodes().forEach(node -> node.reevaluateBallots());
    runUntilEpoch(1);

    choice[0] = Choice.NO;
    cluster.getLeader().execute(replica -> replica.submitProposal(proposal));
    assertOutcome(Outcome.REJECTED, proposal);
    assertEquals(0, getDecision(proposal).yesWeight());
  }

  @Test
  void aNodeThatMissedManyEpochsCatchesUpAndVotes() {
    start(createOptions(1, 7));
    cluster.getNode(6).losePower();
    for (int epochNumber = 1; epochNumber <= 12; epochNumber++) {
      client.submitWeightChange(cluster.getNode(epochNumber % 6), 10 + epochNumber % 5, LIFETIME);
      runUntilEpoch(epochNumber);
    }
    assertNodeVotes(cluster.getNode(6));
  }

  @Test
  void aNewNodeJoinsAndVotes() {
    start(createOptions(1, 6));
    SimulatedNode node = cluster.addNode();
    assertOutcome(Outcome.PASSED, client.submitNode(node, 10, LIFETIME));
    runUntilEpoch(1);
    assertNodeVotes(node);
  }

  @Test
  void aRotatedKeyReplacesTheOldOne() {
    start(createOptions(1, 7));
    SimulatedNode retired = cluster.getNode(6);
    SimulatedNode successor =
        cluster.addNode(
            retired.getId(),
            SimulatedKeys.derive(cluster.getScheme(), "successor"),
            Behavior.HONEST);
    assertOutcome(Outcome.PASSED, client.submitNode(successor, 10, LIFETIME));
    cluster.runUntil(
        "the old key has no vote",
        TIMEOUT,
        () -> retired.getStatus().phase() == ReplicaStatus.Phase.OBSERVING);
    retired.crash();
    assertNodeVotes(successor);
  }

  /** Starts the node, and stops two of the seven nodes so that its vote is needed. */
  private void assertNodeVotes(SimulatedNode node) {
    node.start();
    cluster.runUntilCaughtUp(TIMEOUT);
    cluster.runUntilReady(TIMEOUT);
    cluster.getNodes(0, 1).forEach(SimulatedNode::crash);
    assertProposalPasses();
  }
}
