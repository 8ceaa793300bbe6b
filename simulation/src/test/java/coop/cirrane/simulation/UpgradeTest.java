package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Collections2;
import coop.cirrane.consensus.ReplicaStatus;
import coop.cirrane.consensus.protocol.Message.BlockProposal;
import coop.cirrane.consensus.protocol.Message.Vote;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.ledger.BlockBuilder;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.execution.StateMachine;
import coop.cirrane.simulation.byzantine.Adversary;
import coop.cirrane.simulation.cluster.ClusterOptions;
import coop.cirrane.simulation.cluster.SimulatedNode;
import coop.cirrane.simulation.scenario.RandomScenario;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The upgrade from rules version 1, and the rolling upgrades after it. */
class UpgradeTest extends ClusterTest {
  static Collection<List<Integer>> listOrders() {
    return Collections2.permutations(List.of(0, 1, 2, 3));
  }

  /** {@code -Dcirrane.upgradeSeeds=N} runs more. */
  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("cirrane.upgradeSeeds", 40));
  }

  private static void install(SimulatedNode node, int rulesVersion) {
    node.installRelease(rulesVersion);
    node.start();
  }

  private void upgradeAllNodes() {
    cluster.getNodes().forEach(node -> install(node, RulesVersion.SECOND));
    cluster.runUntil("rules version 2", TIMEOUT, () -> !getEpoch().isVersion1());
  }

  @ParameterizedTest(name = "order={0}")
  @MethodSource("listOrders")
  void upgradesUnderLoadInEveryOrder(List<Integer> order) {
    start(new ClusterOptions(order.hashCode(), List.of(30, 28, 22, 20)).startAtVersion1());
    long upgradedWeight = 0;
    for (int index : order) {
      for (int count = 0; count < 40; count++) {
        submitProposal();
        cluster.advanceTime(Duration.ofMillis(15));
      }
      assertTrue(getEpoch().isVersion1() || upgradedWeight > 66);
      install(cluster.getNode(index), RulesVersion.SECOND);
      upgradedWeight += getEpoch().snapshot().getWeight(index);
    }
    client.waitUntilSettled(TIMEOUT);
    client.getProposals().forEach(proposal -> assertOutcome(Outcome.PASSED, proposal));
    assertEquals(RulesVersion.SECOND, getEpoch().rulesVersion());
    cluster.runUntilReady(TIMEOUT);
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void upgradeWithRandomFaultsBreaksNoInvariant(long seed) {
    RandomScenario scenario = new RandomScenario(seed);
    scenario.startAtVersion1();
    assertDoesNotThrow(scenario::run, scenario.describeFaults());
  }

  @Test
  void extendsANotarizedVersion1BlockThatWasNeverFinalized() {
    start(createOptions(1, 4).startAtVersion1());
    cluster.getNetwork().setFilter((_, _, message) -> !carries(message, VoteKind.FINALIZE));
    long height = getCommittedHeight();
    SignedProposal proposal = submitProposal();
    advanceSeconds(2);
    assertEquals(height, getCommittedHeight());
    cluster.getNodes().forEach(SimulatedNode::losePower);
    cluster.getNetwork().heal();
    upgradeAllNodes();

    List<Block> blocks = cluster.getInvariants().getBlocks();
    assertEquals(List.of(proposal), blocks.get((int) height).getBody().proposals());
    assertEquals(0, blocks.get((int) height).header().epoch());
    assertOutcome(Outcome.PASSED, proposal);
  }

  @Test
  void closesANotarizedVersion1BoundaryWithATailAndThenUpgrades() {
    start(createOptions(1, 4).startAtVersion1());
    Set<Digest> closingHashes = new HashSet<>();
    cluster
        .getNetwork()
        .setFilter(
            (_, _, message) -> {
              if (message instanceof BlockProposal proposal
                  && proposal.block().block().header().closesEpoch()) {
                closingHashes.add(proposal.block().block().hash());
              }
              return !(message instanceof Vote vote
                  && carries(vote, VoteKind.FINALIZE)
                  && closingHashes.contains(vote.statement().blockHash()));
            });
    client.submitWeightChange(cluster.getNode(0), 11, LIFETIME);
    advanceSeconds(3);
    assertFalse(closingHashes.isEmpty());
    cluster.getNodes().forEach(SimulatedNode::losePower);
    cluster.getNetwork().heal();
    upgradeAllNodes();

    assertEquals(2, getEpoch().number());
    assertEquals(11, getEpoch().snapshot().getWeight(0));
    assertProposalPasses();
  }

  @Test
  void upgradedNodesVoteForNoOrdinaryVersion1Block() {
    start(createOptions(1, 4).setBehavior(0, SCRIPTED).startAtVersion1());
    SimulatedNode faulty = cluster.getNode(0);
    Set<Digest> offeredHashes = new HashSet<>();
    Set<Digest> votedHashes = new HashSet<>();
    cluster
        .getNetwork()
        .setFilter(
            (sender, _, message) -> {
              if (message instanceof Vote vote && sender.isHonest()) {
                votedHashes.add(vote.statement().blockHash());
              }
              return !(message instanceof BlockProposal proposal)
                  || offeredHashes.contains(proposal.block().block().hash());
            });
    cluster.getNodes().forEach(node -> install(node, RulesVersion.SECOND));
    cluster.runUntilReady(TIMEOUT);
    long window = cluster.getNewestStatus().view() / 32;
    cluster.runUntil(
        "the faulty node leads a new window",
        TIMEOUT.multipliedBy(10),
        () ->
            cluster.getNodes().stream()
                .map(SimulatedNode::getStatus)
                .allMatch(
                    status ->
                        status.leaderId().equals(faulty.getId()) && status.view() / 32 > window));

    Ledger old =
        new StateMachine(
            cluster.getGenesis(),
            cluster.getScheme(),
            faulty.getDisk().getStore(),
            RulesVersion.FIRST);
    BlockBuilder builder =
        old.startBlock(
            old.getFinalizedState(), faulty.getStatus().view(), 0, cluster.getWallTimeMs());
    assertTrue(
        builder.addProposal(
            client.createProposal(ProposalType.DISPATCH_RULE, "key", "1", LIFETIME)));
    Block block = builder.build().block();
    offeredHashes.add(block.hash());
    Adversary adversary = new Adversary(faulty.getProcess());
    faulty.getProcess().transmit(adversary.getPeerIds(), adversary.signBlock(block, List.of()));
    advanceSeconds(2);
    assertFalse(votedHashes.contains(block.hash()));

    cluster.getNetwork().heal();
    cluster.runUntil("rules version 2", TIMEOUT, () -> !getEpoch().isVersion1());
  }

  @Test
  void aNodeWithoutAnActivatedVersionStopsAndReturnsAfterItsUpgrade() {
    start(createOptions(1, 7).setRulesVersion(RulesVersion.LATEST));
    int nextVersion = RulesVersion.LATEST + 1;
    SimulatedNode leftBehind = cluster.getNode(6);
    for (SimulatedNode node : cluster.getNodes().subList(0, 6)) {
      install(node, nextVersion);
      assertProposalPasses();
      cluster.runUntilReady(TIMEOUT);
    }
    assertEquals(RulesVersion.LATEST, getEpoch().rulesVersion());
    String value = "{\"rules_version\":" + nextVersion + "}";
    assertOutcome(
        Outcome.PASSED,
        client.submit(ProposalType.CHARTER_CHANGE, "rules_version", value, LIFETIME));
    runUntilEpoch(1);
    assertEquals(nextVersion, getEpoch().rulesVersion());

    for (int startCount = 0; startCount < 2; startCount++) {
      advanceSeconds(2);
      assertEquals(ReplicaStatus.Phase.HALTED, leftBehind.getStatus().phase());
      long writeCount = leftBehind.getDisk().getWriteCount();
      assertProposalPasses();
      assertEquals(writeCount, leftBehind.getDisk().getWriteCount());
      install(leftBehind, RulesVersion.LATEST);
    }
    install(leftBehind, nextVersion);
    cluster.runUntilReady(TIMEOUT);
    cluster.getNodes(0, 1).forEach(SimulatedNode::crash);
    assertProposalPasses();
  }
}
