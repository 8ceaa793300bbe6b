package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import coop.cirrane.consensus.signing.DeferredChoice;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LateYesLimitTest extends ClusterTest {
  private static final int PROPOSAL_COUNT = 2_100;

  /** Once this bug is fixed, the chain records every yes too. */
  @ParameterizedTest
  @CsvSource({"NO, 2100", "YES, 2048"})
  void knownIssueABurstOfLateChoicesLosesAYes(Choice choice, int expectedCount) {
    start(createOptions(1, 4).setVotePattern((index, _) -> index == 3 ? Choice.BLANK : Choice.YES));
    SimulatedNode node = cluster.getNode(3);
    List<DeferredChoice> choices = new ArrayList<>();
    while (choices.size() < PROPOSAL_COUNT) {
      for (SignedProposal proposal : Stream.generate(this::submitProposal).limit(100).toList()) {
        assertOutcome(Outcome.PASSED, proposal);
        choices.add(
            new DeferredChoice(
                proposal.id(),
                getDecision(proposal).openingHash(),
                getDecision(proposal).position(),
                proposal.proposal().deadlineMs(),
                choice));
        cluster.getInvariants().onPolicyChoice(node, proposal, choice);
      }
    }
    // The next block closes the batches.
    advanceSeconds(11);
    assertProposalPasses();
    advanceSeconds(1);

    node.execute(replica -> replica.castBallots(choices));
    advanceSeconds(20);

    assertEquals(
        expectedCount,
        choices.stream()
            .filter(
                each -> cluster.getInvariants().isBallotRecorded(node.getId(), each.proposalId()))
            .count());
  }
}
