package coop.cirrane.node.api;

import com.google.common.collect.ImmutableList;
import coop.cirrane.core.Limits;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.EpochResponse;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.api.MerklePath;
import coop.cirrane.core.block.ChainSegment;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Domain;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.ledger.archive.LedgerArchive;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** The routes that return heads, proofs, epochs and blocks. */
final class LedgerRoutes {
  private static final int MAX_SEGMENT_BYTES = 2 << 20;

  private final LedgerAccess node;
  private final LedgerArchive archive;
  private final LedgerGateway gateway;
  private final LedgerMonitor monitor;

  LedgerRoutes(LedgerAccess node, LedgerGateway gateway, LedgerMonitor monitor) {
    this.node = node;
    this.monitor = monitor;
    archive = node.archive();
    this.gateway = gateway;
  }

  void register(Router router) {
    router.addPublicRoute("GET", "/v1/genesis", _ -> ApiResponse.createJson(node.genesis()));
    router.addPublicRoute("GET", "/v1/proofs/inclusion", this::getInclusionProof, "index", "size");
    router.addPublicRoute(
        "GET", "/v1/proofs/consistency", this::getConsistencyProof, "old_size", "new_size");
    router.addPublicRoute("GET", "/v1/epochs/{epoch}", this::getEpoch, "known_epoch");
    router.addPublicRoute("GET", "/v1/blocks", this::getBlocks, "from_height", "wait_ms");
    new ValueRoutes(archive, gateway).register(router);
  }

  /**
   * Returns the transitions that a client with {@code knownEpoch} needs to verify {@code epoch}.
   */
  static List<EpochTransition> readTransitions(LedgerArchive archive, long knownEpoch, long epoch) {
    return archive.readTransitions(Math.min(knownEpoch, epoch), epoch);
  }

  /** A response without transitions needs no turn as a query. */
  static ApiResponse createProofResponse(
      LedgerGateway gateway, ApiRequest request, Object body, boolean hasTransitions)
      throws InterruptedException {
    return hasTransitions
        ? gateway.runQuery(request, () -> request.createProofResponse(body))
        : request.createProofResponse(body);
  }

  private ApiResponse getInclusionProof(ApiRequest request) throws InterruptedException {
    long size = request.getInteger("size", 1, Limits.MAX_JSON_INTEGER);
    long index = request.getInteger("index", 0, size - 1);
    requireLedgerSize(size);
    return ApiResponse.createJson(
        new MerklePath(gateway.runQuery(request, () -> archive.proveInclusion(index, size))));
  }

  private ApiResponse getConsistencyProof(ApiRequest request) throws InterruptedException {
    long newSize = request.getInteger("new_size", 1, Limits.MAX_JSON_INTEGER);
    long oldSize = request.getInteger("old_size", 1, newSize);
    requireLedgerSize(newSize);
    return ApiResponse.createJson(
        new MerklePath(
            gateway.runQuery(request, () -> archive.proveConsistency(oldSize, newSize))));
  }

  private void requireLedgerSize(long size) {
    findOrConfirmAbsence(
        () -> Optional.of(archive.getLedgerSize()).filter(actual -> actual >= size),
        () ->
            "the ledger has " + archive.getLedgerSize() + " entries, fewer than the size " + size);
  }

  private ApiResponse getEpoch(ApiRequest request) throws InterruptedException {
    long knownEpoch = request.getKnownEpoch();
    Epoch epoch;
    if (request.getText("epoch").equals("current")) {
      gateway.awaitBarrier();
      epoch = gateway.readState(LedgerState::epoch);
    } else {
      long number = request.getIndex("epoch", 0);
      epoch =
          findOrConfirmAbsence(
              () -> archive.findEpoch(number), () -> "the ledger has no epoch " + number);
    }
    List<EpochTransition> transitions = readTransitions(archive, knownEpoch, epoch.number());
    return createProofResponse(
        gateway,
        request,
        new EpochResponse(
            epoch.getCommitQuorum(), epoch.snapshot().totalWeight(), epoch.snapshot(), transitions),
        !transitions.isEmpty());
  }

  private ApiResponse getBlocks(ApiRequest request) throws InterruptedException {
    long height = request.getInteger("from_height", 1, Limits.MAX_JSON_INTEGER);
    Supplier<Optional<Head>> findHead =
        () -> archive.findLatestHead().filter(head -> head.header().height() >= height);
    long waitMs = request.getWaitMs();
    // A follower of an idle ledger must not start a read barrier with each request.
    if (waitMs > 0
        && !request
            .cancellation()
            .await(() -> monitor.awaitCondition(() -> findHead.get().isPresent(), waitMs))) {
      return new ApiResponse.Content(204, Map.of(), new byte[0]);
    }
    findOrConfirmAbsence(findHead, () -> "the chain has no block at height " + height);
    return gateway.runQuery(
        request,
        () ->
            new ApiResponse.Buffers(
                ImmutableList.<ByteBuffer>builder()
                    .add(new ByteWriter().writeByte(Domain.FORMAT_VERSION).asByteBuffer())
                    .addAll(readChain(height).encodeToBuffers())
                    .build()));
  }

  private ChainSegment readChain(long height) {
    return node.ledger()
        .readChain(height, MAX_SEGMENT_BYTES)
        .orElseThrow(
            () ->
                new HistoryUnavailableException(
                    "this node does not hold the block at height " + height));
  }

  /** Final data needs no read barrier, but its absence does. */
  private <T> T findOrConfirmAbsence(Supplier<Optional<T>> find, Supplier<String> describeAbsence) {
    return find.get()
        .or(
            () -> {
              gateway.awaitBarrier();
              return find.get();
            })
        .orElseThrow(() -> new ApiException(ErrorCode.NOT_FOUND, describeAbsence.get()));
  }
}
