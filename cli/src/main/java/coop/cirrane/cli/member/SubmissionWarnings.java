package coop.cirrane.cli.member;

import com.google.common.collect.Comparators;
import coop.cirrane.cli.ClientSession;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.weights.DominanceOptions;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Tells a proposer of the side effects of proposals before they are submitted. */
final class SubmissionWarnings {
  /** The checks need a quorum, and must not keep a submission from a node that has none. */
  private static final Duration MAX_REQUEST_TIME = Duration.ofSeconds(5);

  private static final int MAX_WARNING_COUNT = 100;

  private SubmissionWarnings() {}

  /** Assumes that {@code proposals} pass now and in order. */
  static void printWarnings(ClientSession session, List<Proposal> proposals, Output output) {
    Duration timeout = Comparators.min(MAX_REQUEST_TIME, session.getRemainingTime().dividedBy(4));
    List<String> warnings = new ArrayList<>();
    try {
      List<KeyChange> governanceChanges =
          proposals.stream()
              .flatMap(proposal -> proposal.changes().stream())
              .filter(change -> ProposalType.isGovernance(change.type(), RulesVersion.LATEST))
              .toList();
      if (!governanceChanges.isEmpty()) {
        Epoch epoch = ClientSession.await(session.getClient().getCurrentEpoch(timeout));
        warnings.addAll(DominanceOptions.listWarnings(epoch.snapshot(), governanceChanges));
      }
      Cancellations cancellations =
          new Cancellations(
              Schedules.fetchSchedules(session, Schedules.listKeys(proposals), timeout, output));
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
    } catch (ApiException e) {
      output.printProgress(
          "warning: no check for cancelled values or a dominant member: " + e.getMessage());
    }
    warnings.stream()
        .limit(MAX_WARNING_COUNT)
        .forEach(warning -> output.printProgress("warning: if it passes, " + warning));
    if (warnings.size() > MAX_WARNING_COUNT) {
      output.printProgress(
          "warning: %d more; --dry-run lists all".formatted(warnings.size() - MAX_WARNING_COUNT));
    }
  }
}
