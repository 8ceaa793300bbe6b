package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import coop.cirrane.consensus.signing.DeferredChoice;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LateCreditTest extends ClusterTest {
  @ParameterizedTest(name = "endsEpoch={0}")
  @ValueSource(booleans = {false, true})
  void knownIssueSeparateLateVotesAreLostAfterABoundary(boolean endsEpoch) {
    start(createOptions(1, 7).setVotePattern((index, _) -> index == 6 ? Choice.BLANK : Choice.YES));
    SimulatedNode node = cluster.getNode(6);
    List<SignedProposal> proposals =
        Stream.generate(() -> client.submit(ProposalType.DISPATCH_RULE, Duration.ofSeconds(55)))
            .limit(24)
            .toList();
    proposals.forEach(proposal -> assertOutcome(Outcome.PASSED, proposal));
    advanceSeconds(11);
    assertProposalPasses();
    if (endsEpoch) {
      client.submitWeightChange(cluster.getNode(1), 11, LIFETIME);
      runUntilEpoch(1);
    }
    for (SignedProposal proposal : proposals) {
      advanceSeconds(1);
      var choice =
          new DeferredChoice(
              proposal.id(),
              getDecision(proposal).openingHash(),
              getDecision(proposal).position(),
              proposal.proposal().deadlineMs(),
              Choice.NO);
      cluster.getInvariants().onPolicyChoice(node, proposal, Choice.NO);
      node.execute(replica -> replica.castBallots(List.of(choice)));
    }
    advanceSeconds(90);
    assertProposalPasses();

    assertEquals(
        !endsEpoch,
        proposals.stream()
            .allMatch(
                proposal -> cluster.getInvariants().isBallotRecorded(node.getId(), proposal.id())),
        "once this bug is fixed, expect all votes in both cases");
  }
}
