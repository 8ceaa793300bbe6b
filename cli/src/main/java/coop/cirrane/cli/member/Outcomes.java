package coop.cirrane.cli.member;

import coop.cirrane.cli.ClientSession;
import coop.cirrane.cli.CommandException;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.Output;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ReceiptFile;
import coop.cirrane.core.api.SubmissionResult;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.receipt.LateBallot;
import coop.cirrane.core.receipt.VerifiedReceipt;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Prints outcomes and saves their receipts. */
final class Outcomes {
  private Outcomes() {}

  static void saveReceipt(ClientSession session, VerifiedReceipt receipt, @Nullable Path file) {
    if (file != null) {
      saveReceipt(session, receipt, List.of(), file, session.getRemainingTime());
    }
  }

  /**
   * Throws a {@link CommandException} that states the verified outcome if the file is not saved.
   */
  static void saveReceipt(
      ClientSession session,
      VerifiedReceipt receipt,
      List<LateBallot> lateBallots,
      Path file,
      Duration timeout) {
    try {
      Json.writeFile(
          file,
          ReceiptFile.create(session.makeSelfContained(receipt, timeout), lateBallots).toJson());
    } catch (IOException | ApiException e) {
      throw new CommandException(
          ExitCode.UNAVAILABLE,
          "proposal %s has the outcome %s, but its receipt was not saved to %s: %s"
              .formatted(
                  receipt.proposalId(), Json.toName(receipt.outcome()), file, e.getMessage()),
          e);
    }
  }

  /** Prints the outcome, and returns success if it is {@code expected}. */
  static int printOutcome(Output output, VerifiedReceipt receipt, Outcome expected) {
    output.printResult(Json.MAPPER.valueToTree(receipt.toSummary()));
    return receipt.outcome() == expected ? ExitCode.SUCCESS : ExitCode.NEGATIVE_RESULT;
  }

  static int printReceived(Output output, SubmissionResult result) {
    output.printResult(Json.MAPPER.valueToTree(result));
    output.printProgress(
        "A node reports that it is open. It is not decided yet; `cirrane receipt` waits for the outcome.");
    return ExitCode.SUCCESS;
  }
}
