package coop.cirrane.cli.member;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import coop.cirrane.cli.ClientSession;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.weights.DominanceOptions;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.KeySchedule;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

  /** Assumes that {@code proposals} pass now and in order. */
  static void printWarnings(ClientSession session, List<Proposal> proposals, Output output) {
    Supplier<Duration> getTimeout = startCountdown(session, proposals.size());
    List<String> warnings = new ArrayList<>();
    List<KeySchedule.Key> keys = Schedules.listKeys(proposals);
    Map<KeySchedule.Key, KeySchedule> schedules = new HashMap<>();
    try {
      List<List<KeyChange>> governanceChanges =
          proposals.stream()
              .map(SubmissionWarnings::listGovernanceChanges)
              .filter(changes -> !changes.isEmpty())
              .toList();
      if (!governanceChanges.isEmpty()) {
        Epoch epoch = ClientSession.await(session.getClient().getCurrentEpoch(getTimeout.get()));
        warnings.addAll(DominanceOptions.listWarnings(epoch.snapshot(), governanceChanges));
      }
      Schedules.fetchSchedulesInto(schedules, session, keys, getTimeout, output);
    } catch (ApiException e) {
      String scope =
          schedules.isEmpty()
              ? "or a dominant member"
              : "of %d of %d keys".formatted(keys.size() - schedules.size(), keys.size());
      output.printProgress(
          "warning: no check for cancelled values " + scope + ": " + e.getMessage());
    }
    Cancellations cancellations = new Cancellations(schedules);
    for (Proposal proposal : proposals) {
      for (KeyChange change : proposal.changes()) {
        cancellations
            .applyChange(proposal, change)
            .ifPresent(
                result ->
                    warnings.add(
                        "the change of %s %s %s"
                            .formatted(change.type(), change.key(), result.describe())));
      }
    }
    warnings.stream()
        .limit(MAX_WARNING_COUNT)
        .forEach(warning -> output.printProgress("warning: if it passes, " + warning));
    if (warnings.size() > MAX_WARNING_COUNT) {
      output.printProgress(
          "warning: %d more; --dry-run lists all".formatted(warnings.size() - MAX_WARNING_COUNT));
    }
  }

  static List<KeyChange> listGovernanceChanges(Proposal proposal) {
    return proposal.changes().stream()
        .filter(change -> ProposalType.isGovernance(change.type(), RulesVersion.LATEST))
        .toList();
  }

  /**
   * Returns a supplier of the next request's timeout. The command's timeout applies to each
   * proposal, and all checks together get half of that.
   */
  private static Supplier<Duration> startCountdown(ClientSession session, int proposalCount) {
    Duration timePerProposal = session.getRemainingTime().dividedBy(2);
    Duration requestTimeout = Comparators.min(MAX_REQUEST_TIME, timePerProposal);
    Duration totalTimeout = timePerProposal.multipliedBy(proposalCount);
    Stopwatch stopwatch = Stopwatch.createStarted();
    return () ->
        Comparators.max(
            Duration.ZERO,
            Comparators.min(requestTimeout, totalTimeout.minus(stopwatch.elapsed())));
  }
}
