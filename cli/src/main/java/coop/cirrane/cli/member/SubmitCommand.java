package coop.cirrane.cli.member;

import coop.cirrane.cli.ClientSession;
import coop.cirrane.cli.ConnectionOptions;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.table.JsonLines;
import coop.cirrane.cli.table.Row;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.SignedProposal;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Submits proposals that were signed earlier. */
@Command(
    name = "submit",
    description = "Submit a file from `sign`, and wait for the outcomes. It is safe to repeat.")
public final class SubmitCommand implements Callable<Integer> {
  @Mixin private Output output;
  @Mixin private ConnectionOptions connection;
  @Mixin private SubmitOptions submitOptions;

  @Parameters(paramLabel = "FILE")
  private Path file;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (ClientSession session = new ClientSession(connection)) {
      List<Row<SignedProposal>> rows =
          JsonLines.readRows(
              file, output, object -> Json.MAPPER.convertValue(object, SignedProposal.class));
      long weightProposalCount =
          rows.stream()
              .filter(row -> row.value().proposal().types().contains(ProposalType.WEIGHT_CHANGE))
              .count();
      if (weightProposalCount > 1) {
        output.printProgress(
            "warning: %d separate proposals change weights, so some can apply without the others; signing their table again makes them one"
                .formatted(weightProposalCount));
      }
      return rows.size() == 1 && !submitOptions.hasReceiptDirectory()
          ? submitOptions.submitOne(session, rows.getFirst().value(), output)
          : submitOptions.submitAll(session, rows, output);
    }
  }
}
