package coop.cirrane.node.policy;

import static java.util.Objects.requireNonNull;

import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.ledger.engine.EngineState;
import coop.cirrane.node.api.PresentTime;
import coop.cirrane.node.api.QueryRunner;
import coop.cirrane.node.api.ReplicaGateway;
import coop.cirrane.node.policy.VoteTargets.Target;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Collectors;

/** Finds proposals at a read barrier, and casts the board's votes. Its methods block. */
public record VoteGateway(PolicyEngine engine, ReplicaGateway gateway) {
  /**
   * What the ledger holds of a proposal.
   *
   * @param deadlineMs present while the proposal can get a ballot
   * @param isUnavailable whether it may be in history that this node lacks
   */
  public record ProposalState(OptionalLong deadlineMs, boolean isKnown, boolean isUnavailable) {}

  /** {@code recordedChoice} is blank while no final block holds this node's ballot. */
  public record CastResult(ManualVoting.Result result, Choice recordedChoice) {}

  /** Waits until the finalized state has every proposal that a client has seen. */
  void awaitLedger() {
    gateway.awaitBarrier();
    if (!gateway.readState(EngineState.class::isInstance)) {
      throw new ApiException(
          ErrorCode.UNAVAILABLE, "the ledger takes no votes until its upgrade is complete");
    }
  }

  List<Target> findTargets(List<Digest> proposalIds, Choice choice, QueryRunner runner)
      throws InterruptedException {
    awaitLedger();
    VoteTargets lookup = engine.getManualVoting().startLookup(proposalIds, this::awaitOnReplica);
    if (!lookup.locateOpenProposals()) {
      gateway.awaitBarrier(); // The state can hold an outcome that no stored head covers yet.
      if (runner.runQuery(lookup::readOutcomes)) {
        lookup.locateDecidedProposals();
      }
    }
    return runner.runQuery(() -> lookup.createTargets(choice));
  }

  private List<Target> findTargetsDirectly(List<Digest> proposalIds, Choice choice) {
    try {
      return findTargets(proposalIds, choice, QueryRunner.DIRECT);
    } catch (InterruptedException e) {
      throw new AssertionError("a direct query does not wait", e);
    }
  }

  private void awaitOnReplica(Runnable task) {
    gateway.readState(
        _ -> {
          task.run();
          return true;
        });
  }

  /** Requires distinct IDs, and a thread that nothing interrupts. */
  public Map<Digest, ProposalState> findProposals(List<Digest> proposalIds) {
    List<Target> targets = findTargetsDirectly(proposalIds, Choice.NO);
    PresentTime present = gateway.readPresentTime();
    Map<Digest, ProposalState> states = new HashMap<>();
    for (Target target : targets) {
      OptionalLong deadlineMs =
          target.location().stream()
              .mapToLong(ProposalLocator.Location::deadlineMs)
              .filter(timeMs -> !present.isPastDeadline(timeMs))
              .findFirst();
      states.put(
          target.proposalId(),
          new ProposalState(
              deadlineMs,
              target.isDecided() || target.location().isPresent(),
              target.refusal().equals(Optional.of(ManualVoting.Result.UNAVAILABLE))));
    }
    return states;
  }

  /** Has the requirements of {@link #findProposals}. Returns when the votes are on disk. */
  public Map<Digest, CastResult> castBoardVotes(List<Digest> proposalIds, Choice choice) {
    List<Target> targets = findTargetsDirectly(proposalIds, choice);
    Map<Digest, ManualVoting.Result> results =
        engine
            .getManualVoting()
            .castVotes(targets, choice, ManualVoting.Authority.BOARD, gateway.readPresentTime())
            .join();
    return targets.stream()
        .collect(
            Collectors.toMap(
                Target::proposalId,
                target ->
                    new CastResult(
                        requireNonNull(results.get(target.proposalId())),
                        target.recordedChoice())));
  }
}
