package coop.cirrane.faults.recorder;

import static org.junit.jupiter.api.Assertions.assertEquals;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.faults.history.Event;
import coop.cirrane.ledger.TestChain;
import coop.cirrane.ledger.TestNetwork;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ChoiceComparatorTest {
  @Test
  void findsAChoiceThatChangesInALaterEpochOrInALateRecord() {
    TestNetwork network = TestNetwork.createModelled(10, 10, 10, 10);
    TestChain chain = new TestChain(network);
    SignedProposal proposal = chain.createProposal(ProposalType.DISPATCH_RULE, "key", "1");
    Digest batch = chain.openBatch(proposal);
    chain.vote(batch, "y", 0, 1);
    chain.approveProposals(
        chain.createProposal(ProposalType.WEIGHT_CHANGE, TestNetwork.getNodeId(3), "11"));
    chain.commitEmptyBlock();
    chain.recordSets(chain.signSet(0, Map.of(batch, "n")), chain.signSet(1, Map.of(batch, "y")));
    var late = network.signLateBallots(chain.getState().epoch(), 1, 0, proposal.id(), Choice.NO);
    chain.commitBlock(builder -> builder.addLateBallots(late));

    ChoiceComparator comparator = new ChoiceComparator();
    for (long height = 1; height <= chain.getState().height(); height++) {
      Block block = chain.store().findBlock(height).orElseThrow();
      comparator.addBlock(
          chain.ledger().findEpoch(block.header().epoch()).orElseThrow().snapshot(),
          block.hash(),
          block.getBody());
    }
    assertEquals(
        List.of(
            new Event.ChangedChoice(
                TestNetwork.getNodeId(0), proposal.id(), 1, Choice.YES, Choice.NO),
            new Event.ChangedChoice(
                TestNetwork.getNodeId(1), proposal.id(), 1, Choice.YES, Choice.NO),
            new Event.ComparedBallots(3)),
        comparator.listEvents());
  }
}
