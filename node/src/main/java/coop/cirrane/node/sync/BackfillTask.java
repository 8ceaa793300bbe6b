package coop.cirrane.node.sync;

import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import coop.cirrane.ledger.checkpoint.HistoryBackfill;
import coop.cirrane.node.runtime.BackgroundBudget;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches the history that a checkpoint skipped, oldest block first, until it is complete or {@code
 * stopSignal} opens. The thread is never interrupted, because that would close the store's files.
 */
record BackfillTask(
    HistoryBackfill backfill,
    SyncClient client,
    PeerChooser peers,
    BackgroundBudget budget,
    BooleanSupplier isDiskSpaceLow,
    CountDownLatch stopSignal)
    implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(BackfillTask.class);

  private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(50);
  private static final int MAX_RETRY_DOUBLINGS = 8;
  private static final Duration SPACE_CHECK_INTERVAL = Duration.ofMillis(250);

  /** Bounds the stay with a peer that delivers, since it may do so slowly. */
  private static final int REQUESTS_PER_DRAW = 16;

  @Override
  public void run() {
    RateLimiter logLimiter = RateLimiter.create(0.1);
    int failureCount = 0;
    int requestCount = 0;
    String peerId = drawPeerId();
    long startHeight = backfill.getHeight();
    Duration delay = Duration.ZERO;
    while (!backfill.isComplete()) {
      if (Uninterruptibles.awaitUninterruptibly(stopSignal, delay)) {
        return;
      }
      // The first stored block tells the pruner and the archive tier which ones they may remove.
      if (backfill.getHeight() > startHeight && isDiskSpaceLow.getAsBoolean()) {
        if (logLimiter.tryAcquire()) {
          LOG.warn(
              "the backfill waits at {} of {} blocks for free disk space; if neither retention nor an archive tier frees it, enlarge the disk",
              backfill.getHeight(),
              backfill.getEndHeight());
        }
        delay = SPACE_CHECK_INTERVAL;
        continue;
      }
      if (logLimiter.tryAcquire()) {
        LOG.info(
            "backfilling history: {} of {} blocks; {} headers to verify first; {} consecutive failed requests",
            backfill.getHeight(),
            backfill.getEndHeight(),
            backfill.countMissingHeaders(),
            failureCount);
      }
      Optional<Duration> pause =
          backfill.countMissingHeaders() > 0 ? fetchHeaders(peerId) : fetchSegment(peerId);
      if (pause.isEmpty() || ++requestCount % REQUESTS_PER_DRAW == 0) {
        peerId = drawPeerId();
      }
      failureCount = pause.isPresent() ? 0 : failureCount + 1;
      delay =
          pause.isPresent()
              ? pause.get()
              : MIN_RETRY_DELAY.multipliedBy(1L << Math.min(failureCount, MAX_RETRY_DOUBLINGS));
    }
    LOG.info("the history is complete up to height {}", backfill.getEndHeight());
  }

  /** Only a bootstrap peer may hold the history, or admit this node as a guest. */
  private String drawPeerId() {
    List<String> peerIds = peers.drawPeerIds(1, Set.of());
    return peerIds.get(ThreadLocalRandom.current().nextInt(peerIds.size()));
  }

  private Optional<Duration> fetchHeaders(String peerId) {
    return fetchAndApply(
        peerId,
        new SyncMessage.HeadersRequest(
            backfill.getNextHeaderHeight(),
            (int) Math.min(backfill.countMissingHeaders(), SyncMessage.MAX_HEADER_COUNT)),
        SyncMessage.Headers.class,
        response -> Optional.of(response.headers()).filter(headers -> !headers.isEmpty()),
        backfill::applyHeaders);
  }

  private Optional<Duration> fetchSegment(String peerId) {
    return fetchAndApply(
        peerId,
        new SyncMessage.ChainRequest(backfill.getHeight() + 1),
        SyncMessage.Chain.class,
        SyncMessage.Chain::segment,
        backfill::applySegment);
  }

  /**
   * Returns the pause that must follow {@code applyContent}, or empty if the peer delivered nothing
   * valid.
   */
  private <R extends SyncMessage.Response, C> Optional<Duration> fetchAndApply(
      String peerId,
      SyncMessage.Request request,
      Class<R> responseType,
      Function<R, Optional<C>> findContent,
      Predicate<C> applyContent) {
    Optional<C> content =
        client.sendRequest(peerId, request, responseType).join().flatMap(findContent);
    if (content.isEmpty()) {
      return Optional.empty();
    }
    AtomicBoolean isValid = new AtomicBoolean();
    Duration pause = budget.runStep(() -> isValid.set(applyContent.test(content.get())));
    if (!isValid.get()) {
      LOG.warn("peer {} sent a false response to {}", peerId, request);
      return Optional.empty();
    }
    return Optional.of(pause);
  }
}
