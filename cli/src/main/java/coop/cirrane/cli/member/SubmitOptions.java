package coop.cirrane.cli.member;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import coop.cirrane.cli.ClientSession;
import coop.cirrane.cli.CommandException;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.OutputFileConverter;
import coop.cirrane.cli.table.Row;
import coop.cirrane.client.CirraneClient;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.SubmissionResult;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.receipt.VerifiedReceipt;
import coop.cirrane.node.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A mixin that submits signed proposals and reports their results. */
final class SubmitOptions {
  @Option(
      names = "--receipt",
      converter = OutputFileConverter.class,
      paramLabel = "FILE",
      description = "Save the receipt of one proposal.")
  private @Nullable Path receiptFile;

  @Option(
      names = "--receipt-dir",
      paramLabel = "DIR",
      description = "Save each receipt of a file's proposals as PROPOSAL_ID.json.")
  private @Nullable Path receiptDirectory;

  @Option(
      names = "--no-wait",
      description = "Return once a node reports that the proposal is open, without its outcome.")
  private boolean isNoWait;

  @Option(
      names = "--any-order",
      description =
          "Submit although an open proposal has the same key, and the order of their outcomes decides which scheduled value is cancelled.")
  private boolean allowsAnyOrder;

  private boolean mayBeRepeated;

  /** Declares that the proposals were signed earlier, so that they can have outcomes already. */
  void markAsRepeatable() {
    mayBeRepeated = true;
  }

  boolean hasReceiptDirectory() {
    return receiptDirectory != null;
  }

  /** Starts the check of {@link OpenSchedules}, and returns the action that ends it. */
  Runnable startOrderCheck(ClientSession session, List<Proposal> proposals, Output output) {
    if (allowsAnyOrder) {
      return () -> {};
    }
    OpenSchedules schedules = new OpenSchedules(session, proposals);
    return () -> schedules.checkOrder(mayBeRepeated, output);
  }

  private void checkEffects(ClientSession session, List<Proposal> proposals, Output output) {
    Runnable finishOrderCheck = startOrderCheck(session, proposals, output);
    SubmissionWarnings.printWarnings(session, proposals, mayBeRepeated, output);
    finishOrderCheck.run();
  }

  int submitOne(ClientSession session, SignedProposal signed, Output output) {
    checkArgument(
        receiptDirectory == null, "--receipt-dir is for a file of proposals; use --receipt");
    checkArgument(receiptFile == null || !isNoWait, "--no-wait excludes --receipt");
    checkEffects(session, List.of(signed.proposal()), output);
    if (isNoWait) {
      return Outcomes.printReceived(
          output,
          awaitResult(signed, session.getClient().submit(signed, session.getRemainingTime())));
    }
    CompletableFuture<VerifiedReceipt> result =
        session.getClient().propose(signed, session.getRemainingTime());
    CompletableFuture.delayedExecutor(2, TimeUnit.SECONDS)
        .execute(
            () -> {
              if (!result.isDone()) {
                output.printProgress("Waiting for the outcome of proposal " + signed.id());
              }
            });
    VerifiedReceipt receipt = awaitResult(signed, result);
    Outcomes.saveReceipt(session, receipt, receiptFile);
    return Outcomes.printOutcome(output, receipt, Outcome.PASSED);
  }

  /** Adds the proposal ID to an unknown result, since `propose` chooses a random nonce. */
  private static <T> T awaitResult(SignedProposal signed, CompletableFuture<T> result) {
    try {
      return ClientSession.await(result);
    } catch (ApiException e) {
      if (!e.getError().code().isRetryable()) {
        throw e;
      }
      throw new CommandException(
          ExitCode.UNAVAILABLE,
          "the result of proposal " + signed.id() + " is unknown: " + e.getMessage(),
          e);
    }
  }

  int submitAll(ClientSession session, List<Row<SignedProposal>> rows, Output output)
      throws IOException, InterruptedException {
    checkArgument(receiptFile == null, "--receipt is for one proposal; use --receipt-dir");
    checkArgument(receiptDirectory == null || !isNoWait, "--no-wait excludes --receipt-dir");
    if (receiptDirectory != null) {
      DurableFiles.createDirectories(receiptDirectory);
      checkArgument(
          Files.isWritable(receiptDirectory), "--receipt-dir %s is not writable", receiptDirectory);
    }
    checkEffects(session, Lists.transform(rows, row -> row.value().proposal()), output);
    ObjectNode report = runRows(session, rows, output);
    output.printResult(report);
    return RowRunner.getExitCode(report);
  }

  private ObjectNode runRows(ClientSession session, List<Row<SignedProposal>> rows, Output output)
      throws InterruptedException {
    CirraneClient client = session.getClient();
    Duration timeout = session.getTimeout();
    if (isNoWait) {
      checkDistinctKeys(rows);
      return new RowRunner<SignedProposal, SubmissionResult>(
              output, RowRunner.MAX_REQUEST_COUNT, SignedProposal::proposal)
          .run(
              rows,
              signed -> client.submit(signed, timeout),
              (_, results) -> results.forEach(row -> row.put("status", "received")));
    }
    return new RowRunner<SignedProposal, VerifiedReceipt>(
            output, RowRunner.MAX_STREAMED_COUNT, SignedProposal::proposal)
        .run(
            rows,
            signed -> client.propose(signed, timeout),
            (receipt, results) -> {
              for (ObjectNode row : results) {
                row.put("status", Json.toName(receipt.outcome()))
                    .put("ledger_index", receipt.entry().index());
                if (!receipt.decision().reason().isEmpty()) {
                  row.put("message", receipt.decision().reason());
                }
              }
              if (receiptDirectory != null) {
                try {
                  Outcomes.saveReceipt(
                      session,
                      receipt,
                      List.of(),
                      receiptDirectory.resolve(receipt.proposalId() + ".json"),
                      timeout);
                } catch (CommandException e) {
                  results.forEach(row -> row.put(RowRunner.RECEIPT_ERROR_FIELD, e.getMessage()));
                }
              }
            });
  }

  /** Only waiting for each outcome keeps the rows of one key in file order. */
  private static void checkDistinctKeys(List<Row<SignedProposal>> rows) {
    Set<List<String>> keys = new HashSet<>();
    for (Row<SignedProposal> row : rows) {
      for (KeyChange change : row.value().proposal().changes()) {
        checkArgument(
            keys.add(List.of(change.type(), change.key())),
            "line %s repeats the key %s of type %s; omit --no-wait, so that the rows take effect in file order",
            row.lineNumber(),
            change.key(),
            change.type());
      }
    }
  }
}
