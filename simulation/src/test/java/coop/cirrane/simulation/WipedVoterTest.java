package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.block.Rejoin;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.state.EpochRequests;
import coop.cirrane.simulation.byzantine.Adversary;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Nodes 1 to 4 of 7 have voted yes on a 14-day proposal, which needs one more. Node 6 is faulty.
 */
class WipedVoterTest extends ClusterTest {
  private final Choice[] choices = new Choice[7];
  private SignedProposal proposal;

  @BeforeEach
  void openProposal() {
    openProposal(RulesVersion.SECOND);
  }

  private void openProposal(int rulesVersion) {
    Arrays.setAll(choices, index -> index >= 1 && index <= 4 ? Choice.YES : Choice.BLANK);
    start(
        createOptions(1, 7)
            .setRulesVersion(rulesVersion)
            .setBehavior(6, SCRIPTED)
            .setVotePattern(
                (index, signed) ->
                    signed.proposal().type().equals(ProposalType.WEIGHT_CHANGE)
                        ? Choice.YES
                        : choices[index]));
    proposal = client.submit(ProposalType.DISPATCH_RULE, Duration.ofDays(14));
    advanceSeconds(3);
    // From here on, only the ballots that the nodes have cast can make it pass.
    Arrays.fill(choices, Choice.BLANK);
  }

  private void wipeNode(int index) {
    cluster.getNode(index).wipeDisk();
    cluster.getNode(index).start();
    cluster.runUntilReady(TIMEOUT);
  }

  @Test
  void aWipedNodeVotesInANewEpochInWhichTheEarlierBallotsCountAgain() {
    choices[0] = Choice.YES;
    wipeNode(0);
    assertOutcome(Outcome.PASSED, proposal);
    assertEquals(1, getEpoch().number());
    assertEquals(50, getDecision(proposal).yesWeight());
  }

  @Test
  void aWipedNodeWithoutANewChoiceRequestsNoEpoch() {
    wipeNode(0);
    wipeNode(1);
    advanceSeconds(60);
    assertEquals(0, getEpoch().number());
  }

  @Test
  void theBallotsOfAWipedNodeAndOfAnAbsentNodeSurviveTheBoundary() {
    wipeNode(1);
    SimulatedNode absentNode = cluster.getNode(2);
    absentNode.crash();
    choices[0] = Choice.YES;
    cluster.getNode(0).wipeDisk();
    cluster.getNode(0).start();
    runUntilEpoch(1);
    advanceSeconds(5);
    absentNode.start();
    assertOutcome(Outcome.PASSED, proposal);
  }

  /** The wiped node learns its recorded yes from the tally, which the boundary empties. */
  @ParameterizedTest(name = "missesBoundary={0}")
  @ValueSource(booleans = {false, true})
  @Tag("known-issue")
  void knownIssueAWipedNodeThatIsDownAtABoundaryForgetsItsRecordedVote(boolean missesBoundary) {
    openProposal(RulesVersion.THIRD);
    wipeNode(1);
    if (missesBoundary) {
      cluster.getNode(1).crash();
    }
    client.submitWeightChange(cluster.getNode(5), 9, LIFETIME);
    runUntilEpoch(1);
    if (missesBoundary) {
      cluster.getNode(1).start();
    }
    cluster.runUntilReady(TIMEOUT);
    choices[0] = Choice.YES;
    cluster.getNode(0).reevaluateBallots();
    advanceSeconds(60);
    assertEquals(
        missesBoundary ? Optional.empty() : Optional.of(Outcome.PASSED),
        client.findOutcome(proposal),
        "once this bug is fixed, expect that it passes in both cases");
  }

  private void exhaustEpochRequests() {
    Adversary adversary = new Adversary(cluster.getNode(6).getProcess());
    for (int count = 0; count < 60; count++) {
      byte[] message = Rejoin.toSignedBytes(adversary.getEpoch().id(), Rejoin.EPOCH_REQUEST_NONCE);
      Rejoin request =
          new Rejoin(
              6, Rejoin.EPOCH_REQUEST_NONCE, adversary.process().getKeys().ed25519().sign(message));
      adversary.sendToLeader(
          new Message.Submission(
              adversary.getEpoch().number(),
              BlockBody.ofOtherInputs(List.of(), List.of(), List.of(request))));
      advanceSeconds(1);
    }
  }

  private void passProposalWithReservedRequest() {
    openProposal(RulesVersion.THIRD);
    exhaustEpochRequests();
    choices[0] = Choice.YES;
    wipeNode(0);
    assertEquals(Outcome.PASSED, client.waitForOutcome(proposal, Duration.ofMinutes(6)));
  }

  @Test
  void aWipedNodeGetsAnEpochAfterAFaultyNodeHasUsedAllThatItCan() {
    passProposalWithReservedRequest();
    assertEquals(EpochRequests.BURST_COUNT + 2, getEpoch().number());
  }

  @Test
  void knownIssueANodeThatIsWipedAgainWaitsForTheSharedEpochRequests() {
    passProposalWithReservedRequest();
    Arrays.setAll(choices, index -> index >= 1 && index <= 4 ? Choice.YES : Choice.BLANK);
    proposal = client.submit(ProposalType.DISPATCH_RULE, Duration.ofMinutes(12));
    advanceSeconds(3);
    choices[0] = Choice.YES;
    wipeNode(0);
    assertEquals(
        Outcome.EXPIRED,
        client.waitForOutcome(proposal, Duration.ofMinutes(13)),
        "once this bug is fixed, expect PASSED");
  }

  @Test
  void aFaultyNodeGetsFewEpochsAndVoidsNoBallot() {
    exhaustEpochRequests();
    assertEquals(EpochRequests.BURST_COUNT, getEpoch().number());
    assertTrue(getCommittedHeight() < 30, "height " + getCommittedHeight());

    choices[0] = Choice.YES;
    cluster.getNode(0).crash();
    cluster.getNode(0).start();
    assertOutcome(Outcome.PASSED, proposal);
  }

  @Test
  void aNodeWithoutAnEpochRequestVotesOnNewProposalsAndKeepsItsChoiceForTheNextBoundary() {
    exhaustEpochRequests();
    choices[0] = Choice.YES;
    wipeNode(0);
    advanceSeconds(30);
    assertTrue(client.findOutcome(proposal).isEmpty());

    // A new proposal needs all five nodes.
    Arrays.fill(choices, 0, 5, Choice.YES);
    assertProposalPasses();
    Arrays.fill(choices, Choice.BLANK);
    client.submitWeightChange(cluster.getNode(1), 11, LIFETIME);
    assertOutcome(Outcome.PASSED, proposal);
  }
}
