package coop.cirrane.node.policy;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.DecodingException;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.ledger.table.StateChange;
import coop.cirrane.node.disk.DurableFiles;
import coop.cirrane.node.storage.database.RocksDatabase;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * The operator's votes by proposal ID, on disk until their deadlines. The database is created with
 * the first vote. One thread writes, and any thread reads.
 */
final class ManualVoteStore implements AutoCloseable {
  static final String DIRECTORY_NAME = "manual-votes.db";

  private static final int ROW_VERSION = 1;
  private static final long CACHE_BYTES = 1 << 20;
  private static final RocksDatabase.Table TABLE = RocksDatabase.Table.STATE;

  /** Follows the key of every vote, and the end of their scans. */
  private static final byte[] WRITE_COUNT_KEY =
      HexFormat.of().parseHex("ff".repeat(Digest.LENGTH + 2));

  private static final String WRITE_COUNT_FILE_NAME = "write-count";

  private final Path directory;
  private long writeCount;
  private volatile @Nullable RocksDatabase database;

  /** After a failed write, the memtable can hold rows that are not on disk. */
  private volatile @Nullable Exception writeFailure;

  /** {@code isRecorded} is set once the ledger holds a ballot of this node and the outcome. */
  record Vote(Digest proposalId, Choice choice, long deadlineMs, boolean isRecorded) {
    private static Vote decode(byte[] key, byte[] row) {
      return ByteReader.decode(
          row,
          reader -> {
            checkVersion(reader);
            return new Vote(
                ByteReader.decode(key, Digest::read),
                reader.readEnum(Choice.values()),
                reader.readLong(),
                reader.readBoolean());
          });
    }

    private StateChange toPut() {
      return new StateChange.Put(
          toKey(proposalId),
          new ByteWriter()
              .writeByte(ROW_VERSION)
              .writeEnum(choice)
              .writeLong(deadlineMs)
              .writeBoolean(isRecorded)
              .toBytes());
    }
  }

  /** Opens the database if it exists, and moves the votes of a {@link ManualVoteFile} into it. */
  ManualVoteStore(Path dataDirectory) throws IOException {
    directory = dataDirectory.resolve(DIRECTORY_NAME);
    ManualVoteFile file = new ManualVoteFile(dataDirectory);
    List<Vote> fileVotes = file.read();
    if (Files.exists(directory)) {
      openDatabase();
    }
    writeVotes(fileVotes);
    file.delete();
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

  private static void checkVersion(ByteReader reader) {
    int version = reader.readByte();
    checkArgument(version == ROW_VERSION, "version must be %s, got %s", ROW_VERSION, version);
  }

  /**
   * A lock, a permission, a full disk or a read error is no reason to delete acknowledged votes.
   */
  private IOException createOpenError(Exception failure) {
    String reason = String.valueOf(failure.getMessage());
    boolean isCorrupt =
        failure instanceof DecodingException
            || (Throwables.getRootCause(failure) instanceof RocksDBException cause
                && (RocksDatabase.isCorruption(cause) || reason.contains("No such file")));
    return new IOException(
        isCorrupt
            ? directory
                + " is unreadable ("
                + reason
                + "); delete it, start the node and cast the open votes again"
            : "cannot open "
                + directory
                + " ("
                + reason
                + "); it holds acknowledged votes, so keep it, remove the cause and start again",
        failure);
  }

  private static byte[] toKey(Digest proposalId) {
    return new ByteWriter().write(proposalId).toBytes();
  }

  Choice getChoice(Digest proposalId) {
    RocksDatabase opened = database;
    if (opened == null) {
      return Choice.BLANK;
    }
    byte[] key = toKey(proposalId);
    byte[] row = opened.getReader(TABLE).getState(key);
    checkNoWriteFailure();
    return row == null ? Choice.BLANK : Vote.decode(key, row).choice();
  }

  /** Returns when the votes are durable. */
  void writeVotes(List<Vote> votes) throws IOException {
    if (!votes.isEmpty()) {
      RocksDatabase opened = openDatabase();
      byte[] countRow = new ByteWriter().writeByte(ROW_VERSION).writeLong(++writeCount).toBytes();
      List<StateChange> changes = new ArrayList<>(Lists.transform(votes, Vote::toPut));
      changes.add(new StateChange.Put(WRITE_COUNT_KEY, countRow));
      checkNoWriteFailure();
      try {
        opened.writeChanges(TABLE, changes, true);
        DurableFiles.replace(directory.resolve(WRITE_COUNT_FILE_NAME), countRow);
      } catch (IOException | RuntimeException e) {
        writeFailure = e;
        throw e;
      }
    }
  }

  private void checkNoWriteFailure() {
    Exception failure = writeFailure;
    if (failure != null) {
      throw new UncheckedIOException(
          new IOException("a write to " + directory + " has failed", failure));
    }
  }

  /** Changes votes without a sync, as the next scan would change them again. */
  void updateVotes(List<Vote> changedVotes, List<Digest> removedIds) {
    List<StateChange> changes = new ArrayList<>(Lists.transform(changedVotes, Vote::toPut));
    removedIds.forEach(id -> changes.add(new StateChange.Delete(toKey(id))));
    if (!changes.isEmpty()) {
      requireNonNull(database).writeChanges(TABLE, changes, false);
    }
  }

  /** Returns up to {@code limit} votes whose IDs follow {@code afterId}. */
  List<Vote> listVotes(Optional<Digest> afterId, int limit) {
    List<Vote> votes = new ArrayList<>();
    RocksDatabase opened = database;
    if (opened != null) {
      byte[] endKey = new byte[Digest.LENGTH + 1];
      Arrays.fill(endKey, (byte) 0xff);
      opened
          .getReader(TABLE)
          .scanState(
              afterId.map(id -> Arrays.copyOf(toKey(id), Digest.LENGTH + 1)).orElse(new byte[0]),
              endKey,
              (key, row) -> votes.add(Vote.decode(key, row)) && votes.size() < limit);
    }
    return votes;
  }

  @Override
  public void close() {
    RocksDatabase opened = database;
    if (opened != null) {
      opened.close();
    }
  }
}
