package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import coop.cirrane.consensus.signing.DeferredChoice;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.OpenPosition;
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
 * One batch holds a proposal that has passed with the yes of all four nodes, and an open one. From
 * then on, the policies would vote no on the first.
 */
class SingleChoiceTest extends ClusterTest {
  private final Map<SignedProposal, Choice> policyChoices = new HashMap<>();
  private final List<SignedProposal> askedProposals = new ArrayList<>();
  private SignedProposal passed;
  private SignedProposal open;
  private OpenPosition openPosition;

  @BeforeEach
  void passOneProposalOfABatch() {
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
      openPosition =
          cluster
              .getNode(0)
              .getProcess()
              .getLedger()
              .getFinalizedState()
              .findOpenPosition(open.id())
              .orElseThrow();
    } while (!openPosition.openingHash().equals(getDecision(passed).openingHash()));
    policyChoices.put(passed, Choice.NO);
    askedProposals.clear();
  }

  static void restartAfterTwoEpochs() {
    var test = new SingleChoiceTest();
    test.passOneProposalOfABatch();
    test.restartAfterEpochs(2);
  }

  static void loseJournal() {
    var test = new SingleChoiceTest();
    test.passOneProposalOfABatch();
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

  /** Passes the open proposal, and lets its batch close, which makes late records due. */
  private void closeBatch() {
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
    restartAfterEpochs(epochCount);
  }

  private void restartAfterEpochs(int epochCount) {
    for (int count = 0; count < epochCount; count++) {
      changeEpoch();
    }
    restartNodes(cluster.getNodes());
    changeEpoch();
    closeBatch();
    assertEquals(-1, askedProposals.indexOf(passed));
  }

  @Test
  void aNodeThatLostItsJournalChoosesAgainOnlyOnOpenProposals() {
    loseJournalBetweenEpochs();
  }

  private void loseJournalBetweenEpochs() {
    changeEpoch();
    cluster.getNode(1).loseJournal();
    restartNodes(cluster.getNodes(1));
    changeEpoch();
    restartNodes(cluster.getNodes(1));
    cluster.getNode(2).crash(); // The open proposal now needs node 1.
    closeBatch();
    assertEquals(-1, askedProposals.indexOf(passed));
  }

  @Test
  void aDeliveredChoiceThatContradictsTheJournalIsDropped() {
    changeEpoch();
    SimulatedNode node = cluster.getNode(1);
    node.crash();
    closeBatch();
    node.start();
    cluster.runUntilReady(TIMEOUT);
    DeferredChoice choice =
        new DeferredChoice(
            passed.id(),
            openPosition.openingHash(),
            getDecision(passed).position(),
            passed.proposal().deadlineMs(),
            Choice.NO);
    node.execute(replica -> replica.castBallots(List.of(choice)));
    advanceSeconds(3);
    assertEquals(
        0,
        cluster.getInvariants().getBlocks().stream()
            .flatMap(block -> block.getBody().lateBallots().stream())
            .flatMap(record -> record.items().stream())
            .filter(item -> item.proposalId().equals(passed.id()))
            .count());
  }
}
