package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.Replica;
import coop.cirrane.consensus.mempool.ProposalPool;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.block.Block;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A reader of an idle cluster needs a recent head. */
class EmptyBlockRequestTest extends ClusterTest {
  /** Five of seven nodes are a commit quorum, and too few for the upgrade. */
  @ParameterizedTest(name = "rulesVersion={0}")
  @ValueSource(ints = {3, 4})
  void repeatedRequestsCauseOneBlockPerInterval(int rulesVersion) {
    create(createOptions(1, 7).setRulesVersion(rulesVersion));
    cluster.getNodes(0, 1, 2, 3, 4).forEach(SimulatedNode::start);
    advanceSeconds(30);
    long height = getCommittedHeight();

    for (int count = 0; count < 36; count++) {
      cluster.getNode(count % 5).execute(Replica::requestEmptyBlock);
      cluster.advanceTime(Duration.ofMillis(500));
      assertTrue(getCommittedHeight() > height);
    }
    advanceSeconds(30);

    List<Block> blocks = cluster.getInvariants().getBlocks().stream().skip(height).toList();
    assertEquals(5, blocks.size());
    for (int index = 1; index < blocks.size(); index++) {
      long gapMs =
          blocks.get(index).header().timestampMs() - blocks.get(index - 1).header().timestampMs();
      assertTrue(gapMs >= ProposalPool.EMPTY_BLOCK_INTERVAL_MS, "gapMs " + gapMs);
    }
  }

  @Test
  void aLeaderThatIgnoresTheRequestIsReplaced() {
    start(createOptions(1, 4));
    advanceSeconds(10);
    SimulatedNode leader = cluster.getLeader();
    cluster
        .getNetwork()
        .setFilter(
            (_, receiver, message) ->
                !receiver.equals(leader)
                    || !(message instanceof Message.InputSubmission
                        || message instanceof Message.InputEscalation));
    long height = getCommittedHeight();
    SimulatedNode requester = getFollowers().getFirst();

    for (int count = 0; count < 8 && getCommittedHeight() == height; count++) {
      requester.execute(Replica::requestEmptyBlock);
      cluster.advanceTime(Duration.ofMillis(500));
    }

    assertEquals(height + 1, getCommittedHeight());
  }
}
