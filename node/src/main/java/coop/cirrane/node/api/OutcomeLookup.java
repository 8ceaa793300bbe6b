package coop.cirrane.node.api;

import coop.cirrane.core.Limits;
import coop.cirrane.core.api.ApiError;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.ledger.archive.LedgerArchive;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * Distinguishes a proposal without an outcome from one whose outcome this node may lack.
 * Thread-safe.
 */
public final class OutcomeLookup {
  static final ApiError MISSING_HISTORY =
      new ApiError(
          ErrorCode.UNAVAILABLE,
          "this node lacks older ledger entries, which may hold the proposal's outcome");

  private final NodeAccess node;
  private final ReplicaGateway gateway;
  private final Subscriptions subscriptions;

  OutcomeLookup(NodeAccess node, ReplicaGateway gateway, Subscriptions subscriptions) {
    this.node = node;
    this.gateway = gateway;
    this.subscriptions = subscriptions;
  }

  /**
   * Returns the index of the outcome. Empty means that there is none, or that its deadline has
   * passed.
   *
   * @throws HistoryUnavailableException if the held entries cannot establish that
   */
  public static OptionalLong findUnexpiredDecisionIndex(LedgerArchive archive, Digest proposalId) {
    // A backfill lowers the first held index during the lookup, and pruning raises it.
    long firstHeldIndex = archive.getFirstHeldIndex();
    OptionalLong ledgerIndex = archive.findDecisionIndex(proposalId);
    if (ledgerIndex.isEmpty()
        && mayPrecedeIndex(
            archive,
            Math.max(firstHeldIndex, archive.getFirstHeldIndex()),
            archive.findLatestHead().map(head -> head.header().timestampMs()).orElse(0L))) {
      throw new HistoryUnavailableException(
          "proposal " + proposalId + ": " + MISSING_HISTORY.message());
    }
    return ledgerIndex;
  }

  /**
   * Returns whether a proposal with {@code deadlineMs} can have an outcome before {@code
   * ledgerIndex}.
   */
  static boolean mayPrecedeIndex(LedgerArchive archive, long ledgerIndex, long deadlineMs) {
    return ledgerIndex > 0
        && archive.readEntries(ledgerIndex, 1).stream()
            .noneMatch(entry -> deadlineMs - entry.timestampMs() > Limits.MAX_DEADLINE_INTERVAL_MS);
  }

  /**
   * Notifies the subscribers of the decided proposals, on the calling thread. The result lists
   * those that are not open and may be decided in missing history, for which no commit would
   * notify.
   */
  CompletableFuture<List<Digest>> resolveSubscriptions(List<Digest> proposalIds) {
    boolean lackedHistory = node.archive().getFirstHeldIndex() > 0;
    List<Digest> missingIds =
        proposalIds.stream().filter(id -> !subscriptions.notifyIfDecided(id)).toList();
    if (missingIds.isEmpty() || (!lackedHistory && node.archive().getFirstHeldIndex() == 0)) {
      return CompletableFuture.completedFuture(List.of());
    }
    return gateway.call(
        _ ->
            missingIds.stream()
                .filter(id -> node.ledger().getFinalizedState().findOpenPosition(id).isEmpty())
                .toList());
  }
}
