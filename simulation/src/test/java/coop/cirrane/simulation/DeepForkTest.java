package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import coop.cirrane.consensus.Replica;
import coop.cirrane.consensus.ReplicaStatus;
import coop.cirrane.consensus.protocol.EpochCertificate;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.NodeSet;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.evidence.OffenseKind;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.ClusterOptions;
import coop.cirrane.simulation.cluster.SimulatedKeys;
import coop.cirrane.simulation.cluster.SimulatedNode;
import coop.cirrane.simulation.invariant.Invariants;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Most of the weight runs twice, so that each side of a partition commits its own chain. */
class DeepForkTest extends ClusterTest {
  @ParameterizedTest(name = "seed={0}, {1} and {2} proposals, weight changes [{3}] and [{4}]")
  @CsvSource({
    "1, 1, 1, '', ''",
    "2, 1, 40, '', ''",
    "3, 40, 1, '', ''",
    "4, 20, 20, '', ''",
    "5, 5, 5, 21, ''",
    "6, 1, 20, 21, ''",
    "7, 20, 1, 21, ''",
    "8, 1, 20, 21, 21",
    "9, 5, 5, 21, 22",
    "10, 1, 40, 21 22 23, ''",
    "11, 1, 20, 21 22 23 24, 19 18"
  })
  void bothSidesHaltAfterThePartitionHeals(
      long seed, int firstCount, int secondCount, String firstWeights, String secondWeights) {
    startPartitionedTwins(seed);
    submitProposals(cluster.getNode(2), firstCount);
    submitProposals(cluster.getNode(3), secondCount);
    changeWeights(cluster.getNode(2), firstWeights);
    changeWeights(cluster.getNode(3), secondWeights);
    assertTrue(cluster.getNode(2).getHeadHeight() > 0 && cluster.getNode(3).getHeadHeight() > 0);

    cluster.getNodes().stream().filter(node -> !node.isHonest()).forEach(SimulatedNode::crash);
    cluster.getNetwork().heal();

    cluster.getNodes(2, 3).forEach(this::runUntilHalted);
  }

  @ParameterizedTest(name = "hasHeader={0}, weight changes [{1}]")
  @CsvSource({"false, ''", "true, ''", "false, 11 12", "true, 11 12"})
  void oneOldFinalizationHaltsARestartedNodeAndNamesItsSigners(boolean hasHeader, String weights) {
    start(createOptions(1, 4).setBehavior(0, SCRIPTED));
    cluster.getInvariants().disable();
    SimulatedNode node = cluster.getNode(2);
    submitProposals(node, 3);
    advanceSeconds(1);
    Block rival = createRivalBlock(node);
    submitProposals(node, 20);
    changeWeights(node, weights);
    node.crash();
    node.start();
    cluster.runUntilReady(TIMEOUT);

    sendFinalization(node, rival, 2, hasHeader);
    advanceSeconds(5);
    assertEquals(List.of(), cluster.getInvariants().getForks(), "2 of 4 signers are no quorum");

    sendFinalization(node, rival, 3, hasHeader);
    for (SimulatedNode honest : cluster.getHonestNodes()) {
      Invariants.Fork fork = runUntilHalted(honest);
      Evidence evidence = fork.first().findEvidence(fork.second()).orElseThrow();
      assertTrue(((Evidence.OfClaims) evidence).verify(cluster.getScheme(), fork.first().epoch()));
    }
  }

  /** Nodes 0 to 2 sign the rival. Node 0 keeps its key, and has a quarter of the weight. */
  @ParameterizedTest(name = "hasHeader={0}, {1} rotated keys")
  @CsvSource({"false, 2, false", "true, 2, false", "false, 1, true", "true, 1, true"})
  void anOldFinalizationHaltsOnlyIfItsCurrentKeysCanBlockCommits(
      boolean hasHeader, int rotatedCount, boolean expectsHalt) {
    start(createOptions(1, 4).setBehavior(0, SCRIPTED));
    SimulatedNode node = cluster.getNode(3);
    submitProposals(node, 3);
    advanceSeconds(1);
    Block rival = createRivalBlock(node);
    submitProposals(node, 3);
    rotateKeys(rotatedCount);
    cluster.getInvariants().disable();

    sendFinalization(node, rival, 3, hasHeader);
    sendFinalization(node, rival, 3, hasHeader);
    if (expectsHalt) {
      runUntilHalted(node);
      return;
    }
    advanceSeconds(5);
    assertEquals(ReplicaStatus.Phase.READY, node.getStatus().phase());
    long height = node.getHeadHeight();
    submitProposals(node, 5);
    assertTrue(node.getHeadHeight() > height);
    Invariants.Fork reported = Iterables.getOnlyElement(cluster.getInvariants().getForks());
    assertEquals(rival.hash(), reported.second().certificate().blockHash());
  }

  /**
   * Without a trusted head, the restored node cannot know that the keys are retired. With one, its
   * replica starts after their epoch, as in the control.
   */
  @ParameterizedTest(name = "isInOldEpoch={0}")
  @CsvSource({"false", "true"})
  void knownIssueRetiredKeysHaltANodeWhileItIsInTheirEpoch(boolean isInOldEpoch) {
    start(createOptions(1, 4).setBehavior(0, SCRIPTED));
    SimulatedNode node = cluster.getNode(3);
    submitProposals(node, 3);
    advanceSeconds(1);
    Block rival = createRivalBlock(node);
    submitProposals(node, 3);
    advanceSeconds(5);
    var oldDisk = node.getDisk().copy();
    var oldSenderDisk = cluster.getNode(0).getDisk().copy();
    rotateKeys(2);
    cluster.getInvariants().disable();
    node.crash();
    node.rollBackDisk(oldDisk);
    if (isInOldEpoch) {
      cluster.getNode(0).crash();
      cluster.getNode(0).rollBackDisk(oldSenderDisk);
      cluster.getNetwork().partition(cluster.getNodes(0, 3));
      cluster.getNode(0).start();
    }
    node.start();
    advanceSeconds(10);
    assertEquals(isInOldEpoch, node.getStatus().epoch() == 0);

    sendFinalization(node, rival, 3, true);
    advanceSeconds(5);
    assertEquals(isInOldEpoch, node.getStatus().phase() == ReplicaStatus.Phase.HALTED);
  }

  @Test
  @Tag("known-issue")
  void knownIssueAForkNamesNobodyIfTheOwnBlockOfItsViewLacksAFinalization() {
    start(createOptions(1, 4).setBehavior(0, SCRIPTED));
    SimulatedNode node = cluster.getNode(2);
    submitProposals(node, 3);
    advanceSeconds(1);
    Block rival = createRivalBlock(node);
    cluster
        .getNetwork()
        .setFilter(
            (_, _, message) ->
                !(message instanceof Message.Vote vote
                    && vote.statement().kind() == VoteKind.FINALIZE
                    && vote.statement().view() == rival.view()));
    submitProposals(node, 3);
    advanceSeconds(1);
    assertTrue(
        cluster.getInvariants().getBlocks().stream()
            .anyMatch(block -> block.view() == rival.view()));

    cluster.getInvariants().disable();
    sendFinalization(node, rival, 3, true);
    Invariants.Fork fork = runUntilHalted(node);
    assertEquals(
        Optional.empty(),
        fork.first().findEvidence(fork.second(), node.getProcess().getLedger().getVoteArchive()),
        "once this is fixed, expect the two notarizations of that view");
  }

  @Test
  void aStoredNullificationNamesTheSignersOfAFinalizationOfASkippedView() {
    start(createOptions(1, 4).setBehavior(0, SCRIPTED));
    cluster.getInvariants().disable();
    SimulatedNode node = cluster.getNode(2);
    submitProposals(node, 3);
    advanceSeconds(1);
    Block skipped = createRivalBlock(node);
    cluster.getLeader().execute(Replica::yieldLeadership);
    advanceSeconds(1);
    submitProposals(node, 20);
    cluster.getNodes().forEach(SimulatedNode::crash);
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runUntilReady(TIMEOUT);

    sendFinalization(node, skipped, 3, true);
    Invariants.Fork fork = runUntilHalted(node);
    assertEquals(Optional.empty(), fork.first().findEvidence(fork.second()));
    Evidence evidence =
        fork.first()
            .findEvidence(fork.second(), node.getProcess().getLedger().getVoteArchive())
            .orElseThrow();
    assertEquals(OffenseKind.FINALIZE_AND_NULLIFY, evidence.kind());
    assertTrue(((Evidence.OfClaims) evidence).verify(cluster.getScheme(), fork.first().epoch()));
  }

  /** Replaces the keys of nodes 1 to {@code rotatedCount}, in one epoch each. */
  private void rotateKeys(int rotatedCount) {
    for (int index = 1; index <= rotatedCount; index++) {
      SimulatedNode successor =
          cluster.addNode(
              cluster.getNode(index).getId(),
              SimulatedKeys.derive(cluster.getScheme(), "successor" + index),
              Behavior.HONEST);
      client.submitNode(successor, 10, LIFETIME);
      runUntilEpoch(index);
      cluster.getNode(index).crash();
      successor.start();
      cluster.runUntilCaughtUp(TIMEOUT);
      cluster.runUntilReady(TIMEOUT);
    }
  }

  private Block createRivalBlock(SimulatedNode node) {
    Ledger ledger = node.getProcess().getLedger();
    return ledger
        .startBlock(ledger.getFinalizedState(), node.getStatus().view(), 0, cluster.getWallTimeMs())
        .build()
        .block();
  }

  private void sendFinalization(
      SimulatedNode receiver, Block block, int signerCount, boolean hasHeader) {
    Statement statement = new Statement(VoteKind.FINALIZE, block.view(), block.hash());
    Certificate finalization =
        new Certificate(
            statement,
            NodeSet.of(4, IntStream.range(0, signerCount)),
            aggregateVotes(statement, Epoch.createFirst(cluster.getGenesis()).id(), signerCount));
    cluster
        .getNode(0)
        .getProcess()
        .transmit(
            List.of(receiver.getId()),
            hasHeader
                ? new Message.HeadAnnouncement(Head.create(block.header(), finalization))
                : new Message.Certificates(0, List.of(finalization)));
  }

  private Invariants.Fork runUntilHalted(SimulatedNode node) {
    cluster.runUntil(
        node + " halts", TIMEOUT, () -> node.getStatus().phase() == ReplicaStatus.Phase.HALTED);
    Invariants.Fork fork =
        Iterables.getOnlyElement(
            Iterables.filter(
                cluster.getInvariants().getForks(), found -> found.node().equals(node)));
    assertNotEquals(
        fork.first().certificate().statement(), fork.second().certificate().statement());
    for (EpochCertificate finalization : List.of(fork.first(), fork.second())) {
      assertTrue(finalization.certificate().verify(cluster.getScheme(), finalization.epoch()));
    }
    return fork;
  }

  private void startPartitionedTwins(long seed) {
    start(
        new ClusterOptions(seed, List.of(30, 30, 20, 20))
            .setBehavior(0, SCRIPTED)
            .setBehavior(1, SCRIPTED));
    cluster.getInvariants().disable();
    List<SimulatedNode> secondSide = new ArrayList<>(cluster.getNodes(3));
    for (SimulatedNode original : cluster.getNodes(0, 1)) {
      SimulatedNode twin = cluster.addNode(original.getId(), original.getKeys(), SCRIPTED);
      twin.rollBackDisk(original.getDisk());
      twin.start();
      secondSide.add(twin);
    }
    cluster.getNetwork().partition(secondSide);
    advanceSeconds(5);
  }

  /** Starts one epoch for each of the space-separated {@code weights}. */
  private void changeWeights(SimulatedNode node, String weights) {
    List<String> values = Splitter.on(' ').omitEmptyStrings().splitToList(weights);
    for (String weight : values) {
      submit(
          node,
          client.createProposal(
              ProposalType.WEIGHT_CHANGE, cluster.getNode(2).getId(), weight, LIFETIME));
      advanceSeconds(5);
    }
    advanceSeconds(5);
    assertEquals(values.size(), node.getStatus().epoch());
  }

  private void submitProposals(SimulatedNode node, int count) {
    for (int index = 0; index < count; index++) {
      submit(node, client.createProposal(ProposalType.DISPATCH_RULE, "key", "1", LIFETIME));
      cluster.advanceTime(Duration.ofMillis(200));
    }
  }

  private static void submit(SimulatedNode node, SignedProposal proposal) {
    node.execute(replica -> assertEquals(Optional.empty(), replica.submitProposal(proposal)));
  }
}
