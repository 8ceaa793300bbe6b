package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A boundary voids the ballots on thousands of batches, over 5 s before their one deadline. */
class CarriedBacklogTest extends ClusterTest {
  private int voterCount = 2;

  @Test
  void anExpiringBacklogIsSignedAgainWithinTheMargin() {
    assertEquals(0, countExpiredProposals(8_000));
  }

  @Test
  @Tag("known-issue")
  void knownIssueABacklogExpiresBeforeItsBallotsAreSignedAgain() {
    assertTrue(
        countExpiredProposals(20_000) > 0, "once this bug is fixed, expect that none expires");
  }

  private long countExpiredProposals(int batchCount) {
    start(
        createOptions(1, 4)
            .setVotePattern(
                (index, signed) ->
                    index < voterCount
                            || signed.proposal().type().equals(ProposalType.WEIGHT_CHANGE)
                        ? Choice.YES
                        : Choice.BLANK));
    long deadlineMs = cluster.getWallTimeMs() + 60L * batchCount + 10_000;
    List<SignedProposal> proposals = new ArrayList<>();
    for (int count = 0; count < batchCount; count++) {
      proposals.add(
          client.submit(
              ProposalType.DISPATCH_RULE, Duration.ofMillis(deadlineMs - cluster.getWallTimeMs())));
      cluster.advanceTime(Duration.ofMillis(60));
    }
    advanceSeconds(4);
    assertEquals(batchCount, cluster.getInvariants().countOpenProposals());
    client.submitWeightChange(cluster.getNode(0), 11, LIFETIME);
    runUntilEpoch(1);
    assertTrue(deadlineMs - cluster.getWallTimeMs() >= 5_000);
    voterCount = 4;
    cluster.getNodes(2, 3).forEach(SimulatedNode::reevaluateBallots);
    client.waitUntilSettled(TIMEOUT);

    return proposals.stream()
        .filter(each -> getDecision(each).outcome() == Outcome.EXPIRED)
        .count();
  }
}
