package coop.cirrane.node.storage;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.ledger.StateChange;
import coop.cirrane.ledger.StateReader;
import coop.cirrane.ledger.StateSnapshot;
import coop.cirrane.node.storage.RocksDatabase.Table;
import java.io.Flushable;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Write-back buffers in front of RocksDB. A write touches memory only. A flush syncs the segment
 * log before it writes the rows, so that RocksDB never describes a block that a power loss erased.
 * Thread-safe.
 */
final class BufferedDatabase {
  /** Past this size a writer flushes by itself, so that a stalled disk cannot exhaust memory. */
  private static final long MAX_BUFFER_BYTES = 32 << 20;

  private final RocksDatabase database;
  private final Flushable log;
  private final Object flushLock = new Object();

  /** The buffers of each table: those that receive writes, then those of a running flush. */
  private volatile List<List<WriteBuffer>> generations = List.of(createGeneration());

  private volatile @Nullable StorageException failure;

  /** {@code log} must sync the blocks that the rows describe. */
  BufferedDatabase(RocksDatabase database, Flushable log) {
    this.database = database;
    this.log = log;
  }

  private static List<WriteBuffer> createGeneration() {
    return List.of(new WriteBuffer(), new WriteBuffer());
  }

  /** Applies both lists. A flush holds all of them or none. */
  void write(List<? extends StateChange> stateChanges, List<? extends StateChange> indexChanges) {
    checkUsable();
    boolean isFull;
    synchronized (this) {
      List<WriteBuffer> buffers = generations.getFirst();
      stateChanges.forEach(buffers.get(Table.STATE.ordinal())::apply);
      indexChanges.forEach(buffers.get(Table.INDEX.ordinal())::apply);
      isFull = countBytes(buffers) > MAX_BUFFER_BYTES;
    }
    if (isFull) {
      flush(false);
    }
  }

  /** Lets a background writer flush long before the buffer is full. */
  void flushIfLarge() {
    boolean isLarge;
    synchronized (this) {
      isLarge = countBytes(generations.getFirst()) > MAX_BUFFER_BYTES / 8;
    }
    if (isLarge) {
      flush(false);
    }
  }

  private static long countBytes(List<WriteBuffer> buffers) {
    return buffers.getFirst().getByteCount() + buffers.getLast().getByteCount();
  }

  /** Moves the buffered rows into RocksDB. Returns whether there were any. */
  @CanIgnoreReturnValue
  boolean flush(boolean isSynced) {
    synchronized (flushLock) {
      checkUsable();
      List<WriteBuffer> flushed;
      synchronized (this) {
        flushed = generations.getFirst();
        if (countBytes(flushed) == 0 && !isSynced) {
          return false;
        }
        generations = List.of(createGeneration(), flushed);
      }
      syncLog();
      try {
        database.write(flushed, isSynced);
      } catch (StorageException e) {
        failure = e;
        throw e;
      }
      generations = List.of(generations.getFirst());
      return countBytes(flushed) > 0;
    }
  }

  /** A failed sync is never retried: the kernel may have dropped the pages and report success. */
  void syncLog() {
    checkUsable();
    try {
      log.flush();
    } catch (IOException e) {
      throw recordFailure(
          new StorageException("cannot sync the block log; the disk is full or failing", e));
    }
  }

  /** Makes every later write and flush fail. */
  StorageException recordFailure(StorageException exception) {
    failure = exception;
    return exception;
  }

  boolean isUsable() {
    return failure == null;
  }

  void checkUsable() {
    StorageException exception = failure;
    if (exception != null) {
      throw exception;
    }
  }

  StateSnapshot openSnapshot(Table table) {
    synchronized (flushLock) {
      flush(false);
      return database.openSnapshot(table);
    }
  }

  StateReader getReader(Table table) {
    StateReader stored = database.getReader(table);
    return new StateReader() {
      @Override
      public byte @Nullable [] getState(byte[] key) {
        byte[] buffered = findBuffered(generations, table, key);
        return buffered == null
            ? stored.getState(key)
            : WriteBuffer.isTombstone(buffered) ? null : buffered;
      }

      @Override
      public void scanState(byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {
        if (Arrays.compareUnsigned(fromKey, toKey) < 0) {
          MergingScan scan = new MergingScan(generations, table, fromKey, toKey, visitor);
          stored.scanState(fromKey, toKey, scan::visitStoredRow);
          scan.visitBufferedRows(toKey);
        }
      }
    };
  }

  private static byte @Nullable [] findBuffered(
      List<List<WriteBuffer>> generations, Table table, byte[] key) {
    for (List<WriteBuffer> buffers : generations) {
      byte[] value = buffers.get(table.ordinal()).find(key);
      if (value != null) {
        return value;
      }
    }
    return null;
  }

  /** Interleaves the buffered rows of a range with the stored rows that they do not replace. */
  private static final class MergingScan {
    private final List<List<WriteBuffer>> generations;
    private final Table table;
    private final BiPredicate<byte[], byte[]> visitor;
    private final PeekingIterator<byte[]> bufferedKeys;
    private byte @Nullable [] lastKey;
    private boolean isRunning = true;

    MergingScan(
        List<List<WriteBuffer>> generations,
        Table table,
        byte[] fromKey,
        byte[] toKey,
        BiPredicate<byte[], byte[]> visitor) {
      this.generations = generations;
      this.table = table;
      this.visitor = visitor;
      bufferedKeys =
          Iterators.peekingIterator(
              Iterators.<byte[]>mergeSorted(
                  generations.stream()
                      .map(
                          buffers ->
                              buffers
                                  .get(table.ordinal())
                                  .rows
                                  .subMap(fromKey, toKey)
                                  .keySet()
                                  .iterator())
                      .toList(),
                  Arrays::compareUnsigned));
    }

    boolean visitStoredRow(byte[] key, byte[] value) {
      visitBufferedRows(key);
      visitRow(key, value);
      return isRunning;
    }

    void visitBufferedRows(byte[] endKey) {
      while (isRunning
          && bufferedKeys.hasNext()
          && Arrays.compareUnsigned(bufferedKeys.peek(), endKey) < 0) {
        visitRow(requireNonNull(bufferedKeys.next()), WriteBuffer.TOMBSTONE);
      }
    }

    private void visitRow(byte[] key, byte[] storedValue) {
      if (isRunning && !Arrays.equals(key, lastKey)) {
        lastKey = key;
        byte[] value =
            Objects.requireNonNullElse(findBuffered(generations, table, key), storedValue);
        isRunning = WriteBuffer.isTombstone(value) || visitor.test(key, value);
      }
    }
  }
}
