package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An old proposal with the first deadline is followed by a backlog of open pages. */
class BacklogOrderTest extends ClusterTest {
  private static final int PAGE_COUNT = 300;

  private final List<SignedProposal> askedProposals = new ArrayList<>();
  private SignedProposal oldest;

  @BeforeEach
  void openBacklog() {
    start(
        createOptions(1, 4)
            .setVotePattern(
                (index, signed) -> {
                  if (signed.proposal().type().equals(ProposalType.WEIGHT_CHANGE)) {
                    return Choice.YES;
                  }
                  if (index == 0) {
                    askedProposals.add(signed);
                  }
                  return Choice.BLANK;
                }));
    oldest = submitProposal();
    for (int count = 0; count < PAGE_COUNT; count++) {
      cluster.advanceTime(Duration.ofMillis(200));
      submitProposal();
    }
    advanceSeconds(2);
    askedProposals.clear();
  }

  @Test
  void aRestartVisitsTheFirstDeadlineBeforeTheBacklog() {
    cluster.getNode(0).crash();
    cluster.getNode(0).start();
    advanceSeconds(5);
    assertEquals(PAGE_COUNT + 1, askedProposals.size());
    int index = askedProposals.indexOf(oldest);
    assertTrue(index < PAGE_COUNT / 4, "index " + index);
  }

  @Test
  void aBoundaryNeitherAsksThePolicyAgainNorSuspendsManualVoting() {
    client.submitWeightChange(cluster.getNode(0), 11, LIFETIME);
    runUntilEpoch(1);
    cluster.runUntilCaughtUp(TIMEOUT);
    assertFalse(cluster.getNode(0).getProcess().getReplica().hasUnvisitedOpenPages());
    cluster.getNodes().forEach(node -> node.castChoice(oldest, Choice.YES));
    assertEquals(Outcome.PASSED, client.waitForOutcome(oldest, Duration.ofSeconds(1)));
    assertEquals(List.of(), askedProposals);
  }
}
