package coop.cirrane.client;

import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.api.SubmissionResult;
import coop.cirrane.core.receipt.Receipt;
import coop.cirrane.core.receipt.VerifiedReceipt;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Waits for an outcome over plain HTTP, where no stream reaches a node. Each round starts at
 * another node and submits the proposal again, because a node may have lost it or may withhold it.
 */
record OutcomePoller(
    RequestExecutor requests, ClientContext context, AnswerVerifier answers, EventLoop eventLoop) {
  private static final long INITIAL_WAIT_NS = 2_000_000_000L;
  private static final long MAX_WAIT_NS = 16_000_000_000L;

  /** Keeps nodes that answer without waiting from causing a busy loop. */
  private static final long INITIAL_DELAY_NS = 100_000_000L;

  private static final long MAX_DELAY_NS = 1_000_000_000L;

  /** Completes the result of {@code caller}. */
  void pollOutcome(PendingProposal pending, PendingProposal.Caller caller, int round) {
    if (caller.result().isDone()) {
      return;
    }
    CompletableFuture<?> submitted = CompletableFuture.completedFuture(pending.id);
    if (pending.proposal != null) {
      Query<SubmissionResult> submission = Query.createSubmission(pending.proposal);
      submitted = requests.execute(submission, getRemainingTime(caller), round, pending.deliveries);
    }
    submitted.whenComplete(
        (_, failure) -> {
          if (failure == null) {
            requestReceipt(pending, caller, round);
          } else {
            caller.result().completeExceptionally(failure);
          }
        });
  }

  private void requestReceipt(PendingProposal pending, PendingProposal.Caller caller, int round) {
    Query<VerifiedReceipt> query =
        new Query<>(
            wait ->
                new RequestTarget("/v1/proposals/" + pending.id + "/receipt")
                    .add("known_epoch", context.getKnownEpoch())
                    .add("wait_ms", wait.toMillis())
                    .toGet(),
            Duration.ofNanos(Backoff.computeDelayNs(INITIAL_WAIT_NS, MAX_WAIT_NS, round / 4)),
            body ->
                answers.verifyReceipt(TransitionFetch.parseAnswer(body, Receipt.class), pending.id),
            Confirmation.forRefusals(Confirmation.RefusalRule.SINGLE_ATTEMPT));
    long delayNs = Backoff.computeDelayNs(INITIAL_DELAY_NS, MAX_DELAY_NS, round / 4);
    requests
        .execute(query, getRemainingTime(caller), round, new Deliveries())
        .whenComplete(
            (receipt, failure) -> {
              if (failure == null) {
                caller.result().complete(receipt);
              } else if (!requests.isClosed() && getRemainingTime(caller).toNanos() > delayNs) {
                eventLoop.schedule(
                    () -> pollOutcome(pending, caller, round + 1), delayNs, TimeUnit.NANOSECONDS);
              } else {
                caller
                    .result()
                    .completeExceptionally(
                        new ApiException(
                            ErrorCode.UNAVAILABLE,
                            "no outcome of proposal " + pending.id + ": " + failure.getMessage()));
              }
            });
  }

  private static Duration getRemainingTime(PendingProposal.Caller caller) {
    return Duration.ofNanos(Math.max(0, caller.deadlineNs() - System.nanoTime()));
  }
}
