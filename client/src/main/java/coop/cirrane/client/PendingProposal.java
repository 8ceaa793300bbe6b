package coop.cirrane.client;

import coop.cirrane.core.api.ApiError;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.api.ReceiptPriority;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.receipt.VerifiedReceipt;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A proposal whose receipt a client waits for. Confined to the client's event loop. */
final class PendingProposal {
  /** One of the calls that wait. {@code deadlineNs} is a time of the {@link RunningClock}. */
  record Caller(CompletableFuture<VerifiedReceipt> result, long deadlineNs) {}

  /** A holder whose connection closed at {@code timeNs}, perhaps after it had sent the receipt. */
  record ClosedHolder(StreamConnection connection, long timeNs) {}

  final Digest id;
  final long creationTimeNs;
  final List<Caller> callers = new ArrayList<>(1);

  /** The connections that hold a subscription, in the order of sending. */
  final List<StreamConnection> holders = new ArrayList<>(1);

  /** The nodes that called the proposal invalid. */
  final Map<StreamConnection, ErrorCode> refusers = new HashMap<>(0);

  /** A refusal that two nodes have given, while the remaining ones are asked. */
  @Nullable ApiError confirmedRefusal;

  final Deliveries deliveries = new Deliveries();

  /** Null if the client only waits for the outcome. */
  @Nullable SignedProposal proposal;

  /** From the submission to the deadline. */
  long lifetimeMs;

  @Nullable ApiError lastError;

  /** A node that watches the proposal, or that was asked for its receipt but is no holder. */
  @Nullable StreamConnection standby;

  @Nullable ClosedHolder closedHolder;

  boolean isRemoved;

  /** The index of the node at which the search for a connection starts. */
  int firstNodeIndex;

  /** Whether the last refusal was an overload of a cluster that delivered receipts. */
  boolean isExcessLoad;

  /** Whether it had waited for a quarter of its lifetime when its retry was last due. */
  boolean isUrgent;

  int retryCount;
  long retryTimeNs;
  long refusalTimeNs;
  int hedgeCount;
  int sendCount;
  long sendTimeNs;
  long hedgeDelayNs;

  PendingProposal(Digest id, int firstNodeIndex, long nowNs) {
    this.id = id;
    this.firstNodeIndex = firstNodeIndex;
    creationTimeNs = nowNs;
    retryTimeNs = nowNs;
    sendTimeNs = nowNs;
  }

  boolean isHeldOnlyBy(StreamConnection connection) {
    return holders.size() == 1 && holders.getFirst().equals(connection);
  }

  /**
   * Returns whether its receipt would be part of a backlog, which a working node sends slowly. An
   * expiry comes at its own time, and so is not.
   */
  boolean isBacklogged(long nowNs) {
    long ageNs = nowNs - creationTimeNs;
    return ReceiptPriority.isDeferred(TimeUnit.NANOSECONDS.toMillis(ageNs))
        && ageNs < getLifetimeNs();
  }

  /** Returns whether a healthy node watches it, and so has its ballots at hand, but lacks it. */
  boolean hasSpareStandby() {
    return standby != null
        && standby.isHealthy()
        && !holders.contains(standby)
        && !refusers.containsKey(standby);
  }

  /** Returns whether two healthy nodes hold it, and one has since delivered another receipt. */
  boolean isHeldByWorkingPair() {
    return holders.size() > 1
        && holders.stream().allMatch(StreamConnection::isHealthy)
        && holders.stream().anyMatch(holder -> holder.hasReceiptAfter(creationTimeNs));
  }

  /** Returns whether it is backlogged, and a holder that is not down has sent another receipt. */
  boolean isBackloggedAtWorkingHolder(long nowNs) {
    return isBacklogged(nowNs)
        && holders.stream()
            .anyMatch(holder -> !holder.isDown(nowNs) && holder.hasReceiptAfter(creationTimeNs));
  }

  /** Returns {@link Long#MAX_VALUE} if the deadline is unknown, or had passed at the submission. */
  long getLifetimeNs() {
    return lifetimeMs > 0 ? TimeUnit.MILLISECONDS.toNanos(lifetimeMs) : Long.MAX_VALUE;
  }

  /**
   * Returns whether the client has waited for longer than remains until the deadline. A proposal
   * that was late from the start cannot open, so only its final refusal or its receipt is awaited.
   */
  boolean isPastHalfOfLifetime(long nowNs) {
    if (proposal == null) {
      return false;
    }
    long remainingMs = proposal.proposal().deadlineMs() - System.currentTimeMillis();
    return Math.abs(remainingMs) < TimeUnit.NANOSECONDS.toMillis(nowNs - creationTimeNs);
  }
}
