package coop.cirrane.cli.member;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.cli.ClientSession;
import coop.cirrane.cli.CommandException;
import coop.cirrane.cli.ConnectionOptions;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.Provenances;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ErrorCode;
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
      Tally tally = fetchTally(session, proposalId);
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

  /**
   * No node knows what the others hold, so a proposal that has not opened is unknown, not absent.
   */
  private static Tally fetchTally(ClientSession session, Digest proposalId) {
    try {
      return session.call((client, timeout) -> client.getTally(proposalId, timeout));
    } catch (ApiException e) {
      if (e.getError().code() != ErrorCode.NOT_FOUND) {
        throw e;
      }
      throw new CommandException(
          ExitCode.UNAVAILABLE,
          "the result is unknown: %s; a node that has received the proposal can open it until its deadline, so check the ID, and propose its key again only after that deadline"
              .formatted(e.getMessage()),
          e);
    }
  }
}
