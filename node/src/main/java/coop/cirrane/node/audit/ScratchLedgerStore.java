package coop.cirrane.node.audit;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.ChainSegment;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.ledger.CheckpointBase;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.LedgerStore;
import coop.cirrane.ledger.MemoryLimits;
import coop.cirrane.ledger.PageHistory;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.ledger.table.StateChange;
import coop.cirrane.ledger.table.StateReader;
import coop.cirrane.ledger.table.StateSnapshot;
import coop.cirrane.node.disk.StorageException;
import coop.cirrane.node.storage.LedgerStorage;
import coop.cirrane.node.storage.database.BufferedDatabase;
import coop.cirrane.node.storage.database.RocksDatabase;
import coop.cirrane.node.storage.database.RocksDatabase.Table;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * The store of an audit: state rows and the blocks of open batches in a temporary directory, and no
 * history. Its memory does not grow with the ledger. One thread writes.
 */
final class ScratchLedgerStore implements LedgerStore, Closeable {
  private static final int MAX_MEMORY_BLOCK_COUNT = 64;

  private static final long FLUSH_INTERVAL_MS = 50;
  private static final long BLOCK_CACHE_BYTES = 256 << 20;

  private final ScheduledExecutorService flushThread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("audit-flush").daemon().factory());

  /** A signal is the usual end of an audit that follows nodes. */
  private final Thread shutdownHook = new Thread(this::deleteState);

  private final Path directory;
  private final RocksDatabase rocksDatabase;
  private final BufferedDatabase database;
  private final StateReader state;
  private final StateReader spilledBlocks;
  private final NavigableMap<Long, Block> blocks = new ConcurrentSkipListMap<>();
  private final Map<Long, EpochTransition> transitions = new ConcurrentHashMap<>();
  private final NavigableSet<Long> spilledHeights = new TreeSet<>();
  private volatile Optional<Head> latestHead = Optional.empty();

  ScratchLedgerStore() throws IOException {
    directory = Files.createTempDirectory("cirrane-audit");
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    try {
      rocksDatabase = new RocksDatabase(directory, BLOCK_CACHE_BYTES, _ -> {});
    } catch (RocksDBException e) {
      throw new StorageException("cannot create the audit's state in " + directory, e);
    }
    database = new BufferedDatabase(rocksDatabase, () -> {});
    // A failure stays recorded in the database, and the next write reports it.
    flushThread.scheduleWithFixedDelay(
        () -> database.flush(false), FLUSH_INTERVAL_MS, FLUSH_INTERVAL_MS, TimeUnit.MILLISECONDS);
    state = database.getReader(Table.STATE);
    spilledBlocks = database.getReader(Table.INDEX);
  }

  @Override
  public PageHistory getPageHistory(long number) {
    throw new HistoryUnavailableException("the store keeps no history");
  }

  @Override
  public void append(ExecutedBlock executed, Optional<Head> head) {
    BlockHeader header = executed.block().header();
    blocks.put(header.height(), executed.block());
    long oldestHeight = executed.state().getOldestReferencedHeight();
    List<StateChange> blockChanges = new ArrayList<>();
    if (blocks.size() > MAX_MEMORY_BLOCK_COUNT) {
      Map.Entry<Long, Block> oldest = requireNonNull(blocks.pollFirstEntry());
      if (oldest.getKey() >= oldestHeight) {
        blockChanges.add(
            new StateChange.Put(Longs.toByteArray(oldest.getKey()), oldest.getValue().encode()));
        spilledHeights.add(oldest.getKey());
      }
    }
    while (!spilledHeights.isEmpty()
        && spilledHeights.first() < oldestHeight - MAX_MEMORY_BLOCK_COUNT) {
      blockChanges.add(new StateChange.Delete(Longs.toByteArray(spilledHeights.removeFirst())));
    }
    database.write(executed.stateChanges(), blockChanges);
    if (header.closesEpoch()) {
      transitions.put(
          header.epoch(), new EpochTransition(head.orElseThrow(), executed.snapshotChanges()));
    }
    latestHead = head.isPresent() ? head : latestHead;
  }

  @Override
  public Optional<Block> findBlock(long height) {
    return Optional.ofNullable(blocks.get(height))
        .or(
            () ->
                Optional.ofNullable(spilledBlocks.getState(Longs.toByteArray(height)))
                    .map(bytes -> ByteReader.decode(bytes, Block::read)));
  }

  @Override
  public Optional<Head> findLatestHead() {
    return latestHead;
  }

  @Override
  public Optional<EpochTransition> findTransition(long epochNumber) {
    return Optional.ofNullable(transitions.get(epochNumber));
  }

  @Override
  public Optional<ChainSegment> readChain(long fromHeight, int maxByteCount, int maxBlockCount) {
    return Optional.empty();
  }

  @Override
  public byte @Nullable [] getState(byte[] key) {
    return state.getState(key);
  }

  @Override
  public void scanState(byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {
    state.scanState(fromKey, toKey, visitor);
  }

  @Override
  public MemoryLimits getMemoryLimits() {
    return MemoryLimits.DEFAULT.withVersionKeyCount(1 << 21);
  }

  @Override
  public StateSnapshot openSnapshot() {
    return database.openSnapshot(Table.STATE);
  }

  @Override
  public void writeState(List<StateChange> changes) {
    database.write(changes, List.of());
  }

  @Override
  public void installCheckpoint(CheckpointBase base, List<StateChange> changes) {
    throw new UnsupportedOperationException("an audit starts at the genesis");
  }

  @Override
  public void close() {
    deleteState();
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
  }

  private synchronized void deleteState() {
    flushThread.close();
    rocksDatabase.close();
    try {
      LedgerStorage.deleteDirectory(directory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
