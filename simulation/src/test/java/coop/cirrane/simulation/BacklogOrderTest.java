package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An old proposal with the first deadline is followed by a backlog of open batches. */
class BacklogOrderTest extends ClusterTest {
  private static final int BATCH_COUNT = 300;

  private final List<SignedProposal> askedProposals = new ArrayList<>();
  private SignedProposal oldest;

  @BeforeEach
  void endAnEpochWithABacklog() {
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
    for (int count = 0; count < BATCH_COUNT; count++) {
      cluster.advanceTime(Duration.ofMillis(200));
      submitProposal();
    }
    advanceSeconds(2);
    askedProposals.clear();
    client.submitWeightChange(cluster.getNode(0), 11, LIFETIME);
    cluster.runUntil("the first question of the epoch", TIMEOUT, () -> !askedProposals.isEmpty());
  }

  @Test
  void theFirstDeadlineIsVisitedBeforeTheBacklog() {
    advanceSeconds(5);
    assertEquals(BATCH_COUNT + 1, askedProposals.size());
    int index = askedProposals.indexOf(oldest);
    assertTrue(index < BATCH_COUNT / 4, "index " + index);
  }

  @Test
  void aBoundaryDoesNotSuspendManualVoting() {
    List<Boolean> results = new ArrayList<>();
    cluster.getNode(0).execute(replica -> results.add(replica.hasUnvisitedOpenPages()));
    cluster.runUntil("the replica answers", TIMEOUT, () -> !results.isEmpty());
    assertTrue(askedProposals.size() < BATCH_COUNT);
    assertEquals(List.of(false), results);
  }
}
