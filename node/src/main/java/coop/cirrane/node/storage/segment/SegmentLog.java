package coop.cirrane.node.storage.segment;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.EvictingQueue;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.ledger.archive.ProposalBytes.RangeReader;
import coop.cirrane.node.disk.DurableFiles;
import coop.cirrane.node.disk.LastPage;
import coop.cirrane.node.disk.PageCache;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A directory of {@link SegmentFile}s that holds one record per height, possibly with gaps. Only a
 * file knows its offsets, so a sealed file can be copied, replaced or deleted by itself.
 * Thread-safe.
 */
public final class SegmentLog implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentLog.class);

  /** Syncs are half a second apart, in which at most one file is sealed. */
  private static final int MAX_UNSYNCED_FILE_COUNT = 2;

  /** The newest files stay in the page cache. They hold 40 s of the peak, for returning peers. */
  private static final int CACHED_FILE_COUNT = 3;

  private static final String TEMPORARY_FILE_NAME = "repair.tmp";

  private final Path directory;
  private final int maxSegmentByteCount;
  private final NavigableMap<Long, Path> files;
  private final OrphanFiles orphans;
  private final List<Appender> appenders = new ArrayList<>();
  private final WriteQueue writeQueue = new WriteQueue();

  /** Serializes syncs, which run without the lock of this object so that appends continue. */
  private final Object syncLock = new Object();

  private final List<RandomAccessFile> unsyncedSealedFiles = new ArrayList<>();
  private final Queue<Path> cachedSealedPaths = EvictingQueue.create(2 * CACHED_FILE_COUNT);
  private final Set<Long> truncatedHeights = new TreeSet<>();
  private boolean hasUnsyncedNames = true;
  private @Nullable IOException syncFailure;

  public SegmentLog(Path directory, int maxSegmentByteCount) throws IOException {
    this.directory = Files.createDirectories(directory);
    this.maxSegmentByteCount = maxSegmentByteCount;
    files = SegmentFile.listFiles(directory);
    orphans = new OrphanFiles(directory);
  }

  public OrphanFiles getOrphans() {
    return orphans;
  }

  /** Returns the record of {@code height}, or null if it is absent or damaged. */
  public byte @Nullable [] read(long height) throws IOException {
    return readFrame(height, (file, offset) -> file.readPayload(offset, height));
  }

  /** Returns whether a file has an offset for {@code height}. The record can be damaged. */
  public boolean hasRecord(long height) throws IOException {
    return readParts(height, _ -> true) != null;
  }

  /** Computes a result from ranges of one record. */
  @FunctionalInterface
  public interface PartDecoder<T> {
    T decodeParts(RangeReader record) throws IOException;
  }

  /**
   * Opens the file of a record once for all reads of {@code decoder}, and checks no checksum. A
   * range is shorter where the file ends. Returns null if the record is missing.
   */
  public <T> @Nullable T readParts(long height, PartDecoder<T> decoder) throws IOException {
    return readFrame(
        height,
        (file, offset) -> offset < 0 ? null : decoder.decodeParts(file.createRangeReader(offset)));
  }

  private interface FrameReader<T> {
    @Nullable T read(SegmentFile file, long frameOffset) throws IOException;
  }

  private <T> @Nullable T readFrame(long height, FrameReader<T> reader) throws IOException {
    if (writeQueue.mayHoldRecord(height)) {
      writeQueuedRecords();
    }
    Map.Entry<Long, Path> entry;
    OptionalInt openOffset = OptionalInt.empty();
    synchronized (this) {
      entry = files.floorEntry(height);
      if (entry == null) {
        return null;
      }
      for (Appender appender : appenders) {
        if (appender.file != null && appender.firstHeight == entry.getKey()) {
          openOffset = OptionalInt.of(appender.getOffset(height));
        }
      }
    }
    try (SegmentFile file = new SegmentFile(entry.getValue(), entry.getKey())) {
      return reader.read(
          file, openOffset.isPresent() ? openOffset.getAsInt() : file.readSealedOffset(height));
    } catch (FileNotFoundException e) {
      if (Files.exists(entry.getValue())) {
        throw e;
      }
      return null;
    }
  }

  /** Recovers a temporary log, whose records need not survive a torn page or a failed sync. */
  public Appender recover(long lowestHeight, long indexedHeight, long maxHeight, long endHeight)
      throws IOException {
    return recover(lowestHeight, indexedHeight, maxHeight, endHeight, null);
  }

  /** Like the last overload, without an authentication of searched records. */
  public Appender recover(
      long lowestHeight,
      long indexedHeight,
      long maxHeight,
      long endHeight,
      @Nullable PageCopyFiles pageCopyFiles)
      throws IOException {
    return recover(
        lowestHeight, indexedHeight, maxHeight, endHeight, pageCopyFiles, (_, _) -> true);
  }

  /** Judges the indexed records that a search has found, by descending height. */
  @FunctionalInterface
  public interface RecordAuthenticator {
    boolean acceptRecord(long height, byte @Nullable [] record);
  }

  /**
   * Repairs a torn tail and returns an appender for the heights in [{@code lowestHeight}, {@code
   * endHeight}). Damage up to {@code indexedHeight} stays as a gap. Later records are kept while
   * they are consecutive and at most {@code maxHeight}. Repeating the call after a crash gives the
   * same result. Requires that no other thread uses the log.
   */
  public Appender recover(
      long lowestHeight,
      long indexedHeight,
      long maxHeight,
      long endHeight,
      @Nullable PageCopyFiles pageCopyFiles,
      RecordAuthenticator authenticator)
      throws IOException {
    NavigableMap<Long, Long> syncedLengths = readSyncedLengths(pageCopyFiles);
    Appender appender = createAppender(0, pageCopyFiles);
    long nextHeight = indexedHeight + 1;
    Long startHeight = files.floorKey(indexedHeight);
    for (var entry :
        new TreeMap<>(
                files.subMap(
                    Math.max(lowestHeight, startHeight == null ? 0 : startHeight), endHeight))
            .entrySet()) {
      long firstHeight = entry.getKey();
      if (firstHeight > maxHeight) {
        deleteFiles(firstHeight, firstHeight + 1);
        continue;
      }
      if (firstHeight > nextHeight) {
        files.remove(firstHeight);
        moveAside(entry.getValue());
        continue;
      }
      SegmentFile.Scan scan;
      boolean hasRejectedRecord;
      try (SegmentFile file = new SegmentFile(entry.getValue(), firstHeight)) {
        scan = file.scan();
        hasRejectedRecord = file.dropImitations(scan, indexedHeight, authenticator);
      }
      // A record that a search found is not executed. It moves to an orphan, which needs a head.
      while (nextHeight <= maxHeight
          && nextHeight - firstHeight < Math.min(scan.count(), scan.searchStartIndex())
          && scan.offsets()[(int) (nextHeight - firstHeight)] != SegmentFile.MISSING_OFFSET) {
        nextHeight++;
      }
      int keptCount = (int) Math.min(scan.count(), nextHeight - firstHeight);
      if (keptCount < scan.count() && nextHeight <= maxHeight) {
        LOG.warn(
            "Block {} in {} is damaged; later blocks will be fetched from peers",
            nextHeight,
            entry.getValue());
        createOrphan(firstHeight);
      } else if (hasRejectedRecord || scan.lastFailedOffset() >= getEndOffset(scan, keptCount)) {
        createOrphan(firstHeight);
      }
      appender.seal();
      boolean isSealed = isSealed(firstHeight, scan, keptCount);
      // A footer after the last page copy can be unsynced too, so it is written again.
      boolean staysSealed =
          files.higherKey(firstHeight) != null
              && (syncedLengths.isEmpty() || firstHeight < syncedLengths.lastKey())
              && isSealed;
      int indexedCount = Math.clamp(indexedHeight + 1 - firstHeight, 0, keptCount);
      if (pageCopyFiles != null
          && indexedCount < keptCount
          && files.tailMap(firstHeight).size() <= MAX_UNSYNCED_FILE_COUNT) {
        rewriteUnsyncedBytes(
            firstHeight,
            scan.offsets()[indexedCount],
            scan.endOffsets()[keptCount - 1],
            isSealed,
            syncedLengths);
      }
      if (staysSealed) {
        DurableFiles.sync(entry.getValue());
        continue;
      }
      appender.reopen(firstHeight, scan, keptCount);
      sync(); // Copies the last page, which the truncation rewrites.
      appender.truncateFile();
      DurableFiles.sync(entry.getValue());
    }
    if (appender.getNextHeight() != nextHeight) {
      appender.seal();
      appender.skipTo(nextHeight);
    }
    sync();
    return appender;
  }

  /** Returns the length up to which a page copy shows a file as synced, by first height. */
  private NavigableMap<Long, Long> readSyncedLengths(@Nullable PageCopyFiles pageCopyFiles)
      throws IOException {
    NavigableMap<Long, Long> lengths = new TreeMap<>();
    for (String name : pageCopyFiles == null ? List.<String>of() : pageCopyFiles.names) {
      LastPage.readCopy(directory.resolve(name))
          .ifPresent(
              page ->
                  lengths.merge(
                      SegmentFile.parseFirstHeight(page.getLogFile()),
                      page.getEndOffset(),
                      Math::max));
    }
    return lengths;
  }

  /**
   * After a failed sync in an earlier process, Linux still serves the pages from its cache, but
   * would never write them. Synced pages are not overwritten, because that could tear them.
   */
  private void rewriteUnsyncedBytes(
      long firstHeight,
      int startOffset,
      int endOffset,
      boolean isSealed,
      NavigableMap<Long, Long> syncedLengths)
      throws IOException {
    Path path = getPath(firstHeight);
    long offset = Math.max(startOffset, syncedLengths.getOrDefault(firstHeight, 0L));
    // The sync of a sealed file writes no page copy, so it can be synced beyond the last one.
    if (syncedLengths.isEmpty()
        || (isSealed && firstHeight >= syncedLengths.lastKey() && offset < endOffset)) {
      copyFile(firstHeight, copy -> DurableFiles.renameFile(copy, path));
    } else if (firstHeight >= syncedLengths.lastKey()) {
      try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
        byte[] buffer = new byte[1 << 18];
        for (; offset < endOffset; offset += buffer.length) {
          int byteCount = (int) Math.min(buffer.length, endOffset - offset);
          file.seek(offset);
          file.readFully(buffer, 0, byteCount);
          file.seek(offset);
          file.write(buffer, 0, byteCount);
        }
      }
    }
  }

  private static int getEndOffset(SegmentFile.Scan scan, int count) {
    return Arrays.stream(scan.endOffsets(), 0, count).max().orElse(0);
  }

  /** Preserves all bytes of a file before its truncation. */
  private void createOrphan(long firstHeight) throws IOException {
    copyFile(firstHeight, copy -> orphans.moveFile(copy, getPath(firstHeight)));
  }

  private interface CopyInstaller {
    void installCopy(Path copy) throws IOException;
  }

  /**
   * Passes an exact copy of a file to {@code installer}. If a read fails, the file instead becomes
   * an orphan, and a copy of its readable pages replaces it.
   */
  private void copyFile(long firstHeight, CopyInstaller installer) throws IOException {
    Path path = getPath(firstHeight);
    Path temporaryPath = directory.resolve(TEMPORARY_FILE_NAME);
    try (SegmentFile file = new SegmentFile(path, firstHeight)) {
      if (file.copyTo(temporaryPath)) {
        installer.installCopy(temporaryPath);
      } else {
        orphans.linkFile(path);
        DurableFiles.renameFile(temporaryPath, path);
      }
    } finally {
      Files.deleteIfExists(temporaryPath);
    }
  }

  /** Returns whether the file ends with the footer of its first {@code count} records. */
  private boolean isSealed(long firstHeight, SegmentFile.Scan scan, int count) {
    try (SegmentFile file = new SegmentFile(getPath(firstHeight), firstHeight)) {
      return count > 0 && file.hasFooter(scan.endOffsets()[count - 1], scan.offsets(), count);
    } catch (IOException _) {
      return false;
    }
  }

  /**
   * Repairs the pages that the {@link PageCopyFiles} hold. It must precede {@link #recover}, which
   * overwrites them, and therefore throws if a copy is unreadable.
   */
  public void restoreLastPage() throws IOException {
    for (PageCopyFiles copyFiles : PageCopyFiles.values()) {
      for (String name : copyFiles.names) {
        LastPage.restorePage(directory.resolve(name), SegmentLog::scanRecordIndexes);
      }
    }
    orphans.loadPaths(directory);
  }

  /** Requires that their appender has no unsynced write. */
  public void deletePageCopies(PageCopyFiles pageCopyFiles) throws IOException {
    for (String name : pageCopyFiles.names) {
      Files.deleteIfExists(directory.resolve(name));
    }
  }

  private static Set<Integer> scanRecordIndexes(Path logFile, Path version) throws IOException {
    try (SegmentFile file = new SegmentFile(version, SegmentFile.parseFirstHeight(logFile))) {
      int[] offsets = file.scan().offsets();
      return IntStream.range(0, offsets.length)
          .filter(index -> offsets[index] != SegmentFile.MISSING_OFFSET)
          .boxed()
          .collect(Collectors.toSet());
    }
  }

  public Appender createAppender(long nextHeight) {
    return createAppender(nextHeight, null);
  }

  /** Each sync copies the page that the next record rewrites to {@code pageCopyFiles}. */
  public synchronized Appender createAppender(
      long nextHeight, @Nullable PageCopyFiles pageCopyFiles) {
    Appender appender = new Appender();
    appender.pageCopyFiles = pageCopyFiles;
    appender.skipTo(nextHeight);
    appenders.add(appender);
    return appender;
  }

  public Path getDirectory() {
    return directory;
  }

  public Path getPath(long firstHeight) {
    return directory.resolve(SegmentFile.formatName(firstHeight));
  }

  public synchronized NavigableSet<Long> listFirstHeights() {
    return new TreeSet<>(files.keySet());
  }

  /** Returns the last height that an open file held each time another program truncated it. */
  public synchronized Set<Long> listTruncatedHeights() {
    appenders.forEach(Appender::detectTruncation);
    return Set.copyOf(truncatedHeights);
  }

  @FunctionalInterface
  public interface RecordSource {
    byte @Nullable [] readRecord(long height) throws IOException;
  }

  /** Atomically creates or replaces a sealed file. A null record stays missing. */
  public void replaceFile(long firstHeight, long endHeight, RecordSource source)
      throws IOException {
    Path temporaryPath = directory.resolve(TEMPORARY_FILE_NAME);
    try {
      writeSealedFile(temporaryPath, firstHeight, endHeight, source);
      DurableFiles.renameFile(temporaryPath, getPath(firstHeight));
    } finally {
      Files.deleteIfExists(temporaryPath);
    }
    synchronized (this) {
      files.put(firstHeight, getPath(firstHeight));
    }
  }

  public static void writeSealedFile(
      Path path, long firstHeight, long endHeight, RecordSource source) throws IOException {
    int[] offsets = new int[Math.toIntExact(endHeight - firstHeight)];
    try (OutputStream output = new BufferedOutputStream(Files.newOutputStream(path))) {
      int offset = 0;
      for (int index = 0; index < offsets.length; index++) {
        byte[] record = source.readRecord(firstHeight + index);
        offsets[index] = record == null ? SegmentFile.MISSING_OFFSET : offset;
        if (record != null) {
          ByteBuffer frame =
              SegmentFile.encodeFrame(firstHeight + index, writer -> writer.writeFixed(record));
          output.write(frame.array(), 0, frame.limit());
          offset += frame.limit();
        }
      }
      output.write(SegmentFile.encodeFooter(offsets, offsets.length));
    }
  }

  /** Deletes the sealed files whose first height is in [{@code fromHeight}, {@code toHeight}). */
  public void deleteFiles(long fromHeight, long toHeight) throws IOException {
    List<Path> paths;
    synchronized (this) {
      Map<Long, Path> range = files.subMap(fromHeight, toHeight);
      paths = List.copyOf(range.values());
      range.clear();
      hasUnsyncedNames = true;
    }
    for (Path path : paths) {
      Files.deleteIfExists(path);
    }
  }

  private void moveAside(Path path) throws IOException {
    LOG.warn("{} does not continue the stored chain; renaming it", path);
    orphans.moveFile(path, path);
  }

  /** Writes the records of {@link Appender#enqueue}, without a sync. */
  public void writeQueuedRecords() throws IOException {
    writeQueue.writeRecords();
  }

  /**
   * Makes every record that was appended or enqueued before the call durable. After a failure every
   * call fails, because the kernel may have dropped the pages and would report success.
   */
  public void sync() throws IOException {
    writeQueuedRecords();
    synchronized (syncLock) {
      if (syncFailure != null) {
        throw new IOException("an earlier sync failed", syncFailure);
      }
      try {
        syncFiles();
      } catch (IOException e) {
        syncFailure = e;
        throw e;
      }
    }
  }

  private void syncFiles() throws IOException {
    List<RandomAccessFile> sealedFiles;
    List<RandomAccessFile> openFiles = new ArrayList<>();
    boolean syncsDirectory;
    Map<Appender, LastPage> lastPages = new LinkedHashMap<>();
    synchronized (this) {
      sealedFiles = List.copyOf(unsyncedSealedFiles);
      unsyncedSealedFiles.clear();
      for (Appender appender : appenders) {
        if (appender.file != null && appender.hasUnsyncedRecords) {
          openFiles.add(appender.file);
          appender.hasUnsyncedRecords = false;
          LastPage page = appender.pageCopyFiles == null ? null : findLastPage(appender);
          if (page != null) {
            lastPages.put(appender, page);
          }
        }
      }
      syncsDirectory = hasUnsyncedNames;
      hasUnsyncedNames = false;
    }
    for (RandomAccessFile file : sealedFiles) {
      try (file) {
        file.getFD().sync();
      }
    }
    for (RandomAccessFile file : openFiles) {
      file.getFD().sync();
    }
    for (var entry : lastPages.entrySet()) {
      entry.getKey().writePageCopy(entry.getValue());
    }
    if (syncsDirectory) {
      DurableFiles.sync(directory);
    }
  }

  /** A file that is missing or unreadable is repaired from peers, and must not fail the sync. */
  private @Nullable LastPage findLastPage(Appender appender) {
    Path path = getPath(appender.firstHeight);
    try {
      return LastPage.readPage(path, appender.endOffset);
    } catch (IOException e) {
      LOG.warn("Cannot copy the last page of {}: {}", path, e.toString());
      return null;
    }
  }

  /**
   * Frees the cached pages of the next old file that this process has sealed. Appends then reuse
   * them, which on a virtual machine is far cheaper than new pages (journal/block-storage.md).
   */
  public void evictOldFile() {
    Path path;
    synchronized (this) {
      path = cachedSealedPaths.size() < CACHED_FILE_COUNT ? null : cachedSealedPaths.remove();
    }
    if (path != null) {
      PageCache.evictFile(path);
    }
  }

  @Override
  public void close() throws IOException {
    synchronized (syncLock) {
      synchronized (this) {
        for (Appender appender : appenders) {
          if (appender.file != null) {
            appender.file.close();
          }
        }
        for (RandomAccessFile file : unsyncedSealedFiles) {
          file.close();
        }
      }
    }
  }

  /** Appends records at consecutive heights, without a sync. */
  public final class Appender {
    private @Nullable RandomAccessFile file;
    private long firstHeight;
    private int[] offsets = new int[0];
    private int count;
    private int endOffset;
    private boolean hasUnsyncedRecords;
    private @Nullable PageCopyFiles pageCopyFiles;
    private int pageCopyIndex;

    public long getNextHeight() {
      synchronized (SegmentLog.this) {
        return firstHeight + count;
      }
    }

    public void append(long height, Encodable payload) throws IOException {
      ByteBuffer frame = SegmentFile.encodeFrame(height, payload);
      synchronized (SegmentLog.this) {
        checkArgument(
            height == getNextHeight(), "expected height %s, got %s", getNextHeight(), height);
        if (isFull()) {
          seal();
        }
        openFile();
        detectTruncation();
        requireNonNull(file).write(frame.array(), 0, frame.limit());
        if (count == offsets.length) {
          offsets = Arrays.copyOf(offsets, Math.max(256, 2 * count));
        }
        offsets[count++] = endOffset;
        endOffset += frame.limit();
        hasUnsyncedRecords = true;
      }
    }

    /**
     * Appends a record at the next read of it, sync or {@link #writeQueuedRecords}. The other
     * methods of this appender require that this has happened.
     */
    public void enqueue(long height, Encodable payload) throws IOException {
      writeQueue.addRecord(this, height, payload);
    }

    /** Creates the file of the next record, unless a file is open. */
    public void openFile() throws IOException {
      synchronized (SegmentLog.this) {
        if (file == null) {
          reopen(firstHeight, SegmentFile.Scan.EMPTY, 0);
          truncateFile();
        }
      }
    }

    /** Returns whether the next record starts a new file. */
    public boolean isFull() {
      synchronized (SegmentLog.this) {
        return count == SegmentFile.MAX_RECORD_COUNT || endOffset >= maxSegmentByteCount;
      }
    }

    /** Sets the next height. Requires that no file is open. */
    public void skipTo(long nextHeight) {
      synchronized (SegmentLog.this) {
        checkState(file == null, "the file of height %s is open", firstHeight);
        firstHeight = nextHeight;
      }
    }

    /** Ends the current file. The next record starts a new one. */
    public void seal() throws IOException {
      synchronized (SegmentLog.this) {
        if (file != null) {
          detectTruncation();
          file.write(SegmentFile.encodeFooter(offsets, count));
          unsyncedSealedFiles.add(file);
          cachedSealedPaths.add(getPath(firstHeight));
          file = null;
          firstHeight += count;
          count = 0;
          endOffset = 0;
        }
      }
    }

    private void reopen(long newFirstHeight, SegmentFile.Scan scan, int keptCount)
        throws IOException {
      Path path = getPath(newFirstHeight);
      firstHeight = newFirstHeight;
      offsets = scan.offsets();
      count = keptCount;
      endOffset = getEndOffset(scan, keptCount);
      file = new RandomAccessFile(path.toFile(), "rw");
      file.seek(endOffset);
      files.put(firstHeight, path);
      hasUnsyncedRecords = true;
      hasUnsyncedNames = true;
    }

    /** Must precede each write, which would restore the length and fill the gap with zeros. */
    private void detectTruncation() {
      try {
        if (file != null && file.length() < endOffset) {
          truncatedHeights.add(getNextHeight() - 1);
        }
      } catch (IOException e) {
        LOG.warn("Cannot read the length of {}: {}", getPath(firstHeight), e.toString());
      }
    }

    private void truncateFile() throws IOException {
      requireNonNull(file).setLength(endOffset);
    }

    private void writePageCopy(LastPage page) throws IOException {
      List<String> names = requireNonNull(pageCopyFiles).names;
      page.writeCopy(names.get(pageCopyIndex));
      pageCopyIndex = (pageCopyIndex + 1) % names.size();
    }

    private int getOffset(long height) {
      return height - firstHeight < count
          ? offsets[(int) (height - firstHeight)]
          : SegmentFile.MISSING_OFFSET;
    }
  }
}
