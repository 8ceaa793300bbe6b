package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.simulation.cluster.CostModel;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules fix the work of a block, so no limit on the timeout may exclude a valid one. */
class SlowBlockTest extends ClusterTest {
  private static final int NODE_COUNT = 7;

  @ParameterizedTest(name = "executionMs={0}")
  @ValueSource(ints = {7_000, 20_000})
  void aBlockThatTakesEveryNodeLongerThanTheUsualLimitIsCommitted(int executionMs) {
    long ballotNs = 1_000_000L * executionMs / NODE_COUNT;
    start(
        createOptions(1, NODE_COUNT)
            .setCosts(new CostModel(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, ballotNs, 2_000)));
    stopLeadersWhileTheyBuild(executionMs);
    SignedProposal proposal = client.submit(ProposalType.DISPATCH_RULE, Duration.ofHours(2));

    assertEquals(Outcome.PASSED, client.waitForOutcome(proposal, Duration.ofMinutes(15)));
  }

  /** The cost model charges only followers for the ballots of a block. */
  private void stopLeadersWhileTheyBuild(int executionMs) {
    Set<Digest> builtHashes = new HashSet<>();
    Set<Digest> sentHashes = new HashSet<>();
    cluster
        .getNetwork()
        .setFilter(
            (sender, _, message) -> {
              if (!(message instanceof Message.BlockProposal proposal)
                  || proposal.block().block().listRecords().isEmpty()) {
                return true;
              }
              Digest hash = proposal.block().block().hash();
              if (builtHashes.add(hash)) {
                List<String> peerIds =
                    cluster.getNodes().stream().map(SimulatedNode::getId).toList();
                sender.pause();
                cluster
                    .getEvents()
                    .schedule(
                        executionMs,
                        () -> {
                          sentHashes.add(hash);
                          sender.start();
                          sender.getProcess().transmit(peerIds, message);
                        });
              }
              return sentHashes.contains(hash);
            });
  }
}
