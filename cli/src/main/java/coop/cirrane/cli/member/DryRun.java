package coop.cirrane.cli.member;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import coop.cirrane.cli.ClientSession;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.Provenances;
import coop.cirrane.cli.Times;
import coop.cirrane.cli.table.Row;
import coop.cirrane.cli.weights.Concentration;
import coop.cirrane.cli.weights.DominanceOptions;
import coop.cirrane.core.api.DryRunResult;
import coop.cirrane.core.api.KeySchedule;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.crypto.NativeSignatureScheme;
import coop.cirrane.ledger.governance.PendingChanges;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/** Shows what proposals would do. It sends no signature, so that no node can submit them. */
final class DryRun {
  private final ClientSession session;
  private final DominanceOptions dominance;
  private final Output output;

  /** A node's forecast for one proposal by itself, and the report's row of each change. */
  private record Preview(Proposal proposal, DryRunResult result, List<ObjectNode> rows) {}

  DryRun(ClientSession session, DominanceOptions dominance, Output output) {
    this.session = session;
    this.dominance = dominance;
    this.output = output;
  }

  int checkOne(Proposal proposal) {
    DryRunResult result =
        ClientSession.await(session.previewProposal(proposal, session.getRemainingTime()));
    ObjectNode report =
        Output.createObject()
            .put("status", "valid")
            .put("epoch", result.epoch())
            .put("required_weight", result.requiredWeight())
            .put("total_weight", result.totalWeight());
    List<ObjectNode> rows = new ArrayList<>();
    if (result.keys() == null) {
      rows.add(
          report
              .put("current_version", result.currentVersion())
              .put("current_value", result.currentValue()));
    } else {
      Streams.forEachPair(
          result.keys().stream(),
          proposal.changes().stream(),
          (key, change) ->
              rows.add(Json.MAPPER.<ObjectNode>valueToTree(key).put("value", change.value())));
      report.putArray("changes").addAll(rows);
    }
    describeTerms(proposal, report);
    Forecast forecast = new Forecast(List.of(proposal));
    Optional<String> supersededReason = forecast.applyProposal(new Preview(proposal, result, rows));
    describeStatus(supersededReason, report);
    boolean isValid = supersededReason.isEmpty() && forecast.addNextSnapshot(report);
    output.printResult(Provenances.addFields(report, requireNonNull(result.provenance())));
    return isValid ? ExitCode.SUCCESS : ExitCode.NEGATIVE_RESULT;
  }

  int checkAll(List<Row<Proposal>> rows) throws InterruptedException {
    IdentityHashMap<Proposal, Preview> previews = new IdentityHashMap<>();
    RowRunner<Proposal, Map.Entry<Proposal, DryRunResult>> runner =
        new RowRunner<>(output, RowRunner.MAX_REQUEST_COUNT, Function.identity());
    runner.run(
        rows,
        proposal ->
            session
                .previewProposal(proposal, session.getTimeout())
                .thenApply(result -> Map.entry(proposal, result)),
        (answer, results) -> {
          results.forEach(row -> describeStatus(Optional.empty(), row));
          previews.put(answer.getKey(), new Preview(answer.getKey(), answer.getValue(), results));
        });
    List<Proposal> proposals = rows.stream().map(Row::value).filter(previews::containsKey).toList();
    Forecast forecast = new Forecast(proposals);
    Set<KeySchedule.Key> failedKeys = new HashSet<>();
    for (Proposal proposal : proposals) {
      Preview preview = requireNonNull(previews.get(proposal));
      List<KeySchedule.Key> keys = Lists.transform(proposal.changes(), Schedules::toKey);
      if (keys.stream().anyMatch(failedKeys::contains)) {
        failedKeys.addAll(keys);
        preview.rows.forEach(row -> row.put("status", "not_sent").remove("proposal_id"));
        continue;
      }
      Optional<String> supersededReason = forecast.applyProposal(preview);
      supersededReason.ifPresent(_ -> failedKeys.addAll(keys));
      for (ObjectNode row : preview.rows) {
        row.remove("proposal_id"); // A real run chooses another nonce and deadline.
        describeStatus(supersededReason, row);
        describeTerms(proposal, row.put("required_weight", preview.result.requiredWeight()));
      }
    }
    ObjectNode report = runner.createReport();
    int exitCode = RowRunner.getExitCode(report);
    if (exitCode == ExitCode.SUCCESS && !forecast.addNextSnapshot(report)) {
      exitCode = ExitCode.NEGATIVE_RESULT;
    }
    Provenances provenances = new Provenances();
    previews.values().forEach(preview -> provenances.addAnswer(preview.result.provenance()));
    output.printResult(provenances.addFields(report));
    return exitCode;
  }

  private static void describeStatus(Optional<String> supersededReason, ObjectNode report) {
    report.put("status", supersededReason.isEmpty() ? "valid" : "would_be_superseded");
    supersededReason.ifPresent(reason -> report.put("message", reason));
  }

  private static void describeTerms(Proposal proposal, ObjectNode report) {
    proposal.effectiveMs().ifPresent(timeMs -> report.put("effective", Times.formatTime(timeMs)));
    if (!proposal.rationale().isEmpty()) {
      report.put("rationale", proposal.rationale());
    }
  }

  /** Applies approved proposals in order, with the rules that the ledger applies them with. */
  private final class Forecast {
    private final Map<KeySchedule.Key, Long> changedVersions = new HashMap<>();
    private final Map<KeySchedule.Key, String> changedValues = new HashMap<>();
    private final Cancellations cancellations;
    private final PendingChanges pendingChanges;
    private final List<List<KeyChange>> governanceChanges = new ArrayList<>();

    Forecast(List<Proposal> proposals) {
      cancellations =
          new Cancellations(
              Schedules.fetchCountableSchedules(session, proposals, session.getTimeout()));
      pendingChanges =
          new PendingChanges(
              session.getCurrentEpoch().snapshot(), List.of(), NativeSignatureScheme.INSTANCE);
    }

    /** Returns why the proposal would be superseded. */
    Optional<String> applyProposal(Preview preview) {
      List<KeyChange> changes = preview.proposal.changes();
      List<KeySchedule.Key> keys = Lists.transform(changes, Schedules::toKey);
      long[] versions = new long[changes.size()];
      for (int index = 0; index < versions.length; index++) {
        versions[index] =
            changedVersions.getOrDefault(keys.get(index), preview.result.getVersion(index));
        preview
            .rows
            .get(index)
            .put("current_version", versions[index])
            .put(
                "current_value",
                changedValues.getOrDefault(keys.get(index), preview.result.getValue(index)));
      }
      // A real run waits only for the earlier rows of the same keys. Without any, the node's state
      // applies.
      Optional<String> reason =
          Optional.ofNullable(preview.result.supersededReason())
              .or(() -> pendingChanges.checkDominance(changes, session.getCurrentEpoch()::snapshot))
              .filter(_ -> keys.stream().noneMatch(changedVersions::containsKey))
              .or(() -> cancellations.checkCapacity(preview.proposal))
              .or(() -> pendingChanges.applyChanges(changes, index -> versions[index]));
      for (int index = 0; reason.isEmpty() && index < versions.length; index++) {
        KeyChange change = changes.get(index);
        ObjectNode row = preview.rows.get(index);
        changedVersions.put(keys.get(index), versions[index] + 1);
        changedValues.put(keys.get(index), change.value());
        cancellations.applyChange(preview.proposal, change).ifPresent(result -> result.addTo(row));
      }
      List<KeyChange> snapshotChanges = SubmissionWarnings.listGovernanceChanges(preview.proposal);
      if (reason.isEmpty() && !snapshotChanges.isEmpty()) {
        governanceChanges.add(snapshotChanges);
      }
      return reason;
    }

    /** Adds the snapshot that all governance changes would leave, and returns whether it is fit. */
    boolean addNextSnapshot(ObjectNode report) {
      if (governanceChanges.isEmpty()) {
        return true;
      }
      Optional<String> versionProblem =
          RulesVersionCheck.findProblem(
              session, governanceChanges.stream().flatMap(List::stream).toList());
      if (versionProblem.isPresent()) {
        report.put("status", "would_not_pass").put("message", versionProblem.get());
        return false;
      }
      Epoch epoch = session.getCurrentEpoch();
      Snapshot next = pendingChanges.getSnapshot();
      Concentration.addComparison(report, epoch, new Epoch(epoch.genesis(), next));
      List<String> errors = dominance.listErrors(epoch.snapshot(), governanceChanges);
      if (!errors.isEmpty()) {
        report.put("status", "refused").put("message", String.join("; ", errors));
      }
      return errors.isEmpty();
    }
  }
}
