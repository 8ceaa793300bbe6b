package coop.cirrane.node.storage;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.ledger.InvalidBlockException;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.LedgerStore;
import coop.cirrane.ledger.archive.ArchivedBlock;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.ledger.execution.StateMachine;
import coop.cirrane.node.disk.DurableFiles;
import coop.cirrane.node.disk.StorageException;
import coop.cirrane.node.storage.database.BufferedDatabase;
import coop.cirrane.node.storage.database.RocksDatabase;
import coop.cirrane.node.storage.segment.PageCopyFiles;
import coop.cirrane.node.storage.segment.SegmentLog;
import coop.cirrane.node.storage.segment.SyncedHeightFile;
import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The ledger in a data directory. The segment log is the source of truth and the write-ahead log: a
 * start executes the blocks that the index lacks, which rebuilds a lost index too.
 */
public final class LedgerStorage implements Closeable {
  public static final String SEGMENTS_DIRECTORY = "segments";
  public static final String INDEX_DIRECTORY = "index";

  public static final int MAX_SEGMENT_BYTES = 64 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(LedgerStorage.class);

  /** A file in the index directory that makes the next start rebuild the index. */
  private static final String CORRUPTION_MARKER = "CORRUPT";

  private static final long BLOCK_CACHE_BYTES = 16 << 20;

  /** Holds the filters and the partitioned indexes of about 50 million entries. */
  private static final long MIRROR_BLOCK_CACHE_BYTES = 128 << 20;

  private static final Duration FLUSH_INTERVAL = Duration.ofMillis(500);

  /**
   * Bounds the blocks that a start executes after a crash, at a load too low to fill the memtables.
   */
  private static final int FLUSHES_PER_INDEX_SYNC = 480;

  /** The free space for new blocks and logs, beside that for a compaction of the index. */
  private static final long RESERVED_BYTES = 1L << 30;

  /** One head proves all blocks before it, and costs as much as executing several. */
  private static final int ORPHANS_PER_HEAD_CHECK = 256;

  /** The reserve of a small disk. */
  private static final int MAX_RESERVED_PERCENT = 15;

  private final RocksDatabase rocksDatabase;
  private final SegmentLog log;
  private final BufferedDatabase database;
  private final DiskLedgerStore store;
  private final DamagedHeightsFile damagedHeightsFile;
  private final StateMachine ledger;
  private final DiskLedgerArchive archive;
  private final Consumer<StorageException> onFailure;

  @SuppressWarnings("ThreadPriorityCheck") // On one core, the replica goes first.
  private final ScheduledExecutorService flushThread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform()
              .name("storage-flush")
              .priority(Thread.MIN_PRIORITY + 1)
              .daemon()
              .factory());

  private int unsyncedFlushCount;

  private LedgerStorage(
      RocksDatabase rocksDatabase,
      SegmentLog log,
      Genesis genesis,
      Function<LedgerStore, StateMachine> createLedger,
      Consumer<StorageException> onFailure)
      throws IOException {
    this.rocksDatabase = rocksDatabase;
    this.log = log;
    this.onFailure = onFailure;
    database = new BufferedDatabase(rocksDatabase, log::sync);
    store =
        new DiskLedgerStore(
            genesis.ledgerId(),
            log,
            database,
            flushThread,
            () -> requestRebuild(log.getDirectory().resolveSibling(INDEX_DIRECTORY)));
    ledger = createLedger.apply(store);
    archive = new DiskLedgerArchive(store, ledger);
    store.recordReferences(ledger.getFinalizedState());
    replayLog();
    replayOrphanedBlocks();
    damagedHeightsFile = new DamagedHeightsFile(log.getDirectory(), store);
  }

  /**
   * Opens or creates the ledger, and recovers from a crash.
   *
   * @param onFailure called from any thread when the disk is full, failing or corrupt; it must stop
   *     the node
   */
  public static LedgerStorage open(
      Path dataDirectory,
      Genesis genesis,
      SignatureScheme scheme,
      Consumer<StorageException> onFailure)
      throws IOException {
    return open(dataDirectory, genesis, scheme, onFailure, MAX_SEGMENT_BYTES);
  }

  /** Like {@link #open}, with a larger cache of the index. */
  public static LedgerStorage openForMirror(
      Path dataDirectory,
      Genesis genesis,
      SignatureScheme scheme,
      Consumer<StorageException> onFailure)
      throws IOException {
    return open(
        dataDirectory,
        genesis,
        onFailure,
        MAX_SEGMENT_BYTES,
        MIRROR_BLOCK_CACHE_BYTES,
        store -> new StateMachine(genesis, scheme, store));
  }

  static LedgerStorage open(
      Path dataDirectory,
      Genesis genesis,
      SignatureScheme scheme,
      Consumer<StorageException> onFailure,
      int maxSegmentByteCount)
      throws IOException {
    return open(
        dataDirectory,
        genesis,
        onFailure,
        maxSegmentByteCount,
        store -> new StateMachine(genesis, scheme, store));
  }

  static LedgerStorage open(
      Path dataDirectory,
      Genesis genesis,
      Consumer<StorageException> onFailure,
      int maxSegmentByteCount,
      Function<LedgerStore, StateMachine> createLedger)
      throws IOException {
    return open(
        dataDirectory, genesis, onFailure, maxSegmentByteCount, BLOCK_CACHE_BYTES, createLedger);
  }

  private static LedgerStorage open(
      Path dataDirectory,
      Genesis genesis,
      Consumer<StorageException> onFailure,
      int maxSegmentByteCount,
      long cacheByteCount,
      Function<LedgerStore, StateMachine> createLedger)
      throws IOException {
    AtomicBoolean isStopping = new AtomicBoolean();
    try {
      return openOnce(
          dataDirectory,
          genesis,
          onFailure.andThen(_ -> isStopping.set(true)),
          maxSegmentByteCount,
          cacheByteCount,
          createLedger);
    } catch (StorageException e) {
      if (isStopping.get()
          || !Files.exists(dataDirectory.resolve(INDEX_DIRECTORY).resolve(CORRUPTION_MARKER))) {
        throw e;
      }
      // The state needs a damaged block. Nothing runs yet, so the rebuild needs no restart.
      LOG.warn("Opening the ledger again: {}", e.getMessage());
      return openOnce(
          dataDirectory, genesis, onFailure, maxSegmentByteCount, cacheByteCount, createLedger);
    }
  }

  private static LedgerStorage openOnce(
      Path dataDirectory,
      Genesis genesis,
      Consumer<StorageException> onFailure,
      int maxSegmentByteCount,
      long cacheByteCount,
      Function<LedgerStore, StateMachine> createLedger)
      throws IOException {
    Path indexDirectory = dataDirectory.resolve(INDEX_DIRECTORY);
    RocksDatabase rocksDatabase = openIndex(indexDirectory, cacheByteCount, onFailure);
    SegmentLog log = null;
    try {
      log = new SegmentLog(dataDirectory.resolve(SEGMENTS_DIRECTORY), maxSegmentByteCount);
      DurableFiles.sync(dataDirectory);
      log.restoreLastPage();
      LedgerStorage storage =
          new LedgerStorage(rocksDatabase, log, genesis, createLedger, onFailure);
      storage.flushThread.scheduleWithFixedDelay(
          storage::flushPeriodically,
          FLUSH_INTERVAL.toMillis(),
          FLUSH_INTERVAL.toMillis(),
          TimeUnit.MILLISECONDS);
      return storage;
    } catch (IOException | RuntimeException e) {
      rocksDatabase.close();
      if (log != null) {
        log.close();
      }
      throw e;
    }
  }

  private static RocksDatabase openIndex(
      Path directory, long cacheByteCount, Consumer<StorageException> onFailure)
      throws IOException {
    Consumer<RocksDBException> onCorruption =
        cause -> {
          requestRebuild(directory);
          onFailure.accept(
              new StorageException(
                  "the index in " + directory + " is corrupt; a restart rebuilds it", cause));
        };
    boolean isCorrupt = Files.exists(directory.resolve(CORRUPTION_MARKER));
    while (true) {
      if (isCorrupt) {
        LOG.warn("The index in {} is corrupt; rebuilding it from the block log", directory);
        deleteIndex(directory);
      }
      try {
        return new RocksDatabase(Files.createDirectories(directory), cacheByteCount, onCorruption);
      } catch (RocksDBException e) {
        if (isCorrupt || !(RocksDatabase.isDamage(e) || RocksDatabase.lacksManifest(directory))) {
          throw new StorageException("cannot open the index in " + directory, e);
        }
        isCorrupt = true;
      }
    }
  }

  private static void requestRebuild(Path indexDirectory) {
    try {
      Files.write(indexDirectory.resolve(CORRUPTION_MARKER), new byte[0]);
    } catch (IOException e) {
      LOG.error("Cannot mark {} as corrupt; delete it before the restart", indexDirectory, e);
    }
  }

  /** The rename makes the deletion atomic. */
  private static void deleteIndex(Path directory) throws IOException {
    Path trash = directory.resolveSibling(INDEX_DIRECTORY + ".deleted");
    deleteDirectory(trash);
    Files.move(directory, trash);
    deleteDirectory(trash);
  }

  /** Deletes a directory tree, if it exists. */
  public static void deleteDirectory(Path directory) throws IOException {
    if (Files.exists(directory)) {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private void replayLog() {
    long lastHeight = store.getRecoveredHeight();
    for (long height = store.getManifest().tip().height() + 1; height <= lastHeight; height++) {
      String description = "block " + height + " in " + log.getDirectory();
      ArchivedBlock archived =
          store
              .getBlocks()
              .readFromDisk(height)
              .orElseThrow(() -> new StorageException("cannot read " + description));
      replayBlock(archived, description);
      if (height % 100_000 == 0) {
        LOG.info("Indexed {} of {} blocks", height, lastHeight);
      }
    }
  }

  /** Appends the blocks that followed a damaged one, once the log holds that one again. */
  private void replayOrphanedBlocks() {
    long height = store.getManifest().tip().height() + 1;
    for (long lastHeight; (lastHeight = findProvedOrphanHeight()) >= height; ) {
      for (; height <= lastHeight; height++) {
        ArchivedBlock archived = store.findOrphanedBlock(height).orElse(null);
        if (archived == null) {
          return;
        }
        replayBlock(archived, "block " + height + " in " + log.getDirectory() + "/*.orphan");
      }
    }
  }

  /**
   * Returns the height of an orphan with a valid head that orphans link to the tip, or 0. A
   * proposal can hold the imitation of a block, but not of its head.
   */
  private long findProvedOrphanHeight() {
    LedgerState state = ledger.getFinalizedState();
    Digest hash = state.blockHash();
    ArchivedBlock last = null;
    for (long height = state.height() + 1;
        last == null
            || (!last.header().closesEpoch() && height <= state.height() + ORPHANS_PER_HEAD_CHECK);
        height++) {
      ArchivedBlock archived = store.findOrphanedBlock(height).orElse(null);
      if (archived == null || !archived.header().parentHash().equals(hash)) {
        break;
      }
      hash = archived.block().hash();
      last = archived.head().isPresent() ? archived : last;
    }
    if (last == null) {
      return 0;
    }
    Head head = last.head().orElseThrow();
    return head.matchesBlock(last.header())
            && head.verify(ledger.getContext().scheme, state.epoch())
        ? last.height()
        : 0;
  }

  private void replayBlock(ArchivedBlock archived, String description) {
    try {
      ledger.commit(ledger.executeFinal(archived.block()), archived.head());
    } catch (InvalidBlockException e) {
      throw new StorageException(description + " does not continue the ledger of this genesis", e);
    }
  }

  private void flushPeriodically() {
    try {
      archive.trimCaches();
      boolean isSynced = unsyncedFlushCount >= FLUSHES_PER_INDEX_SYNC;
      boolean hasWritten = database.flush(isSynced);
      unsyncedFlushCount = isSynced ? 0 : unsyncedFlushCount + (hasWritten ? 1 : 0);
      log.evictOldFile();
      damagedHeightsFile.saveHeights();
    } catch (RuntimeException e) {
      flushThread.shutdown();
      onFailure.accept(
          e instanceof StorageException failure
              ? failure
              : new StorageException("cannot flush the index", e));
    }
  }

  /** Returns the state machine, at the last stored block. */
  public StateMachine getLedger() {
    return ledger;
  }

  public DiskLedgerStore getStore() {
    return store;
  }

  /** Returns whether blocks that a checkpoint skipped await the backfill. Thread-safe. */
  public boolean hasHistoryGap() {
    return getStore().getManifest().gap().isPresent();
  }

  public LedgerArchive getArchive() {
    return archive;
  }

  /** Makes every block that was appended before the call durable. Callable from any thread. */
  public void sync() {
    database.syncLog();
  }

  /** Returns whether a download of history must wait for free space. Thread-safe. */
  public boolean isDiskSpaceLow() {
    File directory = log.getDirectory().toFile();
    long indexByteCount =
        Arrays.stream(RocksDatabase.Table.values())
            .mapToLong(rocksDatabase::getFileByteCount)
            .sum();
    return directory.getUsableSpace()
        < Math.min(
            RESERVED_BYTES + indexByteCount,
            directory.getTotalSpace() / 100 * MAX_RESERVED_PERCENT);
  }

  /** Returns whether the disk is nearly full, and the archive tier is due to free some of it. */
  public boolean awaitsArchiveTier() {
    return store.getBlocks().getArchived().hasBacklog() && isDiskSpaceLow();
  }

  /** Returns whether the archive tier holds the block after the tip, as after a lost index. */
  public boolean isBehindArchiveTier() {
    long nextHeight = store.getManifest().tip().height() + 1;
    return store.getBlocks().getArchived().findFirstHeight(nextHeight).isPresent();
  }

  /** Returns the epoch of the next block. Thread-safe. */
  Epoch getLatestEpoch() {
    long number =
        store
            .findLatestHead()
            .map(head -> head.header().epoch() + (head.header().closesEpoch() ? 1 : 0))
            .orElse(0L);
    return ledger.findEpoch(number).or(() -> ledger.findEpoch(number - 1)).orElseThrow();
  }

  SegmentLog getLog() {
    return log;
  }

  BufferedDatabase getDatabase() {
    return database;
  }

  RocksDatabase getRocksDatabase() {
    return rocksDatabase;
  }

  @Override
  public void close() throws IOException {
    flushThread.close();
    try (log;
        rocksDatabase;
        var _ = store.getBlocks().getArchived()) {
      damagedHeightsFile.saveHeights();
      if (database.isUsable()) {
        database.flush(true);
        log.sync();
        SyncedHeightFile.raiseHeight(log.getDirectory(), store.getManifest().tip().height());
        // After any other stop, the next start needs the copies.
        for (PageCopyFiles copyFiles : PageCopyFiles.values()) {
          log.deletePageCopies(copyFiles);
        }
      }
    }
  }
}
