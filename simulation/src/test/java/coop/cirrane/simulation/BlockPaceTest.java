package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.simulation.cluster.ClusterOptions;
import java.time.Duration;
import java.util.Collections;
import org.junit.jupiter.api.Test;

/** The pace of a cluster whose size calls for blocks every 70 ms, in simulated time. */
class BlockPaceTest extends ClusterTest {
  private static final int NODE_COUNT = 450;

  @Test
  void completeBallotsAdvanceTheNextBlock() {
    long blockCount = countBlocksInOneSecond(NODE_COUNT);

    assertTrue(blockCount >= 18 && blockCount <= 21, "blockCount=" + blockCount);
  }

  @Test
  void incompleteBallotsKeepTheInterval() {
    long blockCount = countBlocksInOneSecond(NODE_COUNT * 8 / 10);

    assertTrue(blockCount >= 13 && blockCount <= 15, "blockCount=" + blockCount);
  }

  private long countBlocksInOneSecond(int votingNodeCount) {
    start(
        new ClusterOptions(1, Collections.nCopies(NODE_COUNT, 1))
            .setVotePattern((index, _) -> index < votingNodeCount ? Choice.YES : Choice.BLANK));
    submitProposalsFor(Duration.ofMillis(500));
    long startHeight = cluster.getLeader().getHeadHeight();
    submitProposalsFor(Duration.ofSeconds(1));
    return cluster.getLeader().getHeadHeight() - startHeight;
  }

  /** The values keep each block from counting as small. */
  private void submitProposalsFor(Duration duration) {
    for (long elapsedMs = 0; elapsedMs < duration.toMillis(); elapsedMs += 20) {
      var proposal =
          client.createProposal(
              ProposalType.DISPATCH_RULE, "key", '"' + "v".repeat(2_500) + '"', LIFETIME);
      cluster.getLeader().execute(replica -> replica.submitProposal(proposal));
      cluster.advanceTime(Duration.ofMillis(20));
    }
  }
}
