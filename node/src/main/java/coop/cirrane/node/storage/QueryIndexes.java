package coop.cirrane.node.storage;

import com.google.common.util.concurrent.RateLimiter;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.DecisionCounts;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.ledger.table.StateChange;
import coop.cirrane.node.objectstore.ArchiveWaits;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The indexes that only queries need, and only mirrors keep: counts for reports, and keys by
 * prefix. Background threads derive them from the stored blocks. Their rows are in the ledger's
 * index, so they are never ahead of it, and are rebuilt with it. A query reads the blocks that they
 * do not cover yet. Thread-safe.
 */
public final class QueryIndexes implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(QueryIndexes.class);
  private static final int MAX_CHUNK_SIZE = 8_192;
  private static final int MAX_RUN_SIZE = 65_536;
  private static final long INTERVAL_MS = 200;
  private static final long RECOUNT_INTERVAL_MS = 5_000;

  private final LedgerArchive archive;
  private final CountIndex counts;
  private final KeyPrefixIndex keys;

  @SuppressWarnings("ThreadPriorityCheck") // On one core, new blocks go first.
  private final ScheduledExecutorService threads =
      Executors.newScheduledThreadPool(
          2,
          ArchiveWaits.allowWaits(
              Thread.ofPlatform()
                  .name("mirror-index-", 0)
                  .priority(Thread.MIN_PRIORITY + 1)
                  .daemon()
                  .factory()));

  /** The reads also wait for the disk, so even one core gains from several threads. */
  private final ExecutorService readThreads =
      Executors.newFixedThreadPool(
          Math.clamp(Runtime.getRuntime().availableProcessors(), 4, 16),
          ArchiveWaits.allowWaits(Thread.ofPlatform().name("mirror-read-", 0).daemon().factory()));

  private final RateLimiter errorRate = RateLimiter.create(1.0 / 60);
  private long recountTimeMs;

  /** Consecutive entries, whose counts are stored or must be derived from their blocks. */
  public record Part(long firstIndex, long endIndex, boolean isStored) {}

  /** Requires a ledger without missing history. */
  public QueryIndexes(LedgerStorage storage) {
    this(storage, MAX_CHUNK_SIZE, MAX_RUN_SIZE);
  }

  QueryIndexes(LedgerStorage storage, int maxChunkSize, int maxRunSize) {
    archive = storage.getArchive();
    counts = new CountIndex(storage, maxChunkSize);
    keys = new KeyPrefixIndex(storage, maxRunSize);
    storage.getStore().setKeyPrefixIndex(keys);
    storage.getStore().setParallelReads(new ParallelReads(readThreads));
  }

  public void start() {
    scheduleUpdate(this::updateKeys);
    scheduleUpdate(() -> updateCounts(System.currentTimeMillis()));
  }

  private void scheduleUpdate(Runnable update) {
    var _ =
        threads.scheduleWithFixedDelay(
            () -> {
              try {
                update.run();
              } catch (RuntimeException e) {
                if (errorRate.tryAcquire()) {
                  LOG.error("Cannot extend the query indexes; retrying", e);
                }
              }
            },
            0,
            INTERVAL_MS,
            TimeUnit.MILLISECONDS);
  }

  void updateKeys() {
    while (keys.getEndIndex() < archive.getLedgerSize() && !threads.isShutdown()) {
      archive
          .readEntryDetails(keys.getEndIndex(), ApiLimits.MIN_PAGE_INDEX_COUNT)
          .forEach(keys::addEntry);
    }
  }

  void updateCounts(long nowMs) {
    if (archive.findLatestHead().isEmpty()) {
      return;
    }
    while (!threads.isShutdown() && counts.countNextChunk(getHead(), nowMs)) {}
    if (Math.abs(nowMs - recountTimeMs) >= RECOUNT_INTERVAL_MS) {
      recountTimeMs = nowMs;
      counts.listStaleChunks(getHead()).stream()
          .takeWhile(_ -> !threads.isShutdown())
          .forEach(firstIndex -> counts.recountChunk(firstIndex, getHead()));
    }
  }

  private BlockHeader getHead() {
    return archive.findLatestHead().orElseThrow().header();
  }

  /** Flushes early, so that the executing thread never finds the write buffer full. */
  static void writeRows(LedgerStorage storage, List<StateChange> rows) {
    storage.getDatabase().write(List.of(), rows);
    storage.getDatabase().flushIfLarge();
  }

  /** Returns the number of entries that both indexes cover. */
  public long getIndexedEntryCount() {
    return Math.min(counts.getEndIndex(), keys.getEndIndex());
  }

  /** Requires entries that the block at {@code height} covers. A part has at most one chunk. */
  public List<Part> listParts(long fromIndex, long endIndex, long height) {
    return counts.listParts(fromIndex, endIndex, height);
  }

  /** Returns the counts of a part, with the late ballots up to {@code height}. */
  public DecisionCounts countPart(Part part, long height) {
    return (part.isStored
            ? counts.findCounts(part.firstIndex, height)
            : Optional.<DecisionCounts>empty())
        .orElseGet(
            () -> {
              DecisionCounter counter = new DecisionCounter(archive, height);
              counter.addEntries(part.firstIndex, part.endIndex);
              return counter.participation.toCounts();
            });
  }

  /** Waits for the running step. An interrupt would close the files that it reads. */
  @Override
  public void close() {
    threads.close();
    readThreads.close();
  }
}
