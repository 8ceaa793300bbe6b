package coop.cirrane.faults.recorder;

import static org.junit.jupiter.api.Assertions.assertEquals;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.faults.history.Event;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.engine.EngineChain;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ChoiceComparatorTest {
  private final EngineChain chain = EngineChain.createFenced(10, 10, 10, 10);

  private ChoiceComparator compareChain() {
    ChoiceComparator comparator = new ChoiceComparator();
    chain
        .listOutcomes()
        .forEach(outcome -> comparator.addBlock(outcome.epoch().snapshot(), outcome.block()));
    return comparator;
  }

  @Test
  void findsAChoiceThatChangesInALaterEpochOrAfterTheOutcome() {
    SignedProposal proposal = chain.createPlainProposal(60_000);
    long number = chain.openProposals(proposal);
    chain.vote(number, "y", 0, 1);
    chain.applyGovernance(
        chain.createProposal(ProposalType.WEIGHT_CHANGE, TestNetwork.getNodeId(3), "11"));
    chain.vote(number, "n", 0);
    chain.vote(number, "y", 1, 2, 3);
    chain.vote(number, "n", 1);

    assertEquals(
        List.of(
            new Event.ChangedChoice(
                TestNetwork.getNodeId(0), proposal.id(), 1, Choice.YES, Choice.NO),
            new Event.ChangedChoice(
                TestNetwork.getNodeId(1), proposal.id(), 1, Choice.YES, Choice.NO),
            new Event.ComparedBallots(3)),
        compareChain().listEvents());
  }

  @Test
  void countsNoBallotAfterTheDeadlineAsTimely() {
    SignedProposal proposal = chain.createPlainProposal(1_000);
    long number = chain.openProposals(proposal, chain.createPlainProposal(60_000));
    chain.advanceTime(1_000);
    chain.vote(number, "yy", 2);
    chain.advanceTime(1);
    chain.vote(number, "yy", 3);

    assertEquals(
        Optional.of(new Event.RecordedVoters(proposal.id(), List.of(TestNetwork.getNodeId(2)))),
        compareChain().findTimelyVoters(number));
  }
}
