package coop.cirrane.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;

import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.ledger.UncountedBallots.Conflict;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class UncountedBallotsTest {
  private final TestChain chain = new TestChain(TestNetwork.createModelled(1, 1, 1, 1, 1));
  private final Digest batch = openBatch();

  private Digest openBatch() {
    return chain.openBatch(
        chain.createProposal(ProposalType.DISPATCH_RULE, "first", "1"),
        chain.createProposal(ProposalType.DISPATCH_RULE, "second", "2"),
        chain.createProposal(ProposalType.DISPATCH_RULE, "third", "3"));
  }

  @Test
  void namesTheFirstPositionAtWhichALeafContradictsTheTally() {
    chain.vote(batch, "yy-", 0, 1, 2);
    ExecutedBlock block =
        chain.recordSets(
            chain.signSet(0, Map.of(batch, "nny")),
            chain.signSet(1, Map.of(batch, "yay")),
            chain.signSet(2, Map.of(batch, "yyy")));
    assertEquals(
        new UncountedBallots(
            List.of(new Conflict(0, batch, 0), new Conflict(1, batch, 1)), List.of()),
        block.uncountedBallots());
  }

  @Test
  void namesOnlyTheSignersOfASheetThatItContradicts() {
    chain.vote(batch, "-n-", 1);
    assertEquals(
        new UncountedBallots(List.of(new Conflict(1, batch, 1)), List.of()),
        chain.vote(batch, "yyy", 0, 1).uncountedBallots());
  }

  @Test
  void listsTheSetsWithALeafOfAnUnknownOrSmallerBatch() {
    Digest other = openBatch();
    BallotSet unknown = chain.signSet(0, Map.of(batch, "y", Digest.ZERO, "y"));
    BallotSet tooLong = chain.signSet(1, Map.of(batch, "y", other, "yyyy"));
    assertEquals(
        new UncountedBallots(List.of(), List.of(unknown, tooLong)),
        chain
            .recordSets(unknown, tooLong, chain.signSet(2, Map.of(batch, "y")))
            .uncountedBallots());
  }
}
