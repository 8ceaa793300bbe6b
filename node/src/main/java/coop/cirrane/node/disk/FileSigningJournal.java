package coop.cirrane.node.disk;

import static java.util.Objects.requireNonNull;

import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.consensus.signing.SigningJournal;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.DecodingException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A signing journal in one {@link AppendLog}. One thread owns an instance. */
public final class FileSigningJournal implements SigningJournal, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(FileSigningJournal.class);

  private final Path file;
  private @Nullable AppendLog log;

  public FileSigningJournal(Path file) {
    this.file = file;
  }

  /** Writes the journal of a key that has never signed. */
  public static void create(Path file) throws IOException {
    if (Files.exists(file)) {
      throw new FileAlreadyExistsException(file.toString());
    }
    Files.deleteIfExists(LegacyJournal.getDoublewritePath(file));
    AppendLog.create(file, JournalRecord.NEW_JOURNAL).close();
  }

  @Override
  public List<JournalRecord> load() {
    List<JournalRecord> records;
    try {
      records = AppendLogReader.hasValidPage(file) ? readRecords() : LegacyJournal.readFile(file);
      if (records.isEmpty() || !(records.getFirst() instanceof JournalRecord.Floor)) {
        throw new DecodingException("the first record must be a floor");
      }
    } catch (NoSuchFileException e) {
      LOG.warn("signing journal {} is missing; the node signs only after it has rejoined", file);
      return List.of();
    } catch (DecodingException e) {
      LOG.warn(
          "signing journal {} is corrupt ({}); the node signs only after it has rejoined",
          file,
          e.getMessage());
      return List.of();
    } catch (IOException e) {
      // The error can be transient, and a rejoin would discard the journal.
      throw new UncheckedIOException("cannot read signing journal " + file, e);
    }
    replace(records);
    return records;
  }

  private List<JournalRecord> readRecords() throws IOException {
    List<JournalRecord> records = new ArrayList<>();
    try (AppendLogReader reader = new AppendLogReader(file)) {
      for (byte[] record = reader.readRecord(); record != null; record = reader.readRecord()) {
        records.add(ByteReader.decode(record, JournalRecord::read));
      }
      if (reader.hasDamage()) {
        throw new DecodingException("synced records are damaged");
      }
    }
    return records;
  }

  @Override
  public void append(List<JournalRecord> records) {
    try {
      requireNonNull(log, "append requires a loaded or replaced journal").append(records);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot append to signing journal " + file, e);
    }
  }

  @Override
  public void replace(List<JournalRecord> records) {
    try {
      close();
      log = AppendLog.create(file, records);
      Files.deleteIfExists(LegacyJournal.getDoublewritePath(file));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot replace signing journal " + file, e);
    }
  }

  @Override
  public void close() throws IOException {
    if (log != null) {
      log.close();
      log = null;
    }
  }
}
