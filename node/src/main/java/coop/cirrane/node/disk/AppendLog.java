package coop.cirrane.node.disk;

import static com.google.common.base.Preconditions.checkArgument;
import static coop.cirrane.node.disk.PageReader.PAGE_BYTES;

import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Encodable;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes a durable log of records, which {@link AppendLogReader} reads. An append is atomic, takes
 * one sync, and starts at a page boundary, so it never rewrites a synced page. Its parity page
 * repairs any one of its pages. It occupies at least two pages. See {@link LogPage} for the format
 * and journal/append-log.md for the reasons.
 *
 * <p>No instance continues a file of an earlier process. A start reads the records and passes those
 * that it keeps to {@link #create}. That drops a torn tail, leaves bad sectors behind, and syncs
 * records that only the page cache held. One thread owns an instance, and must not be interrupted.
 */
public final class AppendLog implements Closeable {
  /** Bounds the records of one append, with 4 bytes for each. */
  public static final int MAX_APPEND_BYTES = 1 << 30;

  /** Also the size of the appends of {@link #create}, and of the zeros that extend a file. */
  private static final int BUFFER_BYTES = 256 << 10;

  /** A start reads a whole file, so one that a backlog has extended is not reused. */
  private static final int MAX_SPARE_BYTES = 16 << 20;

  private static final ScratchWriter PAYLOAD_BUFFER = new ScratchWriter();

  /** JDK 25 leaks a temporary buffer for each write of a heap buffer with {@code O_DIRECT}. */
  private static final ThreadLocal<ByteBuffer> ALIGNED_BUFFER =
      ThreadLocal.withInitial(
          () -> ByteBuffer.allocateDirect(BUFFER_BYTES + PAGE_BYTES).alignedSlice(PAGE_BYTES));

  private static final SecureRandom RANDOM = new SecureRandom();

  private final Path file;
  private final FileChannel channel;
  private final long salt = RANDOM.nextLong();
  private ByteBuffer buffer = ByteBuffer.allocate(0);
  private int pageCount;
  private long fileSize;
  private boolean ownsSpareFile;
  private @Nullable IOException failure;

  /** The temporary file until it replaces {@link #file}. */
  private Path channelPath;

  private AppendLog(Path file, Path channelPath, FileChannel channel, long fileSize) {
    this.file = file;
    this.channelPath = channelPath;
    this.channel = channel;
    this.fileSize = fileSize;
  }

  /**
   * Atomically creates or replaces {@code file} with {@code records}, and opens it for appends. The
   * iteration can read the file that it replaces.
   */
  public static AppendLog create(Path file, Iterable<? extends Encodable> records)
      throws IOException {
    Files.deleteIfExists(getSparePath(file));
    Files.deleteIfExists(getTemporaryPath(file));
    return writeFile(file, records, () -> {});
  }

  /**
   * Closes this log, and does what {@link #create} does. The new log takes the space of the one
   * that the previous call replaced, and so need not be extended with zeros.
   */
  public AppendLog replace(Iterable<? extends Encodable> records) throws IOException {
    if (!channel.isOpen()) {
      throw new ClosedChannelException(); // After a failed call, the spare file can be the log.
    }
    channel.close();
    Path spareFile = getSparePath(file);
    if (Files.exists(spareFile)) {
      Files.move(spareFile, getTemporaryPath(file), StandardCopyOption.ATOMIC_MOVE);
    }
    AppendLog next = writeFile(file, records, this::linkSpareFile);
    next.ownsSpareFile = true;
    return next;
  }

  private void linkSpareFile() {
    try {
      if (fileSize <= MAX_SPARE_BYTES) {
        Files.createLink(getSparePath(file), file);
      }
    } catch (IOException | UnsupportedOperationException _) {
      // Not every file system has hard links. The next replacement then creates a file.
    }
  }

  private static Path getSparePath(Path file) {
    return file.resolveSibling(file.getFileName() + ".spare.tmp");
  }

  private static Path getTemporaryPath(Path file) {
    return file.resolveSibling(file.getFileName() + ".tmp");
  }

  private static AppendLog writeFile(
      Path file, Iterable<? extends Encodable> records, Runnable beforeRename) throws IOException {
    Path temporaryFile = getTemporaryPath(file);
    FileChannel channel = openChannel(temporaryFile, StandardOpenOption.CREATE);
    try {
      AppendLog log = new AppendLog(file, temporaryFile, channel, channel.size());
      log.writeInitialRecords(records);
      channel.force(true);
      beforeRename.run();
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
      log.channelPath = file;
      DurableFiles.syncParent(file);
      return log;
    } catch (IOException | RuntimeException e) {
      try (channel) {
        Files.deleteIfExists(temporaryFile);
      }
      throw e;
    }
  }

  /**
   * Starts an empty log in the space of an existing one, so that a sync needs no metadata write.
   * Until the first append returns, a crash can leave any part of the old records.
   */
  public static AppendLog reuse(Path file) throws IOException {
    long fileSize = Files.size(file);
    return new AppendLog(file, file, openChannel(file, StandardOpenOption.WRITE), fileSize);
  }

  /**
   * Bypasses the page cache if the file system can. Nothing reads these pages, and a write to one
   * would make Linux copy it and mark its whole folio as dirty (journal/bytes-per-decision.md).
   */
  private static FileChannel openChannel(Path file, OpenOption option) throws IOException {
    try {
      if (PAGE_BYTES % Files.getFileStore(DurableFiles.getParent(file)).getBlockSize() == 0) {
        return FileChannel.open(
            file, option, StandardOpenOption.WRITE, PageReader.getDirectOption());
      }
    } catch (IOException | UnsupportedOperationException _) {
      // Any other cause than O_DIRECT makes the next attempt fail too.
    }
    return FileChannel.open(file, option, StandardOpenOption.WRITE);
  }

  /** Returns a record that consists of {@code bytes}. */
  public static Encodable toRecord(byte[] bytes) {
    return writer -> writer.writeFixed(bytes);
  }

  /** Returns the size of the appends. The file can be longer. */
  public long getByteCount() {
    return (long) pageCount * PAGE_BYTES;
  }

  /**
   * Returns when {@code records} are durable. After a failure every call fails, because the kernel
   * may have dropped the pages and would report success.
   */
  public void append(List<? extends Encodable> records) throws IOException {
    if (failure != null) {
      throw new IOException("an earlier append to " + file + " failed", failure);
    }
    ByteWriter payload = PAYLOAD_BUFFER.take();
    records.forEach(record -> addRecord(payload, record));
    try {
      writePages(payload.asByteBuffer());
      if (getByteCount() > fileSize && payload.size() < BUFFER_BYTES / 4) {
        // The next appends overwrite these zeros, so their syncs need no metadata write.
        writeAligned(ByteBuffer.allocate(BUFFER_BYTES), getByteCount());
        fileSize = getByteCount() + BUFFER_BYTES;
      }
      channel.force(false);
    } catch (IOException e) {
      failure = e;
      throw new IOException("cannot append to " + file + ": " + e.getMessage(), e);
    }
  }

  private void writeInitialRecords(Iterable<? extends Encodable> records) throws IOException {
    ByteWriter payload = new ByteWriter();
    for (Encodable record : records) {
      addRecord(payload, record);
      if (payload.size() >= BUFFER_BYTES) {
        writePages(payload.asByteBuffer());
        payload.clear();
      }
    }
    if (payload.size() > 0) {
      writePages(payload.asByteBuffer());
    }
    // Only the last append can pass for a torn one, so that one is empty.
    writePages(ByteBuffer.allocate(0));
    fileSize = Math.max(fileSize, getByteCount());
  }

  private static void addRecord(ByteWriter payload, Encodable record) {
    int lengthOffset = payload.size();
    payload.writeInt(0).write(record);
    checkArgument(
        payload.size() <= MAX_APPEND_BYTES,
        "the records of an append must have at most %s bytes, got at least %s",
        MAX_APPEND_BYTES,
        payload.size());
    payload.asByteBuffer().putInt(lengthOffset, payload.size() - lengthOffset - Integer.BYTES);
  }

  private void writePages(ByteBuffer payload) throws IOException {
    LogPage header = new LogPage(salt, pageCount, payload.remaining());
    int endPageIndex = Math.toIntExact(header.getEndPageIndex());
    int capacity = (int) Math.min(BUFFER_BYTES, (long) (endPageIndex - pageCount) * PAGE_BYTES);
    if (buffer.capacity() < capacity) {
      buffer = ByteBuffer.allocate(capacity);
    }
    ByteBuffer parity = ByteBuffer.allocate(LogPage.BODY_BYTES);
    while (pageCount < endPageIndex) {
      long fileOffset = getByteCount();
      buffer.clear();
      for (; pageCount < endPageIndex && buffer.hasRemaining(); pageCount++) {
        ByteBuffer page = buffer.slice(buffer.position(), PAGE_BYTES);
        buffer.position(buffer.position() + PAGE_BYTES);
        fillBody(LogPage.getBody(page), pageCount == endPageIndex - 1 ? parity : payload);
        LogPage.addToParity(parity, LogPage.getBody(page));
        header.writeHeader(page, pageCount);
      }
      writeAligned(buffer.flip(), fileOffset);
    }
  }

  private void writeAligned(ByteBuffer pages, long fileOffset) throws IOException {
    ByteBuffer aligned = ALIGNED_BUFFER.get().clear().put(pages).flip();
    try {
      DurableFiles.writeFully(channel, aligned, fileOffset);
    } catch (ClosedChannelException e) {
      throw e;
    } catch (IOException e) {
      // O_DIRECT reports a write that a limit truncates as unaligned. This one names the limit.
      try (FileChannel buffered = FileChannel.open(channelPath, StandardOpenOption.WRITE)) {
        DurableFiles.writeFully(buffered, aligned.rewind(), fileOffset);
      }
      throw e;
    }
  }

  /** Moves bytes from {@code source} to {@code body}, and fills the rest with zeros. */
  private static void fillBody(ByteBuffer body, ByteBuffer source) {
    int byteCount = Math.min(source.remaining(), LogPage.BODY_BYTES);
    int offset = body.arrayOffset();
    source.get(body.array(), offset, byteCount);
    Arrays.fill(body.array(), offset + byteCount, offset + LogPage.BODY_BYTES, (byte) 0);
  }

  @Override
  public void close() throws IOException {
    channel.close();
    if (ownsSpareFile) {
      Files.deleteIfExists(getSparePath(file));
    }
  }
}
