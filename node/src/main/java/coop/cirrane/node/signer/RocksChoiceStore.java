package coop.cirrane.node.signer;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.consensus.ballotsigning.ChoiceStore;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.ledger.table.StateChange;
import coop.cirrane.ledger.table.StateReader;
import coop.cirrane.node.disk.DurableFiles;
import coop.cirrane.node.disk.SharedSigningJournal;
import coop.cirrane.node.storage.database.RocksDatabase;
import coop.cirrane.node.storage.database.RocksDatabase.Table;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A choice store in its own database. A corrupt one is set aside at the next start, because it
 * equals a restored disk, which the fence covers. A read error can be transient, and only stops the
 * signer.
 */
final class RocksChoiceStore implements ChoiceStore, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RocksChoiceStore.class);
  private static final long CACHE_BYTES = 1 << 20;

  /** The rows are ordered by age, so that one range deletion prunes them. */
  private static final byte CARRIED_TAG = 0;

  private static final byte CHUNK_TAG = 1;
  private static final byte LEDGER_ID_TAG = 2;

  /** The name of the file that marks the directory as corrupt. */
  private static final String CORRUPTION_MARKER = "CORRUPT";

  private final Path directory;
  private final RocksDatabase database;
  private final StateReader rows;

  RocksChoiceStore(Path directory) throws IOException {
    this.directory = directory;
    database = openDatabase(directory);
    rows = database.getReader(Table.STATE);
  }

  private static RocksDatabase openDatabase(Path directory) throws IOException {
    try {
      if (!Files.exists(directory.resolve(CORRUPTION_MARKER))
          && !RocksDatabase.lacksManifest(directory)) {
        try {
          return createDatabase(directory);
        } catch (RocksDBException e) {
          if (!RocksDatabase.isCorruption(e)) {
            throw e;
          }
        }
      }
      moveToOrphan(directory, "is corrupt");
      return createDatabase(directory);
    } catch (RocksDBException e) {
      throw new IOException("cannot open choice store " + directory + ": " + e.getMessage(), e);
    }
  }

  static void moveToOrphan(Path directory, String reason) throws IOException {
    Path orphan = DurableFiles.findOrphanPath(directory);
    LOG.warn("choice store {} {}, and moves to {}", directory, reason, orphan);
    Files.move(directory, orphan);
  }

  private static RocksDatabase createDatabase(Path directory) throws IOException, RocksDBException {
    DurableFiles.createDirectories(directory);
    return new RocksDatabase(directory, CACHE_BYTES, e -> markIfCorrupt(directory, e));
  }

  private static void markIfCorrupt(Path directory, RocksDBException exception) {
    if (RocksDatabase.isCorruption(exception)) {
      try {
        DurableFiles.replace(directory.resolve(CORRUPTION_MARKER), new byte[0]);
      } catch (IOException e) {
        exception.addSuppressed(e);
      }
    }
  }

  /** Throws {@link IllegalArgumentException} if an earlier call has named another ledger. */
  void bindLedger(Digest ledgerId) {
    byte[] key = {LEDGER_ID_TAG};
    byte[] row = rows.getState(key);
    if (row == null) {
      database.writeChanges(
          Table.STATE, List.of(new StateChange.Put(key, ledgerId.encode())), true);
    } else {
      checkArgument(
          Digest.fromBytes(row).equals(ledgerId),
          "choice store %s is for ledger %s, but the genesis is that of %s; a new ledger needs an empty data directory",
          directory,
          Digest.fromBytes(row),
          ledgerId);
    }
  }

  private static byte[] toChunkKey(int voterNumber, long chunkIndex) {
    return new ByteWriter()
        .writeByte(CHUNK_TAG)
        .writeInt(voterNumber)
        .writeLong(chunkIndex)
        .toBytes();
  }

  private static byte[] toCarriedKey(Digest openingHash) {
    return new ByteWriter().writeByte(CARRIED_TAG).write(openingHash).toBytes();
  }

  @Override
  public long[] readChunk(int voterNumber, long chunkIndex) {
    long[] words = new long[WORDS_PER_CHUNK];
    byte[] row = rows.getState(toChunkKey(voterNumber, chunkIndex));
    if (row != null) {
      ByteBuffer.wrap(row).asLongBuffer().get(words);
    }
    return words;
  }

  @Override
  public void writeChunks(int voterNumber, Map<Long, long[]> chunksByIndex) {
    List<StateChange> changes = new ArrayList<>();
    chunksByIndex.forEach(
        (chunkIndex, words) -> {
          ByteBuffer row = ByteBuffer.allocate(WORDS_PER_CHUNK * Long.BYTES);
          row.asLongBuffer().put(words);
          changes.add(new StateChange.Put(toChunkKey(voterNumber, chunkIndex), row.array()));
        });
    database.writeChanges(Table.STATE, changes, true);
  }

  @Override
  public Optional<ChoiceVector> findCarriedChoices(Digest openingHash) {
    return Optional.ofNullable(rows.getState(toCarriedKey(openingHash)))
        .map(row -> ByteReader.decode(row, ChoiceVector::read));
  }

  /** Adds to the carried choices. A repeated call changes nothing. */
  void addCarriedChoices(Map<Digest, ChoiceVector> choicesByOpening) {
    List<StateChange> changes = new ArrayList<>();
    choicesByOpening.forEach(
        (openingHash, choices) -> {
          ChoiceVector merged =
              findCarriedChoices(openingHash)
                  .map(earlier -> SharedSigningJournal.mergeChoices(earlier, choices))
                  .orElse(choices);
          changes.add(new StateChange.Put(toCarriedKey(openingHash), merged.encode()));
        });
    database.writeChanges(Table.STATE, changes, true);
  }

  @Override
  public void prune(int voterNumber, long firstChunkIndex) {
    StateChange deletion =
        new StateChange.DeleteRange(
            new byte[] {CARRIED_TAG}, toChunkKey(voterNumber, firstChunkIndex));
    database.writeChanges(Table.STATE, List.of(deletion), true);
  }

  @Override
  public void close() {
    database.close();
  }
}
