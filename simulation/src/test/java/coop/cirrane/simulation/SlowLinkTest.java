package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.simulation.cluster.SimulatedCluster;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Just over a fifth of the nodes have a round trip of several windows, under constant load. */
class SlowLinkTest extends ClusterTest {
  private static final int PROPOSAL_COUNT = 12;
  private static final String DEFERRED_KEY = "deferred";

  private void startWithSlowLinks(int nodeCount, int delayMs, int warmUpMs) {
    int slowNodeCount = nodeCount / 5 + 1;
    start(
        createOptions(1, nodeCount)
            .setVotePattern(
                (index, signed) ->
                    index == 0 && signed.proposal().key().equals(DEFERRED_KEY)
                        ? Choice.BLANK
                        : Choice.YES));
    for (SimulatedNode node : cluster.getNodes().subList(0, slowNodeCount)) {
      cluster.getNetwork().setSendDelayMs(node, delayMs);
      cluster.getNetwork().setReceiveDelayMs(node, delayMs);
    }
    runLoad(warmUpMs);
  }

  private SignedProposal submitProposal(
      SimulatedNode node, String type, String key, Duration lifetime) {
    SignedProposal proposal = client.createProposal(type, key, "1", lifetime);
    node.execute(replica -> assertEquals(Optional.empty(), replica.submitProposal(proposal)));
    return proposal;
  }

  private void runLoad(long durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 100) {
      var _ =
          submitProposal(
              cluster.getNodes().getLast(), ProposalType.DISPATCH_RULE, "load", LIFETIME);
      cluster.advanceTime(Duration.ofMillis(100));
    }
  }

  private List<SignedProposal> submitUnderLoad(Supplier<SignedProposal> submit, long waitMs) {
    List<SignedProposal> proposals = new ArrayList<>();
    while (proposals.size() < PROPOSAL_COUNT) {
      proposals.add(submit.get());
      runLoad(1_300);
    }
    runLoad(waitMs);
    return proposals;
  }

  private void assertProposalsPass(SimulatedNode node, String type, long lifetimeMs) {
    List<SignedProposal> proposals =
        submitUnderLoad(
            () -> submitProposal(node, type, "key", Duration.ofMillis(lifetimeMs)), lifetimeMs);
    assertEquals(
        PROPOSAL_COUNT,
        proposals.stream()
            .map(client::findOutcome)
            .filter(Optional.of(Outcome.PASSED)::equals)
            .count());
  }

  /** A slow node votes one delay after the opening, which is over 5 s before the deadline. */
  @ParameterizedTest(name = "nodeCount={0}, delayMs={1}")
  @CsvSource({"24, 1000", "24, 2000", "49, 2000"})
  void aProposalThatNeedsASlowNodePasses(int nodeCount, int delayMs) {
    startWithSlowLinks(nodeCount, delayMs, 12_000);
    assertProposalsPass(
        cluster.getNodes().getLast(), SimulatedCluster.SUPERMAJORITY_TYPE, delayMs + 5_500);
  }

  @Test
  void aProposalThatASlowNodeAcceptsPasses() {
    startWithSlowLinks(24, 2_000, 12_000);
    assertProposalsPass(cluster.getNode(0), ProposalType.DISPATCH_RULE, 6_000);
  }

  @Test
  void theLateRecordsOfASlowNodeReachABlock() {
    startWithSlowLinks(24, 2_000, 0);
    SimulatedNode node = cluster.getNode(0);
    int recordedCount = 0;
    for (SignedProposal proposal :
        submitUnderLoad(
                () ->
                    submitProposal(
                        cluster.getNodes().getLast(),
                        ProposalType.DISPATCH_RULE,
                        DEFERRED_KEY,
                        LIFETIME),
                0)
            .subList(0, 5)) {
      node.castChoice(proposal, Choice.NO);
      runLoad(5_000);
      recordedCount +=
          cluster.getInvariants().isBallotRecorded(node.getId(), proposal.id()) ? 1 : 0;
      runLoad(2_000);
    }
    assertEquals(5, recordedCount);
  }

  @Test
  void nodesWhoseBallotsMissWindowsMeasureTheirRoundTripsBeforeThePeriodicProbe() {
    startWithSlowLinks(49, 1_000, 9_000);
    assertEquals(
        10,
        cluster.getNodes().stream()
            .filter(node -> node.getStatus().declineReason().orElse("").contains("round trips"))
            .count());
  }
}
