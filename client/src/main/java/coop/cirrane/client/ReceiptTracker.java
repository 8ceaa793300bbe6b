package coop.cirrane.client;

import coop.cirrane.core.api.ApiError;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.receipt.VerifiedReceipt;
import io.netty.channel.EventLoop;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends each proposal to a node and moves it to others until a receipt verifies. A proposal moves
 * at once when there is evidence against its node, and otherwise after a delay, always within a
 * budget. It is only ever sent to a node that answers. The state is confined to one event loop.
 */
final class ReceiptTracker implements StreamPool.Listener {
  static final int MAX_PENDING_COUNT = 1 << 18;

  private static final long TICK_NS = 25_000_000L;

  /** Many pending proposals are scanned less often, unless the health of a node changes. */
  private static final long SCAN_INTERVAL_PER_PROPOSAL_NS = 100_000L;

  private static final long MAX_SCAN_INTERVAL_NS = 200_000_000L;
  private static final long INITIAL_RETRY_DELAY_NS = 250_000_000L;
  private static final long MAX_RETRY_DELAY_NS = 4_000_000_000L;
  private static final int RETRIES_PER_NODE = 3;
  private static final long INITIAL_HEDGE_DELAY_NS = 1_500_000_000L;
  private static final long MAX_HEDGE_DELAY_NS = 60_000_000_000L;
  private static final int MAX_HEDGED_HOLDER_COUNT = 2;

  /** The backoff leaves a proposal about eight retries in the first half of its lifetime. */
  private static final int RETRY_DELAYS_PER_LIFETIME = 16;

  /**
   * Short lifetimes go first, and then those that are about to fail, oldest first. Among the others
   * the newest do, so that the backlog of an overload delays no later proposal. Those that a quota
   * keeps refusing take only what is left.
   */
  static final Comparator<PendingProposal> RETRY_ORDER =
      Comparator.<PendingProposal, Boolean>comparing(
              pending -> pending.retryCount > (pending.isUrgent ? 3 : 1) * RETRIES_PER_NODE)
          .thenComparingLong(pending -> Long.highestOneBit(pending.lifetimeMs))
          .thenComparing(pending -> !pending.isUrgent)
          .thenComparing(
              (first, second) ->
                  (first.isUrgent ? -1 : 1)
                      * Long.signum(second.creationTimeNs - first.creationTimeNs));

  private final RunningClock clock;
  private final StreamPool pool;
  private final OutcomePoller poller;
  private final StandbyMonitor standbyMonitor;
  private final EventLoop eventLoop;
  private final List<StreamConnection> connections;
  private final Map<Digest, PendingProposal> pendingById = new LinkedHashMap<>();
  private final ResendBudget budget = new ResendBudget(System.nanoTime());
  private boolean isTickScheduled;
  private boolean isClosed;
  private long lastTickNs;
  private long lastScanNs = System.nanoTime();
  private List<StreamConnection> healthyConnections = List.of();

  ReceiptTracker(
      ClientContext context, EventLoop eventLoop, List<URI> nodes, OutcomePoller poller) {
    clock = context.getClock();
    this.poller = poller;
    this.eventLoop = eventLoop;
    pool = new StreamPool(context, eventLoop, nodes, this);
    connections = pool.getConnections();
    standbyMonitor = new StandbyMonitor(pool, eventLoop, budget);
  }

  /** Thread-safe. The result is whether the first node answered. */
  CompletableFuture<Boolean> connect() {
    return pool.connect();
  }

  /** Thread-safe. */
  CompletableFuture<VerifiedReceipt> track(
      Digest id, @Nullable SignedProposal proposal, Duration timeout) {
    var caller =
        new PendingProposal.Caller(
            new CompletableFuture<>(), clock.read() + TimeUnit.NANOSECONDS.convert(timeout));
    eventLoop.execute(() -> addCaller(id, proposal, caller));
    return caller.result();
  }

  /** Thread-safe. */
  void close() {
    eventLoop.execute(
        () -> {
          isClosed = true;
          List.copyOf(pendingById.values())
              .forEach(
                  pending ->
                      fail(pending, new ApiError(ErrorCode.UNAVAILABLE, "the client is closed")));
          pool.close("the client is closed");
        });
  }

  private void addCaller(
      Digest id, @Nullable SignedProposal proposal, PendingProposal.Caller caller) {
    if (isClosed || pendingById.size() >= MAX_PENDING_COUNT) {
      caller
          .result()
          .completeExceptionally(
              isClosed
                  ? new ApiException(ErrorCode.UNAVAILABLE, "the client is closed")
                  : new ApiException(
                      ErrorCode.OVERLOADED,
                      "the client already waits for " + MAX_PENDING_COUNT + " proposals"));
      return;
    }
    long nowNs = System.nanoTime();
    PendingProposal pending =
        pendingById.computeIfAbsent(
            id, _ -> new PendingProposal(id, standbyMonitor.getPreferredIndex(nowNs), nowNs));
    pending.callers.add(caller);
    if (proposal != null && pending.proposal == null) {
      pending.proposal = proposal;
      pending.lifetimeMs = proposal.proposal().deadlineMs() - System.currentTimeMillis();
      pending.holders.clear(); // They hold a subscription, but not the proposal.
    }
    budget.recordProposal();
    scheduleTick(nowNs);
    route(pending, nowNs);
  }

  private void scheduleTick(long nowNs) {
    if (!isTickScheduled && !pendingById.isEmpty()) {
      isTickScheduled = true;
      lastTickNs = nowNs;
      eventLoop.schedule(this::runTick, TICK_NS, TimeUnit.NANOSECONDS);
    }
  }

  private void runTick() {
    isTickScheduled = false;
    long nowNs = System.nanoTime();
    // After a pause of this process, a node's answer may still be unread in the socket.
    if (nowNs - lastTickNs < 4 * TICK_NS) {
      pool.checkLiveness(nowNs);
    }
    pool.sampleLedgerSize(nowNs);
    budget.advanceTime(nowNs);
    List<StreamConnection> healthy =
        connections.stream().filter(StreamConnection::isHealthy).toList();
    if (!healthy.equals(healthyConnections)
        || nowNs - lastScanNs
            >= Math.min(MAX_SCAN_INTERVAL_NS, pendingById.size() * SCAN_INTERVAL_PER_PROPOSAL_NS)) {
      healthyConnections = healthy;
      lastScanNs = nowNs;
      scanProposals(nowNs);
    }
    pool.flushAll();
    scheduleTick(nowNs);
  }

  private void scanProposals(long nowNs) {
    long runningTimeNs = clock.read();
    List<PendingProposal> refused = new ArrayList<>();
    for (PendingProposal pending : List.copyOf(pendingById.values())) {
      expireCallers(pending, runningTimeNs);
      if (pending.callers.isEmpty()) {
        remove(pending);
      } else if (pending.retryCount == 0) {
        route(pending, nowNs);
      } else if (nowNs - pending.retryTimeNs >= 0) {
        pending.isUrgent = nowNs - pending.creationTimeNs > pending.getLifetimeNs() / 4;
        refused.add(pending);
      }
    }
    refused.sort(RETRY_ORDER);
    refused.forEach(pending -> route(pending, nowNs));
  }

  private void expireCallers(PendingProposal pending, long runningTimeNs) {
    pending.callers.removeIf(
        caller -> {
          if (runningTimeNs - caller.deadlineNs() >= 0) {
            caller.result().completeExceptionally(new ApiException(describeTimeout(pending)));
          }
          return caller.result().isDone();
        });
  }

  private ApiError describeTimeout(PendingProposal pending) {
    ApiError error = pending.lastError;
    boolean isHeld = pending.holders.stream().anyMatch(StreamConnection::isResponsive);
    if (error != null && !isHeld && error.code() == ErrorCode.OVERLOADED) {
      return pending.deliveries.qualifyRefusal(error);
    }
    String cause =
        isHeld
            ? "it can still be decided"
            : error != null
                ? (pending.refusers.isEmpty() ? "" : "a refusal is not confirmed: ")
                    + error.message()
                : pool.getLastConnectionFailure();
    return new ApiError(
        ErrorCode.UNAVAILABLE,
        "no outcome of proposal " + pending.id + " within the timeout: " + cause);
  }

  private void route(PendingProposal pending, long nowNs) {
    ApiError refusal = pending.confirmedRefusal;
    if (refusal != null
        && (pending.holders.isEmpty() || !refusal.code().isConditional())
        && !awaitsFurtherNode(pending, nowNs)) {
      Map<URI, ErrorCode> codesByNode = new LinkedHashMap<>();
      pending.refusers.forEach((refuser, code) -> codesByNode.put(refuser.getNode(), code));
      fail(pending, Deliveries.requireAgreement(refusal, codesByNode));
      return;
    }
    if (nowNs - pending.retryTimeNs < 0 || awaitsClosedHolder(pending)) {
      return;
    }
    ResendBudget.Cause cause = findResendCause(pending, budget, nowNs);
    if (cause == ResendBudget.Cause.RETRY
        && pending.lastError != null
        && pending.lastError.code() == ErrorCode.OVERLOADED
        && pending.deliveries.isUnsent()
        && pending.isPastHalfOfLifetime(nowNs)
        && !hasTimeForDecision(pending, budget, nowNs)) {
      fail(pending, pending.lastError); // It would open with too little time left for its ballots.
      return;
    }
    boolean isHedge = cause == ResendBudget.Cause.HEDGE;
    if ((isHedge && !isOverdue(pending, nowNs)) || (cause != null && !budget.hasToken(cause))) {
      return;
    }
    StreamConnection connection =
        (isHedge || pending.retryCount == 0) && pending.hasSpareStandby()
            ? pending.standby
            : selectConnection(pending, nowNs);
    if ((connection == null || connection.isSuspect()) && needsPlainHttp(pending)) {
      if (isHedge) {
        budget.spendToken(ResendBudget.Cause.HEDGE);
      }
      remove(pending);
      pending.callers.forEach(caller -> poller.pollOutcome(pending, caller));
      return;
    }
    if (connection == null) {
      if (pending.lastError != null && lacksSecondNode(pending)) {
        fail(pending, pending.lastError);
      }
      return;
    }
    if (cause == null && pending.proposal != null && !connection.isReady()) {
      // After an outage, the whole backlog would otherwise go to a node that is still recovering.
      cause = ResendBudget.Cause.RETRY;
      if (!budget.hasToken(cause)) {
        return;
      }
    }
    if (cause != null) {
      budget.spendToken(cause);
    }
    if (isHedge) {
      pending.hedgeCount++;
      pending.firstNodeIndex = connections.indexOf(connection);
      if (pending.holders.size() >= MAX_HEDGED_HOLDER_COUNT) {
        pending.holders.removeFirst().enqueueUnsubscribe(pending.id);
      }
    }
    pending.sendTimeNs = nowNs;
    pending.sendCount++;
    pending.hedgeDelayNs =
        Backoff.computeDelayNs(INITIAL_HEDGE_DELAY_NS, MAX_HEDGE_DELAY_NS, pending.hedgeCount);
    pool.send(connection, pending);
    if (cause == null && pending.proposal != null) {
      standbyMonitor.onSubmitted(connection, pending, nowNs);
    }
  }

  /**
   * Returns whether receipts arrive, and the rest of the lifetime exceeds both a quarter of it and
   * 1.5 times their latency.
   */
  static boolean hasTimeForDecision(PendingProposal pending, ResendBudget budget, long nowNs) {
    long lifetimeNs = TimeUnit.MILLISECONDS.toNanos(pending.lifetimeMs);
    return budget.hasRecentReceipts()
        && lifetimeNs - (nowNs - pending.creationTimeNs)
            > Math.max(lifetimeNs / 4, budget.getUsualLatencyBoundNs() / 2);
  }

  /** Returns whether no further stream is healthy, and a node can be reached without one. */
  private boolean needsPlainHttp(PendingProposal pending) {
    return connections.stream().anyMatch(StreamConnection::lacksUpgrade)
        && connections.stream()
            .allMatch(
                connection ->
                    connection.isSuspect()
                        || pending.holders.contains(connection)
                        || pending.refusers.containsKey(connection));
  }

  /** Returns whether a node that has not refused is not down, or can be asked over plain HTTP. */
  private boolean awaitsFurtherNode(PendingProposal pending, long nowNs) {
    for (StreamConnection connection : connections) {
      if (!pending.refusers.containsKey(connection)) {
        pool.useConnection(connection, nowNs);
        if (!(connection.hasFailedAfter(pending.refusalTimeNs) || connection.isDown(nowNs))
            || connection.lacksUpgrade()) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns whether one node has refused, and no other is reachable or may hold a copy. */
  private boolean lacksSecondNode(PendingProposal pending) {
    return pending.refusers.size() == 1
        && pending.refusers.keySet().stream()
            .noneMatch(refuser -> pending.deliveries.hasCopyOutside(refuser.getNode()))
        && connections.stream()
            .allMatch(
                connection ->
                    connection.hasFailedAfter(pending.refusalTimeNs)
                        || pending.refusers.containsKey(connection));
  }

  /** Returns whether a bundle of a closed stream is unverified, and so can hold the receipt. */
  private boolean awaitsClosedHolder(PendingProposal pending) {
    PendingProposal.ClosedHolder closed = pending.closedHolder;
    return closed != null && pool.hasUnverifiedBundleBefore(closed.connection(), closed.timeNs());
  }

  /**
   * Returns whether no holder sent the receipt in time. A client that is behind with its
   * verification does not know that yet, and a second receipt would put it further behind.
   */
  private boolean isOverdue(PendingProposal pending, long nowNs) {
    long dueNs = pending.sendTimeNs + computeHedgeDelayNs(pending, budget, nowNs);
    return nowNs - dueNs >= 0
        && pending.holders.stream()
            .noneMatch(holder -> pool.hasUnverifiedBundleBefore(holder, dueNs));
  }

  /**
   * A node that gets an open proposal reads all its blocks for the receipt. So a third one gets it
   * late if the two holders deliver other receipts, since its ballots are then most likely missing.
   * That also holds for a backlog whose nodes lag.
   */
  static long computeHedgeDelayNs(PendingProposal pending, ResendBudget budget, long nowNs) {
    long delayNs = Math.max(pending.hedgeDelayNs, budget.getUsualLatencyBoundNs());
    return pending.isHeldByWorkingPair()
            || (!pending.hasSpareStandby() && pending.isBackloggedAtWorkingHolder(nowNs))
        ? Math.clamp(
            TimeUnit.MILLISECONDS.toNanos(pending.lifetimeMs / 2),
            delayNs,
            Math.max(delayNs, MAX_HEDGE_DELAY_NS))
        : delayNs;
  }

  /** Returns null if sending the proposal adds no load, because no working node has seen it. */
  static ResendBudget.@Nullable Cause findResendCause(
      PendingProposal pending, ResendBudget budget, long nowNs) {
    if (pending.holders.isEmpty() && pending.retryCount > 0) {
      // A node that has just fallen behind refuses everything, which another node can take.
      boolean isFailover =
          pending.retryCount == 1
              && pending.lastError != null
              && pending.lastError.code() != ErrorCode.OVERLOADED
              && budget.hasToken(ResendBudget.Cause.FAILOVER);
      return isFailover ? ResendBudget.Cause.FAILOVER : ResendBudget.Cause.RETRY;
    }
    ResendBudget.Cause cause = null;
    for (StreamConnection holder : pending.holders) {
      // A backlog would take the failover tokens of the new proposals, and slow the next node too.
      if (!holder.isSuspect() || (pending.isBacklogged(nowNs) && !holder.isDown(nowNs))) {
        return ResendBudget.Cause.HEDGE;
      }
      cause = holder.isDown(nowNs) ? cause : ResendBudget.Cause.FAILOVER;
    }
    return cause;
  }

  /**
   * Returns the first healthy connection that lacks the proposal, or null if it is not open yet.
   */
  private @Nullable StreamConnection selectConnection(PendingProposal pending, long nowNs) {
    StreamConnection fallback = null;
    for (int offset = 0; offset < connections.size(); offset++) {
      StreamConnection connection =
          connections.get((pending.firstNodeIndex + offset) % connections.size());
      if (pending.holders.contains(connection) || pending.refusers.containsKey(connection)) {
        continue;
      }
      pool.useConnection(connection, nowNs);
      if (!connection.isSuspect()) {
        return connection.isResponsive() ? connection : null;
      }
      if ((fallback == null
              || connection.getReportedLedgerSize() > fallback.getReportedLedgerSize())
          && connection.isResponsive()
          && pending.holders.stream().noneMatch(StreamConnection::isResponsive)) {
        fallback = connection;
      }
    }
    return fallback;
  }

  @Override
  public void onOpened() {
    long nowNs = System.nanoTime();
    List.copyOf(pendingById.values()).forEach(pending -> route(pending, nowNs));
  }

  @Override
  public void onClosed(StreamConnection connection) {
    var closed = new PendingProposal.ClosedHolder(connection, System.nanoTime());
    for (PendingProposal pending : pendingById.values()) {
      if (pending.holders.remove(connection)) {
        pending.closedHolder = closed;
      }
    }
  }

  @Override
  public void onAccepted(StreamConnection connection, Digest id) {
    PendingProposal pending = pendingById.get(id);
    if (pending != null) {
      standbyMonitor.onAccepted(connection, pending, System.nanoTime());
    }
  }

  @Override
  public void onDecided(StreamConnection connection, Digest id) {
    PendingProposal pending = pendingById.get(id);
    if (pending != null) {
      standbyMonitor.onDecided(connection, pending);
    }
  }

  @Override
  public void onRefusal(StreamConnection connection, Digest id, ApiError error) {
    PendingProposal pending = pendingById.get(id);
    if (pending == null || !pending.holders.remove(connection)) {
      return;
    }
    long nowNs = System.nanoTime();
    standbyMonitor.onAnswered(connection, pending, nowNs);
    pending.deliveries.recordError(connection.getNode(), error);
    if (!error.code().isRetryable()) {
      // A refusal carries no proof, so a second node has to confirm it, and any node can refute it.
      pending.lastError = error;
      if (pending.refusers.containsValue(error.code())) {
        pending.confirmedRefusal = error;
      }
      pending.refusers.put(connection, error.code());
      pending.refusalTimeNs = nowNs;
      budget.recordRefusal();
      route(pending, nowNs);
      return;
    }
    if (pending.refusers.isEmpty()) {
      pending.lastError = error;
    }
    boolean isOverloaded = error.code() == ErrorCode.OVERLOADED;
    if (isOverloaded || pending.retryCount > 0) {
      pending.retryTimeNs = nowNs + computeRetryDelayNs(pending);
    }
    if (isOverloaded) {
      budget.recordOverload();
    }
    pending.isExcessLoad = isOverloaded && budget.hasRecentReceipts();
    pending.retryCount++;
    if (!isOverloaded || pending.retryCount % RETRIES_PER_NODE == 0) {
      pending.firstNodeIndex = connections.indexOf(connection) + 1;
    }
  }

  static long computeRetryDelayNs(PendingProposal pending) {
    long maxDelayNs =
        Math.clamp(
            pending.getLifetimeNs() / RETRY_DELAYS_PER_LIFETIME,
            INITIAL_RETRY_DELAY_NS,
            MAX_RETRY_DELAY_NS);
    return Backoff.computeDelayNs(INITIAL_RETRY_DELAY_NS, maxDelayNs, pending.retryCount);
  }

  @Override
  public void onReceipt(StreamConnection connection, VerifiedReceipt receipt) {
    PendingProposal pending = pendingById.get(receipt.proposalId());
    if (pending == null) {
      return;
    }
    connection.recordReceipt(System.nanoTime());
    long latencyNs = System.nanoTime() - pending.sendTimeNs;
    if (pending.retryCount > 0) {
      budget.recordRetriedReceipt(latencyNs, pending.isExcessLoad);
    }
    budget.recordReceipt(
        latencyNs,
        pending.hedgeCount > 0 && pending.holders.indexOf(connection) > 0,
        pending.proposal != null && pending.sendCount == 1);
    standbyMonitor.onReceipt(connection, pending, System.nanoTime());
    pending.holders.remove(connection);
    remove(pending);
    pending.callers.forEach(caller -> caller.result().complete(receipt));
  }

  private void fail(PendingProposal pending, ApiError error) {
    remove(pending);
    ApiException failure = new ApiException(pending.deliveries.qualifyRefusal(error));
    pending.callers.forEach(caller -> caller.result().completeExceptionally(failure));
  }

  private void remove(PendingProposal pending) {
    pendingById.remove(pending.id);
    pending.isRemoved = true;
    standbyMonitor.onRemoved(pending);
    pending.holders.forEach(holder -> holder.enqueueUnsubscribe(pending.id));
  }
}
