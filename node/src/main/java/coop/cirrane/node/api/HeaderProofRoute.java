package coop.cirrane.node.api;

import coop.cirrane.core.Limits;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.api.MerklePath;
import coop.cirrane.ledger.archive.LedgerArchive;

/** The route that proves a header against the header log of a later head. */
record HeaderProofRoute(LedgerArchive archive, LedgerGateway gateway) {
  void register(Router router) {
    router.addPublicRoute("GET", "/v1/proofs/header", this::getHeaderProof, "index", "size");
  }

  private ApiResponse getHeaderProof(ApiRequest request) throws InterruptedException {
    long size = request.getInteger("size", 1, Limits.MAX_JSON_INTEGER);
    long index = request.getInteger("index", 0, size - 1);
    if (!hasLogSize(size)) {
      gateway.awaitBarrier();
      if (!hasLogSize(size)) {
        throw new ApiException(
            ErrorCode.NOT_FOUND, "the header log has fewer headers than the size " + size);
      }
    }
    return ApiResponse.createJson(
        new MerklePath(
            gateway.runQuery(request, () -> archive.getProofs().proveHeader(index, size))));
  }

  private boolean hasLogSize(long size) {
    return archive
        .findLatestHead()
        .flatMap(head -> head.header().extension())
        .filter(extension -> extension.headerCount() >= size)
        .isPresent();
  }
}
