package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One page holds a proposal that has passed with the yes of all four nodes, and an open one. From
 * then on, the policies would vote no on the first.
 */
class SingleChoiceTest extends ClusterTest {
  private final Map<SignedProposal, Choice> policyChoices = new HashMap<>();
  private final List<SignedProposal> askedProposals = new ArrayList<>();
  private SignedProposal passed;
  private SignedProposal open;

  @BeforeEach
  void passOneProposalOfAPage() {
    start(
        createOptions(1, 4)
            .setVotePattern(
                (_, proposal) -> {
                  askedProposals.add(proposal);
                  return policyChoices.getOrDefault(proposal, Choice.YES);
                }));
    do {
      passed = submitProposal();
      open = submitProposal();
      policyChoices.put(open, Choice.BLANK);
      assertOutcome(Outcome.PASSED, passed);
      advanceSeconds(2);

    } while (!getPage(cluster.getNode(0), open)
        .batch()
        .openingHash()
        .equals(getDecision(passed).openingHash()));
    policyChoices.put(passed, Choice.NO);
    askedProposals.clear();
  }

  static void loseJournal() {
    var test = new SingleChoiceTest();
    test.passOneProposalOfAPage();
    test.loseJournalBetweenEpochs();
  }

  private void changeEpoch() {
    long nextEpoch = getEpoch().number() + 1;
    client.submitWeightChange(cluster.getNode(0), 10 + (int) nextEpoch, LIFETIME);
    runUntilEpoch(nextEpoch);
    advanceSeconds(3);
  }

  private void restartNodes(List<SimulatedNode> nodes) {
    nodes.forEach(SimulatedNode::crash);
    nodes.forEach(SimulatedNode::start);
    cluster.runUntilReady(TIMEOUT);
    advanceSeconds(3);
  }

  /** Passes the open proposal, and lets its page become cold. */
  private void passOpenProposal() {
    policyChoices.put(open, Choice.YES);
    cluster.getNodes().forEach(SimulatedNode::reevaluateBallots);
    assertOutcome(Outcome.PASSED, open);
    advanceSeconds(11);
    assertProposalPasses();
    advanceSeconds(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aChoiceSurvivesEpochsAndARestart(int epochCount) {

    for (int count = 0; count < epochCount; count++) {
      changeEpoch();
    }
    restartNodes(cluster.getNodes());
    changeEpoch();
    passOpenProposal();
    assertEquals(-1, askedProposals.indexOf(passed));
  }

  @Test
  void aNodeThatLostItsJournalChoosesAgainOnlyWhereItsTallyIsBlank() {
    loseJournalBetweenEpochs();
  }

  private void loseJournalBetweenEpochs() {
    changeEpoch();
    cluster.getNode(1).loseJournal();
    restartNodes(cluster.getNodes(1));
    changeEpoch();
    restartNodes(cluster.getNodes(1));
    cluster.getNode(2).crash(); // The open proposal now needs node 1.
    passOpenProposal();
    assertEquals(-1, askedProposals.indexOf(passed));
  }

  @Test
  void aDeliveredChoiceThatContradictsTheTallyIsDropped() {
    changeEpoch();
    SimulatedNode node = cluster.getNode(1);
    node.crash();
    passOpenProposal();
    node.start();
    cluster.runUntilReady(TIMEOUT);
    advanceSeconds(3);
    int signedCount = node.getProcess().getSignedRecordCount();
    node.castChoice(passed, Choice.NO);
    advanceSeconds(3);
    assertEquals(signedCount, node.getProcess().getSignedRecordCount());
  }
}
