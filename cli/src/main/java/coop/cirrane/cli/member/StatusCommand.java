package coop.cirrane.cli.member;

import coop.cirrane.cli.ClientSession;
import coop.cirrane.cli.ConnectionOptions;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.Provenances;
import coop.cirrane.client.CirraneClient;
import coop.cirrane.client.Reported;
import coop.cirrane.core.api.BallotHealth;
import coop.cirrane.core.api.ClusterStatus;
import coop.cirrane.core.json.Json;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Explains a stall. */
@Command(
    name = "status",
    description =
        "Show the weight that a node reaches against each threshold. Exits with 1 if a type cannot pass, the ledger awaits its upgrade, its time is ahead of the clocks, the node's policy or webhook is broken, its archive tier fails, or a mirror is not current.")
public final class StatusCommand implements Callable<Integer> {
  @Mixin private Output output;
  @Mixin private ConnectionOptions connection;

  @Override
  public Integer call() throws IOException {
    try (ClientSession session = new ClientSession(connection)) {
      Reported<ClusterStatus> report = session.call(CirraneClient::getReportedStatus);
      ClusterStatus status = report.answer();
      output.printResult(
          Provenances.addUnproved(
              Json.MAPPER.valueToTree(status), "the whole status", List.of(report.node())));
      return status.thresholds().stream().allMatch(threshold -> threshold.missingWeight() == 0)
              && Optional.ofNullable(status.ballots()).flatMap(BallotHealth::findFault).isEmpty()
              && (status.ballots() == null || status.ballots().unknownTypes().isEmpty())
              && status.ledgerLeadMs() == null
              && status.upgrade() == null
              && (status.archive() == null || status.archive().fault() == null)
              && (status.mirror() == null || status.mirror().isCurrent())
          ? ExitCode.SUCCESS
          : ExitCode.NEGATIVE_RESULT;
    }
  }
}
