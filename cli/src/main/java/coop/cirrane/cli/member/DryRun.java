package coop.cirrane.cli.member;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Streams;
import coop.cirrane.cli.ClientSession;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.table.Row;
import coop.cirrane.cli.weights.Concentration;
import coop.cirrane.cli.weights.DominanceOptions;
import coop.cirrane.core.api.DryRunResult;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.crypto.NativeSignatureScheme;
import coop.cirrane.ledger.governance.Governance;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Shows what proposals would do. It sends no signature, so that no node can submit them. */
record DryRun(ClientSession session, DominanceOptions dominance, Output output) {
  int checkOne(Proposal proposal) {
    DryRunResult result =
        session.call((client, timeout) -> client.previewProposal(proposal, timeout));
    ObjectNode report = Output.createObject();
    describeStatus(result, report);
    report
        .put("epoch", result.epoch())
        .put("required_weight", result.requiredWeight())
        .put("total_weight", result.totalWeight());
    if (result.keys() == null) {
      report
          .put("current_version", result.currentVersion())
          .put("current_value", result.currentValue());
    } else {
      ArrayNode rows = report.putArray("changes");
      Streams.forEachPair(
          result.keys().stream(),
          proposal.changes().stream(),
          (key, change) ->
              rows.add(Json.MAPPER.<ObjectNode>valueToTree(key).put("value", change.value())));
    }
    boolean isValid =
        result.supersededReason() == null && addNextSnapshot(report, proposal.changes());
    output.printResult(report);
    return isValid ? ExitCode.SUCCESS : ExitCode.NEGATIVE_RESULT;
  }

  int checkAll(List<Row<Proposal>> rows) throws IOException, InterruptedException {
    ObjectNode report =
        new RowRunner<Proposal, DryRunResult>(
                output, RowRunner.MAX_REQUEST_COUNT, Function.identity())
            .run(
                rows,
                proposal -> session.getClient().previewProposal(proposal, session.getTimeout()),
                (result, results) -> {
                  for (int index = 0; index < results.size(); index++) {
                    ObjectNode row = results.get(index);
                    row.remove("proposal_id"); // A real run chooses another nonce and deadline.
                    describeStatus(result, row);
                    row.put("current_version", result.getVersion(index));
                  }
                });
    int exitCode = RowRunner.getExitCode(report);
    if (exitCode == ExitCode.SUCCESS
        && !addNextSnapshot(
            report, rows.stream().flatMap(row -> row.value().changes().stream()).toList())) {
      exitCode = ExitCode.NEGATIVE_RESULT;
    }
    output.printResult(report);
    return exitCode;
  }

  private static void describeStatus(DryRunResult result, ObjectNode report) {
    report.put("status", result.supersededReason() == null ? "valid" : "would_be_superseded");
    if (result.supersededReason() != null) {
      report.put("message", result.supersededReason());
    }
  }

  /** Adds the snapshot that all governance changes would leave, and returns whether it is fit. */
  private boolean addNextSnapshot(ObjectNode report, List<KeyChange> changes) {
    if (changes.stream()
        .noneMatch(change -> ProposalType.isGovernance(change.type(), RulesVersion.LATEST))) {
      return true;
    }
    Epoch epoch = session.getCurrentEpoch();
    Snapshot next;
    try {
      next =
          Governance.applyChanges(
                  epoch.snapshot(), changes, epoch.rulesVersion(), NativeSignatureScheme.INSTANCE)
              .snapshot();
    } catch (IllegalArgumentException e) {
      report.put("status", "would_be_superseded").put("message", e.getMessage());
      return false;
    }
    Optional<String> versionProblem = RulesVersionCheck.findProblem(session, changes);
    if (versionProblem.isPresent()) {
      report.put("status", "would_not_pass").put("message", versionProblem.get());
      return false;
    }
    Concentration.addComparison(report, epoch, new Epoch(epoch.genesis(), next));
    List<String> errors = dominance.listErrors(epoch.snapshot(), next);
    if (!errors.isEmpty()) {
      report.put("status", "refused").put("message", String.join("; ", errors));
    }
    return errors.isEmpty();
  }
}
