package coop.cirrane.cli.member;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.cli.ClientSession;
import coop.cirrane.cli.ConnectionOptions;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.Provenances;
import coop.cirrane.core.api.Tally;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.json.Json;
import java.io.IOException;
import java.util.Comparator;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Prints the ballots on a proposal. */
@Command(
    name = "tally",
    description = "Print the weights for and against a proposal, and who voted how.")
public final class TallyCommand implements Callable<Integer> {
  @Mixin private Output output;
  @Mixin private ConnectionOptions connection;

  @Parameters(paramLabel = "PROPOSAL_ID")
  private String proposalIdText;

  @Override
  public Integer call() throws IOException {
    Digest proposalId = Digest.parseHex("PROPOSAL_ID", proposalIdText);
    try (ClientSession session = new ClientSession(connection)) {
      Tally tally = session.call((client, timeout) -> client.getTally(proposalId, timeout));
      ObjectNode report = Json.MAPPER.valueToTree(tally);
      report.set(
          "votes",
          Json.MAPPER.valueToTree(
              tally.votes().stream()
                  .sorted(Comparator.comparingInt(Tally.Vote::weight).reversed())
                  .toList()));
      output.printResult(Provenances.addFields(report, requireNonNull(tally.provenance())));
      return ExitCode.SUCCESS;
    }
  }
}
