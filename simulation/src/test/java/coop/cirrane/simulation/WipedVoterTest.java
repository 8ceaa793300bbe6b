package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.simulation.byzantine.Adversary;
import coop.cirrane.simulation.byzantine.Flood;
import java.time.Duration;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeEach;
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

    Arrays.setAll(choices, index -> index >= 1 && index <= 4 ? Choice.YES : Choice.BLANK);
    start(
        createOptions(1, 7)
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
  void aWipedNodeVotesInTheSameEpoch() {
    choices[0] = Choice.YES;
    wipeNode(0);
    assertOutcome(Outcome.PASSED, proposal);
    assertEquals(0, getEpoch().number());
    assertEquals(50, getDecision(proposal).yesWeight());
  }

  @Test
  void wipedNodesEndNoEpoch() {
    wipeNode(0);
    wipeNode(1);
    advanceSeconds(60);
    assertEquals(0, getEpoch().number());
  }

  @Test
  void theBallotsOfAWipedNodeAndOfAnAbsentNodeSurviveABoundary() {
    wipeNode(1);
    cluster.getNode(2).crash();
    client.submitWeightChange(cluster.getNode(5), 9, LIFETIME);
    runUntilEpoch(1);
    choices[0] = Choice.YES;
    wipeNode(0);
    assertOutcome(Outcome.PASSED, proposal);
  }

  @ParameterizedTest(name = "missesBoundary={0}")
  @ValueSource(booleans = {false, true})
  void aWipedNodeKeepsItsRecordedVoteAcrossABoundary(boolean missesBoundary) {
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
    assertOutcome(Outcome.PASSED, proposal);
  }

  /** The faulty node submits a valid fence every 100 ms from now on. */
  private void startFenceFlood() {
    Adversary adversary = new Adversary(cluster.getNode(6).getProcess());
    adversary.repeat(100, () -> adversary.sendToLeader(Flood.FENCES.createMessage(adversary)));
    advanceSeconds(60);
  }

  @Test
  void aNodeVotesWithinSecondsOfEachWipeWhileAFaultyNodeFloodsFences() {
    startFenceFlood();
    for (int count = 0; count < 6; count++) {
      choices[0] = Choice.YES;
      cluster.getNode(0).wipeDisk();
      cluster.getNode(0).start();
      assertEquals(Outcome.PASSED, client.waitForOutcome(proposal, Duration.ofSeconds(5)));
      cluster.runUntilReady(TIMEOUT);
      Arrays.setAll(choices, index -> index >= 1 && index <= 4 ? Choice.YES : Choice.BLANK);
      proposal = client.submit(ProposalType.DISPATCH_RULE, Duration.ofMinutes(12));
      advanceSeconds(3);
    }
  }

  @Test
  void aFaultyNodesFencesCauseFewBlocksAndVoidNoBallot() {
    startFenceFlood();
    assertEquals(0, getEpoch().number());
    assertTrue(getCommittedHeight() < 30, "height " + getCommittedHeight());

    choices[0] = Choice.YES;
    cluster.getNode(0).crash();
    cluster.getNode(0).start();
    assertOutcome(Outcome.PASSED, proposal);
  }
}
