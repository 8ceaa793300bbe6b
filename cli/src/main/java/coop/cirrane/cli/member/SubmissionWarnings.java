package coop.cirrane.cli.member;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import coop.cirrane.cli.ClientSession;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.weights.DominanceOptions;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.api.KeySchedule;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.receipt.VerifiedReceipt;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Tells a proposer of the side effects of proposals before they are submitted. */
final class SubmissionWarnings {
  /**
   * The checks need a quorum, and must not keep a submission from a node that has none. This
   * exceeds the 5 s for which an answer waits for a paused second node.
   */
  private static final Duration MAX_REQUEST_TIME = Duration.ofSeconds(7);

  private static final int MAX_WARNING_COUNT = 100;

  private SubmissionWarnings() {}

  /** {@code cancellingKeys} are the keys with a warning. */
  private record Forecast(
      List<String> warnings, boolean hasDominantMember, Set<KeySchedule.Key> cancellingKeys) {
    boolean dependsOn(Proposal proposal) {
      return (hasDominantMember && isGovernance(proposal))
          || proposal.changes().stream()
              .anyMatch(change -> cancellingKeys.contains(Schedules.toKey(change)));
    }
  }

  /**
   * Assumes that {@code proposals} pass now and in order. If {@code mayBeRepeated}, it omits those
   * that have an outcome.
   */
  static void printWarnings(
      ClientSession session, List<Proposal> proposals, boolean mayBeRepeated, Output output) {
    Supplier<Duration> getTimeout = startCountdown(session, proposals);
    List<KeySchedule.Key> keys = Schedules.listKeys(proposals);
    Map<KeySchedule.Key, KeySchedule> schedules = new HashMap<>();
    Optional<Snapshot> snapshot = Optional.empty();
    try {
      if (proposals.stream().anyMatch(SubmissionWarnings::isGovernance)) {
        snapshot =
            Optional.of(
                ClientSession.await(session.getClient().getCurrentEpoch(getTimeout.get()))
                    .snapshot());
      }
      Schedules.fetchSchedulesInto(schedules, session, keys, getTimeout);
    } catch (ApiException e) {
      String scope =
          schedules.isEmpty()
              ? "or a dominant member"
              : "of %d of %d keys".formatted(keys.size() - schedules.size(), keys.size());
      output.printProgress(
          "warning: no check for cancelled values " + scope + ": " + e.getMessage());
    }
    Forecast forecast = createForecast(proposals, snapshot, schedules);
    if (mayBeRepeated) {
      Set<Digest> decidedIds =
          findDecidedIds(
              session, proposals.stream().filter(forecast::dependsOn).toList(), getTimeout, output);
      if (!decidedIds.isEmpty()) {
        forecast =
            createForecast(
                proposals.stream()
                    .filter(proposal -> !decidedIds.contains(proposal.computeId()))
                    .toList(),
                snapshot,
                schedules);
      }
    }
    List<String> warnings = forecast.warnings();
    warnings.stream()
        .limit(MAX_WARNING_COUNT)
        .forEach(warning -> output.printProgress("warning: if it passes, " + warning));
    if (warnings.size() > MAX_WARNING_COUNT) {
      output.printProgress(
          "warning: %d more; --dry-run lists all".formatted(warnings.size() - MAX_WARNING_COUNT));
    }
  }

  private static Forecast createForecast(
      List<Proposal> proposals,
      Optional<Snapshot> snapshot,
      Map<KeySchedule.Key, KeySchedule> schedules) {
    List<List<KeyChange>> governanceChanges =
        proposals.stream()
            .map(SubmissionWarnings::listGovernanceChanges)
            .filter(changes -> !changes.isEmpty())
            .toList();
    List<String> warnings = new ArrayList<>();
    snapshot.ifPresent(
        current -> warnings.addAll(DominanceOptions.listWarnings(current, governanceChanges)));
    boolean hasDominantMember = !warnings.isEmpty();
    Set<KeySchedule.Key> cancellingKeys = new HashSet<>();
    Cancellations cancellations = new Cancellations(schedules);
    for (Proposal proposal : proposals) {
      for (KeyChange change : proposal.changes()) {
        Optional<Cancellations.Result> result = cancellations.applyChange(proposal, change);
        if (result.isPresent()) {
          cancellingKeys.add(Schedules.toKey(change));
          warnings.add(
              "the change of %s %s %s"
                  .formatted(change.type(), change.key(), result.get().describe()));
        }
      }
    }
    return new Forecast(warnings, hasDominantMember, cancellingKeys);
  }

  /** After a failed lookup, the remaining proposals count as undecided. */
  private static Set<Digest> findDecidedIds(
      ClientSession session,
      List<Proposal> proposals,
      Supplier<Duration> getTimeout,
      Output output) {
    Set<Digest> decidedIds = new HashSet<>();
    for (List<Proposal> group : Lists.partition(proposals, RowRunner.MAX_REQUEST_COUNT)) {
      List<CompletableFuture<VerifiedReceipt>> receipts =
          group.stream()
              .map(
                  proposal ->
                      session.getClient().getReceipt(proposal.computeId(), getTimeout.get()))
              .toList();
      for (CompletableFuture<VerifiedReceipt> receipt : receipts) {
        try {
          decidedIds.add(ClientSession.await(receipt).proposalId());
        } catch (ApiException e) {
          if (e.getError().code() != ErrorCode.NOT_FOUND) {
            output.printProgress(
                "warning: the next warnings can concern proposals that have an outcome: "
                    + e.getMessage());
            return decidedIds;
          }
        }
      }
    }
    return decidedIds;
  }

  private static boolean isGovernance(Proposal proposal) {
    return !listGovernanceChanges(proposal).isEmpty();
  }

  static List<KeyChange> listGovernanceChanges(Proposal proposal) {
    return proposal.changes().stream()
        .filter(change -> ProposalType.isGovernance(change.type(), RulesVersion.LATEST))
        .toList();
  }

  /**
   * Returns a supplier of the next request's timeout. The command's timeout applies to each
   * proposal, and all checks together get half of that, but at most a quarter of the time to the
   * first deadline that lies ahead.
   */
  static Supplier<Duration> startCountdown(ClientSession session, List<Proposal> proposals) {
    Duration timePerProposal = session.getRemainingTime().dividedBy(2);
    Duration requestTimeout = Comparators.min(MAX_REQUEST_TIME, timePerProposal);
    long nowMs = System.currentTimeMillis();
    Supplier<Duration> remainingTime =
        session.startCountdown(
            proposals.stream()
                .map(proposal -> Duration.ofMillis((proposal.deadlineMs() - nowMs) / 4))
                .filter(Duration::isPositive)
                .reduce(timePerProposal.multipliedBy(proposals.size()), Comparators::min));
    return () -> Comparators.min(requestTimeout, remainingTime.get());
  }
}
