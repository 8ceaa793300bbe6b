package coop.cirrane.cli.member;

import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.cli.ClientSession;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.table.Row;
import coop.cirrane.cli.weights.Concentration;
import coop.cirrane.core.api.DryRunResult;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.SnapshotChange;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.crypto.NativeSignatureScheme;
import coop.cirrane.ledger.state.ProposalRules;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;

/** Shows what a proposal would do. It sends no signature, so that no node can submit it. */
final class DryRun {
  private DryRun() {}

  static int checkOne(ClientSession session, Proposal proposal, Output output) {
    DryRunResult result =
        session.call((client, timeout) -> client.previewProposal(proposal, timeout));
    ObjectNode report = Output.createObject();
    describeResult(result, report);
    report
        .put("epoch", result.epoch())
        .put("required_weight", result.requiredWeight())
        .put("total_weight", result.totalWeight())
        .put("current_value", result.currentValue());
    if (result.supersededReason() == null) {
      Epoch epoch = session.call((client, timeout) -> client.getEpoch(result.epoch(), timeout));
      ProposalRules.findChange(proposal, epoch.snapshot(), NativeSignatureScheme.INSTANCE)
          .ifPresent(
              change ->
                  Concentration.addComparison(
                      report,
                      epoch,
                      SnapshotChange.applyAll(
                          epoch.snapshot(), epoch.number() + 1, List.of(change))));
    }
    output.printResult(report);
    return result.supersededReason() == null ? ExitCode.SUCCESS : ExitCode.NEGATIVE_RESULT;
  }

  static int checkAll(ClientSession session, List<Row<Proposal>> rows, Output output)
      throws IOException, InterruptedException {
    return new RowRunner<Proposal, DryRunResult>(
            output, RowRunner.MAX_REQUEST_COUNT, Function.identity())
        .run(
            rows,
            proposal -> session.getClient().previewProposal(proposal, session.getTimeout()),
            (result, row) -> {
              row.remove("proposal_id"); // A real run chooses another nonce and deadline.
              describeResult(result, row);
            });
  }

  private static void describeResult(DryRunResult result, ObjectNode report) {
    report
        .put("status", result.supersededReason() == null ? "valid" : "would_be_superseded")
        .put("current_version", result.currentVersion());
    if (result.supersededReason() != null) {
      report.put("message", result.supersededReason());
    }
  }
}
