package coop.cirrane.faults.checker;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.faults.history.Event;
import coop.cirrane.faults.history.ExpectedChoices;
import coop.cirrane.faults.history.History;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * Accounts for each honest node's ballot on each submitted proposal, also after the outcome: the
 * chain holds it, or a documented exception explains why it does not.
 */
final class BallotCheck {
  /** A node must vote promptly from this long before an opening to this long after a deadline. */
  private static final int PROMPT_MARGIN_SECONDS = 2;

  private record BallotId(String nodeId, Digest proposalId) {}

  /** Why a chain lacks a ballot, if it does. */
  private enum Status {
    RECORDED,
    NOT_CAST,
    SHORT_DEADLINE,
    ABSENT_BEFORE_DEADLINE,
    LOST_WITH_DISK,
    LOST
  }

  private final History history;
  private final FinalLedger ledger;
  private final Violations violations;
  private final ExpectedChoices expectedChoices;
  private final List<Event.LostJournal> losses;
  private final Map<BallotId, Event.ManualVote> manualVotes = new HashMap<>();
  private final Map<Long, Set<String>> promptIdsBySecond = new HashMap<>();
  private final Map<String, Long> counts = new TreeMap<>();

  BallotCheck(History history, FinalLedger ledger, Violations violations) {
    this.history = history;
    this.ledger = ledger;
    this.violations = violations;
    expectedChoices = new ExpectedChoices(ledger.genesis);
    losses = history.listEvents(Event.LostJournal.class);
    history
        .listEvents(Event.ManualVote.class)
        .forEach(vote -> manualVotes.put(new BallotId(vote.nodeId(), vote.proposalId()), vote));
    history
        .listEvents(Event.PromptVoters.class)
        .forEach(voters -> promptIdsBySecond.put(voters.second(), Set.copyOf(voters.nodeIds())));
  }

  /** Returns the number of ballots by their source and status. */
  Map<String, Long> checkAll() {
    Set<Digest> submittedIds = history.computeSubmitTimesNs().keySet();
    Set<String> faultyIds = history.computeFaultyIds();
    List<String> honestIds =
        history.listEvents(Event.FinalRead.class).stream()
            .map(Event.FinalRead::nodeId)
            .filter(nodeId -> !faultyIds.contains(nodeId))
            .toList();
    for (Event.RecordedBallots ballots : history.listEvents(Event.RecordedBallots.class)) {
      long index = ledger.getDecisionIndex(ballots.proposalId());
      Proposal proposal = ledger.contains(index) ? ledger.getItem(index).proposal() : null;
      Snapshot snapshot = ledger.findEpoch(ballots.epoch()).map(Epoch::snapshot).orElse(null);
      if (proposal != null && snapshot != null && submittedIds.contains(ballots.proposalId())) {
        honestIds.stream()
            .mapToInt(snapshot::indexOf)
            .filter(nodeIndex -> nodeIndex >= 0)
            .forEach(nodeIndex -> checkBallot(ballots, proposal, snapshot, nodeIndex));
      }
    }
    return counts;
  }

  private void checkBallot(
      Event.RecordedBallots ballots, Proposal proposal, Snapshot snapshot, int nodeIndex) {
    NodeInfo node = snapshot.getNode(nodeIndex);
    char symbol = ballots.getSymbol(snapshot.getVoterNumber(nodeIndex));
    violations.check(
        expectedChoices.isPossible(symbol, node, ballots.proposalId(), proposal),
        Promise.THRESHOLDS_MET,
        "%s holds a ballot that %s did not cast",
        ballots,
        node.nodeId());
    Status status = symbol == '-' ? explainAbsence(ballots, proposal, node) : Status.RECORDED;
    String source =
        ExpectedChoices.isManual(proposal)
            ? "manual"
            : ExpectedChoices.isDelayed(proposal) ? "webhook" : "rule";
    counts.merge(source + " ballots " + status, 1L, Long::sum);
    violations.check(
        status != Status.LOST,
        Promise.NO_LOST_BALLOTS,
        "the chain lacks the %s ballot of %s in %s",
        source,
        node.nodeId(),
        ballots);
  }

  private Status explainAbsence(Event.RecordedBallots ballots, Proposal proposal, NodeInfo node) {
    if (ExpectedChoices.isManual(proposal)) {
      Event.ManualVote vote = manualVotes.get(new BallotId(node.nodeId(), ballots.proposalId()));
      if (vote == null) {
        return Status.NOT_CAST;
      }
      return hasLostDiskSince(node.nodeId(), vote.startNs()) ? Status.LOST_WITH_DISK : Status.LOST;
    }
    if (!expectedChoices.isChoiceAvailable(node, ballots.proposalId(), proposal)) {
      return Status.NOT_CAST;
    }
    if (ExpectedChoices.isLongLived(proposal, ledger.items.getLast().entry().timestampMs())) {
      return Status.LOST;
    }
    if (ExpiryCheck.isWithinMargin(proposal, proposal.deadlineMs() - ballots.openedMs())) {
      return Status.SHORT_DEADLINE;
    }
    boolean hasVotedThroughout =
        LongStream.rangeClosed(
                ballots.openedMs() / 1_000 - PROMPT_MARGIN_SECONDS,
                proposal.deadlineMs() / 1_000 + PROMPT_MARGIN_SECONDS)
            .allMatch(
                second -> promptIdsBySecond.getOrDefault(second, Set.of()).contains(node.nodeId()));
    return hasVotedThroughout ? Status.LOST : Status.ABSENT_BEFORE_DEADLINE;
  }

  private boolean hasLostDiskSince(String nodeId, long timeNs) {
    return losses.stream()
        .anyMatch(
            loss ->
                loss.nodeId().equals(nodeId) && (loss.timeNs() == null || loss.timeNs() >= timeNs));
  }
}
