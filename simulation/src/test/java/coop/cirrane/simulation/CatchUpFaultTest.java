package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.signing.SigningRequest;
import coop.cirrane.core.block.ChainSegment;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.ClusterOptions;
import coop.cirrane.simulation.cluster.NodeProcess;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node catches up although one reply cannot hold what it lacks, or peers flood its servers. */
class CatchUpFaultTest extends ClusterTest {
  private static final Duration LONG_LIFETIME = Duration.ofDays(1);

  private boolean isFaultActive;

  @ParameterizedTest(name = "windowCount={0}")
  @ValueSource(ints = {65, 190})
  void aNodeFetchesMoreNullificationsThanOneReplyHolds(int windowCount) {
    Behavior signsOnlyNullify =
        new Behavior() {
          @Override
          public boolean allowsSigning(NodeProcess process, SigningRequest request) {
            return !isFaultActive
                || !(request instanceof SigningRequest.SignVote vote)
                || vote.statement().kind() == VoteKind.NULLIFY;
          }
        };
    start(new ClusterOptions(3, List.of(10, 10, 10, 10)).setBehavior(0, signsOnlyNullify));
    assertProposalPasses();
    advanceSeconds(1);
    SimulatedNode absent = cluster.getNode(3);
    absent.crash();
    isFaultActive = true;
    SignedProposal proposal = client.submit(ProposalType.DISPATCH_RULE, LONG_LIFETIME);
    long lastWindow = getWindow(cluster.getNode(1)) + windowCount;
    cluster.runUntil(
        windowCount + " windows are nullified",
        Duration.ofHours(2),
        () -> getWindow(cluster.getNode(1)) >= lastWindow);

    cluster.getNode(0).crash();
    absent.start();

    cluster.runUntil(
        "the node reaches the current window",
        Duration.ofSeconds(3),
        () -> getWindow(absent) >= lastWindow);
    assertEquals(Outcome.PASSED, client.waitForOutcome(proposal, Duration.ofMinutes(1)));
  }

  @Test
  void aNodeFetchesMoreBlocksWithoutAHeadThanOneReplyLinks() {
    start(new ClusterOptions(3, List.of(100, 100, 100, 100, 1)));
    SimulatedNode absent = cluster.getNode(4);
    absent.crash();
    long endHeight =
        getCommittedHeight() + ChainSegment.MAX_HEADER_COUNT + ChainSegment.MAX_BLOCK_COUNT + 100;
    while (getCommittedHeight() < endHeight) {
      client.submit(ProposalType.DISPATCH_RULE, LIFETIME);
      cluster.advanceTime(Duration.ofMillis(100));
    }
    advanceSeconds(1);
    for (int index = 0; index < 4; index++) {
      cluster.getNode(index).getDisk().getStore().removeHeadsBefore(endHeight);
    }

    absent.start();

    cluster.runUntil(
        "the node catches up", Duration.ofMinutes(1), () -> absent.getHeadHeight() >= endHeight);
  }

  @Test
  void lightNodesThatRequestChainsDoNotStarveARestartedNode() {
    ClusterOptions options = new ClusterOptions(2, List.of(50, 50, 50, 50, 1, 1, 1, 1));
    for (int index = 4; index < 8; index++) {
      options.setBehavior(index, new ChainRequester());
    }
    start(options);
    cluster
        .getNetwork()
        .setFilter(
            (_, receiver, message) ->
                receiver.isHonest() || !(message instanceof Message.ChainResponse));
    SimulatedNode restarted = cluster.getNode(0);
    restarted.crash();
    submitLargeProposals(Duration.ofSeconds(10));
    isFaultActive = true;
    submitLargeProposals(Duration.ofSeconds(1));

    restarted.start();
    submitLargeProposals(Duration.ofSeconds(3));

    assertTrue(
        restarted.isReady(), "height " + restarted.getHeadHeight() + " of " + getCommittedHeight());
  }

  private void submitLargeProposals(Duration duration) {
    String value = "7".repeat(15_000);
    for (long elapsedMs = 0; elapsedMs < duration.toMillis(); elapsedMs += 20) {
      client.submit(ProposalType.DISPATCH_RULE, "key", value, LIFETIME);
      cluster.advanceTime(Duration.ofMillis(20));
    }
  }

  private final class ChainRequester implements Behavior {
    @Override
    public void onStart(NodeProcess process) {
      process.schedule(1, () -> onStart(process));
      if (isFaultActive) {
        process.transmit(
            cluster.getHonestNodes().stream().map(SimulatedNode::getId).toList(),
            new Message.ChainRequest(0, 1, 1_024));
      }
    }
  }

  private static long getWindow(SimulatedNode node) {
    return Views.getWindow(node.getStatus().view());
  }
}
