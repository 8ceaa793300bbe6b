package coop.cirrane.faults.recorder;

import static org.junit.jupiter.api.Assertions.assertEquals;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.faults.history.Event;
import coop.cirrane.faults.history.History;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.engine.EngineChain;
import java.util.List;
import org.junit.jupiter.api.Test;

class BallotReplayTest {
  private final EngineChain chain = EngineChain.createFenced(10, 10, 10, 10);

  private <T extends Event> List<T> replayChain(Class<T> type) {
    BallotReplay replay = new BallotReplay();
    chain
        .listOutcomes()
        .forEach(outcome -> replay.addBlock(outcome.epoch().snapshot(), outcome.block()));
    return new History(replay.listEvents()).listEvents(type);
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
                TestNetwork.getNodeId(0), proposal.id(), number, 1, Choice.YES, Choice.NO),
            new Event.ChangedChoice(
                TestNetwork.getNodeId(1), proposal.id(), number, 1, Choice.YES, Choice.NO)),
        replayChain(Event.ChangedChoice.class));
    assertEquals(List.of(new Event.ComparedBallots(3)), replayChain(Event.ComparedBallots.class));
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
        List.of("--y-", "--yy"),
        replayChain(Event.RecordedBallots.class).stream()
            .map(Event.RecordedBallots::choices)
            .toList());
  }

  @Test
  void aKeyChangeVoidsOnlyTheBallotsOnUnexpiredProposalsUntilTheyAreRecordedAgain() {
    long number =
        chain.openProposals(
            chain.createPlainProposal(1_000),
            chain.createPlainProposal(60_000),
            chain.createPlainProposal(60_000));
    chain.vote(number, "yyy", 0, 1);
    chain.advanceTime(2_000);
    chain.applyGovernance(chain.createKeyChange(TestNetwork.getNodeId(0), "rotated"));
    chain.vote(number, "--y", 0);

    assertEquals(
        List.of("yy--", "-y--", "yy--"),
        replayChain(Event.RecordedBallots.class).stream()
            .limit(3)
            .map(Event.RecordedBallots::choices)
            .toList());
  }
}
