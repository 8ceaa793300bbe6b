package coop.cirrane.node.disk;

import static java.util.Objects.requireNonNull;

import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.consensus.signing.SigningJournal;
import coop.cirrane.core.codec.DecodingException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A signing journal in one file. An append overwrites zero padding, so its sync needs no metadata
 * write. It also rewrites the page that holds the previous lines, so a copy of that page is synced
 * first. One thread owns an instance.
 */
public final class FileSigningJournal implements SigningJournal, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(FileSigningJournal.class);
  private static final int PADDING_BYTES = 64 << 10;

  private final Path file;
  private final DoublewriteFile doublewriteFile;
  private @Nullable FileChannel channel;
  private long endOffset;
  private long fileSize;

  public FileSigningJournal(Path file) {
    this.file = file;
    doublewriteFile = new DoublewriteFile(file);
  }

  /** Writes the journal of a key that has never signed. */
  public static void create(Path file) throws IOException {
    if (Files.exists(file)) {
      throw new FileAlreadyExistsException(file.toString());
    }
    Files.deleteIfExists(DoublewriteFile.getPath(file));
    DurableFiles.replace(file, JournalFormat.encodeFile(JournalRecord.NEW_JOURNAL));
  }

  @Override
  public List<JournalRecord> load() {
    List<JournalRecord> records;
    try {
      records = readRecords();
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
      throw new UncheckedIOException("cannot read signing journal " + file, e);
    }
    // This drops a torn tail atomically, and syncs a last line that only the page cache held.
    replace(records);
    return records;
  }

  private List<JournalRecord> readRecords() throws IOException {
    try {
      return decodeContent(Files.readAllBytes(file));
    } catch (NoSuchFileException e) {
      throw e;
    } catch (IOException e) {
      LOG.warn("cannot read all of signing journal {} ({})", file, e.toString());
      try (RandomAccessFile input = new RandomAccessFile(file.toFile(), "r")) {
        return decodeContent(UnreadablePages.readRange(input, 0, Math.toIntExact(input.length())));
      } catch (DecodingException _) {
        throw e; // The error can be transient, and a rejoin would discard the journal.
      }
    }
  }

  private List<JournalRecord> decodeContent(byte[] content) {
    Optional<DoublewriteRecord> lastAppend;
    try {
      lastAppend = doublewriteFile.readRecord();
    } catch (IOException e) {
      return decodeIntactContent(content, e);
    }
    byte[] repaired = lastAppend.flatMap(record -> record.redoAppend(content)).orElse(content);
    if (!Arrays.equals(content, repaired)) {
      LOG.info("completed the last write to signing journal {} from its doublewrite file", file);
    }
    return JournalFormat.decodeFile(repaired);
  }

  /**
   * A power loss tears the doublewrite file or the journal, never both. So if {@code content} is
   * damaged, {@code doublewriteFailure} hides its repair.
   */
  private List<JournalRecord> decodeIntactContent(byte[] content, IOException doublewriteFailure) {
    Path doublewritePath = DoublewriteFile.getPath(file);
    LOG.warn("cannot read {} ({})", doublewritePath, doublewriteFailure.toString());
    try {
      if (!JournalFormat.hasTornTail(content)) {
        return JournalFormat.decodeFile(content);
      }
    } catch (DecodingException e) {
      doublewriteFailure.addSuppressed(e);
    }
    throw new UncheckedIOException(
        UnreadablePages.formatReadError(doublewritePath), doublewriteFailure);
  }

  @Override
  public void append(List<JournalRecord> records) {
    FileChannel output = requireNonNull(channel, "append requires a loaded or replaced journal");
    byte[] line = JournalFormat.encodeLine(records);
    int paddingLength = endOffset + line.length > fileSize ? PADDING_BYTES : 0;
    int length = line.length + paddingLength;
    try {
      doublewriteFile.writeRecord(line, paddingLength, fileSize);
      DurableFiles.writeFully(output, ByteBuffer.wrap(Arrays.copyOf(line, length)), endOffset);
      output.force(false);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot append to signing journal " + file, e);
    }
    fileSize = Math.max(fileSize, endOffset + length);
    endOffset += line.length;
  }

  @Override
  public void replace(List<JournalRecord> records) {
    byte[] content = JournalFormat.encodeFile(records);
    try {
      closeChannel();
      DurableFiles.replace(file, Arrays.copyOf(content, content.length + PADDING_BYTES));
      channel = FileChannel.open(file, StandardOpenOption.WRITE);
      // Until the rename is durable, the old file can still need the record.
      doublewriteFile.clearRecord(content);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot replace signing journal " + file, e);
    }
    endOffset = content.length;
    fileSize = endOffset + PADDING_BYTES;
  }

  @Override
  public void close() throws IOException {
    try (doublewriteFile) {
      closeChannel();
    }
  }

  private void closeChannel() throws IOException {
    if (channel != null) {
      channel.close();
      channel = null;
    }
  }
}
