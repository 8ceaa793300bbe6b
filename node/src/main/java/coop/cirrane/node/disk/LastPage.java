package coop.cirrane.node.disk;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.DecodingException;
import java.io.EOFException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The synced bytes in the last page of a log file, which a torn append can destroy. The log's
 * records must have checksums. See journal/torn-block-page.md.
 */
public final class LastPage {
  /** Starts the name of each file that holds a copy. It is in the directory of the log's files. */
  public static final String FILE_NAME = "last-page";

  private static final Logger LOG = LoggerFactory.getLogger(LastPage.class);
  private static final int PAGE_BYTES = DoublewriteRecord.PAGE_BYTES;
  private static final int FORMAT_VERSION = 1;
  private static final int MAX_NAME_BYTES = 255;

  /** With a constant size, a sync needs no metadata write. */
  private static final int FILE_BYTES = 2 * PAGE_BYTES;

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
    byte[] bytes = new byte[(int) (endOffset % PAGE_BYTES)];
    try (RandomAccessFile input = new RandomAccessFile(logFile.toFile(), "r")) {
      input.seek(endOffset - bytes.length);
      input.readFully(bytes);
    }
    return new LastPage(logFile, endOffset, bytes);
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
        ByteBuffer.allocate(FILE_BYTES)
            .put(payload)
            .putInt(Checksums.computeCrc32c(ByteBuffer.wrap(payload)));
    Path file = logFile.resolveSibling(copyName);
    boolean isNew = !Files.exists(file);
    try (FileChannel channel =
        FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      DurableFiles.writeFully(channel, content.rewind(), 0);
      channel.force(false);
    }
    if (isNew) {
      DurableFiles.syncParent(file);
    }
  }

  public Path getLogFile() {
    return logFile;
  }

  public long getEndOffset() {
    return endOffset;
  }

  /** Returns nothing if the copy is missing, torn or unreadable. */
  public static Optional<LastPage> readCopy(Path copyFile) {
    try {
      return readCopyOrThrow(copyFile);
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /** Returns nothing if the copy is missing or torn, and throws if it is unreadable. */
  public static Optional<LastPage> readCopyOrThrow(Path copyFile) throws IOException {
    try {
      ByteReader reader = new ByteReader(Files.readAllBytes(copyFile));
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
    if (UnreadablePages.isUnreadable(logFile)) {
      try {
        long unreadableOffset = copyLogToCandidate();
        if (unreadableOffset < getPageOffset()) { // No append tears such a page.
          throw new IOException(
              UnreadablePages.formatReadError(logFile)
                  + ": read failed at offset "
                  + unreadableOffset);
        }
        if (unreadableOffset == getPageOffset()) {
          writeBytesToCandidate();
        }
        DurableFiles.renameFile(getCandidatePath(), logFile);
        LOG.warn("Replaced the unreadable pages of the last append to {}", logFile);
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
      long unreadableOffset = copyLogToCandidate();
      writeBytesToCandidate();
      Set<?> oldRecords = scanner.scanRecords(logFile, logFile);
      Set<?> newRecords = scanner.scanRecords(logFile, getCandidatePath());
      if (newRecords.size() > oldRecords.size() && newRecords.containsAll(oldRecords)) {
        if (unreadableOffset != Long.MAX_VALUE) {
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

  private long copyLogToCandidate() throws IOException {
    try (RandomAccessFile input = new RandomAccessFile(logFile.toFile(), "r")) {
      return UnreadablePages.copyFile(input, getCandidatePath());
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
