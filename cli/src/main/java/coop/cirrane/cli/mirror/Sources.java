package coop.cirrane.cli.mirror;

import coop.cirrane.client.ChainFeed;
import coop.cirrane.core.api.MirrorStatus;
import coop.cirrane.core.block.ChainSegment;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Genesis;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A mirror's sources. It probes all of them, and fetches blocks from one. */
final class Sources implements AutoCloseable {
  static final int MAX_COUNT = 16;

  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);
  private static final Duration RETRY_DELAY = Duration.ofMillis(250);

  /** Below a read timeout, and above what a full segment takes at 5 Mbit/s. */
  private static final Duration SLOW_ANSWER_TIME = Duration.ofSeconds(4);

  private static final Logger LOG = LoggerFactory.getLogger(Sources.class);

  private final List<Source> sources;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("mirror-probe").daemon().factory());
  private final RequestPacer pacer = new RequestPacer();
  private volatile int activeIndex;

  /** The start of the active source's consecutive segments that end before their heads. */
  private @Nullable Long headlessSinceNs;

  /** Final blocks, with the source that sent them. */
  record Fetched(ChainSegment segment, Source source) {}

  Sources(List<URI> urls, Genesis genesis, @Nullable Path caFile) {
    sources = urls.stream().distinct().map(url -> new Source(url, genesis, caFile)).toList();
    var _ =
        timer.scheduleWithFixedDelay(
            () -> sources.forEach(Source::startProbe),
            0,
            PROBE_INTERVAL.toMillis(),
            TimeUnit.MILLISECONDS);
  }

  List<Source> getAll() {
    return sources;
  }

  /**
   * Makes one request. Its source is replaced if it fails, if it is slow to send blocks or a head,
   * or if it sends too little while a source has shown more. One thread calls it.
   */
  Optional<Fetched> fetchBlocks(long fromHeight, Epoch epoch) throws InterruptedException {
    pacer.awaitRequest(fromHeight);
    Source source = sources.get(activeIndex);
    long dueHeight = getDueHeight();
    long startNs = System.nanoTime();
    CompletableFuture<Optional<ChainSegment>> request = source.fetchBlocks(fromHeight, epoch);
    Optional<ChainSegment> segment = awaitAnswer(request, source, fromHeight);
    long lastHeight =
        segment.map(found -> found.blocks().getLast().header().height()).orElse(fromHeight - 1);
    if (lastHeight < dueHeight
        && !source.hasBlockFault()
        && segment.filter(found -> !ChainFeed.isShort(found)).isEmpty()) {
      source.setBlockFault(
          "its blocks end at height %d, below a valid head at height %d"
              .formatted(lastHeight, dueHeight));
    }
    // Readers see only blocks under a stored head, which comes with the block at its height.
    if (segment.filter(found -> !found.laterHeaders().isEmpty()).isEmpty()) {
      headlessSinceNs = segment.isPresent() ? null : headlessSinceNs;
    } else if (ChainFeed.isShort(segment.get())) {
      source.setBlockFault("its blocks end at height %d, before their head".formatted(lastHeight));
    } else if (headlessSinceNs == null) {
      headlessSinceNs = startNs;
    }
    if (source.hasBlockFault()
        || System.nanoTime() - Objects.requireNonNullElse(headlessSinceNs, startNs)
            > SLOW_ANSWER_TIME.toNanos()) {
      headlessSinceNs = null;
      selectNextSource();
    }
    if (segment.isEmpty()) {
      TimeUnit.NANOSECONDS.sleep(RETRY_DELAY.toNanos() - (System.nanoTime() - startNs));
    }
    segment.ifPresent(found -> pacer.recordAnswer(startNs, found));
    return segment.map(found -> new Fetched(found, source));
  }

  RequestPacer getPacer() {
    return pacer;
  }

  /**
   * Abandons a slow request only for a source that has not failed, so that a slow link still makes
   * progress.
   */
  private Optional<ChainSegment> awaitAnswer(
      CompletableFuture<Optional<ChainSegment>> request, Source source, long fromHeight)
      throws InterruptedException {
    for (Duration wait = SLOW_ANSWER_TIME; ; wait = PROBE_INTERVAL) {
      try {
        return request.get(wait.toMillis(), TimeUnit.MILLISECONDS);
      } catch (ExecutionException e) {
        throw new IllegalStateException("a request for blocks reports no failure", e);
      } catch (TimeoutException _) {
        if (sources.stream()
            .anyMatch(
                other ->
                    !other.equals(source)
                        && other.isAnswering()
                        && !other.hasBlockFault()
                        && other.getHeight() >= fromHeight)) {
          request.cancel(false);
          source.setBlockFault("no blocks within " + SLOW_ANSWER_TIME.toMillis() + " ms");
          return Optional.empty();
        }
      }
    }
  }

  /** Takes the sources in turn, and skips those that do not answer their probes. */
  private void selectNextSource() {
    int nextIndex =
        IntStream.rangeClosed(activeIndex + 1, activeIndex + sources.size())
            .map(index -> index % sources.size())
            .filter(index -> sources.get(index).isAnswering())
            .findFirst()
            .orElse((activeIndex + 1) % sources.size());
    if (nextIndex != activeIndex
        && sources.get(nextIndex).isAnswering()
        && !sources.get(nextIndex).hasBlockFault()) {
      LOG.info("now following {}", sources.get(nextIndex).getUrl());
    }
    activeIndex = nextIndex;
  }

  long getHeight() {
    return sources.stream().mapToLong(Source::getHeight).max().orElseThrow();
  }

  long getDueHeight() {
    return sources.stream().mapToLong(Source::getDueHeight).max().orElseThrow();
  }

  /** Returns the age of the latest confirmation by a node, if there is a recent one. */
  Optional<Duration> findConfirmationAge() {
    return sources.stream()
        .flatMap(source -> source.findConfirmationAge().stream())
        .min(Comparator.naturalOrder());
  }

  /**
   * Returns the median of how far {@code wallTimeMs} is ahead of the clocks of the answering
   * sources, or else of all. One that reports no time counts as 0, so that a minority sets nothing.
   */
  long computeClockOffsetMs(long wallTimeMs) {
    List<Source> answering = sources.stream().filter(Source::isAnswering).toList();
    List<Long> offsetsMs =
        (answering.isEmpty() ? sources : answering)
            .stream()
                .map(source -> source.findClockOffsetMs(wallTimeMs).orElse(0L))
                .sorted(Comparator.comparingLong(Math::abs))
                .toList();
    return offsetsMs.get((offsetsMs.size() - 1) / 2);
  }

  boolean isAnyAnswering() {
    return sources.stream().anyMatch(Source::isAnswering);
  }

  List<MirrorStatus.Source> describe() {
    return IntStream.range(0, sources.size())
        .mapToObj(index -> sources.get(index).describe(index == activeIndex))
        .toList();
  }

  @Override
  public void close() {
    timer.shutdownNow();
    timer.close();
    sources.forEach(Source::close);
  }
}
