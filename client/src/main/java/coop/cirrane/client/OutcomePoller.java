package coop.cirrane.client;

import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.receipt.Receipt;
import coop.cirrane.core.receipt.VerifiedReceipt;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Waits for an outcome over plain HTTP, where no stream reaches a node. Each round starts at
 * another node. If that node lacks the outcome, the proposal is submitted again, because a node may
 * have lost it or may withhold it. A rate limit or a proxy's error is no such sign.
 */
final class OutcomePoller {
  private static final long INITIAL_WAIT_NS = 2_000_000_000L;
  private static final long MAX_WAIT_NS = 16_000_000_000L;

  /** Keeps nodes that answer without waiting from causing a busy loop. */
  private static final long INITIAL_DELAY_NS = 100_000_000L;

  private static final long MAX_DELAY_NS = 1_000_000_000L;

  private final RequestExecutor requests;
  private final ClientContext context;
  private final AnswerVerifier answers;
  private final EventLoop eventLoop;

  OutcomePoller(
      RequestExecutor requests,
      ClientContext context,
      AnswerVerifier answers,
      EventLoop eventLoop) {
    this.requests = requests;
    this.context = context;
    this.answers = answers;
    this.eventLoop = eventLoop;
  }

  /** Completes the result of {@code caller}. */
  void pollOutcome(PendingProposal pending, PendingProposal.Caller caller) {
    new Poll(pending, caller).startRound();
  }

  /** The rounds of one caller. The state is confined to the event loop. */
  private final class Poll {
    private final PendingProposal pending;
    private final PendingProposal.Caller caller;
    private int round;
    private int submissionCount;
    private boolean isSubmissionDue = true;

    Poll(PendingProposal pending, PendingProposal.Caller caller) {
      this.pending = pending;
      this.caller = caller;
    }

    void startRound() {
      if (caller.result().isDone()) {
        return;
      }
      if (pending.proposal == null || !isSubmissionDue) {
        requestReceipt();
        return;
      }
      isSubmissionDue = false;
      requests
          .execute(
              Query.createSubmission(pending.proposal),
              getRemainingTime(),
              submissionCount++,
              pending.deliveries)
          .whenComplete(
              (_, failure) -> {
                if (failure == null) {
                  requestReceipt();
                } else {
                  caller.result().completeExceptionally(failure);
                }
              });
    }

    private void requestReceipt() {
      Query<VerifiedReceipt> query =
          new Query<>(
              wait ->
                  new RequestTarget("/v1/proposals/" + pending.id + "/receipt")
                      .add("known_epoch", context.getKnownEpoch())
                      .add("wait_ms", wait.toMillis())
                      .toGet(),
              Duration.ofNanos(Backoff.computeDelayNs(INITIAL_WAIT_NS, MAX_WAIT_NS, round / 4)),
              body ->
                  answers.verifyReceipt(
                      TransitionFetch.parseAnswer(body, Receipt.class), pending.id),
              RefusalRule.SINGLE_ATTEMPT);
      long delayNs = Backoff.computeDelayNs(INITIAL_DELAY_NS, MAX_DELAY_NS, round / 4);
      requests
          .execute(
              query.withErrorListener(
                  error -> isSubmissionDue = error.code() != ErrorCode.OVERLOADED),
              getRemainingTime(),
              round++,
              new Deliveries())
          .whenComplete(
              (receipt, failure) -> {
                if (failure == null) {
                  caller.result().complete(receipt);
                } else if (!requests.isClosed() && getRemainingTime().toNanos() > delayNs) {
                  eventLoop.schedule(this::startRound, delayNs, TimeUnit.NANOSECONDS);
                } else {
                  caller
                      .result()
                      .completeExceptionally(
                          new ApiException(
                              ErrorCode.UNAVAILABLE,
                              "no outcome of proposal "
                                  + pending.id
                                  + ": "
                                  + failure.getMessage()));
                }
              });
    }

    private Duration getRemainingTime() {
      return Duration.ofNanos(Math.max(0, caller.deadlineNs() - context.getClock().read()));
    }
  }
}
