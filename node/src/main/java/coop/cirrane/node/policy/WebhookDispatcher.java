package coop.cirrane.node.policy;

import com.google.common.base.Throwables;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.node.policy.AwaitingPage.State;
import coop.cirrane.node.policy.FailedBallots.Group;
import coop.cirrane.node.policy.WebhookClient.Reply;
import coop.cirrane.node.policy.WebhookClient.Votes;
import coop.cirrane.node.policy.WebhookWindow.Kind;
import coop.cirrane.node.policy.rules.LedgerView;
import coop.cirrane.node.policy.rules.RuleSet;
import coop.cirrane.node.policy.rules.WebhookEndpoint;
import java.net.ConnectException;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends deferred proposals to the webhook, and casts its answers, also after the outcome. New
 * proposals go out at once. Backlogs and the retries of failed requests take turns at a fixed pace,
 * so that they delay no new one. The policy thread calls it.
 */
final class WebhookDispatcher {
  private static final Logger LOG = LoggerFactory.getLogger(WebhookDispatcher.class);

  /** The least time between two paced requests. This is the retry budget. */
  private static final long TURN_INTERVAL_MS = 50;

  /** The least time between two paced requests, while no open proposal waits for one. */
  private static final long REPEAT_INTERVAL_MS = WebhookQueue.DECIDED_INTERVAL_MS;

  /** A node that commits an older block is catching up. */
  private static final long MAX_NEW_AGE_MS = 3_000;

  /** Lets the blocks that follow in a catch-up show which proposals are still open. */
  private static final long CATCH_UP_DELAY_MS = 300;

  /** Above the 2 s by which a leader's clock may be ahead. */
  private static final long MAX_CLOCK_OFFSET_MS = 3_000;

  private static final int MAX_BYTES_IN_FLIGHT = 8 << 20;

  /** The least time from one poll to the next, after one with answers and after one without. */
  private static final long BUSY_POLL_INTERVAL_MS = 20;

  private static final long IDLE_POLL_INTERVAL_MS = 250;

  /** A poll that holds the only allowed request delays new proposals by this much. */
  private static final int EXCLUSIVE_POLL_WAIT_MS = 100;

  /** Longer than the retry delay and a timeout. An older failure says nothing about the present. */
  private static final long ERROR_LIFETIME_MS = 90_000;

  private final PolicyThread thread;
  private final ChoiceSender sender;
  private final LedgerViews.FinalView ledger;
  private final AwaitingIndex index;
  private final WebhookEndpoint endpoint;
  private final WebhookClient client;
  private final WebhookRequestWriter writer;
  private final WebhookWindow window;
  private final WebhookQueue queue;
  private final PendingAnswers pending;
  private final FailedBallots failed = new FailedBallots();

  /** No earlier process or policy has asked about a block with a later time. */
  private final long lastInheritedBlockMs;

  private int runningByteCount;
  private long nextTurnMs = Long.MIN_VALUE;
  private long nextBacklogMs = Long.MIN_VALUE;
  private boolean isRetryTurn;
  private boolean isWakeUpScheduled;
  private boolean isPolling;
  private boolean isClosed;
  private @Nullable String error;
  private long errorMs;

  /** The time of the latest failure that one known proposal does not explain. */
  private long outageSignMs;

  /** A request on its way. {@code group} is the one that a retry sends. */
  private record Call(WebhookRequest request, Kind kind, @Nullable Group group, long startMs) {}

  /** Requires that {@code rules} has a webhook. */
  WebhookDispatcher(
      PolicyThread thread,
      ChoiceSender sender,
      LedgerViews.FinalView ledger,
      AwaitingIndex index,
      WebhookRequest.Origin origin,
      RuleSet rules) {
    this.thread = thread;
    this.sender = sender;
    this.ledger = ledger;
    this.index = index;
    endpoint = rules.findWebhook().orElseThrow();
    client = new WebhookClient(thread.getEventLoop(), endpoint);
    writer = new WebhookRequestWriter(origin, ledger, rules);
    window = new WebhookWindow(endpoint.maxRequestsInFlight());
    queue = new WebhookQueue(ledger::getTimeMs);
    pending = new PendingAnswers(thread, index, sender);
    lastInheritedBlockMs = thread.getWallTimeMs() + MAX_CLOCK_OFFSET_MS;
  }

  /** Takes a page that this node has just committed. */
  void addCommitted(AwaitingPage page) {
    page.unpromisedPositions.set(0, page.size(), page.openedMs > lastInheritedBlockMs);
    if (thread.getWallTimeMs() - page.openedMs > MAX_NEW_AGE_MS) {
      addBacklog(page, CATCH_UP_DELAY_MS);
    } else if (window.isDown()) {
      addBacklog(page, 0);
    } else {
      queue.addNew(page);
      dispatch();
    }
  }

  void addBacklog(AwaitingPage page, long delayMs) {
    queue.addRepeat(page, thread.getElapsedMs() + delayMs);
    if (delayMs == 0) {
      resumeBacklog();
    } else {
      thread.schedule(this::resumeBacklog, delayMs);
    }
  }

  private void resumeBacklog() {
    nextBacklogMs = Long.MIN_VALUE;
    dispatch();
  }

  void processTimers() {
    long nowMs = thread.getElapsedMs();
    if (error != null && window.getRunningCount() == 0 && nowMs - errorMs > ERROR_LIFETIME_MS) {
      error = null;
      window.onSuccess(nowMs);
    }
    pending.repeatDueBallots(this::repeatBallot);
    dispatch();
  }

  Optional<String> findError() {
    return Optional.ofNullable(error);
  }

  int getRunningCount() {
    return window.getRunningCount();
  }

  /** Ends while only single proposals fail, so that a bad one cannot keep all nodes unready. */
  long getFailingMs() {
    long nowMs = thread.getElapsedMs();
    return nowMs - outageSignMs > ERROR_LIFETIME_MS ? 0 : window.getDownMs(nowMs);
  }

  /** Ignores the answers that are still to arrive. */
  void close() {
    isClosed = true;
    client.close();
  }

  private void dispatch() {
    if (isClosed) {
      return;
    }
    long nowMs = thread.getElapsedMs();
    if (!isPolling && pending.needsPoll() && window.allowsRequest(Kind.POLL, nowMs)) {
      sendPoll();
    } else if (!isPolling && window.allowsRequest(Kind.PROBE, nowMs)) {
      writer.startRequest(0);
      sendRequest(Kind.PROBE, null);
    }
    while (queue.hasNew() && canSend(Kind.FIRST_ATTEMPT, nowMs)) {
      writer.startRequest(0);
      queue.drainNew(this::addPositions);
      sendRequest(Kind.FIRST_ATTEMPT, null);
    }
    boolean hasBacklog = nowMs >= nextBacklogMs && queue.hasBacklog(nowMs);
    boolean hasRetry = failed.hasDueGroup(nowMs);
    if (hasBacklog || hasRetry) {
      takeTurn(
          hasBacklog && canSend(Kind.FIRST_ATTEMPT, nowMs),
          hasRetry && canSend(Kind.RETRY, nowMs),
          nowMs);
    }
    if (hasRetry || queue.hasBacklog(nowMs)) {
      scheduleWakeUp();
    }
    sender.sendChoices();
  }

  private boolean canSend(Kind kind, long nowMs) {
    return window.allowsRequest(kind, nowMs) && runningByteCount < MAX_BYTES_IN_FLIGHT;
  }

  private void takeTurn(boolean canSendBacklog, boolean canRetry, long nowMs) {
    if (nowMs < nextTurnMs || !(canSendBacklog || canRetry)) {
      return;
    }
    nextTurnMs = nowMs + TURN_INTERVAL_MS;
    writer.startRequest(0);
    if (canRetry && (isRetryTurn || !canSendBacklog)) {
      isRetryTurn = false;
      sendRetry(failed.takeDueGroup(nowMs));
    } else {
      isRetryTurn = true;
      queue.drainBacklog(this::addPositions, nowMs);
      nextBacklogMs = queue.isRepeatDue(nowMs) ? nowMs : nowMs + REPEAT_INTERVAL_MS;
      sendRequest(Kind.FIRST_ATTEMPT, null);
    }
  }

  private void scheduleWakeUp() {
    if (!isWakeUpScheduled) {
      isWakeUpScheduled = true;
      long nowMs = thread.getElapsedMs();
      thread.schedule(
          () -> {
            isWakeUpScheduled = false;
            dispatch();
          },
          nextTurnMs > nowMs ? nextTurnMs - nowMs : TURN_INTERVAL_MS);
    }
  }

  /** See {@link WebhookQueue.Sink}. */
  private boolean addPositions(AwaitingPage page, boolean isDecided) {
    long nowMs = thread.getElapsedMs();
    for (int position = 0; position < page.size() && page.hasState(State.WEBHOOK); position++) {
      if (page.getState(position) != State.WEBHOOK) {
        continue;
      }
      if (page.decidedPositions.get(position) != isDecided) {
        if (!isDecided) {
          queue.addDecided(page);
        }
        continue;
      }
      SignedProposal proposal = page.findProposal(position);
      if (proposal == null) {
        queue.addRepeat(page, nowMs + PendingAnswers.SHORT_REPEAT_DELAY_MS);
        return true;
      }
      if (failed.isQuarantined(proposal.proposal().memberId(), nowMs)) {
        index.setState(page, position, State.ANSWER);
        failed.addQuarantined(new PendingBallot(page, position, proposal), nowMs);
      } else if (!addProposal(page, position, proposal)) {
        return false;
      }
    }
    return true;
  }

  /** Returns false if the request is full. */
  private boolean addProposal(AwaitingPage page, int position, SignedProposal proposal) {
    if (proposal.proposal().deadlineMs() < ledger.getTimeMs()) {
      index.setState(page, position, State.NONE);
      return true;
    }
    var ballot = new PendingBallot(page, position, proposal);
    LedgerView view = index.createView(ledger, page, position, proposal);
    if (!writer.addBallot(ballot, proposal, view)) {
      return false;
    }
    if (ballot.firstItem == null && view.isAwaitingHistory()) {
      repeatBallot(ballot, PendingAnswers.SHORT_REPEAT_DELAY_MS);
    } else {
      pending.addBallot(ballot);
    }
    return true;
  }

  private void sendRetry(Group group) {
    List<PendingBallot> ballots = group.ballots();
    for (int count = 0; count < ballots.size(); count++) {
      PendingBallot ballot = ballots.get(count);
      if (!ballot.isAwaitingAnswer()) {
        continue;
      }
      SignedProposal proposal = ballot.page.findProposal(ballot.position);
      if (proposal == null) {
        repeatBallot(ballot, PendingAnswers.SHORT_REPEAT_DELAY_MS);
      } else if (!addProposal(ballot.page, ballot.position, proposal)) {
        failed.addGroup(group.withBallots(ballots.subList(count, ballots.size())));
        break;
      }
    }
    sendRequest(Kind.RETRY, group);
  }

  /** Sends a request without proposals, which the webhook holds until it has promised answers. */
  private void sendPoll() {
    isPolling = true;
    writer.startRequest(getPollWaitMs());
    sendRequest(Kind.POLL, null);
  }

  private int getPollWaitMs() {
    int waitMs = Math.ceilDiv(endpoint.timeoutMs(), 2);
    return endpoint.maxRequestsInFlight() > 1 ? waitMs : Math.min(waitMs, EXCLUSIVE_POLL_WAIT_MS);
  }

  private void sendRequest(Kind kind, @Nullable Group group) {
    var call = new Call(writer.finishRequest(), kind, group, thread.getElapsedMs());
    if (kind != Kind.POLL && kind != Kind.PROBE && call.request.ballots().isEmpty()) {
      return;
    }
    window.countRequest(kind, 1);
    runningByteCount += call.request.body().length;
    var _ =
        client
            .requestVotes(call.request)
            .whenComplete((reply, failure) -> thread.execute(() -> onEnd(call, reply, failure)));
  }

  private void onEnd(Call call, @Nullable Reply reply, Throwable failure) {
    if (isClosed) {
      return;
    }
    window.countRequest(call.kind, -1);
    runningByteCount -= call.request.body().length;
    if (call.kind == Kind.PROBE) {
      window.onProbeEnd(call.startMs, reply == null);
    }
    if (reply != null) {
      if (reply.isResent()) {
        pending.onResponseLost(call.request.ballots());
      }
      onResponse(call, reply.votes());
    } else {
      onFailure(call, Throwables.getRootCause(failure));
    }
    if (call.kind == Kind.POLL) {
      boolean isBusy = reply != null && !reply.votes().answers().isEmpty();
      long intervalMs = isBusy ? BUSY_POLL_INTERVAL_MS : IDLE_POLL_INTERVAL_MS;
      thread.schedule(
          () -> {
            isPolling = false;
            dispatch();
          },
          Math.max(0, call.startMs + intervalMs - thread.getElapsedMs()));
    }
    dispatch();
  }

  private void onResponse(Call call, Votes votes) {
    pending.addAnswers(votes.answers(), votes.laterIds(), call.request.ballots());
    sender.sendChoices();
    if (call.kind == Kind.PROBE) {
      return;
    }
    error = null;
    window.onSuccess(thread.getElapsedMs());
    failed.onSuccess(ballot -> repeatBallot(ballot, 0));
    for (PendingBallot ballot : call.request.ballots()) {
      if (!ballot.isAwaitingAnswer() || pending.startPolling(ballot, votes.laterIds())) {
        continue;
      }
      if (ballot.wasDecided) {
        index.setState(ballot.page, ballot.position, State.OPERATOR);
      } else {
        repeatBallot(ballot, PendingAnswers.SHORT_REPEAT_DELAY_MS);
      }
    }
  }

  private void repeatBallot(PendingBallot ballot, long delayMs) {
    if (ballot.isAwaitingAnswer()) {
      index.setState(ballot.page, ballot.position, State.WEBHOOK);
      queue.addRepeat(ballot.page, thread.getElapsedMs() + delayMs);
    }
  }

  private void onFailure(Call call, Throwable cause) {
    long nowMs = thread.getElapsedMs();
    error = cause.toString();
    errorMs = nowMs;
    List<PendingBallot> ballots =
        call.request.ballots().stream().filter(PendingBallot::isAwaitingAnswer).toList();
    boolean isUnreachable =
        cause instanceof ConnectException || cause instanceof UnknownHostException;
    if (!isUnreachable) {
      pending.onResponseLost(ballots);
    }
    if (call.kind != Kind.RETRY || call.request.ballots().size() > 1 || isUnreachable) {
      outageSignMs = nowMs;
    }
    if (call.kind == Kind.RETRY) {
      if (isUnreachable) {
        window.markDown(call.startMs);
      }
      window.onRetryFailure(nowMs, call.group != null && call.group.delayMs() > 0);
    } else if (call.kind != Kind.PROBE && window.onFailure(call.startMs, nowMs)) {
      LOG.warn(
          "A webhook request for {} proposals failed, and is retried: {}", ballots.size(), error);
    }
    if (cause instanceof WebhookClient.RetryAfterException refusal) {
      window.pauseUntil(nowMs + refusal.delayMs);
      ballots.forEach(ballot -> repeatBallot(ballot, 0));
    } else {
      failed.onFailure(
          call.group == null ? failed.createGroup(ballots) : call.group.withBallots(ballots),
          nowMs);
    }
    if (call.request.ballots().isEmpty()) {
      pending.onPollFailed(ballot -> repeatBallot(ballot, WebhookWindow.MIN_DELAY_MS));
    }
    if (window.isDown()) {
      queue.demoteNewPages(nowMs);
    }
  }
}
