package coop.cirrane.node.disk;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import coop.cirrane.consensus.ballotsigning.BallotJournal;
import coop.cirrane.consensus.ballotsigning.BallotJournalRecord;
import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.consensus.signing.SigningJournal;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.DecodingException;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One {@link AppendLog} for the records of the vote signer and of the ballot signer. Their appends
 * only fill a buffer, so no signature may leave before {@link #sync} returns.
 *
 * <p>A start calls {@link #replay}, and then {@link #replace}, before it syncs. That also converts
 * a journal of an earlier release. One thread owns an instance.
 */
public final class SharedSigningJournal implements BallotJournal, Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(SharedSigningJournal.class);

  /** A compaction follows 256 syncs, plus this multiple of what the last one wrote. */
  static final long MIN_APPENDED_BYTES = 2 << 20;

  private static final int COMPACTION_FACTOR = 16;

  /** A record of this one byte voids the vote records before it. */
  private static final int VOTE_RESET_TAG = BallotJournalRecord.FIRST_TAG - 1;

  private final Path file;
  private final Consumer<Map<Digest, ChoiceVector>> storeCarriedChoices;

  /** The votes from the floor on, which a compaction writes again. */
  private final List<JournalRecord> voteRecords = new ArrayList<>();

  private final List<Encodable> unsyncedRecords = new ArrayList<>();
  private @Nullable AppendLog log;
  private long compactedByteCount;

  /**
   * Opens no file yet.
   *
   * @param storeCarriedChoices durably takes the choices of rules versions 1 to 3 by opening hash,
   *     and merges them with {@link #mergeChoices}
   */
  public SharedSigningJournal(Path file, Consumer<Map<Digest, ChoiceVector>> storeCarriedChoices) {
    this.file = file;
    this.storeCarriedChoices = storeCarriedChoices;
  }

  /** Writes the journal of a key that has never signed. */
  public static void create(Path file) throws IOException {
    if (Files.exists(file)) {
      throw new FileAlreadyExistsException(file.toString());
    }
    Files.deleteIfExists(LegacyJournal.getDoublewritePath(file));
    AppendLog.create(file, JournalRecord.NEW_JOURNAL).close();
  }

  /** Returns whether the file has a readable record that a new journal lacks. Writes nothing. */
  public static boolean hasSigned(Path file) throws IOException {
    AtomicBoolean hasChoices = new AtomicBoolean();
    try (SharedSigningJournal journal = new SharedSigningJournal(file, _ -> hasChoices.set(true))) {
      journal.replay(_ -> hasChoices.set(true));
      return hasChoices.get() || !JournalRecord.NEW_JOURNAL.containsAll(journal.voteRecords);
    }
  }

  /** Returns the choices of both vectors. Those of {@code earlier} stand. */
  public static ChoiceVector mergeChoices(ChoiceVector earlier, ChoiceVector later) {
    int size = Math.max(earlier.size(), later.size());
    return earlier.resize(size).fillBlanks(later.resize(size));
  }

  /**
   * Damage voids all votes, so that the node signs none until it has rejoined. The choices before
   * the damage still bind, like those of a restored disk.
   */
  @Override
  public void replay(Consumer<BallotJournalRecord> consumer) {
    CarriedChoiceReader carriedChoices = new CarriedChoiceReader(storeCarriedChoices);
    try {
      if (AppendLogReader.hasValidPage(file)) {
        replayLog(carriedChoices, consumer);
      } else {
        LegacyJournal.streamFile(file, reader -> readOwnRecord(reader, carriedChoices));
      }
    } catch (NoSuchFileException _) {
      LOG.warn("signing journal {} is missing; the node signs only after it has rejoined", file);
    } catch (DecodingException e) {
      LOG.warn(
          "signing journal {} is corrupt ({}); the node signs only after it has rejoined",
          file,
          e.getMessage());
      voteRecords.clear();
    } catch (IOException e) {
      // The error can be transient, and a rejoin would discard the journal.
      throw new UncheckedIOException("cannot read signing journal " + file, e);
    }
    carriedChoices.flush();
    if (!voteRecords.isEmpty() && !(voteRecords.getFirst() instanceof JournalRecord.Floor)) {
      voteRecords.clear();
    }
  }

  private void replayLog(CarriedChoiceReader carriedChoices, Consumer<BallotJournalRecord> consumer)
      throws IOException {
    try (AppendLogReader reader = new AppendLogReader(file)) {
      for (byte[] record = reader.readRecord();
          record != null && !reader.hasDamage();
          record = reader.readRecord()) {
        ByteReader.decode(record, input -> readRecord(input, carriedChoices)).ifPresent(consumer);
      }
      if (reader.hasDamage()) {
        throw new DecodingException("synced records are damaged");
      }
    }
  }

  private Optional<BallotJournalRecord> readRecord(
      ByteReader reader, CarriedChoiceReader carriedChoices) {
    if (reader.peekByte() >= BallotJournalRecord.FIRST_TAG) {
      return Optional.of(BallotJournalRecord.read(reader));
    }
    readOwnRecord(reader, carriedChoices);
    return Optional.empty();
  }

  /** Reads a record that the ballot signer does not get. */
  private void readOwnRecord(ByteReader reader, CarriedChoiceReader carriedChoices) {
    if (reader.peekByte() == VOTE_RESET_TAG) {
      reader.skipFixed(1);
      voteRecords.clear();
    } else if (!carriedChoices.tryReadRecord(reader)) {
      voteRecords.add(JournalRecord.read(reader));
    }
  }

  @Override
  public void append(List<BallotJournalRecord> records) {
    unsyncedRecords.addAll(records);
  }

  @Override
  public boolean isCompactionDue() {
    return log == null
        || log.getByteCount() >= MIN_APPENDED_BYTES + COMPACTION_FACTOR * compactedByteCount;
  }

  @Override
  public void replace(List<BallotJournalRecord> records) {
    try {
      Iterable<Encodable> all = Iterables.concat(voteRecords, records);
      log = log == null ? AppendLog.create(file, all) : log.replace(all);
      Files.deleteIfExists(LegacyJournal.getDoublewritePath(file));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot replace signing journal " + file, e);
    }
    compactedByteCount = log.getByteCount();
    unsyncedRecords.clear();
  }

  /** Writes the buffered records of both signers in one atomic append, if there are any. */
  public void sync() {
    if (!unsyncedRecords.isEmpty()) {
      try {
        requireNonNull(log, "sync requires a replaced journal").append(unsyncedRecords);
      } catch (IOException e) {
        throw new UncheckedIOException("cannot append to signing journal " + file, e);
      }
      unsyncedRecords.clear();
    }
  }

  /** Returns the vote signer's view. Its {@code load} requires {@link #replay}. */
  public SigningJournal getVoteJournal() {
    return new VoteJournal();
  }

  @Override
  public void close() throws IOException {
    if (log != null) {
      log.close();
      log = null;
    }
  }

  private final class VoteJournal implements SigningJournal {
    @Override
    public List<JournalRecord> load() {
      return List.copyOf(voteRecords);
    }

    @Override
    public void append(List<JournalRecord> records) {
      voteRecords.addAll(records);
      unsyncedRecords.addAll(records);
    }

    @Override
    public void replace(List<JournalRecord> records) {
      voteRecords.clear();
      unsyncedRecords.add(writer -> writer.writeByte(VOTE_RESET_TAG));
      append(records);
    }
  }
}
