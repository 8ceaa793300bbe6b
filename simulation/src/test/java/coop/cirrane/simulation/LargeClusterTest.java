package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.Limits;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.simulation.byzantine.BehaviorKind;
import coop.cirrane.simulation.cluster.ClusterOptions;
import coop.cirrane.simulation.cluster.SimulatedCluster;
import coop.cirrane.simulation.scenario.LargeScenario;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LargeClusterTest extends ClusterTest {
  @ParameterizedTest(name = "{0} nodes, areLightNodesFaulty={1}, usesRelays={2}")
  @CsvSource({"200, true, true", "200, false, false", "600, false, true"})
  void mixedBehaviorsBreakNoInvariant(
      int nodeCount, boolean areLightNodesFaulty, boolean usesRelays) {
    assertDoesNotThrow(
        new LargeScenario(
                1, nodeCount, List.of(BehaviorKind.values()), areLightNodesFaulty, usesRelays)
            ::run);
  }

  @Test
  void sixHundredNodesOfMaximumWeightOverflowNothing() {
    start(new ClusterOptions(1, Collections.nCopies(600, Limits.MAX_WEIGHT)));
    SignedProposal proposal = client.submit(SimulatedCluster.SUPERMAJORITY_TYPE, LIFETIME);
    assertOutcome(Outcome.PASSED, proposal);
    assertTrue(getDecision(proposal).yesWeight() >= 4_800_000);
    cluster.runUntilCaughtUp(TIMEOUT);
  }
}
