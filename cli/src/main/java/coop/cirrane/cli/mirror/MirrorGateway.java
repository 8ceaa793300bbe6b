package coop.cirrane.cli.mirror;

import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.node.api.LedgerGateway;
import coop.cirrane.node.api.PresentTime;
import coop.cirrane.node.mirror.MirrorLedger;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Lets the read routes answer as of a mirror's verified head, if it is current or recent enough.
 * Its barrier sends no request: it waits for the heads that the sources have shown already, so that
 * readers put no load on them.
 */
final class MirrorGateway extends LedgerGateway {
  private static final Duration BARRIER_TIMEOUT = Duration.ofMillis(2_500);

  private final MirrorLedger ledger;
  private final Sources sources;
  private final CompletableFuture<?> stopped;
  private final CompletableFuture<?> firstProbes;

  /** {@code stopped} completes when the mirror fails or closes. */
  MirrorGateway(MirrorLedger ledger, Sources sources, CompletableFuture<?> stopped) {
    this.ledger = ledger;
    this.sources = sources;
    this.stopped = stopped;
    firstProbes = combineFutures(Source::getFirstProbe);
  }

  private CompletableFuture<Void> combineFutures(Function<Source, CompletableFuture<?>> getFuture) {
    return CompletableFuture.allOf(
            sources.getAll().stream().map(getFuture).toArray(CompletableFuture<?>[]::new))
        .completeOnTimeout(null, BARRIER_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
  }

  @Override
  public <T> T readState(Function<LedgerState, T> read) {
    return ledger.readState(read);
  }

  @Override
  public PresentTime readPresentTime() {
    long wallTimeMs = System.currentTimeMillis();
    return new PresentTime(
        wallTimeMs,
        ledger.ledger().getFinalizedState().timestampMs(),
        sources.computeClockOffsetMs(wallTimeMs));
  }

  @Override
  public void awaitBarrier() {
    var _ = firstProbes.join();
    long height = sources.getHeight();
    sources.getPacer().requestHeight(height);
    try {
      if (!ledger.awaitHeight(height, BARRIER_TIMEOUT)) {
        throw new ApiException(
            ErrorCode.UNAVAILABLE,
            "this mirror is catching up: it has verified %d of %d blocks"
                .formatted(ledger.getHeadHeight(), height));
      }
    } catch (InterruptedException e) {
      throw new CompletionException(e);
    }
    if (stopped.isDone()) {
      throw new ApiException(ErrorCode.UNAVAILABLE, "this mirror has stopped");
    }
    if (ledger.getHeadHeight() == 0 && !sources.isAnyAnswering()) {
      throw new ApiException(
          ErrorCode.UNAVAILABLE, "this mirror has no block, and no source answers");
    }
    if (sources.findConfirmationAge().isEmpty()) {
      checkHeadAge();
    }
  }

  private void checkHeadAge() {
    long headTimeMs =
        ledger.archive().findLatestHead().map(head -> head.header().timestampMs()).orElse(0L);
    long ageMs = Math.max(1, Math.abs(System.currentTimeMillis() - headTimeMs));
    if (ageMs <= getAcceptedAgeMs()) {
      return;
    }
    // A source's first head precedes its confirmation.
    var _ = combineFutures(Source::getCurrencyCheck).exceptionally(_ -> null).join();
    if (sources.findConfirmationAge().isEmpty()) {
      throw new ApiException(
          ErrorCode.UNAVAILABLE,
          "no node has recently confirmed that this mirror is current, and its head's age of %d ms exceeds the maximum age of the request; raise that with --max-age or the header %s"
              .formatted(ageMs, ApiLimits.MAX_AGE_HEADER));
    }
  }

  @Override
  public void confirmCurrent() {
    awaitBarrier();
    if (sources.findConfirmationAge().isEmpty()) {
      throw new ApiException(
          ErrorCode.UNAVAILABLE, "no node has recently confirmed that this mirror is current");
    }
  }

  @Override
  public void requestEmptyBlock() {
    long knownEpoch = ledger.ledger().getFinalizedState().epoch().number();
    sources.getAll().forEach(source -> source.requestEmptyBlock(knownEpoch));
  }
}
