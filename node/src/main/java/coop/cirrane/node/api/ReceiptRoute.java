package coop.cirrane.node.api;

import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.receipt.Receipt;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.ledger.archive.LedgerArchive;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** The route that returns a proposal's receipt. */
record ReceiptRoute(LedgerAccess node, LedgerGateway gateway, Subscriptions subscriptions) {
  void register(Router router) {
    router.addPublicRoute(
        "GET",
        "/v1/proposals/{proposal_id}/receipt",
        this::getReceipt,
        "wait_ms",
        "known_epoch",
        "late_ballots");
  }

  private ApiResponse getReceipt(ApiRequest request) throws InterruptedException {
    Digest proposalId = request.getDigest("proposal_id");
    long knownEpoch = request.getKnownEpoch();
    // A subscription reads the entry, which fails for a pruned or damaged block.
    OptionalLong ledgerIndex = node.archive().findDecisionIndex(proposalId);
    if (ledgerIndex.isEmpty()) {
      ledgerIndex = awaitDecision(request, proposalId);
    }
    if (ledgerIndex.isEmpty()) {
      gateway.awaitBarrier();
    }
    try {
      if (ledgerIndex.isEmpty()) {
        ledgerIndex = node.archive().findDecisionIndexInWholeLedger(proposalId);
      }
      if (ledgerIndex.isEmpty()) {
        throw new ApiException(ErrorCode.NOT_FOUND, "proposal " + proposalId + " has no outcome");
      }
      return createReceiptResponse(request, ledgerIndex.getAsLong(), knownEpoch);
    } catch (HistoryUnavailableException e) {
      return fetchFromPeers(request, proposalId).orElseThrow(() -> e);
    }
  }

  /** A peer's receipt holds no late ballots. */
  private Optional<ApiResponse> fetchFromPeers(ApiRequest request, Digest proposalId)
      throws InterruptedException {
    Optional<Receipt> receipt =
        request.getBoolean("late_ballots")
            ? Optional.empty()
            : node.fetchReceiptFromPeers().apply(proposalId, request.getKnownEpoch());
    return receipt.isEmpty()
        ? Optional.empty()
        : Optional.of(
            LedgerRoutes.createProofResponse(
                gateway, request, receipt.get(), !receipt.get().transitions().isEmpty()));
  }

  OptionalLong awaitDecision(ApiRequest request, Digest proposalId) throws InterruptedException {
    return awaitDecision(request, proposalId, request.getWaitMs());
  }

  OptionalLong awaitDecision(ApiRequest request, Digest proposalId, long waitMs)
      throws InterruptedException {
    CountDownLatch decided = new CountDownLatch(1);
    Subscriptions.Subscriber subscriber = _ -> decided.countDown();
    subscriptions.add(proposalId, subscriber);
    try {
      boolean isDecided =
          subscriptions.notifyIfDecided(proposalId)
              || request.cancellation().await(() -> decided.await(waitMs, TimeUnit.MILLISECONDS));
      return isDecided ? node.archive().findDecisionIndex(proposalId) : OptionalLong.empty();
    } finally {
      subscriptions.remove(proposalId, subscriber);
    }
  }

  ApiResponse createReceiptResponse(ApiRequest request, long ledgerIndex, long knownEpoch)
      throws InterruptedException {
    boolean addsLateBallots = request.getBoolean("late_ballots");
    return gateway.runQuery(
        request,
        () ->
            request.createProofResponse(
                addsLateBallots
                    ? createLatestReceipt(ledgerIndex, knownEpoch)
                    : node.archive().createReceipt(ledgerIndex, knownEpoch)));
  }

  /** Its head reaches the epoch of every late ballot. Those of older rules are in the tally. */
  private Receipt createLatestReceipt(long ledgerIndex, long knownEpoch) {
    LedgerArchive archive = node.archive();
    Head head = archive.findLatestHead().orElseThrow();
    return ReceiptSender.getDecision(archive.readEntries(ledgerIndex, 1).getFirst())
            .count()
            .isPresent()
        ? archive
            .getProofs()
            .createReceipt(ledgerIndex, head, Math.min(knownEpoch, head.header().epoch()), true)
        : archive.createReceipt(ledgerIndex, head, knownEpoch);
  }
}
