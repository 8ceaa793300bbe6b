package coop.cirrane.node.policy;

import com.google.common.base.Throwables;
import coop.cirrane.consensus.host.DeferredChoice;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.node.policy.AwaitingBatch.State;
import coop.cirrane.node.policy.rules.Action;
import coop.cirrane.node.policy.rules.LedgerView;
import coop.cirrane.node.policy.rules.PolicyInput;
import coop.cirrane.node.policy.rules.RuleSet;
import coop.cirrane.node.policy.rules.WebhookEndpoint;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends deferred proposals to the webhook, and casts its answers, also after the outcome. New
 * proposals go out at once. Repeats and backlogs are paced, so that they delay no new one. The
 * policy thread calls it.
 */
final class WebhookDispatcher {
  private static final Logger LOG = LoggerFactory.getLogger(WebhookDispatcher.class);
  private static final long OMITTED_RETRY_DELAY_MS = 4_000;

  /** The least time between two requests for repeats, and the same while they do not fit in one. */
  private static final long RETRY_REQUEST_INTERVAL_MS = 500;

  private static final long BACKLOG_REQUEST_INTERVAL_MS = 100;
  private static final int MAX_BATCHES_PER_REQUEST = 64;
  private static final int MAX_CHARS_IN_FLIGHT = 8 << 20;

  /** An open proposal whose promised answer takes longer is sent again. */
  private static final long LATER_TIMEOUT_MS = 60_000;

  private static final int MAX_PENDING_ITEM_COUNT = 65_536;

  /** The least time from one poll to the next, after one with answers and after one without. */
  private static final long BUSY_POLL_INTERVAL_MS = 20;

  private static final long IDLE_POLL_INTERVAL_MS = 250;

  /** Longer than the retry delay and a timeout. An older failure says nothing about the present. */
  private static final long ERROR_LIFETIME_MS = 90_000;

  private record Retry(AwaitingBatch batch, long dueMs) {}

  private final PolicyThread thread;
  private final ReplicaAccess replica;
  private final LedgerView ledger;
  private final AwaitingIndex index;
  private final WebhookRequest.Origin origin;
  private final RuleSet rules;
  private final WebhookEndpoint endpoint;
  private final WebhookClient client;
  private final WebhookWindow window;
  private final Deque<AwaitingBatch> freshBatches = new ArrayDeque<>();
  private final Queue<Retry> retries = new PriorityQueue<>(Comparator.comparingLong(Retry::dueMs));
  private final Set<AwaitingBatch> retriedBatches = new HashSet<>();
  private final Map<Digest, WebhookQuestion> questionsByItem = new HashMap<>();

  /** The questions that the webhook will answer later, with their timeouts, earliest first. */
  private final Map<WebhookQuestion, Long> laterQuestions = new LinkedHashMap<>();

  private final List<DeferredChoice> choices = new ArrayList<>();
  private int runningCount;
  private int runningCharCount;
  private long nextRetryRequestMs = Long.MIN_VALUE;
  private boolean isPolling;
  private boolean isClosed;
  private @Nullable String error;
  private long errorMs;

  /** Requires that {@code rules} has a webhook. */
  WebhookDispatcher(
      PolicyThread thread,
      ReplicaAccess replica,
      LedgerView ledger,
      AwaitingIndex index,
      WebhookRequest.Origin origin,
      RuleSet rules) {
    this.thread = thread;
    this.replica = replica;
    this.ledger = ledger;
    this.index = index;
    this.origin = origin;
    this.rules = rules;
    endpoint = rules.findWebhook().orElseThrow();
    client = new WebhookClient(endpoint);
    window = new WebhookWindow(endpoint.maxRequestsInFlight());
  }

  void enqueue(AwaitingBatch batch, boolean isFresh) {
    if (isFresh && !window.isDown()) {
      freshBatches.add(batch);
    } else {
      scheduleRetry(batch, 0);
    }
    dispatch();
  }

  void onTick() {
    long nowMs = thread.getElapsedMs();
    if (error != null && runningCount == 0 && nowMs - errorMs > ERROR_LIFETIME_MS) {
      error = null;
      window.onSuccess(nowMs);
    }
    while (!laterQuestions.isEmpty()) {
      Map.Entry<WebhookQuestion, Long> oldest = laterQuestions.entrySet().iterator().next();
      boolean hasRoom = questionsByItem.size() <= MAX_PENDING_ITEM_COUNT;
      if (hasRoom && oldest.getValue() > nowMs) {
        break;
      }
      WebhookQuestion question = oldest.getKey();
      laterQuestions.remove(question);
      if (hasRoom && question.isDecided() && question.deadlineMs >= thread.getWallTimeMs()) {
        laterQuestions.put(question, nowMs + LATER_TIMEOUT_MS);
      } else {
        withdrawQuestion(question, OMITTED_RETRY_DELAY_MS, question.isDecided());
      }
    }
    dispatch();
  }

  Optional<String> findError() {
    return Optional.ofNullable(error);
  }

  long getFailingMs() {
    return window.getDownMs(thread.getElapsedMs());
  }

  /** Ignores the answers that are still to arrive. */
  void close() {
    isClosed = true;
    client.close();
  }

  private void scheduleRetry(AwaitingBatch batch, long delayMs) {
    if (retriedBatches.add(batch)) {
      retries.add(new Retry(batch, thread.getElapsedMs() + delayMs));
    }
  }

  private void dispatch() {
    long nowMs = thread.getElapsedMs();
    while (!isClosed && canSend(nowMs) && !freshBatches.isEmpty()) {
      WebhookRequest request = createRequest();
      for (int count = 0; count < MAX_BATCHES_PER_REQUEST && !freshBatches.isEmpty(); count++) {
        if (!addBatch(request, freshBatches.element(), false)) {
          break;
        }
        freshBatches.remove();
      }
      sendRequest(request);
    }
    if (!isClosed && canSend(nowMs) && nowMs >= nextRetryRequestMs && isRetryDue(nowMs)) {
      sendRequest(createRetryRequest(nowMs));
      long intervalMs = isRetryDue(nowMs) ? BACKLOG_REQUEST_INTERVAL_MS : RETRY_REQUEST_INTERVAL_MS;
      nextRetryRequestMs = nowMs + intervalMs;
      thread.schedule(this::dispatch, intervalMs);
    }
    if (!isClosed && !isPolling && !laterQuestions.isEmpty() && !window.isDown()) {
      startPoll();
    }
    flushChoices();
  }

  private boolean canSend(long nowMs) {
    return window.allowsRequest(runningCount, nowMs) && runningCharCount < MAX_CHARS_IN_FLIGHT;
  }

  private boolean isRetryDue(long nowMs) {
    while (!retries.isEmpty() && retries.element().batch().isRemoved) {
      retriedBatches.remove(retries.remove().batch());
    }
    return !retries.isEmpty() && retries.element().dueMs() <= nowMs;
  }

  private WebhookRequest createRequest() {
    return new WebhookRequest(origin, ledger.listOffenders(), thread.getElapsedMs());
  }

  private WebhookRequest createRetryRequest(long nowMs) {
    WebhookRequest request = createRequest();
    for (int count = 0; count < MAX_BATCHES_PER_REQUEST && isRetryDue(nowMs); count++) {
      Retry retry = retries.remove();
      retriedBatches.remove(retry.batch());
      if (!addBatch(request, retry.batch(), true)) {
        retriedBatches.add(retry.batch());
        retries.add(retry);
        break;
      }
    }
    return request;
  }

  /** Returns false if the request is full before the end of the batch. */
  private boolean addBatch(WebhookRequest request, AwaitingBatch batch, boolean isRetry) {
    List<SignedProposal> proposals = null;
    for (int position = 0; position < batch.size() && !batch.isRemoved; position++) {
      if (batch.getState(position) != State.WEBHOOK) {
        continue;
      }
      try {
        proposals = proposals != null ? proposals : replica.readProposals().apply(batch.height);
      } catch (HistoryUnavailableException e) {
        LOG.warn(
            "The policy cannot read block {}, and will retry: {}", batch.height, e.getMessage());
        scheduleRetry(batch, OMITTED_RETRY_DELAY_MS);
        return true;
      }
      SignedProposal proposal = proposals.get(position);
      if (proposal.proposal().deadlineMs() < thread.getWallTimeMs()) {
        index.setState(batch, position, State.NONE);
      } else if (request.hasRoomFor(proposal.proposal().changeCount())) {
        addQuestion(request, new WebhookQuestion(batch, position, proposal, isRetry), proposal);
      } else {
        return false;
      }
    }
    return true;
  }

  /** Evaluates the rules again, so that they and the webhook see the same state of each key. */
  private void addQuestion(
      WebhookRequest request, WebhookQuestion question, SignedProposal proposal) {
    List<PolicyInput> inputs = PolicyInput.createAll(proposal.proposal(), proposal.id(), ledger);
    boolean includesCurrent = endpoint.currentValueUse() != WebhookEndpoint.CurrentValueUse.NEVER;
    for (int changeIndex = 0; changeIndex < inputs.size(); changeIndex++) {
      PolicyInput input = inputs.get(changeIndex);
      RuleSet.ChangeVerdict change = rules.evaluateChange(input);
      if (change.verdict().action() == Action.WEBHOOK) {
        Digest itemId = request.addChange(proposal, changeIndex, input, includesCurrent);
        question.openItems.put(itemId, change.yesObstacle());
        questionsByItem.put(itemId, question);
      } else {
        question.verdict = question.verdict.combine(change.verdict());
      }
    }
    index.setState(question.batch, question.position, State.ANSWER);
    if (question.openItems.isEmpty()) {
      finishQuestion(question);
    } else {
      request.questions.add(question);
    }
  }

  private void sendRequest(WebhookRequest request) {
    if (request.questions.isEmpty()) {
      return;
    }
    runningCount++;
    runningCharCount += request.getCharCount();
    callWebhook(
        request,
        response -> {
          runningCount--;
          runningCharCount -= request.getCharCount();
          for (WebhookQuestion question : request.questions) {
            if (response.isEmpty()) {
              withdrawQuestion(question, WebhookWindow.MIN_RETRY_DELAY_MS, false);
            } else if (!response.get().laterIds().containsAll(question.openItems.keySet())) {
              // A decided proposal gets one more chance of a late ballot.
              withdrawQuestion(
                  question, OMITTED_RETRY_DELAY_MS, question.isRetry && question.isDecided());
            } else if (!question.openItems.isEmpty()) {
              laterQuestions.put(question, thread.getElapsedMs() + LATER_TIMEOUT_MS);
            }
          }
        });
  }

  /** Sends a request without proposals, which the webhook holds until it has promised answers. */
  private void startPoll() {
    isPolling = true;
    WebhookRequest request = createRequest();
    request.body.put("wait_ms", endpoint.timeoutMs() / 2);
    callWebhook(
        request,
        response -> {
          if (response.isEmpty()) { // The lost response may have held any of the answers.
            List.copyOf(laterQuestions.keySet())
                .forEach(
                    question ->
                        withdrawQuestion(question, WebhookWindow.MIN_RETRY_DELAY_MS, false));
          }
          boolean isBusy = response.filter(votes -> !votes.actions().isEmpty()).isPresent();
          long intervalMs = isBusy ? BUSY_POLL_INTERVAL_MS : IDLE_POLL_INTERVAL_MS;
          thread.schedule(
              () -> {
                isPolling = false;
                dispatch();
              },
              Math.max(0, request.startMs + intervalMs - thread.getElapsedMs()));
        });
  }

  /** Applies the response's answers, and then passes it to {@code onEnd}; empty after a failure. */
  private void callWebhook(WebhookRequest request, Consumer<Optional<WebhookClient.Votes>> onEnd) {
    var _ =
        client
            .requestVotes(request.body)
            .whenComplete(
                (votes, failure) ->
                    thread.execute(
                        () -> {
                          if (isClosed) {
                            return;
                          }
                          if (failure == null) {
                            applyVotes(votes);
                          } else {
                            recordFailure(request, failure);
                          }
                          onEnd.accept(Optional.ofNullable(votes));
                          dispatch();
                        }));
  }

  private void applyVotes(WebhookClient.Votes votes) {
    window.onSuccess(thread.getElapsedMs());
    error = null;
    votes
        .actions()
        .forEach(
            (itemId, action) -> {
              WebhookQuestion question = questionsByItem.remove(itemId);
              if (question != null) {
                question.addAnswer(itemId, action);
                if (question.openItems.isEmpty()) {
                  finishQuestion(question);
                }
              }
            });
  }

  private void finishQuestion(WebhookQuestion question) {
    laterQuestions.remove(question);
    if (!question.isAwaitingAnswer()) {
      return;
    }
    Choice choice = question.verdict.action().toChoice();
    if (choice == Choice.BLANK) {
      index.defer(question.batch, question.position, question.verdict);
    } else {
      index.setState(question.batch, question.position, State.NONE);
      choices.add(
          new DeferredChoice(
              question.proposalId,
              question.batch.openingHash,
              question.position,
              question.deadlineMs,
              choice));
    }
  }

  /** Stops waiting for an answer. The proposal is sent again, unless {@code isLast}. */
  private void withdrawQuestion(WebhookQuestion question, long retryDelayMs, boolean isLast) {
    if (question.openItems.isEmpty()) {
      return;
    }
    laterQuestions.remove(question);
    question.openItems.keySet().forEach(itemId -> questionsByItem.remove(itemId, question));
    question.openItems.clear();
    if (question.isAwaitingAnswer()) {
      index.setState(question.batch, question.position, isLast ? State.NONE : State.WEBHOOK);
      if (!isLast) {
        scheduleRetry(question.batch, retryDelayMs);
      }
    }
  }

  private void recordFailure(WebhookRequest request, Throwable failure) {
    error = Throwables.getRootCause(failure).toString();
    errorMs = thread.getElapsedMs();
    if (window.onFailure(request.startMs, thread.getElapsedMs())) {
      LOG.warn(
          "A webhook request for {} proposals failed, and is retried: {}",
          request.questions.size(),
          error);
    }
    while (window.isDown() && !freshBatches.isEmpty()) {
      scheduleRetry(freshBatches.remove(), 0);
    }
  }

  private void flushChoices() {
    if (!choices.isEmpty()) {
      replica.castBallots().accept(List.copyOf(choices));
      choices.clear();
    }
  }
}
