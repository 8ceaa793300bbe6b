package coop.cirrane.cli.member;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.cli.ClientSession;
import coop.cirrane.cli.CommandException;
import coop.cirrane.cli.ConnectionOptions;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.OutputFileConverter;
import coop.cirrane.cli.proof.HeadFiles;
import coop.cirrane.cli.proof.TrustOptions;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.receipt.LateBallot;
import coop.cirrane.core.receipt.Receipt;
import coop.cirrane.core.receipt.VerificationException;
import coop.cirrane.core.receipt.VerifiedLegacyReceipt;
import coop.cirrane.core.receipt.VerifiedReceipt;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Waits for an outcome and fetches its receipt. */
@Command(name = "receipt", description = "Wait for a proposal's outcome and fetch its receipt.")
public final class ReceiptCommand implements Callable<Integer> {
  @Mixin private Output output;
  @Mixin private ConnectionOptions connection;
  @Mixin private TrustOptions trust;

  @Parameters(paramLabel = "PROPOSAL_ID")
  private String proposalIdText;

  @Option(
      names = "--output",
      converter = OutputFileConverter.class,
      paramLabel = "FILE",
      description = "Save the receipt.")
  private @Nullable Path outputFile;

  @Option(
      names = "--head",
      paramLabel = "FILE",
      description = "Prove the outcome against this head.")
  private @Nullable Path headFile;

  @Option(
      names = "--late-ballots",
      description = "Also save the ballots that were recorded after the outcome.")
  private boolean savesLateBallots;

  @Override
  public Integer call() throws IOException {
    Digest proposalId = Digest.parseHex("PROPOSAL_ID", proposalIdText);
    checkArgument(!savesLateBallots || outputFile != null, "--late-ballots requires --output");
    Head head = headFile == null ? null : HeadFiles.read(headFile).head();
    try (ClientSession session = trust.openSession(connection)) {
      VerifiedReceipt receipt =
          session.call(
              (client, timeout) -> {
                CompletableFuture<VerifiedReceipt> outcome =
                    client.awaitOutcome(proposalId, timeout);
                // Only this request makes a node that has pruned the outcome ask its peers.
                client.getReceipt(proposalId, timeout).thenAccept(outcome::complete);
                return outcome;
              });
      List<LateBallot> lateBallots = List.of();
      if (savesLateBallots) {
        if (receipt instanceof VerifiedLegacyReceipt) {
          lateBallots =
              session.call((client, timeout) -> client.getLateBallots(proposalId, timeout));
        }
        // The transitions of a newer receipt reach the epoch of every late ballot.
        receipt =
            session.call(
                (client, timeout) -> client.getReceiptWithLateBallots(proposalId, timeout));
      } else if (outputFile != null
          && head == null
          && receipt.head().header().epoch() > receipt.entry().epoch()) {
        // A stream proves against the latest head, so its receipt holds every later transition.
        receipt = session.call((client, timeout) -> client.getReceipt(proposalId, timeout));
      }
      if (head != null) {
        receipt = proveAgainstHead(session, receipt.toReceipt(), head);
      }
      if (outputFile != null) {
        Outcomes.saveReceipt(session, receipt, lateBallots, outputFile, session.getRemainingTime());
      }
      return Outcomes.printOutcome(output, receipt, Outcome.PASSED);
    }
  }

  private VerifiedReceipt proveAgainstHead(ClientSession session, Receipt receipt, Head head) {
    try {
      return session.call((client, timeout) -> client.proveAgainstHead(receipt, head, timeout));
    } catch (VerificationException e) {
      throw new CommandException(
          ExitCode.NEGATIVE_RESULT,
          headFile + " is not a head of this ledger: " + e.getMessage(),
          e);
    }
  }
}
