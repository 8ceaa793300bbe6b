package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.simulation.cluster.SimulatedDisk;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A started node makes a choice on a proposal that was open before its start. */
class RestoredVoterTest extends OffenseTest {
  private Choice choice = Choice.BLANK;
  private int voterIndex = -1;

  @Test
  void aRestoredNodeIsNotAccusedIfOnlyASilentPeerHoldsItsBallot() {
    start(
        createOptions(1, 5)
            .setVotePattern((index, _) -> index == voterIndex ? choice : Choice.BLANK));
    submitProposal();
    advanceSeconds(3);
    SimulatedNode leader = cluster.getLeader();
    SimulatedNode voter = getFollowers().getFirst();
    voterIndex = voter.getIndex();
    SimulatedDisk image = voter.getDisk().copy();
    leader.pause();
    choice = Choice.YES;
    voter.reevaluateBallots();
    cluster.advanceTime(Duration.ofMillis(30));
    voter.rollBackDisk(image);
    choice = Choice.NO;
    voter.start();
    advanceSeconds(12);
    leader.start();
    advanceSeconds(20);

    assertEquals(List.of(), listOffenseKinds());
    assertEquals(List.of(Entry.Conflict.Cause.FENCE), listConflictCauses());
  }

  /** To the node, this restart looks like the rollback above. */
  @Test
  void restartsWhileAPeerIsDownCostNoVote() {
    start(createOptions(1, 4).setVotePattern((index, _) -> index == 0 ? choice : Choice.YES));
    cluster.getNode(3).crash();
    for (int restartCount = 0; restartCount < 5; restartCount++) {
      choice = Choice.BLANK;
      SignedProposal proposal = submitProposal();
      advanceSeconds(3);
      cluster.getNode(0).crash();
      choice = Choice.YES;
      cluster.getNode(0).start();
      assertOutcome(Outcome.PASSED, proposal);
    }
    assertEquals(0, getEpoch().number());
  }

  @Test
  void aResumedNodeVotesOnAnEarlierProposalAfterItsReadmission() {
    start(
        createOptions(1, 5)
            .setVotePattern(
                (index, signed) ->
                    signed.proposal().type().equals(ProposalType.MEMBERSHIP_CHANGE)
                        ? Choice.YES
                        : index == 2 ? choice : index == 3 ? Choice.ABSTAIN : Choice.YES));
    SignedProposal proposal = submitProposal();
    advanceSeconds(3);
    cluster.getNodes().forEach(SimulatedNode::crash);
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runUntilReady(TIMEOUT);
    SimulatedNode voter = cluster.getNode(4);
    client.submit(
        ProposalType.MEMBERSHIP_CHANGE, voter.getId(), "{\"action\":\"remove_node\"}", LIFETIME);
    runUntilEpoch(1);
    client.submitNode(voter, 10, LIFETIME);
    runUntilEpoch(2);
    cluster.runUntilCaughtUp(TIMEOUT);
    advanceSeconds(3);
    choice = Choice.YES;
    cluster.getNode(2).reevaluateBallots();

    assertOutcome(Outcome.PASSED, proposal);
  }

  @Test
  void aResumedNodeCommitsAFenceBeforeItsNewChoice() {
    start(createOptions(1, 4).setVotePattern((_, _) -> choice));
    SignedProposal proposal = submitProposal();
    advanceSeconds(3);
    long crashHeight = getCommittedHeight();
    cluster.getNodes().forEach(SimulatedNode::crash);
    choice = Choice.YES;
    cluster.getNodes().forEach(SimulatedNode::start);
    assertOutcome(Outcome.PASSED, proposal);

    List<Block> blocksBeforeBallots =
        cluster.getInvariants().getBlocks().stream()
            .skip(crashHeight)
            .takeWhile(block -> block.listRecords().isEmpty())
            .toList();
    assertTrue(
        blocksBeforeBallots.stream().anyMatch(block -> block.hasPart(BodyPart.Fences.class)));
  }
}
