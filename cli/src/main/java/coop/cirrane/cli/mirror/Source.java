package coop.cirrane.cli.mirror;

import static coop.cirrane.core.receipt.VerificationException.check;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.base.Throwables;
import coop.cirrane.client.ChainFeed;
import coop.cirrane.client.ClientContext;
import coop.cirrane.client.Freshness;
import coop.cirrane.core.api.HeadResponse;
import coop.cirrane.core.api.MirrorStatus;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.ChainSegment;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.receipt.ReceiptVerifier;
import coop.cirrane.crypto.NativeSignatureScheme;
import coop.cirrane.node.mirror.MirrorLedger;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One URL that a mirror follows, with the heads that it has shown. Thread-safe. */
final class Source implements AutoCloseable {
  /** How long a source may hold a request for blocks that it lacks. */
  static final Duration BLOCK_WAIT = Duration.ofSeconds(1);

  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration RECENT_HEAD_AGE = Duration.ofSeconds(1);
  private static final int PROBES_PER_CURRENCY_CHECK = 5;

  /**
   * Mirrors pass on the age of a node's confirmation, so that a cycle of them cannot renew it. A
   * node is asked every 5 s, and each mirror on the path adds about a second.
   */
  private static final Duration MAX_CONFIRMATION_AGE = Duration.ofSeconds(20);

  /** A replaced source gets no request that could clear its fault. */
  private static final Duration BLOCK_FAULT_LIFETIME = Duration.ofMinutes(1);

  private static final int MAX_FAULT_LENGTH = 300;
  private static final Logger LOG = LoggerFactory.getLogger(Source.class);

  private final URI url;
  private final Genesis genesis;

  /** Of this source alone, so that its answers cannot occupy the threads that verify another's. */
  private final ClientContext context;

  private final ChainFeed feed;
  private final CompletableFuture<Boolean> firstProbe = new CompletableFuture<>();
  private final AtomicBoolean isRequestingBlock = new AtomicBoolean();

  /**
   * The verified heads that await their comparison: per epoch, one inner head and then the closing
   * one.
   */
  private final NavigableMap<Long, Head> uncomparedHeads = new TreeMap<>();

  /** Of this source alone: a shared one would refuse the epochs of a second branch as invalid. */
  private ReceiptVerifier verifier;

  private boolean isProbing;
  private long height;
  private long dueHeight;
  private @Nullable String headFault = "no answer yet";
  private @Nullable String blockFault;
  private long blockFaultTimeNs;
  private long faultResetTimeNs = System.nanoTime() - BLOCK_FAULT_LIFETIME.toNanos();
  private @Nullable String currencyFault;

  /** When a node last confirmed this source, by {@link System#nanoTime}; null after a failure. */
  private @Nullable Long confirmationTimeNs;

  private @Nullable ClockSample clockSample;
  private CompletableFuture<?> currencyCheck = CompletableFuture.completedFuture(true);
  private long currencyCheckHeight;
  private int probesUntilCurrencyCheck;
  private boolean isClosed;

  /** The source's time at some moment from {@code startNs} to {@code endNs}. */
  private record ClockSample(long timeMs, long startNs, long endNs) {
    /** Advances by the monotonic clock, so that a step of the wall clock shows at once. */
    long computeOffsetMs(long wallTimeMs) {
      long nowNs = System.nanoTime();
      return wallTimeMs
          - Math.clamp(
              wallTimeMs,
              timeMs + TimeUnit.NANOSECONDS.toMillis(nowNs - endNs),
              timeMs + TimeUnit.NANOSECONDS.toMillis(nowNs - startNs));
    }
  }

  Source(URI url, Genesis genesis, @Nullable Path caFile) {
    this.url = url;
    this.genesis = genesis;
    verifier = createVerifier();
    context = new ClientContext(createVerifier(), 1, 1, caFile);
    // A source that is cut off can still have blocks that this mirror lacks.
    context.setFreshness(new Freshness(Optional.empty(), false));
    feed = new ChainFeed(context, url);
  }

  private ReceiptVerifier createVerifier() {
    return new ReceiptVerifier(NativeSignatureScheme.INSTANCE, genesis);
  }

  URI getUrl() {
    return url;
  }

  /**
   * Asks for the head, unless the previous request is still running. Call it at a fixed interval.
   */
  synchronized void startProbe() {
    dueHeight = height;
    if (System.nanoTime() - blockFaultTimeNs > BLOCK_FAULT_LIFETIME.toNanos()) {
      blockFault = null;
    }
    if (!isProbing) {
      isProbing = true;
      // The first answer holds every transition.
      var _ =
          feed.getLastHead(verifier, headFault != null ? TIMEOUT : PROBE_TIMEOUT)
              .whenComplete(this::finishProbe);
    }
  }

  private synchronized void finishProbe(
      @Nullable HeadResponse response, @Nullable Throwable failure) {
    isProbing = false;
    if (response == null) {
      headFault = logFault(headFault, describeFailure(requireNonNull(failure)));
      verifier = createVerifier();

    } else {
      if (headFault != null) {
        // The new verifier may have accepted another branch.
        uncomparedHeads.clear();
        resetBlockFault();
      }
      headFault = null;
      addHeads(response);
      if (probesUntilCurrencyCheck-- == 0) {
        startCurrencyCheck();
      }
    }
    firstProbe.complete(true);
  }

  /**
   * A source that has returned from an outage can replace a slow one. It gets that trust once per
   * fault lifetime, or else repeated outages would keep a slow honest source from finishing.
   */
  private void resetBlockFault() {
    if (blockFault != null
        && System.nanoTime() - faultResetTimeNs >= BLOCK_FAULT_LIFETIME.toNanos()) {
      blockFault = null;
      faultResetTimeNs = System.nanoTime();
    }
  }

  /** An idle ledger looks like a source that is cut off. Only then does this cost it a barrier. */
  private void startCurrencyCheck() {
    long startNs = System.nanoTime();
    currencyCheck =
        feed.checkCurrent(
                height == currencyCheckHeight, verifier.getLatestEpoch().number(), PROBE_TIMEOUT)
            .whenComplete((report, failure) -> finishCurrencyCheck(startNs, report, failure));
    currencyCheckHeight = height;
  }

  /** Returns the last check of whether this source is current, which can be running. */
  synchronized CompletableFuture<?> getCurrencyCheck() {
    return currencyCheck;
  }

  private synchronized void finishCurrencyCheck(
      long startNs, ChainFeed.@Nullable Report report, @Nullable Throwable failure) {
    Duration age = report == null ? null : report.confirmationAge();
    if (report != null && report.timeMs().isPresent()) {
      clockSample = new ClockSample(report.timeMs().getAsLong(), startNs, report.receiveTimeNs());
    }
    currencyFault = failure == null ? null : logFault(currencyFault, describeFailure(failure));
    confirmationTimeNs = age == null ? null : startNs - age.toNanos();
    // A mirror runs no barrier for the check, and its age must not grow by an interval per hop.
    probesUntilCurrencyCheck = age != null && age.isPositive() ? 0 : PROBES_PER_CURRENCY_CHECK - 1;
  }

  private void addHeads(HeadResponse response) {
    Head head = response.head();
    if (head != null) {
      for (EpochTransition transition : response.transitions()) {
        uncomparedHeads.putIfAbsent(
            2 * transition.closingHead().header().epoch() + 1, transition.closingHead());
      }
      uncomparedHeads.putIfAbsent(2 * head.header().epoch(), head);
      height = Math.max(height, head.header().height());
    }
  }

  /**
   * Throws {@link ForkException} if a head that this source has shown is not on the chain of {@code
   * ledger}.
   */
  void compareHeads(MirrorLedger ledger) throws IOException {
    for (var first = findUncomparedHead();
        first != null && ledger.compareHead(first.getValue(), url.toString());
        first = findUncomparedHead()) {
      synchronized (this) {
        uncomparedHeads.remove(first.getKey(), first.getValue());
      }
    }
  }

  private synchronized Map.@Nullable Entry<Long, Head> findUncomparedHead() {
    return uncomparedHeads.firstEntry();
  }

  /** The result is empty if the source has no such block, or has failed. */
  CompletableFuture<Optional<ChainSegment>> fetchBlocks(long fromHeight, Epoch epoch) {
    return feed.awaitBlocks(fromHeight, epoch, BLOCK_WAIT, TIMEOUT)
        .thenApply(
            segment -> {
              segment.ifPresent(Source::checkHead);
              return segment;
            })
        .handle(
            (segment, failure) -> {
              setBlockFault(failure == null ? null : describeFailure(failure));
              return failure == null ? segment : Optional.<ChainSegment>empty();
            });
  }

  /** Retired keys can sign a tail block that misstates the results of its boundary. */
  private static void checkHead(ChainSegment segment) {
    BlockHeader last = segment.listHeaders().getLast();
    check(
        segment.isTruncated() || segment.head().matchesBlock(last),
        "the head differs from block %s",
        last.height());
  }

  synchronized void setBlockFault(@Nullable String fault) {
    blockFaultTimeNs = System.nanoTime();
    blockFault = fault == null ? null : logFault(blockFault, fault);
  }

  private String logFault(@Nullable String previous, String fault) {
    if (!isClosed && (previous == null || !firstProbe.isDone())) {
      LOG.warn("the source {} fails: {}", url, fault);
    }
    return fault;
  }

  private static String describeFailure(Throwable failure) {
    return Ascii.truncate(
        String.valueOf(Throwables.getRootCause(failure).getMessage()), MAX_FAULT_LENGTH, "...");
  }

  /** Passes a reader's request for a recent head on, unless an earlier one is still running. */
  void requestEmptyBlock(long knownEpoch) {
    if (isRequestingBlock.compareAndSet(false, true)) {
      var _ =
          feed.requestRecentHead(RECENT_HEAD_AGE, knownEpoch, PROBE_TIMEOUT)
              .whenComplete((_, _) -> isRequestingBlock.set(false));
    }
  }

  /** Completes at the first answer or failure. */
  CompletableFuture<Boolean> getFirstProbe() {
    return firstProbe;
  }

  /** Returns the height of the highest valid head that this source has shown. */
  synchronized long getHeight() {
    return height;
  }

  /** Returns that height as it was before the last probe, by when any working source has it too. */
  synchronized long getDueHeight() {
    return dueHeight;
  }

  synchronized boolean isAnswering() {
    return headFault == null;
  }

  /** Returns how long ago a node confirmed it, if it answers and that was recently. */
  synchronized Optional<Duration> findConfirmationAge() {
    return Optional.ofNullable(isAnswering() ? confirmationTimeNs : null)
        .map(timeNs -> Duration.ofNanos(System.nanoTime() - timeNs))
        .filter(age -> age.compareTo(MAX_CONFIRMATION_AGE) <= 0);
  }

  /** Returns the least distance by which {@code wallTimeMs} is ahead of its last reported clock. */
  synchronized Optional<Long> findClockOffsetMs(long wallTimeMs) {
    return Optional.ofNullable(clockSample).map(sample -> sample.computeOffsetMs(wallTimeMs));
  }

  synchronized boolean hasBlockFault() {
    return blockFault != null;
  }

  synchronized MirrorStatus.Source describe(boolean isActive) {
    return new MirrorStatus.Source(
        url.toString(),
        height,
        isActive,
        headFault != null ? headFault : blockFault != null ? blockFault : currencyFault);
  }

  @Override
  public void close() {
    synchronized (this) {
      isClosed = true;
    }
    feed.close();
    context.close();
  }
}
