package coop.cirrane.node.storage.database;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.ledger.table.StateChange;
import coop.cirrane.ledger.table.StateReader;
import coop.cirrane.ledger.table.StateSnapshot;
import coop.cirrane.node.disk.DirectoryHandle;
import coop.cirrane.node.disk.StorageException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionOptionsUniversal;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.FlushOptions;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Priority;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** The RocksDB instance with its memory limits. A call after {@link #close} throws. Thread-safe. */
public final class RocksDatabase implements AutoCloseable {
  /** Separate column families keep the cost of state reads independent of the ledger's size. */
  public enum Table {
    STATE,
    INDEX
  }

  /** All nodes write the same rows, so with one size they would all flush at the same moment. */
  private static final long MEMTABLE_BYTES =
      ThreadLocalRandom.current().nextLong(10 << 20, 14 << 20);

  /** RocksDB reports no errno, and the text of one depends on the locale. */
  private static final Pattern READ_FAILURE = Pattern.compile("While (pread|reading)");

  private final Path directory;
  private final @Nullable DirectoryHandle directoryHandle;
  private final RocksDB database;
  private final List<ColumnFamilyHandle> handles = new ArrayList<>();
  private final Deque<AbstractNativeReference> resources = new ArrayDeque<>();
  private final Set<ReadOptions> snapshotOptions = ConcurrentHashMap.newKeySet();
  private final ReadOptions latestOptions;
  private final Consumer<RocksDBException> onCorruption;

  /** Keeps native objects alive during a call. */
  private final ReadWriteLock closeLock = new ReentrantReadWriteLock();

  private boolean isClosed;

  @FunctionalInterface
  private interface Operation<T extends @Nullable Object> {
    T run() throws RocksDBException;
  }

  public RocksDatabase(
      Path directory, long blockCacheByteCount, Consumer<RocksDBException> onCorruption)
      throws RocksDBException {
    RocksDB.loadLibrary();
    BackgroundThreads.start();
    this.directory = directory;
    this.onCorruption = onCorruption;
    directoryHandle =
        directory.toString().codePoints().allMatch(Character::isBmpCodePoint)
            ? null
            : new DirectoryHandle(directory);
    Cache blockCache = register(new LRUCache(blockCacheByteCount, 2, false, 0.5));
    // Partitioned indexes and filters in the block cache bound memory at any ledger size.
    BlockBasedTableConfig tableConfig =
        new BlockBasedTableConfig()
            .setBlockCache(blockCache)
            .setFilterPolicy(register(new BloomFilter(10)))
            .setIndexType(IndexType.kTwoLevelIndexSearch)
            .setPartitionFilters(true)
            .setCacheIndexAndFilterBlocks(true)
            .setCacheIndexAndFilterBlocksWithHighPriority(true)
            .setPinTopLevelIndexAndFilter(true)
            .setPinL0FilterAndIndexBlocksInCache(true);
    ColumnFamilyOptions tableOptions =
        register(new ColumnFamilyOptions())
            .setTableFormatConfig(tableConfig)
            .setCompressionType(CompressionType.NO_COMPRESSION)
            .setWriteBufferSize(MEMTABLE_BYTES)
            .setMaxWriteBufferNumber(3)
            .setMemtablePrefixBloomSizeRatio(0.02)
            .setMemtableWholeKeyFiltering(true)
            .setTargetFileSizeBase(32 << 20)
            .setMaxBytesForLevelBase(128 << 20)
            .setLevel0FileNumCompactionTrigger(8);
    // Index keys are random and never overwritten, so tiers rewrite them less often than levels do.
    ColumnFamilyOptions indexOptions =
        register(new ColumnFamilyOptions(tableOptions))
            .setCompactionStyle(CompactionStyle.UNIVERSAL)
            .setLevel0FileNumCompactionTrigger(10)
            // The last item applies to all further levels, which only compactions write.
            .setCompressionPerLevel(
                List.of(CompressionType.NO_COMPRESSION, CompressionType.ZSTD_COMPRESSION))
            .setCompactionOptionsUniversal(
                register(new CompactionOptionsUniversal()).setSizeRatio(20).setMinMergeWidth(3));
    DBOptions options =
        register(createManifestOptions())
            .setCreateIfMissing(true)
            .setCreateMissingColumnFamilies(true)
            .setAllowFAllocate(false)
            .setAtomicFlush(true)
            .setAllowConcurrentMemtableWrite(false)
            .setMaxOpenFiles(256)
            .setMaxFileOpeningThreads(1)
            .setMaxBackgroundJobs(2)
            .setBytesPerSync(1 << 20)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setKeepLogFileNum(2)
            .setMaxLogFileSize(1 << 20)
            .setStatsDumpPeriodSec(0)
            .setStatsPersistPeriodSec(0);
    latestOptions = register(new ReadOptions());
    try {
      database =
          RocksDB.open(
              options,
              directoryHandle == null ? directory.toString() : directoryHandle.getAsciiPath(),
              List.of(
                  new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, tableOptions),
                  new ColumnFamilyDescriptor(
                      "index".getBytes(StandardCharsets.UTF_8), indexOptions)),
              handles);
    } catch (RocksDBException e) {
      closeResources();
      throw e;
    }
    BackgroundThreads.countDatabase(1);
  }

  /**
   * Makes every flush or compaction write a new manifest, since a torn append would destroy the
   * synced records in its page (journal/torn-manifest-page.md). The binding lacks one of the
   * setters.
   */
  private static DBOptions createManifestOptions() {
    Properties properties = new Properties();
    properties.setProperty("max_manifest_file_size", "0");
    properties.setProperty("max_manifest_space_amp_pct", "0");
    return requireNonNull(
        DBOptions.getDBOptionsFromProps(properties), "RocksDB rejected the manifest options");
  }

  private void closeResources() {
    resources.forEach(AbstractNativeReference::close);
    if (directoryHandle != null) {
      directoryHandle.close();
    }
  }

  /** On one core, flushes and compactions must yield to the replica. */
  private static final class BackgroundThreads {
    private static boolean isStarted;
    private static int databaseCount;

    /**
     * A database runs one compaction at a time, which can take minutes, and stops its writes at 36
     * files of level 0. With a thread for each, none waits for the compaction of another.
     */
    static synchronized void countDatabase(int difference) {
      databaseCount += difference;
      Env.getDefault().incBackgroundThreadsIfNeeded(databaseCount, Priority.LOW);
    }

    /**
     * A native thread inherits the nice value of its creator. The library's own lower priority
     * suits only compactions: a flush that starves would block commits.
     */
    @SuppressWarnings("ThreadPriorityCheck")
    static synchronized void start() {
      if (!isStarted) {
        isStarted = true;
        Env.getDefault().lowerThreadPoolCPUPriority(Priority.LOW);
        Uninterruptibles.joinUninterruptibly(
            Thread.ofPlatform()
                .priority(Thread.MIN_PRIORITY + 1)
                .start(() -> Env.getDefault().setBackgroundThreads(1, Priority.HIGH)));
      }
    }
  }

  private <T extends AbstractNativeReference> T register(T resource) {
    resources.push(resource);
    return resource;
  }

  /** Returns whether the files are corrupt. A failed read can be transient, and does not count. */
  public static boolean isCorruption(RocksDBException exception) {
    Status status = exception.getStatus();
    return status != null && status.getCode() == Status.Code.Corruption && !isReadFailure(status);
  }

  /**
   * Returns whether a database that can be rebuilt should be: its files are corrupt or fail a read.
   * A failed open or write leaves the data intact.
   */
  public static boolean isDamage(RocksDBException exception) {
    Status status = exception.getStatus();
    return isCorruption(exception) || (status != null && isReadFailure(status));
  }

  private static boolean isReadFailure(Status status) {
    return READ_FAILURE.matcher(String.valueOf(status.getState())).find();
  }

  /** Returns whether the file {@code CURRENT} exists, and names no existing manifest. */
  public static boolean lacksManifest(Path directory) throws IOException {
    Path current = directory.resolve("CURRENT");
    if (!Files.exists(current)) {
      return false;
    }
    String name = Files.readString(current, StandardCharsets.ISO_8859_1).strip();
    return !name.matches("MANIFEST-[0-9]+") || Files.notExists(directory.resolve(name));
  }

  public StateReader getReader(Table table) {
    return new TableReader(table, latestOptions);
  }

  public StateSnapshot openSnapshot(Table table) {
    return run(
        () -> {
          ReadOptions options =
              new ReadOptions().setFillCache(false).setSnapshot(database.getSnapshot());
          snapshotOptions.add(options);
          return new TableReader(table, options);
        });
  }

  /**
   * Writes one buffer per table, atomically. The segment log is the write-ahead log, so the rows
   * are durable only after the memtables fill up, or if {@code isSynced}.
   */
  public void write(List<WriteBuffer> buffers, boolean isSynced) {
    run(
        () -> {
          try (WriteBatch batch =
                  new WriteBatch(buffers.stream().mapToInt(WriteBuffer::getByteCount).sum());
              WriteOptions options = new WriteOptions().setDisableWAL(true)) {
            for (int tableIndex = 0; tableIndex < buffers.size(); tableIndex++) {
              addRows(buffers.get(tableIndex), handles.get(tableIndex), batch);
            }
            database.write(options, batch);
          }
          if (isSynced) {
            try (FlushOptions options =
                new FlushOptions().setWaitForFlush(true).setAllowWriteStall(true)) {
              database.flush(options, handles);
            }
          }
          return true;
        });
  }

  /** Like {@link #write}, for a database that has no {@link BufferedDatabase} in front of it. */
  public void writeChanges(Table table, List<StateChange> changes, boolean isSynced) {
    WriteBuffer empty = WriteBuffer.createEmpty(0);
    write(
        Arrays.stream(Table.values())
            .map(other -> other == table ? empty.apply(changes) : empty)
            .toList(),
        isSynced);
  }

  private static void addRows(WriteBuffer buffer, ColumnFamilyHandle handle, WriteBatch batch)
      throws RocksDBException {
    for (StateChange.DeleteRange range : buffer.getDeletedRanges()) {
      batch.deleteRange(handle, range.fromKey(), range.toKey());
    }
    // With arrays, each row would be copied once on the heap and once more by the binding.
    try (Arena arena = Arena.ofConfined()) {
      int capacity = buffer.getMaxItemByteCount();
      ByteBuffer key = arena.allocate(capacity).asByteBuffer();
      ByteBuffer value = arena.allocate(capacity).asByteBuffer();
      for (int index = 0; index < buffer.getRowCount(); index++) {
        if (buffer.copyRow(index, key, value)) {
          batch.put(handle, key, value);
        } else {
          batch.delete(handle, key);
        }
      }
    }
  }

  public long getFileByteCount(Table table) {
    return run(
        () ->
            database.getLongProperty(handles.get(table.ordinal()), "rocksdb.live-sst-files-size"));
  }

  /** Checks the checksum of every block of every table file. */
  public void verifyChecksums() {
    run(
        () -> {
          database.verifyChecksum();
          return true;
        });
  }

  /** Rewrites the table, which frees the space of deleted rows. */
  public void compact(Table table) {
    run(
        () -> {
          database.compactRange(handles.get(table.ordinal()));
          return true;
        });
  }

  @CanIgnoreReturnValue
  private <T extends @Nullable Object> T run(Operation<T> operation) {
    Lock lock = closeLock.readLock();
    lock.lock();
    try {
      checkState(!isClosed, "the index in %s is closed", directory);
      return operation.run();
    } catch (RocksDBException e) {
      if (isDamage(e)) {
        onCorruption.accept(e);
      }
      throw new StorageException("cannot use the index in " + directory, e);
    } finally {
      lock.unlock();
    }
  }

  private void releaseSnapshot(ReadOptions options) {
    if (snapshotOptions.remove(options)) {
      database.releaseSnapshot(options.snapshot());
      options.close();
    }
  }

  @Override
  public void close() {
    closeLock.writeLock().lock();
    try {
      if (!isClosed) {
        isClosed = true;
        List.copyOf(snapshotOptions).forEach(this::releaseSnapshot);
        handles.forEach(ColumnFamilyHandle::close);
        database.close();
        BackgroundThreads.countDatabase(-1);
        closeResources();
      }
    } finally {
      closeLock.writeLock().unlock();
    }
  }

  private final class TableReader implements StateSnapshot {
    private final ColumnFamilyHandle handle;
    private final ReadOptions options;

    TableReader(Table table, ReadOptions options) {
      handle = handles.get(table.ordinal());
      this.options = options;
    }

    @Override
    public byte @Nullable [] getState(byte[] key) {
      return RocksDatabase.this.<byte @Nullable []>run(
          () -> database.get(handle, getOptions(), key));
    }

    @Override
    public void scanState(byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {
      run(
          () -> {
            try (Slice upperBound = new Slice(toKey);
                ReadOptions scanOptions =
                    new ReadOptions(getOptions()).setIterateUpperBound(upperBound);
                RocksIterator iterator = database.newIterator(handle, scanOptions)) {
              iterator.seek(fromKey);
              while (iterator.isValid() && visitor.test(iterator.key(), iterator.value())) {
                iterator.next();
              }
              iterator.status();
            }
            return true;
          });
    }

    private ReadOptions getOptions() {
      checkState(options.isOwningHandle(), "the snapshot is closed");
      return options;
    }

    @Override
    public void close() {
      closeLock.readLock().lock();
      try {
        releaseSnapshot(options);
      } finally {
        closeLock.readLock().unlock();
      }
    }
  }
}
