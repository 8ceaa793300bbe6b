package coop.cirrane.node.api;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import coop.cirrane.consensus.Replica;
import coop.cirrane.core.api.ApiError;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.api.SubmissionResult;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.proposal.Withdrawal;
import coop.cirrane.ledger.Rejection;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The routes that take signed submissions. They answer {@code received} only once a final block
 * holds the submission, since one node's disk can be lost.
 */
final class ProposalRoutes {
  /** An item of a few bytes can leave an error of hundreds, so the body's size is no bound. */
  private static final int MAX_BATCH_ITEM_COUNT = 262_144;

  private static final long TIMEOUT_SECONDS = 30;

  /** As long as a read barrier waits for a quorum. */
  private static final long INCLUSION_TIMEOUT_MS = 2_500;

  private static final long EVIDENCE_POLL_INTERVAL_MS = 100;

  private final FairLimiter<InetAddress> batchItemLimiter = new FairLimiter<>(MAX_BATCH_ITEM_COUNT);
  private final NodeAccess node;
  private final ReplicaGateway gateway;
  private final ProposalIntake intake;
  private final ReceiptRoute receipts;
  private final OpeningWatcher openings;

  ProposalRoutes(
      NodeAccess node,
      ReplicaGateway gateway,
      ProposalIntake intake,
      Subscriptions subscriptions,
      OpeningWatcher openings) {
    this.openings = openings;
    this.node = node;
    this.gateway = gateway;
    this.intake = intake;
    receipts = new ReceiptRoute(node, gateway, subscriptions);
  }

  void register(Router router) {
    router.addPublicRoute("POST", "/v1/proposals", this::submitProposal, "wait_ms", "known_epoch");
    router.addPublicRoute("POST", "/v1/proposals/batch", this::submitBatch);
    router.addPublicRoute("POST", "/v1/withdrawals", this::submitWithdrawal);
    router.addPublicRoute("POST", "/v1/evidence", this::submitEvidence);
  }

  private ApiResponse submitProposal(ApiRequest request) throws InterruptedException {
    SignedProposal proposal = request.parseBody(SignedProposal.class);
    long waitMs = request.getWaitMs();
    long knownEpoch = request.getKnownEpoch();
    SubmissionResult result = startSubmission(request, proposal).join();
    if (result.error() != null) {
      throw new ApiException(result.error());
    }
    OptionalLong ledgerIndex =
        waitMs == 0 ? OptionalLong.empty() : receipts.awaitDecision(request, proposal.id());
    if (ledgerIndex.isPresent()) {
      return receipts.createReceiptResponse(request, ledgerIndex.getAsLong(), knownEpoch);
    }
    boolean isIncluded = awaitOpenings(request, List.of(proposal)).isEmpty();
    return acknowledgeSubmission(
        new StoredSubmission.OfProposal(proposal), proposal.id(), isIncluded);
  }

  private Set<Digest> awaitOpenings(ApiRequest request, List<SignedProposal> proposals)
      throws InterruptedException {
    return openings.awaitOpenings(proposals, INCLUSION_TIMEOUT_MS, request.cancellation());
  }

  private ApiResponse acknowledgeSubmission(
      StoredSubmission submission, @Nullable Digest proposalId, boolean isIncluded) {
    if (!isIncluded) {
      throw new ApiException(storeSubmission(submission).join());
    }
    return ApiResponse.createJson(202, SubmissionResult.create(proposalId, Optional.empty()));
  }

  /** Keeps a submission that no final block holds yet, and returns the error for its client. */
  private CompletableFuture<ApiError> storeSubmission(StoredSubmission submission) {
    return node.submissions()
        .storeSubmission(submission)
        .orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .handle(
            (_, failure) ->
                failure != null
                    ? ApiErrors.fromNodeFailure(failure)
                    : new ApiError(
                        ErrorCode.UNAVAILABLE,
                        "no final block holds the submission after %d ms; this node has stored it and keeps forwarding it, so it can still take effect, and it is safe to submit it again"
                            .formatted(INCLUSION_TIMEOUT_MS)));
  }

  /** {@code proposal} is null if the item is malformed. */
  private record BatchItem(
      @Nullable SignedProposal proposal, CompletableFuture<SubmissionResult> admission) {
    Optional<SignedProposal> awaitAcceptance() {
      return Optional.ofNullable(admission.join().error() == null ? proposal : null);
    }
  }

  private List<SubmissionResult> awaitResults(ApiRequest request, List<BatchItem> items)
      throws InterruptedException {
    Set<Digest> unopenedIds =
        awaitOpenings(
            request, items.stream().flatMap(item -> item.awaitAcceptance().stream()).toList());
    List<CompletableFuture<SubmissionResult>> results = new ArrayList<>();
    for (BatchItem item : items) {
      SignedProposal accepted = item.awaitAcceptance().orElse(null);
      results.add(
          accepted != null && unopenedIds.contains(accepted.id())
              ? storeSubmission(new StoredSubmission.OfProposal(accepted))
                  .thenApply(error -> SubmissionResult.create(accepted.id(), Optional.of(error)))
              : item.admission());
    }
    return results.stream().map(CompletableFuture::join).toList();
  }

  private ApiResponse submitBatch(ApiRequest request) throws InterruptedException {
    List<BatchItem> submissions = startBatch(request);
    List<SubmissionResult> results;
    try {
      results = awaitResults(request, submissions);
    } finally {
      batchItemLimiter.release(request.clientAddress(), submissions.size());
    }
    List<ApiError> overloads =
        results.stream()
            .flatMap(result -> Stream.ofNullable(result.error()))
            .filter(error -> error.code() == ErrorCode.OVERLOADED)
            .toList();
    return overloads.size() == results.size()
        ? ApiResponse.createError(overloads.getFirst())
        : ApiResponse.createJson(202, results);
  }

  /**
   * A separate method, so that the JSON tree is unreachable while the request waits. The caller
   * releases the returned items from {@link #batchItemLimiter}.
   */
  private List<BatchItem> startBatch(ApiRequest request) {
    JsonNode items = request.parseBody(JsonNode.class);
    checkArgument(
        items.isArray() && !items.isEmpty() && items.size() <= ApiLimits.MAX_ITEMS_PER_REQUEST,
        "the body must be an array of 1 to %s proposals",
        ApiLimits.MAX_ITEMS_PER_REQUEST);
    if (!batchItemLimiter.tryAcquire(request.clientAddress(), items.size())) {
      throw new ApiException(
          ErrorCode.OVERLOADED,
          "too many batch items from "
              + request.clientAddress().getHostAddress()
              + " are in progress");
    }
    try {
      return submitItems(request, items);
    } catch (RuntimeException e) {
      batchItemLimiter.release(request.clientAddress(), items.size());
      throw e;
    }
  }

  private List<BatchItem> submitItems(ApiRequest request, JsonNode items) {
    List<BatchItem> submissions = new ArrayList<>();
    for (JsonNode item : items) {
      try {
        checkArgument(item.isObject(), "a proposal must be an object");
        SignedProposal proposal = Json.MAPPER.convertValue(item, SignedProposal.class);
        submissions.add(new BatchItem(proposal, startSubmission(request, proposal)));
      } catch (IllegalArgumentException e) {
        submissions.add(
            new BatchItem(
                null,
                CompletableFuture.completedFuture(
                    SubmissionResult.create(null, Optional.of(ApiErrors.fromFailure(e))))));
      }
    }
    return submissions;
  }

  private CompletableFuture<SubmissionResult> startSubmission(
      ApiRequest request, SignedProposal proposal) {
    CompletableFuture<SubmissionResult> result = new CompletableFuture<>();
    intake.submit(
        request.clientAddress(),
        request.getConnectionKey(),
        proposal,
        (id, error) -> result.complete(SubmissionResult.create(id, error)));
    return result.orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  private ApiResponse submitWithdrawal(ApiRequest request) throws InterruptedException {
    Withdrawal withdrawal = request.parseBody(Withdrawal.class);
    if (!withdrawal.verify(node.scheme(), node.genesis().ledgerId())) {
      throw new ApiException(
          ErrorCode.INVALID_SIGNATURE,
          "the signature of the withdrawal does not match its member_key and the ledger ID "
              + node.genesis().ledgerId());
    }
    submitToReplica(replica -> replica.submitWithdrawal(withdrawal));
    Digest proposalId = withdrawal.proposalId();
    return acknowledgeSubmission(
        new StoredSubmission.OfWithdrawal(withdrawal),
        proposalId,
        receipts.awaitDecision(request, proposalId, INCLUSION_TIMEOUT_MS).isPresent());
  }

  private ApiResponse submitEvidence(ApiRequest request) throws InterruptedException {
    Evidence evidence =
        new EvidenceRoutes(node, gateway).prepareEvidence(request.parseBody(Evidence.class));
    submitToReplica(replica -> replica.submitEvidence(evidence));
    return acknowledgeSubmission(
        new StoredSubmission.OfEvidence(evidence), null, awaitEntry(evidence));
  }

  /** Returns whether the final ledger has an entry for each offender within the timeout. */
  private boolean awaitEntry(Evidence evidence) throws InterruptedException {
    long endNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(INCLUSION_TIMEOUT_MS);
    while (gateway.call(replica -> replica.isNewEvidence(evidence)).join()) {
      if (System.nanoTime() - endNs >= 0) {
        return false;
      }
      Thread.sleep(EVIDENCE_POLL_INTERVAL_MS);
    }
    return true;
  }

  /**
   * Confirms a permanent rejection with a read barrier, because a node that lags could be wrong.
   */
  private void submitToReplica(Function<Replica, Optional<Rejection>> submit) {
    Optional<Rejection> rejection = gateway.call(submit).join();
    if (rejection.isPresent() && !rejection.get().code().isRetryable()) {
      gateway.awaitBarrier();
      rejection = gateway.call(submit).join();
    }
    if (rejection.isPresent()) {
      throw new ApiException(ApiErrors.fromRejection(rejection.get()));
    }
  }
}
