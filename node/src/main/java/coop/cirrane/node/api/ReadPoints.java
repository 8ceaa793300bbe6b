package coop.cirrane.node.api;

import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.block.ReadPoint;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.ledger.archive.LedgerArchive;

/** Selects the height at which a request is answered. Thread-safe. */
record ReadPoints(LedgerArchive archive, LedgerGateway gateway) {
  static final String PARAMETER = "at_height";

  /** Returns the block that the request names, or else the latest one after a read barrier. */
  ReadPoint awaitPoint(ApiRequest request) throws InterruptedException {
    long height = request.getIndex(PARAMETER, -1);
    if (height < 0 || height > getLatestPoint().height()) {
      gateway.awaitBarrier();
    }
    ReadPoint latest = getLatestPoint();
    if (height > latest.height()) {
      throw new ApiException(
          ErrorCode.UNAVAILABLE,
          "at_height %d is above this node's head at height %d".formatted(height, latest.height()));
    }
    return height < 0 || height == latest.height()
        ? latest
        : gateway.runQuery(request, () -> archive.getTallies().getReadPoint(height));
  }

  private ReadPoint getLatestPoint() {
    return archive
        .findLatestHead()
        .map(Head::header)
        .map(ReadPoint::create)
        .orElse(ReadPoint.GENESIS);
  }

  /** Throws unless {@code archive} serves every entry of a state with {@code ledgerSize}. */
  static void checkServed(LedgerArchive archive, long ledgerSize) {
    if (ledgerSize > archive.getLedgerSize()) {
      throw new HistoryUnavailableException("this node is catching up");
    }
  }
}
