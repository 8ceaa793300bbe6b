package coop.cirrane.cli.member;

import coop.cirrane.cli.ClientSession;
import coop.cirrane.cli.ConnectionOptions;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.OutputFileConverter;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.proposal.Withdrawal;
import coop.cirrane.core.receipt.VerifiedReceipt;
import coop.cirrane.node.config.MemberKey;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Withdraws an open proposal. */
@Command(name = "withdraw", description = "Withdraw your open proposal, and wait for its outcome.")
public final class WithdrawCommand implements Callable<Integer> {
  private static final long RESEND_INTERVAL_MS = 2_000;

  @Mixin private Output output;
  @Mixin private ConnectionOptions connection;

  @Parameters(paramLabel = "PROPOSAL_ID")
  private String proposalIdText;

  @Option(
      names = "--member-key",
      required = true,
      paramLabel = "FILE",
      description = "The proposer's current private key.")
  private Path memberKeyFile;

  @Option(
      names = "--receipt",
      converter = OutputFileConverter.class,
      paramLabel = "FILE",
      description = "Save the receipt.")
  private @Nullable Path receiptFile;

  @Override
  public Integer call() throws IOException {
    Digest proposalId = Digest.parseHex("PROPOSAL_ID", proposalIdText);
    MemberKey memberKey = MemberKey.read(memberKeyFile);
    try (ClientSession session = new ClientSession(connection)) {
      VerifiedReceipt receipt =
          withdraw(
              session,
              Withdrawal.sign(
                  session.getGenesis().ledgerId(), proposalId, memberKey.toPrivateKey()));
      if (receipt.outcome() != Outcome.WITHDRAWN) {
        output.printProgress("The proposal was decided before the withdrawal.");
      }
      Outcomes.saveReceipt(session, receipt, receiptFile);
      return Outcomes.printOutcome(output, receipt, Outcome.WITHDRAWN);
    }
  }

  /** Repeats the withdrawal until there is an outcome, because a node can crash with it. */
  private static VerifiedReceipt withdraw(ClientSession session, Withdrawal withdrawal) {
    CompletableFuture<VerifiedReceipt> outcome =
        session.getClient().awaitOutcome(withdrawal.proposalId(), session.getRemainingTime());
    while (!outcome.isDone()) {
      CompletableFuture<Boolean> isSubmitted =
          session
              .getClient()
              .submitWithdrawal(withdrawal, session.getRemainingTime())
              .thenApply(_ -> true);
      // A refusal can wait for a second node until the timeout, and a receipt needs none.
      outcome.thenRun(() -> isSubmitted.complete(false));
      try {
        ClientSession.await(isSubmitted);
      } catch (ApiException refusal) {
        return findOutcome(session, withdrawal.proposalId(), refusal);
      }
      outcome
          .handle((_, _) -> true)
          .completeOnTimeout(false, RESEND_INTERVAL_MS, TimeUnit.MILLISECONDS)
          .join();
    }
    return ClientSession.await(outcome);
  }

  private static VerifiedReceipt findOutcome(
      ClientSession session, Digest proposalId, ApiException refusal) {
    ErrorCode code = refusal.getError().code();
    // The client reports NOT_OPEN as UNAVAILABLE if another node may have accepted a copy.
    if (code != ErrorCode.NOT_OPEN && code != ErrorCode.UNAVAILABLE) {
      throw refusal;
    }
    try {
      return session.call((client, timeout) -> client.getReceipt(proposalId, timeout));
    } catch (ApiException e) {
      throw code == ErrorCode.UNAVAILABLE || e.getError().code() == ErrorCode.NOT_FOUND
          ? refusal
          : e;
    }
  }
}
