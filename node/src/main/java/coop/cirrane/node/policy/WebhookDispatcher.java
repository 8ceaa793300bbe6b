package coop.cirrane.node.policy;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.table.KeyValue;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Batches deferred proposals into webhook requests, one request at a time. The replica thread calls
 * it; the request itself runs on another thread.
 */
final class WebhookDispatcher {
  private static final Logger LOG = LoggerFactory.getLogger(WebhookDispatcher.class);
  private static final int MAX_PROPOSALS_PER_REQUEST = 1_000;
  private static final int MAX_VALUE_CHARS_PER_REQUEST = 1 << 20;
  private static final long MIN_RETRY_DELAY_MS = 500;
  private static final long MAX_RETRY_DELAY_MS = 16_000;

  private final ReplicaAccess replica;
  private final WebhookClient client = new WebhookClient();
  private final Set<Deferral> queue = new LinkedHashSet<>();
  private final Set<Deferral> omitted = new LinkedHashSet<>();
  private List<Deferral> inFlight = new ArrayList<>();
  private Optional<WebhookEndpoint> endpoint = Optional.empty();
  private boolean isRequestRunning;
  private long retryDelayMs = MIN_RETRY_DELAY_MS;
  private long nextRequestNs = System.nanoTime();
  private volatile @Nullable String lastError;

  WebhookDispatcher(ReplicaAccess replica) {
    this.replica = replica;
  }

  /** Forgets all work for the previous policy, including the answers still to arrive. */
  void reset(Optional<WebhookEndpoint> newEndpoint) {
    endpoint = newEndpoint;
    removeIf(_ -> true);
    retryDelayMs = MIN_RETRY_DELAY_MS;
    nextRequestNs = System.nanoTime();
    lastError = null;
  }

  void enqueue(Deferral deferral) {
    queue.add(deferral);
  }

  void removeIf(Predicate<Deferral> isObsolete) {
    queue.removeIf(isObsolete);
    omitted.removeIf(isObsolete);
    inFlight.removeIf(isObsolete);
  }

  /** Queues the proposals that earlier responses did not answer. */
  void retryOmitted() {
    queue.addAll(omitted);
    omitted.clear();
  }

  /** Returns why the latest request failed, if it did. Thread-safe. */
  Optional<String> findLastError() {
    return Optional.ofNullable(lastError);
  }

  /** Starts a request for queued proposals that a final block has opened, if one is due. */
  void dispatch() {
    if (queue.isEmpty() || isRequestRunning || System.nanoTime() - nextRequestNs < 0) {
      return;
    }
    ObjectNode body = takeBatch(replica.finalizedState().get());
    if (inFlight.isEmpty()) {
      return;
    }
    WebhookEndpoint target = endpoint.orElseThrow();
    isRequestRunning = true;
    Thread.ofVirtual().name("webhook").start(() -> performRequest(target, body));
  }

  private ObjectNode takeBatch(LedgerState state) {
    ObjectNode body = JsonNodeFactory.instance.objectNode().put("version", 1);
    body.put("ledger_id", state.epoch().genesis().ledgerId().toHex());
    PolicyInput.listOffenders(state).forEach(body.putArray("offenders")::add);
    ArrayNode proposals = body.putArray("proposals");
    int valueCharCount = 0;
    for (Iterator<Deferral> iterator = queue.iterator();
        iterator.hasNext()
            && inFlight.size() < MAX_PROPOSALS_PER_REQUEST
            && valueCharCount < MAX_VALUE_CHARS_PER_REQUEST; ) {
      Deferral deferral = iterator.next();
      if (!deferral.isAwaitingWebhook()) {
        iterator.remove();
      } else if (state.containsProposal(deferral.proposal)) {
        iterator.remove();
        inFlight.add(deferral);
        Proposal proposal = deferral.proposal.proposal();
        Optional<KeyValue> current = state.findValue(proposal.type(), proposal.key());
        proposals.add(PolicyJson.describeProposal(deferral.proposal, current));
        valueCharCount +=
            proposal.value().length() + current.map(value -> value.value().length()).orElse(0);
      }
    }
    return body;
  }

  private void performRequest(WebhookEndpoint target, ObjectNode body) {
    Runnable completion;
    try {
      Map<Digest, Action> answers = client.requestVotes(target, body);
      completion = () -> applyAnswers(answers);
    } catch (IOException | InterruptedException | RuntimeException e) {
      completion = () -> scheduleRetry(e.toString());
    }
    replica.executor().execute(completion);
  }

  private List<Deferral> finishRequest() {
    List<Deferral> batch = inFlight;
    inFlight = new ArrayList<>();
    isRequestRunning = false;
    batch.removeIf(deferral -> !deferral.isAwaitingWebhook());
    return batch;
  }

  private void applyAnswers(Map<Digest, Action> answers) {
    for (Deferral deferral : finishRequest()) {
      Action answer = answers.get(deferral.proposal.id());
      if (answer == null) {
        omitted.add(deferral);
      } else {
        deferral.action = answer;
        deferral.reason = "webhook";
      }
    }
    retryDelayMs = MIN_RETRY_DELAY_MS;
    lastError = null;
    replica.reevaluateBallots().run();
    dispatch();
  }

  private void scheduleRetry(String error) {
    List<Deferral> batch = finishRequest();
    if (batch.isEmpty()) {
      return;
    }
    LOG.warn(
        "Webhook request for {} proposals failed; retrying in {} ms: {}",
        batch.size(),
        retryDelayMs,
        error);
    queue.addAll(batch);
    lastError = error;
    nextRequestNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(retryDelayMs);
    retryDelayMs = Math.min(2 * retryDelayMs, MAX_RETRY_DELAY_MS);
  }
}
