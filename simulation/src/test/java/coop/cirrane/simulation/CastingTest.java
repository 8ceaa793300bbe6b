package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node's own ballots under rules version 4. */
class CastingTest extends ClusterTest {
  @ParameterizedTest(name = "nodeCount={0}")
  @ValueSource(ints = {4, 40})
  void recordsEveryBallotAndThenIdles(int nodeCount) {
    start(createOptions(1, nodeCount).setRulesVersion(RulesVersion.FOURTH));
    SignedProposal proposal = submitProposal();
    assertOutcome(Outcome.PASSED, proposal);
    cluster.runUntilQuiescent(Duration.ofSeconds(5), TIMEOUT);
    for (SimulatedNode node : cluster.getNodes()) {
      assertEquals(
          Choice.YES, cluster.getInvariants().getRecordedChoice(node.getId(), proposal.id()));
      assertEquals(1, node.getProcess().getSignedRecordCount());
    }
  }
}
