package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.simulation.cluster.SimulatedNode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node joins after a proposal's opening, and has no answer until the proposal has passed. */
class AdmittedVoterTest extends ClusterTest {
  private Choice newNodeChoice = Choice.BLANK;
  private Choice otherNodesChoice = Choice.BLANK;
  private int answerCount;

  private Choice chooseBallot(int nodeIndex, SignedProposal signed) {
    if (!signed.proposal().type().equals(ProposalType.DISPATCH_RULE)) {
      return Choice.YES;
    }
    answerCount += nodeIndex == 4 && newNodeChoice != Choice.BLANK ? 1 : 0;
    return nodeIndex == 4 ? newNodeChoice : otherNodesChoice;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestartAsksThePolicyAgainWithOrWithoutAJournal(boolean losesJournal) {
    start(createOptions(1, 4).setVotePattern(this::chooseBallot));
    SignedProposal proposal = submitProposal();
    advanceSeconds(1);
    SimulatedNode node = cluster.addNode();
    assertOutcome(Outcome.PASSED, client.submitNode(node, 1, LIFETIME));
    runUntilEpoch(1);
    node.start();
    cluster.runUntilReady(TIMEOUT);
    advanceSeconds(3);
    otherNodesChoice = Choice.YES;
    cluster.getNodes(0, 1, 2, 3).forEach(SimulatedNode::reevaluateBallots);
    assertOutcome(Outcome.PASSED, proposal);
    advanceSeconds(1);
    if (losesJournal) {
      node.loseJournal();
    }
    node.crash();
    newNodeChoice = Choice.NO;
    node.start();
    cluster.runUntilReady(TIMEOUT);
    advanceSeconds(3);

    assertEquals(1, answerCount);
    assertEquals(Choice.NO, cluster.getInvariants().getRecordedChoice(node.getId(), proposal.id()));
  }
}
