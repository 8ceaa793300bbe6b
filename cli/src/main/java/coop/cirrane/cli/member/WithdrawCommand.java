package coop.cirrane.cli.member;

import coop.cirrane.cli.ClientSession;
import coop.cirrane.cli.CommandException;
import coop.cirrane.cli.ConnectionOptions;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.OutputFileConverter;
import coop.cirrane.cli.proof.TrustOptions;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.proposal.Withdrawal;
import coop.cirrane.core.receipt.VerifiedReceipt;
import coop.cirrane.node.config.MemberKey;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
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
  private static final long OPENING_POLL_INTERVAL_MS = 250;

  @Mixin private Output output;
  @Mixin private ConnectionOptions connection;
  @Mixin private TrustOptions trust;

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

  private Opening opening = Opening.UNKNOWN;

  @Override
  public Integer call() throws IOException {
    Digest proposalId = Digest.parseHex("PROPOSAL_ID", proposalIdText);
    MemberKey memberKey = MemberKey.read(memberKeyFile);
    try (ClientSession session = trust.openSession(connection)) {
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

  /** Whether the proposal had opened at the last refusal of its withdrawal. */
  private enum Opening {
    UNKNOWN,
    PENDING,
    SEEN
  }

  private VerifiedReceipt withdraw(ClientSession session, Withdrawal withdrawal) {
    try {
      return repeatWithdrawal(session, withdrawal);
    } catch (ApiException e) {
      if (opening != Opening.PENDING || !e.getError().code().isRetryable()) {
        throw e;
      }
      throw new CommandException(
          ExitCode.UNAVAILABLE,
          "the result is unknown: proposal %s had not opened at the last answer; a node that has received it can open it until its deadline, so check the ID, and run withdraw again"
              .formatted(withdrawal.proposalId()),
          e);
    }
  }

  /**
   * Repeats the withdrawal until there is an outcome, because a node can crash with it, and a node
   * that is stopped or cut off can hold the proposal. Only a refusal after the opening is final.
   */
  private VerifiedReceipt repeatWithdrawal(ClientSession session, Withdrawal withdrawal) {
    Digest proposalId = withdrawal.proposalId();
    CompletableFuture<VerifiedReceipt> outcome =
        session.getClient().awaitOutcome(proposalId, session.getRemainingTime());
    while (!outcome.isDone()) {
      CompletableFuture<Boolean> isSubmitted =
          session
              .getClient()
              .submitWithdrawal(withdrawal, session.getRemainingTime())
              .thenApply(_ -> true);
      // A refusal can wait for a second node until the timeout, and a receipt needs none.
      outcome.thenRun(() -> isSubmitted.complete(false));
      long delayMs = RESEND_INTERVAL_MS;
      try {
        ClientSession.await(isSubmitted);
        opening = Opening.UNKNOWN;
      } catch (ApiException refusal) {
        Optional<VerifiedReceipt> receipt = findOutcome(session, proposalId, refusal);
        if (receipt.isPresent()) {
          return receipt.get();
        }
        if (refusal.getError().code() == ErrorCode.DUPLICATE) {
          // The chain holds a withdrawal, whose outcome waits behind other decisions.
          opening = Opening.UNKNOWN;
        } else if (opening == Opening.SEEN) {
          // Exit code 1 would say that the proposal is decided.
          throw new CommandException(
              ExitCode.BAD_INPUT,
              "the withdrawal is refused, and the proposal has no outcome: " + refusal.getMessage(),
              refusal);
        } else {
          updateOpening(session, proposalId);
          delayMs = opening == Opening.SEEN ? 0 : OPENING_POLL_INTERVAL_MS;
        }
      }
      outcome
          .handle((_, _) -> true)
          .completeOnTimeout(false, delayMs, TimeUnit.MILLISECONDS)
          .join();
    }
    return ClientSession.await(outcome);
  }

  private void updateOpening(ClientSession session, Digest proposalId) {
    if (hasOpened(session, proposalId)) {
      opening = Opening.SEEN;
    } else if (opening != Opening.PENDING) {
      opening = Opening.PENDING;
      output.printProgress(
          "The proposal has not opened. Waiting for it, since a node may hold it.");
    }
  }

  private static Optional<VerifiedReceipt> findOutcome(
      ClientSession session, Digest proposalId, ApiException refusal) {
    ErrorCode code = refusal.getError().code();
    // A receipt refutes any code, since faulty nodes can forward a withdrawal and then refuse it.
    try {
      return Optional.of(session.call((client, timeout) -> client.getReceipt(proposalId, timeout)));
    } catch (ApiException e) {
      boolean mayBeOpen = code == ErrorCode.NOT_OPEN || code == ErrorCode.DUPLICATE;
      if (mayBeOpen && e.getError().code() == ErrorCode.NOT_FOUND) {
        return Optional.empty();
      }
      throw mayBeOpen ? e : refusal;
    }
  }

  private static boolean hasOpened(ClientSession session, Digest proposalId) {
    try {
      var _ = session.call((client, timeout) -> client.getTally(proposalId, timeout));
      return true;
    } catch (ApiException e) {
      if (e.getError().code() != ErrorCode.NOT_FOUND) {
        throw e;
      }
      return false;
    }
  }
}
