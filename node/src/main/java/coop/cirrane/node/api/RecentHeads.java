package coop.cirrane.node.api;

import com.google.common.util.concurrent.RateLimiter;
import coop.cirrane.consensus.mempool.ProposalPool;
import coop.cirrane.core.Limits;
import coop.cirrane.ledger.archive.LedgerArchive;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Makes the latest head as recent as a request demands. An idle ledger gets an empty block. */
final class RecentHeads {
  static final String MAX_AGE = "max_age_ms";
  static final String ALLOW_STALE = "allow_stale";

  /** The interval between empty blocks, and the replacement of an absent leader. */
  private static final long BLOCK_TIMEOUT_MS = ProposalPool.EMPTY_BLOCK_INTERVAL_MS + 2_000;

  private static final long REQUEST_INTERVAL_MS = 500;

  private final LedgerArchive archive;
  private final LedgerGateway gateway;
  private final LedgerMonitor monitor;
  private final RateLimiter requestRate = RateLimiter.create(1_000.0 / REQUEST_INTERVAL_MS);

  RecentHeads(LedgerArchive archive, LedgerGateway gateway, LedgerMonitor monitor) {
    this.archive = archive;
    this.gateway = gateway;
    this.monitor = monitor;
  }

  /**
   * Unless the request allows a stale answer, runs a read barrier, and waits for a head of at most
   * half the request's maximum age. Without one in time, the client judges the older head.
   */
  void prepareHead(ApiRequest request) throws InterruptedException {
    long maxAgeMs = request.getInteger(MAX_AGE, 1, Limits.MAX_JSON_INTEGER, 0);
    if (request.getBoolean(ALLOW_STALE)) {
      monitor.checkNotHalted();
      return;
    }
    gateway.awaitBarrier();
    if (maxAgeMs > 0) {
      long wallTimeMs = gateway.readPresentTime().wallTimeMs();
      var _ = awaitBlockTime(wallTimeMs - maxAgeMs / 2);
    }
  }

  /** Returns whether a head with a time of at least {@code timeMs} is stored within a timeout. */
  boolean awaitBlockTime(long timeMs) throws InterruptedException {
    long deadlineNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(BLOCK_TIMEOUT_MS);
    BooleanSupplier isReached =
        () ->
            archive
                .findLatestHead()
                .filter(head -> head.header().timestampMs() >= timeMs)
                .isPresent();
    while (!isReached.getAsBoolean()) {
      if (System.nanoTime() - deadlineNs >= 0) {
        return false;
      }
      if (requestRate.tryAcquire()) {
        gateway.requestEmptyBlock();
      }
      var _ = monitor.awaitCondition(isReached, REQUEST_INTERVAL_MS);
    }
    return true;
  }
}
