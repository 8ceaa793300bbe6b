package coop.cirrane.node.storage.database;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.ledger.table.StateChange;
import coop.cirrane.ledger.table.StateReader;
import coop.cirrane.ledger.table.StateSnapshot;
import coop.cirrane.node.disk.StorageException;
import coop.cirrane.node.storage.database.RocksDatabase.Table;
import java.io.Flushable;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Write-back buffers in front of RocksDB. A write touches memory only. A flush syncs the segment
 * log before it writes the rows, so that RocksDB never describes a block that a power loss erased.
 * Thread-safe.
 */
public final class BufferedDatabase {
  /** Past this size a writer flushes by itself, so that a stalled disk cannot exhaust memory. */
  private static final long MAX_BUFFER_BYTES = 16 << 20;

  private final RocksDatabase database;
  private final Flushable log;
  private final Object flushLock = new Object();

  /** The generation that receives writes, then that of a running flush. */
  private volatile List<Generation> generations = List.of(Generation.createEmpty());

  /**
   * The arrays of the last flush. New ones would hold megabytes for a second, which is long enough
   * to reach the old generation. Guarded by {@link #flushLock}.
   */
  private Generation spare = Generation.createEmpty();

  /**
   * One buffer per table.
   *
   * @param readerCount the reads of any view of the buffers' arrays, or -1 once those are reused
   */
  private record Generation(List<WriteBuffer> buffers, AtomicInteger readerCount) {
    static Generation createEmpty() {
      return new Generation(
          List.of(WriteBuffer.createEmpty(0), WriteBuffer.createEmpty(0)), new AtomicInteger());
    }

    long countBytes() {
      return (long) buffers.getFirst().getByteCount() + buffers.getLast().getByteCount();
    }

    boolean tryAcquire() {
      return readerCount.getAndUpdate(count -> count < 0 ? count : count + 1) >= 0;
    }

    /** Requires that new reads cannot find this generation. A slow reader keeps the arrays. */
    Generation recycle() {
      return readerCount.compareAndSet(0, -1)
          ? new Generation(buffers.stream().map(WriteBuffer::recycle).toList(), new AtomicInteger())
          : createEmpty();
    }
  }

  private volatile @Nullable StorageException failure;

  /** {@code log} must sync the blocks that the rows describe. */
  public BufferedDatabase(RocksDatabase database, Flushable log) {
    this.database = database;
    this.log = log;
  }

  /** Applies both lists. A flush holds all of them or none. */
  public void write(
      List<? extends StateChange> stateChanges, List<? extends StateChange> indexChanges) {
    checkUsable();
    boolean isFull;
    synchronized (this) {
      Generation previous = generations.getFirst();
      Generation next =
          new Generation(
              List.of(
                  previous.buffers.get(Table.STATE.ordinal()).apply(stateChanges),
                  previous.buffers.get(Table.INDEX.ordinal()).apply(indexChanges)),
              previous.readerCount);
      generations = generations.size() == 1 ? List.of(next) : List.of(next, generations.getLast());
      isFull = next.countBytes() > MAX_BUFFER_BYTES;
    }
    if (isFull) {
      flush(false);
    }
  }

  /** Lets a background writer flush long before the buffer is full. */
  public void flushIfLarge() {
    boolean isLarge;
    synchronized (this) {
      isLarge = generations.getFirst().countBytes() > MAX_BUFFER_BYTES / 4;
    }
    if (isLarge) {
      flush(false);
    }
  }

  /** Moves the buffered rows into RocksDB. Returns whether there were any. */
  @CanIgnoreReturnValue
  public boolean flush(boolean isSynced) {
    synchronized (flushLock) {
      checkUsable();
      Generation flushed;
      synchronized (this) {
        flushed = generations.getFirst();
        if (flushed.countBytes() == 0 && !isSynced) {
          return false;
        }
        generations = List.of(spare, flushed);
      }
      syncLog();
      try {
        database.write(flushed.buffers, isSynced);
      } catch (StorageException e) {
        failure = e;
        throw e;
      }
      synchronized (this) {
        generations = List.of(generations.getFirst());
      }
      spare = flushed.recycle();
      return flushed.countBytes() > 0;
    }
  }

  public void syncLog() {
    checkUsable();
    try {
      log.flush();
    } catch (IOException e) {
      throw recordFailure(
          new StorageException(
              "cannot sync the block log; free disk space or replace the disk, then restart the node",
              e));
    }
  }

  /** Makes every later write and flush fail. */
  public StorageException recordFailure(StorageException exception) {
    failure = exception;
    return exception;
  }

  public boolean isUsable() {
    return failure == null;
  }

  public void checkUsable() {
    StorageException exception = failure;
    if (exception != null) {
      throw exception;
    }
  }

  public StateSnapshot openSnapshot(Table table) {
    synchronized (flushLock) {
      flush(false);
      return database.openSnapshot(table);
    }
  }

  /**
   * Like {@link #openSnapshot}, without a flush or a sync. It can hold rows that a power loss
   * erases, and it keeps the present buffers in memory until it is closed.
   */
  public StateSnapshot openBufferedSnapshot(Table table) {
    List<Generation> held;
    StateSnapshot stored;
    // RocksDB may or may not hold the generation of a running flush, but none after it.
    synchronized (this) {
      stored = database.openSnapshot(table);
      held = acquireGenerations();
    }
    StateReader view = layBuffersOver(stored, held, table);
    List<AtomicInteger> readerCounts = held.stream().map(Generation::readerCount).toList();
    return new StateSnapshot() {
      private final AtomicBoolean isClosed = new AtomicBoolean();

      @Override
      public byte @Nullable [] getState(byte[] key) {
        return view.getState(key);
      }

      @Override
      public void scanState(byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {
        if (Arrays.compareUnsigned(fromKey, toKey) < 0) {
          view.scanState(fromKey, toKey, visitor);
        }
      }

      @Override
      public void close() {
        if (isClosed.compareAndSet(false, true)) {
          readerCounts.forEach(AtomicInteger::decrementAndGet);
          stored.close();
        }
      }
    };
  }

  private static StateReader layBuffersOver(
      StateReader stored, List<Generation> held, Table table) {
    StateReader view = stored;
    for (Generation generation : held.reversed()) {
      view = generation.buffers.get(table.ordinal()).layOver(view);
    }
    return view;
  }

  public StateReader getReader(Table table) {
    StateReader stored = database.getReader(table);
    return new StateReader() {
      @Override
      public byte @Nullable [] getState(byte[] key) {
        List<Generation> held = acquireGenerations();
        try {
          return layBuffersOver(stored, held, table).getState(key);
        } finally {
          releaseGenerations(held);
        }
      }

      @Override
      public void scanState(byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {
        if (Arrays.compareUnsigned(fromKey, toKey) < 0) {
          List<Generation> held = acquireGenerations();
          try {
            layBuffersOver(stored, held, table).scanState(fromKey, toKey, visitor);
          } finally {
            releaseGenerations(held);
          }
        }
      }
    };
  }

  private List<Generation> acquireGenerations() {
    while (true) {
      List<Generation> current = generations;
      int count = 0;
      while (count < current.size() && current.get(count).tryAcquire()) {
        count++;
      }
      if (count == current.size()) {
        return current;
      }
      releaseGenerations(current.subList(0, count));
    }
  }

  private static void releaseGenerations(List<Generation> held) {
    held.forEach(generation -> generation.readerCount.decrementAndGet());
  }
}
