package coop.cirrane.simulation.invariant;

import coop.cirrane.consensus.ReplicaStatus;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Schedule;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.simulation.cluster.SimulatedCluster;
import coop.cirrane.simulation.cluster.SimulatedNode;
import coop.cirrane.simulation.invariant.Violation.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * While the network delivers in time and no honest node fails, faulty nodes delay a proposal, an
 * expiry or a proof only by a fixed time for each term that they lead. They cost no honest leader
 * its window. All times are measured here, none by the protocol.
 */
public final class DelayInvariant {
  public static final long DECISION_DELAY_MS = 2_500;
  public static final long FAULTY_WINDOW_MS = 2_500;
  private static final long EPOCH_CHANGE_MS = 1_000;
  private static final long EVIDENCE_DELAY_MS = 10_000;
  private static final long BALLOT_DELAY_MS = 5_000;
  private static final long POLL_INTERVAL_MS = 50;

  /** The votes for a block have all been cast this long after it was signed. */
  private static final long VOTE_DELAY_MS = 5_000;

  private record Window(long epoch, long number) {}

  /**
   * {@code dueMs} is on the clock of {@link #getUnexcusedTimeMs}. {@code isRequired} is tested
   * then.
   */
  private record Expectation(
      Kind kind,
      Supplier<String> description,
      long startMs,
      long dueMs,
      BooleanSupplier isMet,
      BooleanSupplier isRequired) {}

  private final SimulatedCluster cluster;
  private final Invariants invariants;
  private final OffenseObserver offenses;
  private final List<Expectation> expectations = new ArrayList<>();
  private final Map<Window, List<Statement>> honestProposals = new HashMap<>();
  private Window window = new Window(-1, -1);
  private long termWindow = -1;
  private boolean isLeaderFaulty;
  private long excusedMs;
  private boolean isStopped;

  DelayInvariant(SimulatedCluster cluster) {
    this.cluster = cluster;
    invariants = cluster.getInvariants();
    offenses = new OffenseObserver(cluster.getScheme(), invariants);
    poll();
  }

  /** Expects that a proposal that all honest nodes approve at once passes. */
  public void expectPassed(SignedProposal proposal) {
    expect(
        Kind.PROPOSAL_DELAY,
        () -> proposal + (invariants.isOpened(proposal.id()) ? " has not passed" : " is not open"),
        DECISION_DELAY_MS,
        () ->
            invariants
                    .findDecision(proposal.id())
                    .filter(entry -> ((Entry.Decision) entry.content()).outcome() == Outcome.PASSED)
                    .isPresent()
                || isNearDeadline(proposal));
  }

  /** Expects that a proposal has an outcome soon after its deadline, if a block opens it. */
  public void expectOutcome(SignedProposal proposal) {
    cluster
        .getEvents()
        .schedule(
            proposal.proposal().deadlineMs() - cluster.getWallTimeMs(),
            () ->
                expect(
                    Kind.EXPIRY_DELAY,
                    () -> proposal + " is open after its deadline",
                    DECISION_DELAY_MS,
                    () ->
                        !invariants.isOpened(proposal.id())
                            || invariants.findDecision(proposal.id()).isPresent()));
  }

  /**
   * Expects that the chain records a choice, before or after the outcome, unless only abandoned
   * blocks hold the proposal.
   */
  void expectBallot(SimulatedNode node, SignedProposal proposal, Choice choice) {
    if (!isStopped) {
      expect(
          Kind.LOST_BALLOT,
          () -> "the chain lacks the " + choice + " of " + node + " on " + proposal,
          BALLOT_DELAY_MS,
          () ->
              invariants.isBallotRecorded(node.getId(), proposal.id()) || isNearDeadline(proposal),
          () -> invariants.isOpened(proposal.id()));
    }
  }

  /** The delay that is excused can exceed a proposal's lifetime. */
  private boolean isNearDeadline(SignedProposal proposal) {
    return cluster.getWallTimeMs()
        > proposal.proposal().deadlineMs() - DeadlineInvariant.MAX_LEAD_MS;
  }

  public boolean isExpectingProof() {
    return expectations.stream().anyMatch(expectation -> expectation.kind() == Kind.EVIDENCE_DELAY);
  }

  /** Ends the checks, before a fault that is not Byzantine. */
  public void stop() {
    isStopped = true;
  }

  void onFaultyMessage(SimulatedNode node, SimulatedNode sender, Message message) {
    if (isStopped) {
      return;
    }
    for (OffenseObserver.Offense offense : offenses.observe(node, sender, message)) {
      expect(
          Kind.EVIDENCE_DELAY,
          () -> "the ledger lacks " + offense,
          EVIDENCE_DELAY_MS,
          () -> offenses.isSettled(offense));
    }
  }

  void onProposed(SimulatedNode node, Snapshot snapshot, Statement statement) {
    Window proposedWindow = new Window(snapshot.epoch(), statement.window());
    if (!honestProposals.containsKey(proposedWindow)) {
      cluster
          .getEvents()
          .schedule(VOTE_DELAY_MS, () -> checkWindow(node, snapshot, proposedWindow));
    }
    honestProposals.computeIfAbsent(proposedWindow, _ -> new ArrayList<>()).add(statement);
  }

  private void checkWindow(SimulatedNode leader, Snapshot snapshot, Window proposedWindow) {
    boolean isNotarized =
        honestProposals.get(proposedWindow).stream()
            .anyMatch(
                proposal ->
                    invariants.canCertify(
                        snapshot,
                        new Statement(VoteKind.NOTARIZE, proposal.view(), proposal.blockHash())));
    // An epoch's end makes its remaining blocks obsolete.
    Violation.check(
        isStopped
            || isNotarized
            || window.epoch() > proposedWindow.epoch()
            || window.number() <= proposedWindow.number(),
        Kind.LOST_WINDOW,
        "no block that honest leader %s proposed in %s was notarized",
        leader,
        proposedWindow);
  }

  private void expect(
      Kind kind, Supplier<String> description, long delayMs, BooleanSupplier isMet) {
    expect(kind, description, delayMs, isMet, () -> true);
  }

  private void expect(
      Kind kind,
      Supplier<String> description,
      long delayMs,
      BooleanSupplier isMet,
      BooleanSupplier isRequired) {
    followWindows();
    expectations.add(
        new Expectation(
            kind,
            description,
            cluster.getEvents().getTimeMs(),
            getUnexcusedTimeMs() + delayMs + (isLeaderFaulty ? FAULTY_WINDOW_MS : 0),
            isMet,
            isRequired));
  }

  private long getUnexcusedTimeMs() {
    return cluster.getEvents().getTimeMs() - excusedMs;
  }

  private void poll() {
    if (isStopped) {
      return;
    }
    followWindows();
    expectations.removeIf(expectation -> expectation.isMet().getAsBoolean());
    for (Expectation expectation : List.copyOf(expectations)) {
      if (getUnexcusedTimeMs() > expectation.dueMs()) {
        expectations.remove(expectation);
        Violation.check(
            !expectation.isRequired().getAsBoolean(),
            expectation.kind(),
            "%s after %d ms",
            expectation.description().get(),
            cluster.getEvents().getTimeMs() - expectation.startMs());
      }
    }
    cluster.getEvents().schedule(POLL_INTERVAL_MS, this::poll);
  }

  private void followWindows() {
    ReplicaStatus status = cluster.getNewestStatus();
    Window current = new Window(status.epoch(), Views.getWindow(status.view()));
    Schedule schedule = cluster.getSchedule();
    long newTermWindow = schedule.getTerms().getTermWindow(current.number());
    if (current.equals(window)) {
      // A commit shows that a leader with two draws in a row has begun the second.
      excusedMs += isLeaderFaulty && newTermWindow > termWindow ? FAULTY_WINDOW_MS : 0;
      termWindow = Math.max(termWindow, newTermWindow);
      return;
    }
    termWindow = newTermWindow;
    excusedMs += current.epoch() == window.epoch() ? 0 : EPOCH_CHANGE_MS;
    Epoch epoch = invariants.getEpoch(current.epoch());
    for (long number = current.epoch() == window.epoch() ? window.number() + 1 : 0;
        number <= current.number();
        number++) {
      isLeaderFaulty =
          invariants.isFaulty(epoch.snapshot().getNode(schedule.getLeader(number)).nodeId());
      excusedMs +=
          isLeaderFaulty && !schedule.getTerms().isContinued(number) ? FAULTY_WINDOW_MS : 0;
    }
    window = current;
  }
}
