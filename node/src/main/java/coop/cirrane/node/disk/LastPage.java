package coop.cirrane.node.disk;

import static coop.cirrane.node.disk.PageReader.PAGE_BYTES;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.DecodingException;
import coop.cirrane.core.codec.Encodable;
import java.io.EOFException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The synced bytes in the last page of a log file, which a torn append can destroy. The log's
 * records must have checksums. The segments need it because they are not padded. See
 * journal/torn-block-page.md.
 */
public final class LastPage {
  /** Starts the name of each file that holds a copy. It is in the directory of the log's files. */
  public static final String FILE_NAME = "last-page";

  private static final Logger LOG = LoggerFactory.getLogger(LastPage.class);
  private static final int FORMAT_VERSION = 1;
  private static final int MAX_NAME_BYTES = 255;

  /** A copy is the only record of an {@link AppendLog}. This size fills two of its pages. */
  private static final int RECORD_BYTES = 2 * LogPage.BODY_BYTES - Integer.BYTES;

  /** The releases up to 0.3.0 wrote the bare record to a file of this size. */
  private static final int LEGACY_FILE_BYTES = 2 * PAGE_BYTES;

  private final Path logFile;
  private final long endOffset;
  private final byte[] bytes;

  /** Finds the intact records of a log file. */
  public interface RecordScanner {
    /** Returns a key for each one in {@code version}, which is {@code logFile} or its repair. */
    Set<?> scanRecords(Path logFile, Path version) throws IOException;
  }

  private LastPage(Path logFile, long endOffset, byte[] bytes) {
    this.logFile = logFile;
    this.endOffset = endOffset;
    this.bytes = bytes;
  }

  /** Reads the part of {@code logFile} from the last page boundary to {@code endOffset}. */
  public static LastPage readPage(Path logFile, long endOffset) throws IOException {
    int byteCount = (int) (endOffset % PAGE_BYTES);
    try (PageReader reader = new PageReader(logFile)) {
      return new LastPage(logFile, endOffset, reader.readBytes(endOffset - byteCount, byteCount));
    }
  }

  /** Overwrites and syncs the copy. Requires that the log is synced up to {@link #endOffset}. */
  public void writeCopy(String copyName) throws IOException {
    byte[] payload =
        new ByteWriter()
            .writeByte(FORMAT_VERSION)
            .writeString(logFile.getFileName().toString())
            .writeLong(endOffset)
            .writeBytes(bytes)
            .toBytes();
    ByteBuffer content =
        ByteBuffer.allocate(RECORD_BYTES)
            .put(payload)
            .putInt(Checksums.computeCrc32c(ByteBuffer.wrap(payload)));
    Path file = logFile.resolveSibling(copyName);
    List<Encodable> records = List.of(AppendLog.toRecord(content.array()));
    if (file.toFile().length() <= LEGACY_FILE_BYTES) {
      AppendLog.create(file, records).close();
      return;
    }
    try (AppendLog log = AppendLog.reuse(file)) {
      log.append(records);
    }
  }

  public Path getLogFile() {
    return logFile;
  }

  public long getEndOffset() {
    return endOffset;
  }

  /** Returns nothing if the copy is missing or torn, and throws if it is unreadable. */
  public static Optional<LastPage> readCopy(Path copyFile) throws IOException {
    try {
      byte[] record =
          Files.size(copyFile) <= LEGACY_FILE_BYTES
              ? PageReader.readAllBytes(copyFile)
              : Iterables.getFirst(AppendLogReader.readRecords(copyFile), new byte[0]);
      ByteReader reader = new ByteReader(requireNonNull(record));
      int version = reader.readByte();
      String name = reader.readString(MAX_NAME_BYTES);
      long endOffset = reader.readLong();
      byte[] bytes = reader.readBytes(PAGE_BYTES);
      return version == FORMAT_VERSION
              && Checksums.computeCrc32c(ByteBuffer.wrap(reader.copySince(0))) == reader.readInt()
          ? Optional.of(new LastPage(copyFile.resolveSibling(name), endOffset, bytes))
          : Optional.empty();
    } catch (NoSuchFileException | DecodingException _) {
      return Optional.empty(); // The copy is missing, or it was the torn write.
    }
  }

  /**
   * Atomically puts the copied page back into its file, if that adds intact records and removes
   * none. A stale copy therefore does no harm. A replaced file with unreadable pages remains as an
   * orphan, since they can hold records that were synced after the copy.
   */
  public static void restorePage(Path copyFile, RecordScanner scanner) throws IOException {
    LastPage copy = readCopy(copyFile).orElse(null);
    if (copy != null) {
      copy.restoreBytes(scanner);
    }
  }

  /**
   * Like {@link #restorePage}, but first replaces the unreadable pages from the copied one on,
   * since a write to a part of one would fail too. Requires that the log reported no record after
   * {@link #endOffset} as synced.
   */
  void repairTornAppend(RecordScanner scanner) throws IOException {
    if (Files.exists(logFile)) {
      try {
        List<Long> unreadableOffsets = copyLogToCandidate();
        // No append tears an earlier page.
        if (unreadableOffsets.stream().anyMatch(offset -> offset < getPageOffset())) {
          throw createReadError(unreadableOffsets);
        }
        if (unreadableOffsets.contains(getPageOffset())) {
          writeBytesToCandidate();
        }
        if (!unreadableOffsets.isEmpty()) {
          DurableFiles.renameFile(getCandidatePath(), logFile);
          LOG.warn("Replaced the unreadable pages of the last append to {}", logFile);
        }
      } finally {
        Files.deleteIfExists(getCandidatePath());
      }
    }
    restoreBytes(scanner);
  }

  private void restoreBytes(RecordScanner scanner) throws IOException {
    if (!differsFromLog()) {
      return;
    }
    try {
      List<Long> unreadableOffsets = copyLogToCandidate();
      // Several errors can be an outage. The record that ends in the copied page would then be
      // whole
      // neither in the orphan nor in the repaired file.
      if (unreadableOffsets.stream().filter(offset -> offset <= getPageOffset()).count() > 1) {
        throw createReadError(unreadableOffsets);
      }
      writeBytesToCandidate();
      Set<?> oldRecords = scanner.scanRecords(logFile, logFile);
      Set<?> newRecords = scanner.scanRecords(logFile, getCandidatePath());
      if (newRecords.size() > oldRecords.size() && newRecords.containsAll(oldRecords)) {
        if (!unreadableOffsets.isEmpty()) {
          Path orphan = Files.createLink(DurableFiles.findOrphanPath(logFile), logFile);
          DurableFiles.syncParent(orphan);
          LOG.warn("Cannot read all of {}; repairing it and keeping it as {}", logFile, orphan);
        }
        DurableFiles.renameFile(getCandidatePath(), logFile);
      }
    } finally {
      Files.deleteIfExists(getCandidatePath());
    }
  }

  private IOException createReadError(List<Long> unreadableOffsets) {
    return new IOException(
        PageReader.formatReadError(logFile)
            + ": reads fail from offset "
            + unreadableOffsets.getFirst());
  }

  private List<Long> copyLogToCandidate() throws IOException {
    try (PageReader reader = new PageReader(logFile)) {
      return reader.copyTo(getCandidatePath());
    }
  }

  private void writeBytesToCandidate() throws IOException {
    try (FileChannel channel = FileChannel.open(getCandidatePath(), StandardOpenOption.WRITE)) {
      DurableFiles.writeFully(channel, ByteBuffer.wrap(bytes), getPageOffset());
    }
  }

  private Path getCandidatePath() {
    return logFile.resolveSibling(FILE_NAME + ".repair.tmp");
  }

  private long getPageOffset() {
    return endOffset - bytes.length;
  }

  /** A file that is missing or ends before {@link #endOffset} was not damaged by an append. */
  private boolean differsFromLog() {
    try {
      return !Arrays.equals(bytes, readPage(logFile, endOffset).bytes);
    } catch (FileNotFoundException | EOFException _) {
      return false;
    } catch (IOException _) {
      return true;
    }
  }
}
