package coop.cirrane.node.disk;

import static coop.cirrane.node.disk.PageReader.PAGE_BYTES;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the records of an {@link AppendLog} in order, with one append in memory. It changes no
 * file. The pages of an append decide what happens to it:
 *
 * <ul>
 *   <li>At most one is invalid or unreadable: its records are returned.
 *   <li>Several are unreadable and none is invalid: the read throws. The append can be synced, and
 *       the errors transient.
 *   <li>Otherwise it is skipped. It is a torn tail if it is the last, and {@link #hasDamage damage}
 *       if another follows.
 * </ul>
 */
public final class AppendLogReader implements RecordSource, Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(AppendLogReader.class);
  private static final int WINDOW_PAGE_COUNT = 64;

  private final Path file;
  private final PageReader reader;
  private final int pageCount;
  private final BitSet unreadablePages = new BitSet();
  private ByteBuffer window = ByteBuffer.allocate(0);
  private int windowPageIndex;

  /** The salt of the file's first valid page. */
  private @Nullable Long salt;

  private int nextPageIndex;
  private ByteBuffer payload = ByteBuffer.allocate(0);
  private boolean hasSkippedAppend;
  private boolean hasDamage;

  public AppendLogReader(Path file) throws IOException {
    this.file = file;
    pageCount = Math.toIntExact(Files.size(file) / PAGE_BYTES);
    reader = new PageReader(file);
  }

  /** Returns the records of {@code file}, without damaged ones. A missing file has none. */
  public static List<byte[]> readRecords(Path file) throws IOException {
    List<byte[]> records = new ArrayList<>();
    if (!Files.notExists(file)) {
      try (AppendLogReader log = new AppendLogReader(file)) {
        for (byte[] record = log.readRecord(); record != null; record = log.readRecord()) {
          records.add(record);
        }
      }
    }
    return records;
  }

  /** Returns whether any page of {@code file} is readable and has the format of a log. */
  static boolean hasValidPage(Path file) throws IOException {
    try (AppendLogReader log = new AppendLogReader(file)) {
      return log.findNextHeader().isPresent();
    }
  }

  /** Returns whether the records read so far lack an append that was synced. */
  public boolean hasDamage() {
    return hasDamage;
  }

  @Override
  public byte @Nullable [] readRecord() throws IOException {
    while (!payload.hasRemaining()) {
      if (!readNextAppend()) {
        return null;
      }
    }
    int length = payload.remaining() < Integer.BYTES ? -1 : payload.getInt();
    if (length < 0 || length > payload.remaining()) {
      throw new IOException(file + " has a record of invalid length " + length);
    }
    byte[] record = new byte[length];
    payload.get(record);
    return record;
  }

  private boolean readNextAppend() throws IOException {
    LogPage header = findNextHeader().orElse(null);
    // An append without a valid page has an unknown length, but at least two pages.
    int gapEndIndex = header == null ? nextPageIndex + 2 : header.firstPageIndex();
    for (int index = nextPageIndex + 1; index < gapEndIndex; index++) {
      if (unreadablePages.get(index - 1) && unreadablePages.get(index)) {
        throw createReadError(index - 1);
      }
    }
    if (header == null) {
      return false;
    }
    if (hasSkippedAppend || header.firstPageIndex() > nextPageIndex) {
      hasDamage = true;
      LOG.warn("{} has damaged records before offset {}", file, (long) gapEndIndex * PAGE_BYTES);
    }
    nextPageIndex = (int) Math.min(pageCount, header.getEndPageIndex());
    Optional<ByteBuffer> content = readPayload(header);
    hasSkippedAppend = content.isEmpty();
    payload = content.orElse(payload);
    return true;
  }

  private Optional<LogPage> findNextHeader() {
    for (int index = nextPageIndex; index < pageCount; index++) {
      LogPage header = LogPage.readHeader(readPage(index), index).orElse(null);
      if (header != null
          && (salt == null || salt == header.salt())
          && header.firstPageIndex() >= nextPageIndex) {
        salt = header.salt();
        return Optional.of(header);
      }
    }
    return Optional.empty();
  }

  private Optional<ByteBuffer> readPayload(LogPage header) throws IOException {
    if (header.getEndPageIndex() > pageCount + 1L) {
      return Optional.empty();
    }
    int firstIndex = header.firstPageIndex();
    int dataPageCount = header.getDataPageCount();
    ByteBuffer bodies = ByteBuffer.allocate((dataPageCount + 1) * LogPage.BODY_BYTES);
    ByteBuffer parity = ByteBuffer.allocate(LogPage.BODY_BYTES);
    BitSet badPages = new BitSet();
    for (int index = firstIndex; index <= firstIndex + dataPageCount; index++) {
      ByteBuffer page = index < pageCount ? readPage(index) : ByteBuffer.allocate(PAGE_BYTES);
      if (LogPage.readHeader(page, index).equals(Optional.of(header))) {
        bodies.position((index - firstIndex) * LogPage.BODY_BYTES).put(LogPage.getBody(page));
        LogPage.addToParity(parity, LogPage.getBody(page));
      } else {
        badPages.set(index - firstIndex);
      }
    }
    if (badPages.cardinality() > 1) {
      if (badPages.stream().allMatch(index -> unreadablePages.get(firstIndex + index))) {
        throw createReadError(firstIndex + badPages.nextSetBit(0));
      }
      return Optional.empty();
    }
    badPages.stream().forEach(index -> bodies.position(index * LogPage.BODY_BYTES).put(parity));
    return Optional.of(bodies.slice(0, header.payloadLength()));
  }

  private ByteBuffer readPage(int pageIndex) {
    if (pageIndex < windowPageIndex || pageIndex >= windowPageIndex + window.limit() / PAGE_BYTES) {
      windowPageIndex = pageIndex;
      int windowPageCount = Math.min(WINDOW_PAGE_COUNT, pageCount - pageIndex);
      unreadablePages.clear(pageIndex, pageIndex + windowPageCount);
      window =
          ByteBuffer.wrap(
              reader.readRange(
                  (long) pageIndex * PAGE_BYTES,
                  windowPageCount * PAGE_BYTES,
                  offset -> unreadablePages.set((int) (offset / PAGE_BYTES))));
    }
    return window.slice((pageIndex - windowPageIndex) * PAGE_BYTES, PAGE_BYTES);
  }

  private IOException createReadError(int pageIndex) {
    return new IOException(
        PageReader.formatReadError(file)
            + ": reads fail from offset "
            + (long) pageIndex * PAGE_BYTES);
  }

  @Override
  public void close() throws IOException {
    reader.close();
  }
}
