package coop.cirrane.client;

import coop.cirrane.core.api.ReceiptPriority;
import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Hides a short stall of the node that holds a proposal. A second node, the standby, gets the
 * proposal if the holder's acceptance is late. It also reports the decision, and is asked for the
 * receipt if the holder's is late. New proposals then go to the standby. The state is confined to
 * one event loop. See journal/standby-node.md.
 */
final class StandbyMonitor {
  /** Limits the changes of node for late receipts, since each stream builds up its own ballots. */
  private static final long MIN_PREFERENCE_NS = 2_000_000_000L;

  /** After this time the caller's order of the nodes applies again. */
  private static final long MAX_PREFERENCE_NS = 10_000_000_000L;

  /**
   * No standby is preferred for this long after one may have accepted a proposal and dropped it.
   */
  private static final long SUSPENSION_NS = 60_000_000_000L;

  private static final long INITIAL_ROUND_TRIP_NS = 100_000_000L;

  /** The first submissions of proposals that one node has neither accepted nor refused. */
  private static final class Unanswered {
    final Set<PendingProposal> proposals = new LinkedHashSet<>();

    /** When the node last answered one, or when the set stopped being empty. */
    long progressNs;

    /** About the least time to an answer. */
    long roundTripNs = INITIAL_ROUND_TRIP_NS;

    boolean isCheckScheduled;
  }

  private final StreamPool pool;
  private final EventLoop eventLoop;
  private final ResendBudget budget;
  private final List<StreamConnection> connections;
  private final Map<StreamConnection, Unanswered> unansweredByConnection = new HashMap<>();
  private int preferredIndex;
  private long suspensionEndNs = System.nanoTime();
  private long preferenceStartNs = System.nanoTime() - MAX_PREFERENCE_NS;

  StandbyMonitor(StreamPool pool, EventLoop eventLoop, ResendBudget budget) {
    this.pool = pool;
    this.eventLoop = eventLoop;
    this.budget = budget;
    connections = pool.getConnections();
  }

  /** Returns the index of the connection at which the search starts for a new proposal. */
  int getPreferredIndex(long nowNs) {
    return nowNs - preferenceStartNs < MAX_PREFERENCE_NS
            && connections.get(preferredIndex).isHealthy()
        ? preferredIndex
        : 0;
  }

  private Unanswered getUnanswered(StreamConnection connection) {
    return unansweredByConnection.computeIfAbsent(connection, _ -> new Unanswered());
  }

  /** Notes that {@code pending} was sent to {@code holder}, and to no other node. */
  void onSubmitted(StreamConnection holder, PendingProposal pending, long nowNs) {
    if (connections.size() > 1) {
      Unanswered unanswered = getUnanswered(holder);
      if (unanswered.proposals.isEmpty()) {
        unanswered.progressNs = nowNs;
      }
      unanswered.proposals.add(pending);
      scheduleCheck(holder, unanswered, nowNs);
    }
  }

  /** Notes an acceptance or a refusal. */
  void onAnswered(StreamConnection holder, PendingProposal pending, long nowNs) {
    Unanswered unanswered = getUnanswered(holder);
    unanswered.progressNs = nowNs;
    if (unanswered.proposals.remove(pending)) {
      long excessNs = nowNs - pending.sendTimeNs - unanswered.roundTripNs;
      unanswered.roundTripNs += excessNs < 0 ? excessNs : excessNs / 64;
    }
  }

  private long getDueNs(Unanswered unanswered) {
    return unanswered.progressNs + unanswered.roundTripNs + budget.getStandbyDelayNs();
  }

  private void scheduleCheck(StreamConnection holder, Unanswered unanswered, long nowNs) {
    if (!unanswered.isCheckScheduled && !unanswered.proposals.isEmpty()) {
      unanswered.isCheckScheduled = true;
      eventLoop.schedule(
          () -> checkAnswers(holder, unanswered),
          getDueNs(unanswered) - nowNs,
          TimeUnit.NANOSECONDS);
    }
  }

  private void checkAnswers(StreamConnection holder, Unanswered unanswered) {
    unanswered.isCheckScheduled = false;
    long nowNs = System.nanoTime();
    if (unanswered.proposals.isEmpty() || nowNs - getDueNs(unanswered) < 0) {
      scheduleCheck(holder, unanswered, nowNs);
      return;
    }
    StreamConnection standby = findStandby(holder, nowNs);
    if (standby != null) {
      preferStandby(holder, standby, nowNs);
      for (PendingProposal pending : unanswered.proposals) {
        if (pending.isHeldOnlyBy(holder) && pending.refusers.isEmpty() && trySpendToken()) {
          pool.send(standby, pending);
        }
      }
    }
    unanswered.proposals.clear();
  }

  /** Asks the standby to report the decision. */
  void onAccepted(StreamConnection holder, PendingProposal pending, long nowNs) {
    onAnswered(holder, pending, nowNs);
    if (pending.standby == null && pending.isHeldOnlyBy(holder)) {
      StreamConnection standby = findStandby(holder, nowNs);
      if (standby != null) {
        pending.standby = standby;
        standby.enqueueWatch(pending.id);
      }
    }
  }

  /** The report has no proof, so it only decides where the client asks for the receipt. */
  void onDecided(StreamConnection standby, PendingProposal pending) {
    if (standby.equals(pending.standby)) {
      pending.standby = null;
      scheduleRequest(
          standby,
          pending,
          pending.isBacklogged(System.nanoTime())
              ? TimeUnit.MILLISECONDS.toNanos(ReceiptPriority.DEFERRED_RECEIPT_TIMEOUT_MS)
              : budget.getStandbyDelayNs());
    }
  }

  private void scheduleRequest(StreamConnection standby, PendingProposal pending, long delayNs) {
    eventLoop.schedule(() -> requestReceipt(standby, pending), delayNs, TimeUnit.NANOSECONDS);
  }

  private void requestReceipt(StreamConnection standby, PendingProposal pending) {
    if (pending.isRemoved || pending.standby != null || pending.holders.size() != 1) {
      return;
    }
    StreamConnection holder = pending.holders.getFirst();
    if (pool.isVerifying(holder)) {
      scheduleRequest(standby, pending, budget.getStandbyDelayNs());
    } else if (!holder.equals(standby) && standby.isHealthy() && trySpendToken()) {
      pending.standby = standby;
      pool.subscribe(standby, pending.id);
    }
  }

  /**
   * Requires a verified receipt from {@code sender}, and that {@code pending} lists its holders.
   */
  void onReceipt(StreamConnection sender, PendingProposal pending, long nowNs) {
    if (pending.holders.isEmpty() || pending.holders.getFirst().equals(sender)) {
      return;
    }
    StreamConnection holder = pending.holders.getFirst();
    if (pending.hedgeCount == 0) {
      if (nowNs - preferenceStartNs >= MIN_PREFERENCE_NS) {
        preferStandby(holder, sender, nowNs);
      }
    } else if (preferredIndex > 0 && connections.get(preferredIndex).equals(holder)) {
      preferredIndex = 0;
      suspensionEndNs = nowNs + SUSPENSION_NS;
    }
  }

  void onRemoved(PendingProposal pending) {
    unansweredByConnection.values().forEach(unanswered -> unanswered.proposals.remove(pending));
    if (pending.standby != null) {
      pending.standby.enqueueUnsubscribe(pending.id);
    }
  }

  private boolean trySpendToken() {
    boolean hasToken = budget.hasToken(ResendBudget.Cause.STANDBY);
    if (hasToken) {
      budget.spendToken(ResendBudget.Cause.STANDBY);
    }
    return hasToken;
  }

  private void preferStandby(StreamConnection holder, StreamConnection standby, long nowNs) {
    StreamConnection preferred = connections.get(getPreferredIndex(nowNs));
    if (nowNs - suspensionEndNs >= 0 && (preferred.equals(holder) || !preferred.isHealthy())) {
      preferredIndex = connections.indexOf(standby);
      preferenceStartNs = nowNs;
    }
  }

  /**
   * Returns the first other connection without evidence against it, or null if that is not open
   * yet. A client that has had no receipt, like a single command, opens no further connection.
   */
  private @Nullable StreamConnection findStandby(StreamConnection holder, long nowNs) {
    for (StreamConnection connection : connections) {
      if (!connection.equals(holder)) {
        if (budget.hasRecentReceipts()) {
          pool.useConnection(connection, nowNs);
        }
        if (!connection.isSuspect()) {
          return connection.isResponsive() ? connection : null;
        }
      }
    }
    return null;
  }
}
