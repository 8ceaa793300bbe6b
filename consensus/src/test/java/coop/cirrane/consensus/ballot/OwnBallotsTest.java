package coop.cirrane.consensus.ballot;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.signing.DeferredChoice;
import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.ledger.TestChain;
import coop.cirrane.ledger.TestNetwork;
import java.util.List;
import org.junit.jupiter.api.Test;

class OwnBallotsTest {
  @Test
  void theJournalKeepsAVoidBatchThatTheUpgradeCarriesOver() {
    TestChain chain = TestChain.createVersion1(TestNetwork.createModelled(10, 10, 10, 10));
    Digest batch = chain.openBatch(chain.createProposal(ProposalType.DISPATCH_RULE, "key", "1"));
    chain.approveProposals(
        chain.createProposal(ProposalType.WEIGHT_CHANGE, TestNetwork.getNodeId(0), "11"));
    chain.commitEmptyBlock();
    chain.installRelease(RulesVersion.LATEST);
    OwnBallots ballots = new OwnBallots(List.of());
    ballots.onJournaled(batch, EpochView.FIRST);

    assertTrue(chain.getState().findBatch(batch).isEmpty());
    assertEquals(
        List.of(), ballots.takeReleasedBatches(new EpochView(1, 0), chain.getState(), _ -> false));
    chain.commitEmptyBlock();
    assertTrue(chain.getState().findBatch(batch).isPresent());
  }

  @Test
  void theJournalKeepsAClosedBatchWhileThePolicyNeedsItsSheet() {
    var state = new TestChain(TestNetwork.createModelled(10, 10, 10, 10)).getState();
    OwnBallots ballots = new OwnBallots(JournalRecord.NEW_JOURNAL);
    ballots.onJournaled(Digest.ZERO, EpochView.FIRST);
    var floor = new EpochView(0, 32);

    assertEquals(List.of(), ballots.raiseFloor(floor, state, _ -> true).releasedHashes());
    assertEquals(
        List.of(Digest.ZERO), ballots.raiseFloor(floor, state, _ -> false).releasedHashes());
  }

  /**
   * A restarted node asks its policy about every batch of the state, and no tally shows a late
   * record.
   */
  @Test
  void theJournalKeepsARecordedLateChoiceUntilItsBatchCloses() {
    TestChain chain = new TestChain(TestNetwork.createModelled(10, 10, 10, 10));
    SignedProposal proposal = chain.createProposal(ProposalType.DISPATCH_RULE, "key", "1");
    Digest batch = chain.openBatch(proposal);
    chain.vote(batch, "y", 1, 2, 3);
    OwnBallots ballots = new OwnBallots(JournalRecord.NEW_JOURNAL);
    ballots.addLateChoice(
        new DeferredChoice(proposal.id(), batch, 0, proposal.proposal().deadlineMs(), Choice.NO));
    ballots.onLateChoiceRecorded(proposal.id());

    assertEquals(
        List.of(),
        ballots.raiseFloor(new EpochView(0, 32), chain.getState(), _ -> false).releasedHashes());
    chain.advanceTime(11_000);
    chain.commitEmptyBlock();
    assertEquals(
        List.of(proposal.id()),
        ballots.raiseFloor(new EpochView(0, 64), chain.getState(), _ -> false).releasedHashes());
  }
}
