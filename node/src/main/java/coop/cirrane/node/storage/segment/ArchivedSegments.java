package coop.cirrane.node.storage.segment;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import coop.cirrane.core.api.ArchiveStatus;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.node.disk.DurableFiles;
import coop.cirrane.node.objectstore.ArchiveUrl;
import coop.cirrane.node.objectstore.ArchiveWaits;
import coop.cirrane.node.objectstore.ObjectStore;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The segments that have moved to an archive. It reads a record through the pieces that hold it,
 * and checks each against the local {@link SegmentReference}, so the archive is not trusted.
 * Thread-safe.
 */
public final class ArchivedSegments implements Closeable {
  /**
   * An object with the ledger ID. Without it, a missing segment means a wrong or unmounted archive,
   * and no damage.
   */
  public static final String MARKER_NAME = "archive-tier";

  private static final Logger LOG = LoggerFactory.getLogger(ArchivedSegments.class);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(2);

  /**
   * After a failure, reads fail at once for this long, so that they do not occupy the query
   * threads.
   */
  private static final Duration RETRY_DELAY = Duration.ofSeconds(5);

  /** A hard mount without its server blocks a call for ever. */
  private static final Duration MAX_TIER_WAIT = Duration.ofMinutes(1);

  private static final int THREAD_COUNT = 4;
  private static final int MAX_CACHED_PIECE_COUNT = 48;

  /** For a reader that cannot wait: about one response of blocks. */
  private static final int READ_AHEAD_PIECE_COUNT = 8;

  private final Path directory;

  /** By first height. The hashes stay on the disk. */
  private final NavigableMap<Long, Extent> extents = new ConcurrentSkipListMap<>();

  private final Set<Long> damagedFirstHeights = ConcurrentHashMap.newKeySet();
  private final Cache<Long, SegmentReference> references =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(8).build();
  private final Cache<Digest, CompletableFuture<byte[]>> piecesByHash =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumSize(MAX_CACHED_PIECE_COUNT)
          .expireAfterAccess(Duration.ofMinutes(1))
          .build();
  private volatile @Nullable Connection connection;
  private volatile @Nullable String readFault;
  private volatile long readFaultTimeNs;
  private volatile @Nullable String tierFault;
  private volatile OptionalLong tierProgressTimeNs = OptionalLong.empty();
  private volatile boolean hasBacklog;

  private record Extent(long endHeight, int byteCount) {}

  private record Connection(ObjectStore store, ArchiveClaim claim, ExecutorService threads) {}

  /** The archive has not answered, which says nothing about the record. */
  public static final class UnavailableException extends IOException {
    private static final long serialVersionUID = 1;

    UnavailableException(String message) {
      super(message);
    }
  }

  public ArchivedSegments(Path segmentDirectory) throws IOException {
    directory = segmentDirectory.resolve(SegmentReference.DIRECTORY);
    for (long firstHeight : SegmentReference.listFirstHeights(directory)) {
      SegmentReference.loadFile(directory, firstHeight).ifPresent(this::addExtent);
    }
  }

  private void addExtent(SegmentReference reference) {
    extents.put(
        reference.firstHeight(), new Extent(reference.getEndHeight(), reference.byteCount()));
  }

  /** Takes over {@code store}, and contacts nothing yet. */
  @SuppressWarnings("ThreadPriorityCheck") // On one core, the replica goes first.
  public void connect(ArchiveUrl url, ObjectStore store, Digest ledgerId) throws IOException {
    Path idFile = directory.resolve(ArchiveClaim.ID_NAME);
    connection =
        new Connection(
            store,
            new ArchiveClaim(store, ledgerId, idFile),
            new ThreadPoolExecutor(
                THREAD_COUNT,
                THREAD_COUNT,
                0,
                TimeUnit.SECONDS,
                new ArrayBlockingQueue<>(2 * MAX_CACHED_PIECE_COUNT),
                Thread.ofPlatform()
                    .name("archive-read-", 0)
                    .priority(Thread.MIN_PRIORITY + 1)
                    .daemon()
                    .factory()));
    DurableFiles.createDirectories(directory);
    Path urlFile = directory.resolve(SegmentReference.URL_FILE);
    byte[] urlLine = (url + "\n").getBytes(StandardCharsets.UTF_8);
    // Until a segment has moved, another URL is a new archive.
    if (extents.isEmpty()
        && Files.exists(urlFile)
        && !Arrays.equals(Files.readAllBytes(urlFile), urlLine)) {
      Files.deleteIfExists(idFile);
    }
    DurableFiles.replace(urlFile, urlLine);
  }

  public Path getDirectory() {
    return directory;
  }

  public NavigableSet<Long> listFirstHeights() {
    return Collections.unmodifiableNavigableSet(extents.navigableKeySet());
  }

  /** Returns the first height of the segment that holds {@code height}. */
  public OptionalLong findFirstHeight(long height) {
    Map.Entry<Long, Extent> entry = extents.floorEntry(height);
    return entry != null && height < entry.getValue().endHeight
        ? OptionalLong.of(entry.getKey())
        : OptionalLong.empty();
  }

  /**
   * Returns the first height from {@code height} on that is not archived, or whose segment is
   * damaged.
   */
  public long skipIntactSegments(long height) {
    long next = height;
    for (var entry = extents.floorEntry(next);
        entry != null
            && next < entry.getValue().endHeight
            && !damagedFirstHeights.contains(entry.getKey());
        entry = extents.floorEntry(next)) {
      next = entry.getValue().endHeight;
    }
    return next;
  }

  /** Returns empty, and forgets the segment, if its reference has become unreadable. */
  public Optional<SegmentReference> findReference(long firstHeight) {
    Optional<SegmentReference> reference =
        Optional.ofNullable(references.getIfPresent(firstHeight))
            .or(() -> SegmentReference.loadFile(directory, firstHeight));
    reference.ifPresentOrElse(
        found -> references.asMap().putIfAbsent(firstHeight, found),
        () -> {
          extents.remove(firstHeight);
          damagedFirstHeights.remove(firstHeight);
        });
    return reference;
  }

  /** Durably records an object that the caller has read back. */
  public void addReference(SegmentReference reference) throws IOException {
    reference.saveFile(directory);
    references.put(reference.firstHeight(), reference);
    addExtent(reference);
    setDamaged(reference.firstHeight(), false);
  }

  public void setDamaged(long firstHeight, boolean isDamaged) {
    if (!isDamaged) {
      damagedFirstHeights.remove(firstHeight);
    } else if (damagedFirstHeights.add(firstHeight)) {
      LOG.error(
          "The archived segment {} is missing or damaged", SegmentFile.formatName(firstHeight));
    }
  }

  public SortedSet<Long> listDamagedSegments() {
    return new TreeSet<>(damagedFirstHeights);
  }

  /**
   * Throws unless the archive is reachable and of this ledger. With {@code mayCreate}, it claims an
   * unmarked one.
   */
  public void checkMarker(boolean mayCreate) throws IOException {
    requireNonNull(connection).claim.checkLocation(mayCreate, extents.isEmpty());
  }

  /**
   * Returns null if the record is not archived, or is damaged. Only a thread with {@link
   * ArchiveWaits} blocks.
   */
  public byte @Nullable [] readRecord(long height) throws UnavailableException {
    OptionalLong firstHeight = findFirstHeight(height);
    SegmentReference reference =
        firstHeight.isEmpty() ? null : findReference(firstHeight.getAsLong()).orElse(null);
    if (reference == null) {
      return null;
    }
    try {
      int footerOffset = reference.byteCount() - 8 - 4 * (int) (reference.getEndHeight() - height);
      int offset = ByteBuffer.wrap(readBytes(reference, footerOffset, 4)).getInt();
      int length =
          ByteBuffer.wrap(readBytes(reference, offset, SegmentFile.FRAME_HEADER_BYTES)).getInt(4);
      return readBytes(reference, offset + SegmentFile.FRAME_HEADER_BYTES, length);
    } catch (NoSuchFileException _) {
      return null;
    }
  }

  /** Throws {@link NoSuchFileException} for damage. */
  private byte[] readBytes(SegmentReference reference, int offset, int byteCount)
      throws UnavailableException, NoSuchFileException {
    int firstIndex = offset / SegmentReference.PIECE_BYTES;
    int lastIndex = (offset + byteCount - 1) / SegmentReference.PIECE_BYTES;
    List<CompletableFuture<byte[]>> pieces =
        IntStream.rangeClosed(firstIndex, lastIndex)
            .mapToObj(index -> fetchPiece(reference, index))
            .toList();
    if (!ArchiveWaits.mayWait() && !pieces.stream().allMatch(CompletableFuture::isDone)) {
      for (int index = lastIndex + 1;
          index < Math.min(reference.pieceHashes().size(), lastIndex + 1 + READ_AHEAD_PIECE_COUNT);
          index++) {
        var _ = fetchPiece(reference, index);
      }
      throw new UnavailableException("it is being fetched");
    }
    byte[] bytes = new byte[byteCount];
    for (int copiedCount = 0, index = 0; copiedCount < byteCount; index++) {
      byte[] piece = awaitPiece(pieces.get(index));
      int start = (offset + copiedCount) % SegmentReference.PIECE_BYTES;
      int count = Math.min(piece.length - start, byteCount - copiedCount);
      System.arraycopy(piece, start, bytes, copiedCount, count);
      copiedCount += count;
    }
    return bytes;
  }

  private byte[] awaitPiece(CompletableFuture<byte[]> piece)
      throws UnavailableException, NoSuchFileException {
    try {
      return piece.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof NoSuchFileException damage) {
        throw damage;
      }
      throw new UnavailableException(describeFailure(Objects.requireNonNullElse(e.getCause(), e)));
    }
  }

  /** The result completes within {@link #READ_TIMEOUT}. */
  private CompletableFuture<byte[]> fetchPiece(SegmentReference reference, int index) {
    Digest hash = reference.pieceHashes().get(index);
    CompletableFuture<byte[]> cached = piecesByHash.getIfPresent(hash);
    if (cached != null && !cached.isCompletedExceptionally()) {
      return cached;
    }
    Connection current = connection;
    String fault = findReadFault(RETRY_DELAY);
    if (current == null || fault != null) {
      return CompletableFuture.failedFuture(
          new UnavailableException(Objects.requireNonNullElse(fault, "none is configured")));
    }
    CompletableFuture<byte[]> fetch = new CompletableFuture<>();
    try {
      current.threads.execute(
          () -> {
            try {
              if (!fetch.isDone()) {
                fetch.complete(readPiece(current.store, reference, index));
              }
            } catch (IOException | RuntimeException e) {
              fetch.completeExceptionally(e);
            }
          });
    } catch (RejectedExecutionException _) {
      fetch.completeExceptionally(new UnavailableException("too many reads are waiting"));
    }
    CompletableFuture<byte[]> piece =
        fetch
            .orTimeout(READ_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
            .whenComplete(
                (_, failure) -> {
                  readFaultTimeNs = System.nanoTime();
                  readFault =
                      failure == null || failure instanceof NoSuchFileException
                          ? null
                          : describeFailure(failure);
                });
    piecesByHash.put(hash, piece);
    return piece;
  }

  private byte[] readPiece(ObjectStore store, SegmentReference reference, int index)
      throws IOException {
    int offset = index * SegmentReference.PIECE_BYTES;
    try {
      byte[] piece =
          store.readRange(
              reference.getObjectName(),
              offset,
              Math.min(SegmentReference.PIECE_BYTES, reference.byteCount() - offset));
      if (Digest.hash(piece).equals(reference.pieceHashes().get(index))) {
        return piece;
      }
    } catch (NoSuchFileException _) {
      // The marker tells what that means.
    }
    checkMarker(false);
    setDamaged(reference.firstHeight(), true);
    throw new NoSuchFileException(reference.getObjectName());
  }

  public static String describeFailure(Throwable failure) {
    return switch (failure) {
      case TimeoutException _ -> "a read took longer than " + READ_TIMEOUT.toMillis() + " ms";
      case FileSystemException e -> e.getClass().getSimpleName() + " for " + e.getMessage();
      default -> String.valueOf(failure.getMessage());
    };
  }

  private @Nullable String findReadFault(Duration maxAge) {
    String fault = readFault;
    return System.nanoTime() - readFaultTimeNs < maxAge.toNanos() ? fault : null;
  }

  /** Records the result of the last background work. */
  public void setTierFault(@Nullable String fault) {
    tierFault = fault;
    piecesByHash.cleanUp();
  }

  /** Records that the background work has just advanced, and whether it waits for the archive. */
  public void recordTierProgress(boolean isWaiting) {
    tierProgressTimeNs = isWaiting ? OptionalLong.of(System.nanoTime()) : OptionalLong.empty();
  }

  /** Returns whether a local segment is due to move. */
  public boolean hasBacklog() {
    return hasBacklog;
  }

  public void setBacklog(boolean hasBacklog) {
    this.hasBacklog = hasBacklog;
  }

  public Optional<ArchiveStatus> findStatus() {
    return findStatus(System.nanoTime());
  }

  public Optional<ArchiveStatus> findStatus(long nowNs) {
    if (connection == null) {
      return Optional.empty();
    }
    SortedSet<Long> damaged = listDamagedSegments();
    String fault =
        Stream.of(
                tierProgressTimeNs.stream()
                        .anyMatch(timeNs -> nowNs - timeNs > MAX_TIER_WAIT.toNanos())
                    ? "it has not answered for " + MAX_TIER_WAIT.toSeconds() + " s"
                    : null,
                tierFault,
                findReadFault(Duration.ofSeconds(30)),
                damaged.isEmpty()
                    ? null
                    : "the segment "
                        + SegmentFile.formatName(damaged.first())
                        + " is missing or damaged")
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null);
    Map.Entry<Long, Extent> last = extents.lastEntry();
    return Optional.of(
        new ArchiveStatus(
            extents.size(),
            extents.values().stream().mapToLong(Extent::byteCount).sum(),
            last == null ? 0 : last.getValue().endHeight - 1,
            damaged.size(),
            fault));
  }

  @Override
  public void close() throws IOException {
    Connection current = connection;
    if (current != null) {
      current.threads.shutdownNow();
      current.store.close();
    }
  }
}
