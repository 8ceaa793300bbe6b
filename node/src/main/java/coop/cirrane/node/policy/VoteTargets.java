package coop.cirrane.node.policy;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.node.policy.ManualVoting.Result;
import coop.cirrane.node.policy.ProposalLocator.Location;
import coop.cirrane.node.policy.ProposalLocator.Outcome;
import coop.cirrane.node.policy.rules.RuleSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Resolves the IDs of one request for manual votes. The caller runs the steps in their order here,
 * on its own thread, which alone reads blocks and history.
 */
final class VoteTargets {
  /** Each of these can read a cold tally on the replica thread. */
  private static final int MAX_LOOKUPS_PER_TASK = 16;

  private final ProposalLocator locator;
  private final List<Digest> proposalIds;
  private final Consumer<Runnable> awaitOnReplica;
  private final Map<Digest, Location> locations = new HashMap<>();
  private final Map<Digest, Outcome> outcomes = new HashMap<>();
  private final Set<Digest> unavailableIds = new HashSet<>();

  /**
   * A proposal that a vote names.
   *
   * @param location present unless there is a {@code refusal}
   * @param refusal the result of a new vote, if no choice of this node can change it
   */
  record Target(
      Digest proposalId,
      Optional<Location> location,
      boolean isDecided,
      Optional<Result> refusal,
      Choice recordedChoice) {}

  /** {@code awaitOnReplica} returns when the replica thread has run its task. */
  VoteTargets(
      ProposalLocator locator, List<Digest> proposalIds, Consumer<Runnable> awaitOnReplica) {
    this.locator = locator;
    this.proposalIds = proposalIds;
    this.awaitOnReplica = awaitOnReplica;
  }

  /** Returns whether all proposals are open. */
  boolean locateOpenProposals() {
    addLocations(proposalIds, locator::findOpenProposal);
    return locations.size() == proposalIds.size();
  }

  /** Returns whether it has found an outcome. */
  boolean readOutcomes() {
    for (Digest id : Iterables.filter(proposalIds, each -> !locations.containsKey(each))) {
      try {
        locator.findOutcome(id).ifPresent(outcome -> outcomes.put(id, outcome));
      } catch (HistoryUnavailableException _) {
        unavailableIds.add(id);
      }
    }
    return !outcomes.isEmpty();
  }

  void locateDecidedProposals() {
    addLocations(
        outcomes.keySet(), id -> locator.findLocation(requireNonNull(outcomes.get(id)).number()));
  }

  private void addLocations(Collection<Digest> ids, Function<Digest, Optional<Location>> locate) {
    for (List<Digest> part : Iterables.partition(ids, MAX_LOOKUPS_PER_TASK)) {
      awaitOnReplica.accept(
          () -> part.forEach(id -> locate.apply(id).ifPresent(found -> locations.put(id, found))));
    }
  }

  List<Target> createTargets(Choice choice) {
    return proposalIds.stream().map(id -> createTarget(id, choice)).toList();
  }

  private Target createTarget(Digest id, Choice choice) {
    Optional<Location> location = Optional.ofNullable(locations.get(id));
    Optional<Outcome> outcome = Optional.ofNullable(outcomes.get(id));
    Optional<Result> refusal;
    if (unavailableIds.contains(id)) {
      refusal = Optional.of(Result.UNAVAILABLE);
    } else if (location.isEmpty()) {
      refusal = Optional.of(outcome.isPresent() ? Result.DECIDED : Result.NOT_AWAITING);
    } else if (outcome.isPresent() && outcome.get().nodeIndex() < 0) {
      refusal = Optional.of(Result.DECIDED); // No tally or receipt would show the ballot.
    } else {
      refusal = choice == Choice.YES ? checkYes(location.get()) : Optional.empty();
    }
    Choice recordedChoice =
        outcome
            .filter(each -> location.isEmpty() || each.isKeyChanged())
            .map(locator::readArchivedChoice)
            .filter(archived -> archived != Choice.BLANK)
            .or(() -> location.map(Location::recordedChoice))
            .orElse(Choice.BLANK);
    return new Target(id, location, outcome.isPresent(), refusal, recordedChoice);
  }

  /** Reads only a charter change, since a request can name 128 MiB of proposals. */
  private static Optional<Result> checkYes(Location location) {
    try {
      return !location.batch().listTypes(location.position()).contains(ProposalType.CHARTER_CHANGE)
              || RuleSet.isImplemented(
                  AwaitingPage.readProposal(location.batch(), location.position()).proposal())
          ? Optional.empty()
          : Optional.of(Result.UNSUPPORTED_RULES_VERSION);
    } catch (HistoryUnavailableException | IllegalStateException _) {
      // A batch throws the latter if it has neither its terms nor its block.
      return Optional.of(Result.UNAVAILABLE);
    }
  }
}
