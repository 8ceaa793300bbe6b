package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The upgrade to rules version 4 by the signed consent of the nodes. */
class ConsentUpgradeTest extends CastingClusterTest {
  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("cirrane.upgradeSeeds", 8));
  }

  private static void upgrade(SimulatedNode node) {
    node.installConsentingRelease();
    node.start();
  }

  @ParameterizedTest(name = "rulesVersion={0}")
  @ValueSource(ints = {2, 3})
  void needsTheHighestThresholdAndCarriesJournaledChoices(int rulesVersion) {
    startCluster(7, rulesVersion);
    setChoice(Choice.NO, 0);
    setChoice(Choice.BLANK, 3, 4, 5, 6);
    List<SignedProposal> proposals = openPages(4, 3, LIFETIME);
    setChoice(Choice.YES, 0, 3, 4, 5);
    for (SimulatedNode node : cluster.getNodes(0, 1, 2, 3, 4)) {
      upgrade(node);
      cluster.runUntilReady(TIMEOUT);
    }
    rotateLeaderUntil(leader -> leader.getIndex() < 5);
    advanceSeconds(5);
    assertEquals(rulesVersion, getEpoch().rulesVersion());

    upgrade(cluster.getNode(5));
    cluster.getNode(6).crash();
    runUntilEpoch(1);
    assertEquals(RulesVersion.FOURTH, getEpoch().rulesVersion());
    proposals.forEach(proposal -> assertOutcome(Outcome.PASSED, proposal));
    assertRecorded(Choice.NO, cluster.getNode(0), proposals);

    setChoice(Choice.ABSTAIN, 6);
    cluster.getNode(6).wipeDisk();
    upgrade(cluster.getNode(6));
    assertRecorded(Choice.ABSTAIN, cluster.getNode(6), proposals);
    assertProposalPasses();
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void upgradesUnderLoad(long seed) {
    start(createOptions(seed, 4));
    for (SimulatedNode node : cluster.getNodes()) {
      for (int count = 0; count < 40; count++) {
        submitProposal();
        cluster.advanceTime(Duration.ofMillis(15));
      }
      upgrade(node);
    }
    client.waitUntilSettled(TIMEOUT);
    client.getProposals().forEach(proposal -> assertOutcome(Outcome.PASSED, proposal));
    assertEquals(RulesVersion.FOURTH, getEpoch().rulesVersion());
  }
}
