package coop.cirrane.node.storage.database;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.DecodingException;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.ledger.table.StateChange;
import coop.cirrane.node.disk.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * A small database for acknowledged data that the chain cannot restore. It is created with the
 * first write. One thread at a time writes, and any thread reads.
 */
public final class DurableRows implements AutoCloseable {
  public static final int ROW_VERSION = 1;

  private static final long CACHE_BYTES = 1 << 20;
  private static final RocksDatabase.Table TABLE = RocksDatabase.Table.STATE;

  /** Follows every other key, and the end of their scans. */
  private static final byte[] WRITE_COUNT_KEY =
      HexFormat.of().parseHex("ff".repeat(Digest.LENGTH + 2));

  private static final String WRITE_COUNT_FILE_NAME = "write-count";

  private final Path directory;
  private final String recoveryAdvice;
  private long writeCount;
  private volatile @Nullable RocksDatabase database;

  /** After a failed write, the memtable can hold rows that are not on disk. */
  private volatile @Nullable Exception writeFailure;

  /** Opens the database if it exists. {@code recoveryAdvice} ends the error for a corrupt one. */
  public DurableRows(Path directory, String recoveryAdvice) throws IOException {
    this.directory = directory;
    this.recoveryAdvice = recoveryAdvice;
    if (Files.exists(directory)) {
      openDatabase();
    }
  }

  @CanIgnoreReturnValue
  private RocksDatabase openDatabase() throws IOException {
    RocksDatabase opened = database;
    if (opened == null) {
      try {
        DurableFiles.createDirectories(directory);
        opened = new RocksDatabase(directory, CACHE_BYTES, _ -> {});
      } catch (RocksDBException e) {
        throw createOpenError(e);
      }
      try {
        checkWriteCount(opened);
      } catch (IOException | RuntimeException e) {
        opened.close();
        throw createOpenError(e);
      }
      database = opened;
    }
    return opened;
  }

  /**
   * RocksDB takes some damage to its manifest or log for an interrupted write, and opens an earlier
   * state. A file beside its own therefore repeats the count of acknowledged writes.
   */
  private void checkWriteCount(RocksDatabase opened) throws IOException {
    byte[] row = opened.getReader(TABLE).getState(WRITE_COUNT_KEY);
    writeCount = row == null ? 0 : decodeWriteCount(row);
    Path file = directory.resolve(WRITE_COUNT_FILE_NAME);
    long acknowledgedCount = Files.exists(file) ? decodeWriteCount(Files.readAllBytes(file)) : 0;
    if (writeCount < acknowledgedCount) {
      throw new DecodingException(
          "it holds " + writeCount + " of " + acknowledgedCount + " writes");
    }
  }

  private static long decodeWriteCount(byte[] row) {
    return ByteReader.decode(
        row,
        reader -> {
          checkVersion(reader);
          return reader.readLong();
        });
  }

  /** Reads the first byte of a row. */
  public static void checkVersion(ByteReader reader) {
    int version = reader.readByte();
    checkArgument(version == ROW_VERSION, "version must be %s, got %s", ROW_VERSION, version);
  }

  /** A lock, a permission, a full disk or a read error is no reason to delete acknowledged data. */
  private IOException createOpenError(Exception failure) {
    String reason = String.valueOf(failure.getMessage());
    boolean isCorrupt =
        failure instanceof DecodingException
            || (Throwables.getRootCause(failure) instanceof RocksDBException cause
                && (RocksDatabase.isCorruption(cause) || reason.contains("No such file")));
    return new IOException(
        isCorrupt
            ? directory + " is unreadable (" + reason + "); " + recoveryAdvice
            : "cannot open "
                + directory
                + " ("
                + reason
                + "); it holds acknowledged data, so keep it, remove the cause and start again",
        failure);
  }

  public boolean exists() {
    return database != null;
  }

  public byte @Nullable [] findRow(byte[] key) {
    RocksDatabase opened = database;
    if (opened == null) {
      return null;
    }
    byte[] row = opened.getReader(TABLE).getState(key);
    checkNoWriteFailure();
    return row;
  }

  /** Visits the rows below {@code endKey} in order, until {@code visitor} returns false. */
  public void scanRows(byte[] firstKey, byte[] endKey, BiPredicate<byte[], byte[]> visitor) {
    RocksDatabase opened = database;
    if (opened != null) {
      opened.getReader(TABLE).scanState(firstKey, endKey, visitor);
    }
  }

  /** Returns when the changes are durable. */
  public void writeChanges(List<StateChange> changes) throws IOException {
    if (!changes.isEmpty()) {
      RocksDatabase opened = openDatabase();
      byte[] countRow = new ByteWriter().writeByte(ROW_VERSION).writeLong(++writeCount).toBytes();
      List<StateChange> batch = new ArrayList<>(changes);
      batch.add(new StateChange.Put(WRITE_COUNT_KEY, countRow));
      checkNoWriteFailure();
      try {
        opened.writeChanges(TABLE, batch, true);
        DurableFiles.replace(directory.resolve(WRITE_COUNT_FILE_NAME), countRow);
      } catch (IOException | RuntimeException e) {
        writeFailure = e;
        throw e;
      }
    }
  }

  /** Changes existing rows without a sync, for a caller that would repeat the changes. */
  public void writeUnsyncedChanges(List<StateChange> changes) {
    if (!changes.isEmpty()) {
      requireNonNull(database).writeChanges(TABLE, changes, false);
    }
  }

  private void checkNoWriteFailure() {
    Exception failure = writeFailure;
    if (failure != null) {
      throw new UncheckedIOException(
          new IOException("a write to " + directory + " has failed", failure));
    }
  }

  @Override
  public void close() {
    RocksDatabase opened = database;
    if (opened != null) {
      opened.close();
    }
  }
}
