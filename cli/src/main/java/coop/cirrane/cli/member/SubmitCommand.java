package coop.cirrane.cli.member;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import coop.cirrane.cli.ClientSession;
import coop.cirrane.cli.ConnectionOptions;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.proof.TrustOptions;
import coop.cirrane.cli.table.JsonLines;
import coop.cirrane.cli.table.Row;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.crypto.NativeSignatureScheme;
import coop.cirrane.crypto.SignatureScheme;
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
  @Mixin private TrustOptions trust;
  @Mixin private SubmitOptions submitOptions;

  @Parameters(paramLabel = "FILE")
  private Path file;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (ClientSession session = trust.openSession(connection)) {
      List<Row<SignedProposal>> rows =
          JsonLines.readRows(
              file, output, object -> Json.MAPPER.convertValue(object, SignedProposal.class));
      checkSignatures(rows, session.getGenesis().ledgerId());
      long weightProposalCount =
          rows.stream()
              .filter(row -> row.value().proposal().types().contains(ProposalType.WEIGHT_CHANGE))
              .count();
      if (weightProposalCount > 1) {
        output.printProgress(
            "warning: %d separate proposals change weights, so some can apply without the others; signing their table again makes them one"
                .formatted(weightProposalCount));
      }
      submitOptions.markAsRepeatable();
      return rows.size() == 1 && !submitOptions.hasReceiptDirectory()
          ? submitOptions.submitOne(session, rows.getFirst().value(), output)
          : submitOptions.submitAll(session, rows, output);
    }
  }

  private void checkSignatures(List<Row<SignedProposal>> rows, Digest ledgerId) {
    SignatureScheme scheme = NativeSignatureScheme.INSTANCE;
    for (List<Row<SignedProposal>> group : Lists.partition(rows, ApiLimits.MAX_ITEMS_PER_REQUEST)) {
      if (!SignedProposal.verifyAll(scheme, ledgerId, Lists.transform(group, Row::value))) {
        for (Row<SignedProposal> row : group) {
          checkArgument(
              SignedProposal.verifyAll(scheme, ledgerId, List.of(row.value())),
              "%s line %s: the signature does not match the proposal and the ledger ID %s; nothing was submitted",
              file,
              row.lineNumber(),
              ledgerId);
        }
      }
    }
  }
}
