package coop.cirrane.node.storage;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.receipt.Receipt;
import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.node.objectstore.ArchiveWaits;
import coop.cirrane.node.storage.segment.OrphanFiles;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The storage work that involves peers: scrubbing, repair, retention and pruned receipts. */
public final class StorageMaintenance implements AutoCloseable {
  /** The peer transport's channel for {@link #onMessage}. */
  public static final int CHANNEL = 2;

  private static final Logger LOG = LoggerFactory.getLogger(StorageMaintenance.class);
  private static final Duration REPAIR_INTERVAL = Duration.ofSeconds(10);
  private static final Duration GAP_QUERY_INTERVAL = Duration.ofSeconds(10);
  private static final Duration SPACE_CHECK_INTERVAL = Duration.ofSeconds(3);
  private static final Duration FIRST_PRUNE_DELAY = Duration.ofSeconds(5);
  private static final Duration PRUNE_INTERVAL = Duration.ofMinutes(10);

  /** A holder answers 50 requests a second, so 600 nodes must spread theirs. */
  private static final Duration HOLDER_CHECK_INTERVAL = Duration.ofMinutes(1);

  /** An index compaction can need this much of the disk. */
  private static final int MIN_FREE_DISK_PERCENT = 15;

  /** One segment per interval is 19 GB a day. */
  private static final Duration SEGMENT_SCRUB_INTERVAL = Duration.ofMinutes(5);

  private static final Duration INDEX_SCRUB_INTERVAL = Duration.ofDays(1);

  private final LedgerStorage storage;
  private final StoragePeers peers;
  private final RepairFetcher fetcher;
  private final Scrubber scrubber;
  private final OrphanGapFetcher orphanGapFetcher;
  private final HistoryHolders holders;
  private final PrunedHistoryMonitor prunedHistoryMonitor;
  private final HistoryPruner pruner;
  private final ReceiptFetcher receiptFetcher;
  private final Optional<Duration> retention;

  @SuppressWarnings("ThreadPriorityCheck") // A scrub reads for seconds, and the replica goes first.
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          ArchiveWaits.allowWaits(
              Thread.ofPlatform()
                  .name("storage-maintenance")
                  .priority(Thread.MIN_PRIORITY + 1)
                  .daemon()
                  .factory()));

  private volatile long lastLostHeight;
  private volatile long confirmedHeight;
  private long gapQueryEpochNumber;
  private long nextScrubHeight;

  /** The tip at the start of the current pass, so that a growing ledger cannot prolong it. */
  private long lastScrubHeight;

  /**
   * @param retention how long blocks are kept; empty to keep all
   * @param send sends a message to one peer, from any thread
   */
  public StorageMaintenance(
      LedgerStorage storage,
      SignatureScheme scheme,
      String nodeId,
      Optional<Duration> retention,
      BiConsumer<String, Encodable> send) {
    this.storage = storage;

    this.retention = retention;
    peers = new StoragePeers(send, new HistoryServer(storage, retention.isPresent()));
    fetcher = new RepairFetcher(storage, scheme, peers, nodeId);
    scrubber = new Scrubber(storage, fetcher, storage::isDiskSpaceLow);
    orphanGapFetcher = new OrphanGapFetcher(storage, fetcher);
    holders = new HistoryHolders(storage, peers, nodeId);
    prunedHistoryMonitor = new PrunedHistoryMonitor(storage, holders, fetcher);
    pruner = new HistoryPruner(storage, holders);
    receiptFetcher = new ReceiptFetcher(storage, scheme, peers, nodeId);
    lastScrubHeight = storage.getStore().getManifest().tip().height();
    lastLostHeight = scrubber.reportLostFiles();
    // A random start covers the whole ledger even on a node that restarts often.
    nextScrubHeight = 1 + new Random().nextLong(lastScrubHeight + 1);
  }

  /** Starts the periodic work. */
  public void start(MeterRegistry registry) {
    // The newest file is the one that a crash may have damaged.
    long tipHeight = storage.getStore().getManifest().tip().height();
    thread.schedule(
        () -> runTask(() -> scrubber.scrubSegment(tipHeight)),
        REPAIR_INTERVAL.toMillis(),
        TimeUnit.MILLISECONDS);
    scheduleTask(Duration.ZERO, GAP_QUERY_INTERVAL, this::queryGapHolders);
    scheduleTask(REPAIR_INTERVAL, this::repairReportedBlocks);
    scheduleTask(
        SPACE_CHECK_INTERVAL,
        () -> {
          if (storage.getStore().getManifest().gap().isPresent() && storage.isDiskSpaceLow()) {
            freeSpaceForBackfill(System.currentTimeMillis());
          }
        });
    scheduleTask(
        HOLDER_CHECK_INTERVAL, () -> prunedHistoryMonitor.checkHolders(MIN_FREE_DISK_PERCENT));
    scheduleTask(SEGMENT_SCRUB_INTERVAL, this::maintainNextSegment);
    scheduleTask(INDEX_SCRUB_INTERVAL, storage.getRocksDatabase()::verifyChecksums);
    // An early first run finishes an interrupted one, and frees space when the period was
    // shortened.
    retention.ifPresent(
        period ->
            scheduleTask(
                FIRST_PRUNE_DELAY,
                PRUNE_INTERVAL,
                () -> pruneHistory(period, System.currentTimeMillis())));
    FunctionCounter.builder(
            "cirrane.storage.repaired.blocks", scrubber, Scrubber::getRepairedBlockCount)
        .description("Blocks that were repaired from peers")
        .register(registry);
    Gauge.builder(
            "cirrane.storage.damaged.blocks",
            storage.getStore().getBlocks().getDamagedHeights(),
            Set::size)
        .description("Unreadable blocks that await repair")
        .register(registry);
    Gauge.builder(
            "cirrane.storage.unconfirmed.pruned.blocks",
            prunedHistoryMonitor,
            PrunedHistoryMonitor::getUnconfirmedBlockCount)
        .description("Pruned blocks that nodes with over a third of the weight no longer confirm")
        .register(registry);
    Gauge.builder(
            "cirrane.storage.first.held.index",
            storage.getArchive(),
            LedgerArchive::getFirstHeldIndex)
        .description("The ledger index from which every entry is held")
        .register(registry);
  }

  /**
   * Returns whether the history that this node has yet to backfill, after a checkpoint or the loss
   * of segment files, could be lost with one more node's disk. Thread-safe.
   */
  public boolean isBackfillUrgent() {
    return getLastMissingHeight() > confirmedHeight;
  }

  private long getLastMissingHeight() {
    Optional<Manifest.Gap> gap = storage.getStore().getManifest().gap();
    return Math.max(lastLostHeight, gap.isPresent() ? gap.get().checkpoint().height() : 0);
  }

  /**
   * Holders with over two-thirds include an honest one after the loss of any third. A confirmation
   * holds for one epoch, since the next can remove the holders.
   */
  void queryGapHolders() {
    long lastHeight = getLastMissingHeight();
    long epochNumber = storage.getLatestEpoch().number();
    if (lastHeight == 0) {
      confirmedHeight = 0;
    } else if (lastHeight > confirmedHeight || epochNumber != gapQueryEpochNumber) {
      gapQueryEpochNumber = epochNumber;
      confirmedHeight = holders.queryConfirmedHeight(lastHeight, 2) >= lastHeight ? lastHeight : 0;
    }
  }

  void repairReportedBlocks() throws IOException {
    storage.getLog().getOrphans().discardFailedScans();
    orphanGapFetcher.fetchMissingBlocks();
    lastLostHeight = scrubber.reportLostFiles();
    if (!storage.getStore().getBlocks().getDamagedHeights().isEmpty()) {
      scrubber.repairReportedBlocks();
      lastLostHeight = scrubber.reportLostFiles();
    }
  }

  /**
   * The orphans of a lost index can fill the disk before the backfill reaches their blocks. Like
   * pruned blocks, they are deleted if an honest node holds them.
   */
  void freeSpaceForBackfill(long wallTimeMs) throws IOException {
    OrphanFiles orphans = storage.getLog().getOrphans();
    long lastHeight = storage.getStore().getManifest().getLastMissing().height();
    long checkedHeight = 0;
    for (OrphanFiles.Extent orphan : orphans.listFilesUpTo(lastHeight)) {
      checkedHeight =
          holders.confirmBlocks(
              Math.max(checkedHeight + 1, orphan.firstHeight()), orphan.lastHeight());
      if (checkedHeight < orphan.lastHeight()) {
        break;
      }
      orphans.deleteFile(orphan.path());
    }
    if (retention.isPresent()) {
      pruneHistory(retention.get(), wallTimeMs);
    }
  }

  /** Both this node's clock and the ledger's must have passed the period. */
  void pruneHistory(Duration period, long wallTimeMs) throws IOException {
    long ledgerTimeMs =
        storage.getStore().findLatestHead().map(head -> head.header().timestampMs()).orElse(0L);
    pruner.pruneBefore(Math.min(wallTimeMs, ledgerTimeMs) - period.toMillis());
  }

  void maintainNextSegment() throws IOException {
    if (nextScrubHeight > lastScrubHeight) {
      nextScrubHeight = 1;
      lastScrubHeight = storage.getStore().getManifest().tip().height();
    }
    nextScrubHeight = scrubber.scrubSegment(nextScrubHeight);
    new SegmentCompactor(storage).compactSegment(nextScrubHeight - 1);
  }

  /** The first run is at a random time, so that nodes that start together do not scrub together. */
  private void scheduleTask(Duration interval, IoTask task) {
    scheduleTask(interval.plusMillis(new Random().nextLong(interval.toMillis())), interval, task);
  }

  private void scheduleTask(Duration firstDelay, Duration interval, IoTask task) {
    thread.scheduleWithFixedDelay(
        () -> runTask(task), firstDelay.toMillis(), interval.toMillis(), TimeUnit.MILLISECONDS);
  }

  private void runTask(IoTask task) {
    try {
      task.run();
    } catch (IOException | RuntimeException e) {
      if (!thread.isShutdown()) {
        LOG.error("Storage maintenance failed, and will be retried", e);
      }
    }
  }

  /** Handles a message of {@link #CHANNEL} without blocking. */
  public void onMessage(String peerId, byte[] payload) {
    peers.onMessage(peerId, payload);
  }

  /**
   * Fetches and verifies what {@link LedgerArchive#createReceipt(long, long)} returns at a node
   * that holds the entry. Blocks for up to three request timeouts. An empty result does not prove
   * that the proposal is undecided.
   */
  public Optional<Receipt> fetchReceipt(Digest proposalId, long knownEpoch) {
    return receiptFetcher.fetchReceipt(proposalId, knownEpoch);
  }

  RepairFetcher getFetcher() {
    return fetcher;
  }

  Scrubber getScrubber() {
    return scrubber;
  }

  PrunedHistoryMonitor getPrunedHistoryMonitor() {
    return prunedHistoryMonitor;
  }

  HistoryPruner getPruner() {
    return pruner;
  }

  @Override
  public void close() {
    thread.shutdownNow();
    peers.close();
    thread.close();
  }
}
