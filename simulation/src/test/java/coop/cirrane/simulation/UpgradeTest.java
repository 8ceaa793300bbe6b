package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Collections2;
import com.google.common.collect.Maps;
import coop.cirrane.consensus.Replica;
import coop.cirrane.consensus.ReplicaStatus;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.BlockBuilder;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.execution.StateMachine;
import coop.cirrane.simulation.byzantine.Adversary;
import coop.cirrane.simulation.cluster.ClusterOptions;
import coop.cirrane.simulation.cluster.ReleasedHistory;
import coop.cirrane.simulation.cluster.SimulatedNode;
import coop.cirrane.simulation.scenario.RandomScenario;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The upgrade of a ledger of rules versions 1 to 3 by the signed consent of its nodes. */
class UpgradeTest extends CastingClusterTest {
  private ReleasedHistory history;

  static Collection<List<Integer>> listOrders() {
    return Collections2.permutations(List.of(0, 1, 2, 3));
  }

  /** {@code -Dcirrane.upgradeSeeds=N} runs more. */
  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("cirrane.upgradeSeeds", 40));
  }

  private void createLedger(ClusterOptions options, int rulesVersion) {
    create(options.setRulesVersion(rulesVersion));
    history = new ReleasedHistory(cluster);
  }

  private List<SignedProposal> createProposals(int count) {
    return Stream.generate(
            () -> client.createProposal(ProposalType.DISPATCH_RULE, "key", "1", LIFETIME))
        .limit(count)
        .toList();
  }

  private Map<SimulatedNode, ChoiceVector> createChoices(String choices, int... nodeIndexes) {
    return Maps.toMap(cluster.getNodes(nodeIndexes), _ -> TestNetwork.parseChoices(choices));
  }

  private void upgradeAllNodes() {
    cluster.getNodes().forEach(SimulatedNode::start);
    runUntilUpgraded();
  }

  private void runUntilUpgraded() {
    cluster.runUntil(
        "the upgrade", TIMEOUT, () -> getEpoch().rulesVersion() == RulesVersion.FOURTH);
  }

  @ParameterizedTest(name = "rulesVersion={0}")
  @ValueSource(ints = {1, 2, 3})
  void needsTheHighestThresholdAndCarriesJournaledChoices(int rulesVersion) {
    createLedger(createChoiceOptions(7), rulesVersion);
    List<SignedProposal> proposals = new ArrayList<>();
    for (int count = 0; count < 4; count++) {
      List<SignedProposal> batch = createProposals(3);
      Digest openingHash = history.openBatch(batch);
      history.recordChoices(openingHash, createChoices("nnn", 0));
      history.recordChoices(openingHash, createChoices("yyy", 1));
      history.signChoices(cluster.getNode(2), openingHash, TestNetwork.parseChoices("yyy"));
      proposals.addAll(batch);
    }
    setChoice(Choice.NO, 1, 2);
    cluster.getNodes(0, 1, 2, 3, 4).forEach(SimulatedNode::start);
    advanceSeconds(20);
    assertEquals(rulesVersion, getEpoch().rulesVersion());

    cluster.getNode(5).start();
    runUntilUpgraded();
    proposals.forEach(proposal -> assertOutcome(Outcome.PASSED, proposal));
    assertRecorded(Choice.NO, cluster.getNode(0), proposals);

    setChoice(Choice.ABSTAIN, 6);
    cluster.getNode(6).wipeDisk();
    cluster.getNode(6).start();
    assertRecorded(Choice.ABSTAIN, cluster.getNode(6), proposals);
    setChoice(Choice.YES, 1, 2);
    assertProposalPasses();
  }

  @ParameterizedTest(name = "order={0}")
  @MethodSource("listOrders")
  void upgradesUnderLoadInEveryOrder(List<Integer> order) {
    createLedger(
        new ClusterOptions(order.hashCode(), List.of(30, 28, 22, 20)), 1 + order.getFirst() % 3);
    history.recordChoices(history.openBatch(createProposals(2)), createChoices("yy", 0, 1));
    history.setStage(ReleasedHistory.Stage.FINALIZABLE);
    history.openBatch(createProposals(2));
    long upgradedWeight = 0;
    for (int index : order) {
      for (int count = 0; count < 40; count++) {
        submitProposal();
        cluster.advanceTime(Duration.ofMillis(15));
      }
      assertTrue(getEpoch().rulesVersion() < RulesVersion.FOURTH || upgradedWeight >= 80);
      cluster.getNode(index).start();
      upgradedWeight += getEpoch().snapshot().getWeight(index);
    }
    client.waitUntilSettled(TIMEOUT);
    client.getProposals().forEach(proposal -> assertOutcome(Outcome.PASSED, proposal));
    assertEquals(RulesVersion.FOURTH, getEpoch().rulesVersion());
    cluster.runUntilReady(TIMEOUT);
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void upgradeWithRandomFaultsBreaksNoInvariant(long seed) {
    RandomScenario scenario = new RandomScenario(seed);
    scenario.startBeforeUpgrade(1 + (int) (seed % 3));
    assertDoesNotThrow(scenario::run, scenario.describeFaults());
  }

  @ParameterizedTest(name = "rulesVersion={0}")
  @ValueSource(ints = {1, 2, 3})
  void extendsANotarizedBlockThatWasNeverFinalized(int rulesVersion) {
    createLedger(createOptions(1, 4), rulesVersion);
    history.addEmptyBlock();
    history.setStage(ReleasedHistory.Stage.FINALIZABLE);
    List<SignedProposal> proposals = createProposals(1);
    Digest openingHash = history.openBatch(proposals);
    assertEquals(1, getCommittedHeight());

    upgradeAllNodes();
    assertEquals(openingHash, cluster.getInvariants().getBlocks().get(1).hash());
    assertOutcome(Outcome.PASSED, proposals.getFirst());
  }

  @ParameterizedTest(name = "rulesVersion={0} {1}")
  @CsvSource({
    "1, NOTARIZED",
    "1, FINALIZABLE",
    "1, COMMITTED",
    "3, NOTARIZED",
    "3, FINALIZABLE",
    "3, COMMITTED"
  })
  void appliesAWeightChangeWhoseBoundaryTheEarlierReleaseHasProposed(
      int rulesVersion, ReleasedHistory.Stage stage) {
    createLedger(createOptions(1, 4), rulesVersion);
    List<SignedProposal> proposals = createProposals(1);
    history.openBatch(proposals);
    Digest openingHash =
        history.openBatch(
            List.of(client.createProposal(ProposalType.WEIGHT_CHANGE, "n0000", "11", LIFETIME)));
    history.setStage(
        stage == ReleasedHistory.Stage.COMMITTED ? stage : ReleasedHistory.Stage.FINALIZABLE);
    history.recordChoices(openingHash, createChoices("y", 0, 1, 2, 3));
    history.setStage(stage);
    history.addEmptyBlock();

    upgradeAllNodes();
    assertOutcome(Outcome.PASSED, proposals.getFirst());
    assertEquals(11, getEpoch().snapshot().getWeight(0));
    assertProposalPasses();
  }

  @ParameterizedTest(name = "rulesVersion={0}")
  @ValueSource(ints = {1, 2, 3})
  void nodesVoteForNoOrdinaryBlockOfAnEarlierVersion(int rulesVersion) {
    createLedger(createOptions(1, 4).setBehavior(0, SCRIPTED), rulesVersion);
    history.addEmptyBlock();
    SimulatedNode faulty = cluster.getNode(0);
    Set<Digest> votedHashes = new HashSet<>();
    cluster
        .getNetwork()
        .setFilter(
            (sender, _, message) -> {
              if (message instanceof Message.Vote vote && sender.isHonest()) {
                votedHashes.add(vote.statement().blockHash());
              }
              return !(message instanceof Message.Consent);
            });
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runUntil(
        "all nodes await the upgrade",
        TIMEOUT,
        () ->
            cluster.getNodes().stream()
                .allMatch(
                    node ->
                        node.isRunning()
                            && node.getStatus().phase() == ReplicaStatus.Phase.UPGRADING));
    rotateLeaderUntil(leader -> leader.isHonest());
    rotateLeaderUntil(leader -> !leader.isHonest());
    Ledger old =
        new StateMachine(
            cluster.getGenesis(),
            cluster.getScheme(),
            faulty.getDisk().getStore(),
            getEpoch().rulesVersion());
    BlockBuilder builder =
        old.startBlock(
            old.getFinalizedState(), faulty.getStatus().view(), 0, cluster.getWallTimeMs());
    assertTrue(builder.addProposal(createProposals(1).getFirst()));
    Block block = builder.build().block();
    Adversary adversary = new Adversary(faulty.getProcess());
    faulty.getProcess().transmit(adversary.getPeerIds(), adversary.signBlock(block, List.of()));
    advanceSeconds(2);
    assertFalse(votedHashes.contains(block.hash()));

    cluster.getNetwork().heal();
    runUntilUpgraded();
  }

  /** The epoch cannot end without its weight, so ignoring it until then would halt the ledger. */
  @Test
  void aNodeThatIsIgnoredForAnInvalidSignatureCanStillConsent() {
    createLedger(createOptions(1, 4).setBehavior(0, SCRIPTED), RulesVersion.THIRD);
    history.addEmptyBlock();
    cluster.getHonestNodes().forEach(SimulatedNode::start);
    advanceSeconds(2);
    Message invalid = new Message.Consent(0, cluster.getNode(0).getKeys().bls().sign(new byte[1]));
    SimulatedNode receiver = cluster.getNode(1);
    long checkCount = receiver.getProcess().getSignatureCheckCount();
    for (SimulatedNode node : cluster.getHonestNodes()) {
      node.execute(
          replica ->
              Collections.nCopies(100, invalid).forEach(each -> replica.onMessage("n0000", each)));
    }
    cluster.advanceTime(Duration.ofMillis(1));
    assertEquals(checkCount + 1, receiver.getProcess().getSignatureCheckCount());

    upgradeAllNodes();
    assertProposalPasses();
  }

  /** Such a stall keeps inputs out of blocks until one is final, and version 1 gets no other. */
  @ParameterizedTest(name = "rulesVersion={0}")
  @ValueSource(ints = {1, 2, 3})
  void upgradesAfterManyWindowsWithoutABlock(int rulesVersion) {
    createLedger(createOptions(1, 4), rulesVersion);
    history.addEmptyBlock();
    cluster.getNodes(0, 1, 2).forEach(SimulatedNode::start);
    for (int count = 0; count < 20; count++) {
      advanceSeconds(1);
      cluster.getLeader().execute(Replica::yieldLeadership);
    }

    upgradeAllNodes();
    assertProposalPasses();
  }

  @Test
  void theDecisionOnVersion5KeepsEveryBallotAlsoOfANodeThatIsDown() {
    start(createChoiceOptions(7).setRulesVersion(RulesVersion.FOURTH));
    setChoice(Choice.NO, 6);
    setChoice(Choice.BLANK, 4, 5);
    List<SignedProposal> proposals = openPages(3, 5, LIFETIME);
    SimulatedNode node = cluster.getNode(6);
    assertRecorded(Choice.NO, node, proposals);
    node.crash();
    setChoice(Choice.YES, 4, 5, 6);
    assertOutcome(
        Outcome.PASSED,
        client.submit(
            ProposalType.CHARTER_CHANGE, "rules_version", "{\"rules_version\":5}", LIFETIME));
    runUntilEpoch(1);
    assertEquals(RulesVersion.FIFTH, getEpoch().rulesVersion());
    node.start();
    cluster.runUntilReady(TIMEOUT);
    assertRecorded(Choice.NO, node, proposals);
    assertProposalPasses();
  }

  /** Expected: honest nodes with a commit quorum take input, under either rules version. */
  @Test
  @Tag("known-issue")
  void knownIssueLessThanAThirdOfTheWeightWithholdsTheUpgradeAndAllInput() {
    createLedger(new ClusterOptions(1, List.of(25, 25, 25, 25)), RulesVersion.THIRD);
    history.openBatch(createProposals(1));
    cluster.getNodes(0, 1, 2).forEach(SimulatedNode::start);
    SignedProposal proposal = submitProposal();
    advanceSeconds(30);
    assertEquals(RulesVersion.THIRD, getEpoch().rulesVersion());
    assertEquals(Optional.empty(), client.findOutcome(proposal));

    cluster.getNode(3).start();
    assertOutcome(Outcome.PASSED, proposal);
  }

  @Test
  void aNodeStopsBeforeARulesVersionThatItLacks() {
    startCluster(7);
    int nextVersion = RulesVersion.LATEST + 1;
    String value = "{\"rules_version\":" + nextVersion + "}";
    assertOutcome(
        Outcome.PASSED,
        client.submit(ProposalType.CHARTER_CHANGE, "rules_version", value, LIFETIME));
    runUntilEpoch(1);
    assertEquals(nextVersion, getEpoch().rulesVersion());
    SimulatedNode node = cluster.getNode(6);
    for (int startCount = 0; startCount < 2; startCount++) {
      advanceSeconds(2);
      assertEquals(ReplicaStatus.Phase.HALTED, node.getStatus().phase());
      long writeCount = node.getDisk().getWriteCount();
      submitProposal();
      advanceSeconds(5);
      assertEquals(writeCount, node.getDisk().getWriteCount());
      node.crash();
      node.start();
    }
  }
}
