package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.simulation.cluster.SimulatedDisk;
import coop.cirrane.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One node's policy defers its choices, as with a webhook, and that node restarts. */
class DeferredChoiceRestartTest extends ClusterTest {
  private static final int NODE_INDEX = 6;

  private Choice choice = Choice.BLANK;
  private SimulatedNode node;

  @BeforeEach
  void startCluster() {
    start(
        createOptions(1, 7)
            .setVotePattern(
                (index, signed) ->
                    index == NODE_INDEX
                            && signed.proposal().type().equals(ProposalType.DISPATCH_RULE)
                        ? choice
                        : Choice.YES));
    node = cluster.getNode(NODE_INDEX);
    rotateLeaderUntil(leader -> !leader.equals(node));
  }

  private SignedProposal passProposal() {
    SignedProposal proposal = submitProposal();
    assertOutcome(Outcome.PASSED, proposal);
    return proposal;
  }

  private void endEpoch() {
    long nextEpoch = getEpoch().number() + 1;
    client.submitWeightChange(cluster.getNode(0), 10 + (int) nextEpoch, LIFETIME);
    runUntilEpoch(nextEpoch);
    advanceSeconds(1);
  }

  private void waitUntilCold() {
    advanceSeconds(11);
    endEpoch();
  }

  private void startNode() {
    node.start();
    cluster.runUntilReady(TIMEOUT);
    advanceSeconds(2);
  }

  private boolean isRecorded(SignedProposal proposal) {
    return cluster.getInvariants().isBallotRecorded(node.getId(), proposal.id());
  }

  /** Leaves the node down, after it has deferred a proposal that an earlier epoch opened. */
  private SignedProposal deferInLaterEpoch(boolean crashesInRecovery) {
    node.crash();
    SignedProposal proposal = passProposal();
    endEpoch();
    if (crashesInRecovery) {
      node.start();
      cluster.runUntil("the node is in epoch 1", TIMEOUT, () -> node.getStatus().epoch() == 1);
      assertFalse(node.isVoting());
      node.crash();
    }
    startNode();
    node.crash();
    return proposal;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aProposalThatWasFirstDeferredInALaterEpochGetsABallot(boolean crashesInRecovery) {
    SignedProposal proposal = deferInLaterEpoch(crashesInRecovery);
    choice = Choice.NO;
    startNode();
    assertTrue(isRecorded(proposal));
  }

  @Test
  void aColdPageThatWasFirstDeferredInALaterEpochReachesThePolicy() {
    SignedProposal proposal = deferInLaterEpoch(false);
    waitUntilCold();
    choice = Choice.NO;
    startNode();
    assertTrue(isRecorded(proposal));
  }

  @Test
  void aColdPageThatWasDeferredJustBeforeACrashReachesThePolicy() {
    long height = node.getHeadHeight();
    SignedProposal proposal = submitProposal();
    cluster.runUntil("the opening block is final", TIMEOUT, () -> node.getHeadHeight() > height);
    node.crash();
    assertOutcome(Outcome.PASSED, proposal);
    waitUntilCold();
    choice = Choice.NO;
    startNode();
    assertTrue(isRecorded(proposal));
  }

  @Test
  void aSignedYesIsRecordedIfTheStoredLedgerEndsInAnEarlierEpoch() {
    SignedProposal proposal = passProposal();
    advanceSeconds(1);
    SimulatedDisk image = node.getDisk().copy();
    endEpoch();
    rotateLeaderUntil(leader -> !leader.equals(node));
    cluster
        .getNetwork()
        .setFilter(
            (sender, _, message) ->
                !sender.equals(node)
                    || !(message instanceof Message.Records
                        || message instanceof Message.InputEscalation));
    choice = Choice.YES;
    node.reevaluateBallots();
    advanceSeconds(1);
    node.crash();
    node.restoreLedger(image);
    cluster.getNetwork().heal();
    waitUntilCold();
    assertFalse(isRecorded(proposal));
    startNode();
    assertTrue(isRecorded(proposal));
  }
}
