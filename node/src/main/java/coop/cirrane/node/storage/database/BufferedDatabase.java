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

  /** The buffers of each table: those that receive writes, then those of a running flush. */
  private volatile List<List<WriteBuffer>> generations =
      List.of(List.of(WriteBuffer.createEmpty(0), WriteBuffer.createEmpty(0)));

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
      List<WriteBuffer> previous = generations.getFirst();
      List<WriteBuffer> buffers =
          List.of(
              previous.get(Table.STATE.ordinal()).apply(stateChanges),
              previous.get(Table.INDEX.ordinal()).apply(indexChanges));
      generations =
          generations.size() == 1 ? List.of(buffers) : List.of(buffers, generations.getLast());
      isFull = countBytes(buffers) > MAX_BUFFER_BYTES;
    }
    if (isFull) {
      flush(false);
    }
  }

  /** Lets a background writer flush long before the buffer is full. */
  public void flushIfLarge() {
    boolean isLarge;
    synchronized (this) {
      isLarge = countBytes(generations.getFirst()) > MAX_BUFFER_BYTES / 4;
    }
    if (isLarge) {
      flush(false);
    }
  }

  private static long countBytes(List<WriteBuffer> buffers) {
    return (long) buffers.getFirst().getByteCount() + buffers.getLast().getByteCount();
  }

  /** Moves the buffered rows into RocksDB. Returns whether there were any. */
  @CanIgnoreReturnValue
  public boolean flush(boolean isSynced) {
    synchronized (flushLock) {
      checkUsable();
      List<WriteBuffer> flushed;
      synchronized (this) {
        flushed = generations.getFirst();
        if (countBytes(flushed) == 0 && !isSynced) {
          return false;
        }
        generations =
            List.of(
                flushed.stream()
                    .map(buffer -> WriteBuffer.createEmpty(buffer.getByteCount() * 9 / 8))
                    .toList(),
                flushed);
      }
      syncLog();
      try {
        database.write(flushed, isSynced);
      } catch (StorageException e) {
        failure = e;
        throw e;
      }
      synchronized (this) {
        generations = List.of(generations.getFirst());
      }
      return countBytes(flushed) > 0;
    }
  }

  public void syncLog() {
    checkUsable();
    try {
      log.flush();
    } catch (IOException e) {
      throw recordFailure(
          new StorageException("cannot sync the block log; the disk is full or failing", e));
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

  public StateReader getReader(Table table) {
    StateReader stored = database.getReader(table);
    return new StateReader() {
      @Override
      public byte @Nullable [] getState(byte[] key) {
        return captureView().getState(key);
      }

      @Override
      public void scanState(byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {
        if (Arrays.compareUnsigned(fromKey, toKey) < 0) {
          captureView().scanState(fromKey, toKey, visitor);
        }
      }

      private StateReader captureView() {
        StateReader view = stored;
        for (List<WriteBuffer> buffers : generations.reversed()) {
          view = buffers.get(table.ordinal()).layOver(view);
        }
        return view;
      }
    };
  }
}
