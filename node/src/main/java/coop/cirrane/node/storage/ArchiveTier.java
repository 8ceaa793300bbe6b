package coop.cirrane.node.storage;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.core.api.ArchiveStatus;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.ledger.archive.ArchivedBlock;
import coop.cirrane.node.config.ArchiveConfig;
import coop.cirrane.node.objectstore.ArchiveUrl;
import coop.cirrane.node.objectstore.ArchiveWaits;
import coop.cirrane.node.objectstore.ObjectStore;
import coop.cirrane.node.storage.segment.ArchivedSegments;
import coop.cirrane.node.storage.segment.SegmentFile;
import coop.cirrane.node.storage.segment.SegmentLog;
import coop.cirrane.node.storage.segment.SegmentReference;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves old segments to an archive, on a thread of its own. A local file is deleted last, after its
 * blocks have been uploaded, read back, and durably referenced, so a kill at any point repeats only
 * some of these steps.
 */
public final class ArchiveTier implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ArchiveTier.class);
  private static final Duration PASS_INTERVAL = Duration.ofSeconds(5);

  /** One segment per interval is 1.5 GB a day, which a bucket's owner pays for. */
  private static final Duration SCRUB_INTERVAL = Duration.ofHours(1);

  private final LedgerStorage storage;
  private final SegmentLog log;
  private final ArchivedSegments archived;
  private final SignatureScheme scheme;
  private final ArchiveUrl url;
  private final ObjectStore store;
  private final Duration keepPeriod;
  private final RateLimiter byteRate;
  private final Path temporaryFile;

  @SuppressWarnings("ThreadPriorityCheck") // On one core, the replica goes first.
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          ArchiveWaits.allowWaits(
              Thread.ofPlatform()
                  .name("archive-tier")
                  .priority(Thread.MIN_PRIORITY + 1)
                  .daemon()
                  .factory()));

  private final Backoff moveBackoff = new Backoff();
  private final Backoff recheckBackoff = new Backoff();
  private long transferredByteCount;
  private @Nullable String moveFault;
  private long nextScrubTimeNs = System.nanoTime();
  private @Nullable String lastFault;

  /** Spaces the attempts that transfer a segment in vain, which a bucket's owner pays for. */
  private static final class Backoff {
    private static final Duration MIN_DELAY = Duration.ofMinutes(1);
    private static final int MAX_DOUBLING_COUNT = 5;

    private int failureCount;
    private long failureTimeNs;

    boolean isDue(long nowNs) {
      return failureCount == 0
          || nowNs - failureTimeNs
              >= MIN_DELAY.toNanos() << Math.min(failureCount - 1, MAX_DOUBLING_COUNT);
    }

    void recordFailure(long nowNs) {
      failureCount++;
      failureTimeNs = nowNs;
    }

    void reset() {
      failureCount = 0;
    }
  }

  /** Takes over {@code store}, which is that of the configured URL, and contacts nothing yet. */
  ArchiveTier(
      LedgerStorage storage, SignatureScheme scheme, ArchiveConfig config, ObjectStore store)
      throws IOException {
    this.storage = storage;
    this.scheme = scheme;
    this.store = store;
    log = storage.getLog();
    archived = storage.getStore().getBlocks().getArchived();
    keepPeriod = config.toKeepPeriod();
    byteRate = RateLimiter.create((double) config.toByteRate());
    temporaryFile = archived.getDirectory().resolve("transfer.tmp");
    url = ArchiveUrl.parse(config.url());
    // A kill can have left it on a full disk.
    Files.deleteIfExists(temporaryFile);
    archived.connect(url, store, storage.getStore().getManifest().ledgerId());
  }

  /**
   * Makes archived blocks readable. It fails for missing credentials, but does not contact the
   * archive.
   */
  public static ArchiveTier open(
      LedgerStorage storage, SignatureScheme scheme, ArchiveConfig config) throws IOException {
    return new ArchiveTier(storage, scheme, config, ArchiveUrl.parse(config.url()).openStore());
  }

  /** A mount can hang, so this is no part of the start. */
  private void checkLocation(boolean mayCreate) throws IOException {
    checkArgument(
        !(url instanceof ArchiveUrl.Directory(Path path) && isInDataDirectory(path)),
        "%s belongs to a data directory; name a directory of its own",
        url);
    archived.checkMarker(mayCreate);
  }

  /** The tier would take a local segment for its own copy, and delete it. */
  private static boolean isInDataDirectory(Path path) throws IOException {
    for (Path ancestor = Files.exists(path) ? path.toRealPath() : path;
        ancestor != null;
        ancestor = ancestor.getParent()) {
      if (Files.isDirectory(ancestor.resolve(LedgerStorage.SEGMENTS_DIRECTORY))
          && Files.isDirectory(ancestor.resolve(LedgerStorage.INDEX_DIRECTORY))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Starts the tier of {@code config}. Without one, it refuses a ledger that has archived segments.
   */
  public static AutoCloseable start(
      LedgerStorage storage,
      SignatureScheme scheme,
      @Nullable ArchiveConfig config,
      MeterRegistry registry)
      throws IOException {
    ArchivedSegments archived = storage.getStore().getBlocks().getArchived();
    registerMetrics(archived, registry);
    if (config == null) {
      checkArgument(
          archived.listFirstHeights().isEmpty(),
          "segments of this ledger are in the archive that %s names; configure that archive",
          archived.getDirectory().resolve(SegmentReference.URL_FILE));
      return () -> {};
    }
    ArchiveTier tier = open(storage, scheme, config);

    var _ =
        tier.thread.scheduleWithFixedDelay(
            () -> tier.runPass(System.currentTimeMillis(), System::nanoTime),
            0,
            PASS_INTERVAL.toMillis(),
            TimeUnit.MILLISECONDS);
    return tier;
  }

  private static void registerMetrics(ArchivedSegments archived, MeterRegistry registry) {
    Supplier<ArchiveStatus> getStatus =
        () -> archived.findStatus().orElse(new ArchiveStatus(0, 0, 0, 0, null));
    Gauge.builder("cirrane.archive.failing", () -> getStatus.get().fault() == null ? 0 : 1)
        .description("1 while the archive tier is down, slow or damaged, else 0")
        .register(registry);
    Gauge.builder("cirrane.archive.bytes", () -> getStatus.get().byteCount())
        .description("The size of the archived segments")
        .register(registry);
  }

  /** Records a failure in the status. The next pass tries again. */
  void runPass(long wallTimeMs, LongSupplier clockNs) {
    String fault = null;
    archived.recordTierProgress(true);
    try {
      checkLocation(true);
      if (System.nanoTime() - nextScrubTimeNs >= 0) {
        scrubArchive();
        nextScrubTimeNs = System.nanoTime() + SCRUB_INTERVAL.toNanos();
      }
      // Both this machine's clock and the ledger's must have passed the period.
      long ledgerTimeMs =
          storage.getStore().findLatestHead().map(head -> head.header().timestampMs()).orElse(0L);
      if (moveBackoff.isDue(clockNs.getAsLong())) {
        attemptMoves(Math.min(wallTimeMs, ledgerTimeMs) - keepPeriod.toMillis(), clockNs);
      }
      fault = moveFault;
      recheckDamagedSegment(clockNs.getAsLong());
    } catch (IOException | RuntimeException e) {
      fault = ArchivedSegments.describeFailure(e);
      if (!fault.equals(lastFault) && !thread.isShutdown()) {
        LOG.error("The archive tier fails, and will be retried: {}", fault);
      }
    }
    lastFault = fault;
    archived.setTierFault(fault);
    archived.recordTierProgress(false);
  }

  private void attemptMoves(long cutoffMs, LongSupplier clockNs) throws IOException {
    moveFault = null;
    transferredByteCount = 0;
    try {
      moveSegments(cutoffMs, true);
      archived.setBacklog(false);
    } catch (IOException | RuntimeException e) {
      moveFault = ArchivedSegments.describeFailure(e);
      throw e;
    } finally {
      if (transferredByteCount > 0) {
        moveBackoff.recordFailure(clockNs.getAsLong());
      }
    }
  }

  /**
   * Deletes the local segments that the archive already holds. It writes nothing to the archive.
   */
  public void adoptSegments() throws IOException {
    checkLocation(false);
    moveSegments(Long.MAX_VALUE, false);
    archived.recordTierProgress(false);
  }

  private void moveSegments(long cutoffMs, boolean mayUpload) throws IOException {
    DiskLedgerStore ledgerStore = storage.getStore();
    NavigableSet<Long> firstHeights = log.listFirstHeights();
    for (long firstHeight : firstHeights) {
      long endHeight = Objects.requireNonNullElse(firstHeights.higher(firstHeight), Long.MAX_VALUE);
      if (endHeight == Long.MAX_VALUE || thread.isShutdown()) {
        return;
      }
      // The next local file can lie beyond archived ones, or beyond a gap.
      endHeight = Math.min(endHeight, firstHeight + countRecords(firstHeight));
      if (endHeight > ledgerStore.getOldestReferencedHeight()
          || firstHeight <= ledgerStore.getManifest().pruned().height()
          || (archived.findFirstHeight(firstHeight).isEmpty()
              && readBlock(endHeight - 1).header().timestampMs() >= cutoffMs)) {
        return;
      }
      archived.setBacklog(true);
      if (!archiveBlocks(firstHeight, endHeight, mayUpload)) {
        return;
      }
      // The volume may have been unmounted since the start of the pass.
      archived.checkMarker(false);
      // A start executes the blocks that the index lacks, which must therefore be local.
      storage.getDatabase().flush(true);
      log.deleteFiles(firstHeight, firstHeight + 1);
      LOG.info("Moved the blocks {} to {} to the archive", firstHeight, endHeight - 1);
      archived.setTierFault(null);
      transferredByteCount = 0;
      moveBackoff.reset();
      recheckBackoff.reset();
    }
  }

  private long countRecords(long firstHeight) throws IOException {
    try (SegmentFile file = new SegmentFile(log.getPath(firstHeight), firstHeight)) {
      int count = file.readSealedCount();
      return count > 0 ? count : SegmentFile.MAX_RECORD_COUNT;
    }
  }

  /** Returns whether the archive holds the range, as a read of it has just shown. */
  private boolean archiveBlocks(long firstHeight, long endHeight, boolean mayUpload)
      throws IOException {
    try {
      for (long height = firstHeight; height < endHeight; ) {
        Optional<SegmentReference> known =
            archived.findFirstHeight(height).stream()
                .mapToObj(archived::findReference)
                .flatMap(Optional::stream)
                .findFirst();
        Optional<SegmentReference> reference;
        if (known.isEmpty()) {
          reference = addObject(height, endHeight, mayUpload);
        } else if (checkObject(known.get())) {
          reference = known;
        } else {
          reference =
              mayUpload
                  ? Optional.of(
                      uploadObject(known.get().firstHeight(), known.get().getEndHeight(), true))
                  : Optional.empty();
        }
        if (reference.isEmpty()) {
          return false;
        }
        height = reference.get().getEndHeight();
      }
      return true;
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }

  /**
   * An object without a reference was left by a kill, or written before a restore. Its bounds and
   * heads can differ from those of the local file.
   */
  private Optional<SegmentReference> addObject(long height, long endHeight, boolean mayUpload)
      throws IOException {
    NavigableSet<Long> objectHeights = SegmentFile.parseNames(store.listObjects().keySet());
    Long floorHeight = objectHeights.floor(height);
    if (floorHeight != null
        && (floorHeight == height || !archived.listFirstHeights().contains(floorHeight))) {
      Optional<SegmentReference> adopted = adoptObject(floorHeight);
      if (adopted.isEmpty() || adopted.get().getEndHeight() > height) {
        return adopted;
      }
    }
    long objectEnd =
        Stream.of(
                endHeight, objectHeights.higher(height), archived.listFirstHeights().higher(height))
            .filter(Objects::nonNull)
            .min(Long::compare)
            .orElseThrow();
    return mayUpload ? Optional.of(uploadObject(height, objectEnd, false)) : Optional.empty();
  }

  /**
   * Returns empty if the ledger has not reached the object's end. It never replaces an object that
   * is not its own.
   */
  private Optional<SegmentReference> adoptObject(long firstHeight) throws IOException {
    String name = SegmentFile.formatName(firstHeight);
    downloadObject(name);
    int count;
    try (SegmentFile file = new SegmentFile(temporaryFile, firstHeight)) {
      count = file.readSealedCount();
      if (firstHeight + count > storage.getStore().getContiguousHeight() + 1) {
        return Optional.empty();
      }
      boolean isEqual = count > 0;
      for (long height = firstHeight; isEqual && height < firstHeight + count; height++) {
        isEqual = isSameBlock(file.readPayload(file.readSealedOffset(height), height), height);
      }
      if (!isEqual) {
        throw new IOException(
            "its object " + name + " is damaged or of another chain; move that away");
      }
    }
    SegmentReference reference = SegmentReference.create(temporaryFile, firstHeight, count);
    archived.addReference(reference);
    return Optional.of(reference);
  }

  private boolean isSameBlock(byte @Nullable [] record, long height) throws IOException {
    byte[] ownRecord = readRecord(height);
    if (record == null || Arrays.equals(record, ownRecord)) {
      return record != null;
    }
    try {
      ArchivedBlock other = ByteReader.decode(record, ArchivedBlock::read);
      ArchivedBlock own = ByteReader.decode(ownRecord, ArchivedBlock::read);
      return other.equals(
              new ArchivedBlock(
                  own.block(),
                  other.head(),
                  own.entries(),
                  own.carriedProposals(),
                  own.snapshotChanges(),
                  own.contradictions()))
          && other
              .head()
              .map(
                  head ->
                      head.matchesBlock(own.header())
                          && head.verify(
                              scheme,
                              storage.getLedger().findEpoch(own.header().epoch()).orElseThrow()))
              .orElse(true);
    } catch (IllegalArgumentException _) {
      return false;
    }
  }

  /** It writes the file anew from its records, which checks their checksums. */
  private SegmentReference uploadObject(long firstHeight, long endHeight, boolean mayReplace)
      throws IOException {
    SegmentLog.writeSealedFile(temporaryFile, firstHeight, endHeight, this::readRecord);
    SegmentReference reference =
        SegmentReference.create(temporaryFile, firstHeight, (int) (endHeight - firstHeight));
    store.writeObject(reference.getObjectName(), new Upload(), reference.byteCount(), mayReplace);
    if (!reference.matchesObject(store, this::limitRate)) {
      throw new IOException(
          "its object " + reference.getObjectName() + " differs from what was written");
    }
    archived.checkMarker(false);
    archived.addReference(reference);
    return reference;
  }

  /** The content of {@link #temporaryFile}. */
  private final class Upload implements ObjectStore.Content {
    @Override
    public InputStream openStream() throws IOException {
      return Files.newInputStream(temporaryFile);
    }

    @Override
    public InputStream openTransfer() throws IOException {
      return new FilterInputStream(openStream()) {
        @Override
        public int read(byte[] bytes, int offset, int length) throws IOException {
          int count = super.read(bytes, offset, length);
          limitRate(count);
          return count;
        }
      };
    }
  }

  private void downloadObject(String name) throws IOException {
    store.copyObject(name, temporaryFile, SegmentReference.MAX_BYTE_COUNT, this::limitRate);
  }

  private void limitRate(int byteCount) {
    checkState(!thread.isShutdown(), "the archive tier has stopped");
    if (byteCount > 0) {
      transferredByteCount += byteCount;
      archived.recordTierProgress(false);
      byteRate.acquire(byteCount);
      archived.recordTierProgress(true);
    }
  }

  /** Reads a whole object, and records whether it is damaged. */
  @CanIgnoreReturnValue
  private boolean checkObject(SegmentReference reference) throws IOException {
    boolean isIntact;
    try {
      isIntact = reference.matchesObject(store, this::limitRate);
    } catch (NoSuchFileException _) {
      isIntact = false;
    }
    if (!isIntact) {
      archived.checkMarker(false);
    }
    archived.setDamaged(reference.firstHeight(), !isIntact);
    return isIntact;
  }

  /** Finds the missing objects, and checks one at random. */
  private void scrubArchive() throws IOException {
    List<Long> firstHeights = List.copyOf(archived.listFirstHeights());
    if (!firstHeights.isEmpty()) {
      NavigableSet<Long> objectHeights = SegmentFile.parseNames(store.listObjects().keySet());
      firstHeights.stream()
          .filter(height -> !objectHeights.contains(height))
          .forEach(height -> archived.setDamaged(height, true));
      checkSegment(firstHeights.get(new Random().nextInt(firstHeights.size())));
    }
  }

  private void checkSegment(long firstHeight) throws IOException {
    Optional<SegmentReference> reference = archived.findReference(firstHeight);
    if (reference.isPresent() && !checkObject(reference.get())) {
      // The scrubber then fetches its blocks from peers, and a later pass uploads them.
      storage
          .getStore()
          .getBlocks()
          .reportDamage(firstHeight, "its archived segment is missing or damaged");
    }
  }

  /** The operator may have put an object back, or a read may have been corrupted on its way. */
  private void recheckDamagedSegment(long nowNs) throws IOException {
    List<Long> firstHeights = List.copyOf(archived.listDamagedSegments());
    if (firstHeights.isEmpty()) {
      recheckBackoff.reset();
    } else if (recheckBackoff.isDue(nowNs)) {
      recheckBackoff.recordFailure(nowNs);
      checkSegment(firstHeights.get(new Random().nextInt(firstHeights.size())));
      if (archived.listDamagedSegments().size() < firstHeights.size()) {
        recheckBackoff.reset();
      }
    }
  }

  private ArchivedBlock readBlock(long height) throws IOException {
    return ByteReader.decode(readRecord(height), ArchivedBlock::read);
  }

  private byte[] readRecord(long height) throws IOException {
    byte[] record =
        storage.getStore().getManifest().holdsBlock(height)
            ? storage.getStore().getBlocks().readRecord(height)
            : null;
    if (record == null) {
      throw new IOException("block " + height + " cannot be read, and awaits its repair");
    }
    return record;
  }

  /**
   * It waits only briefly for a transfer. One that ends later deletes nothing, because the index is
   * closed.
   */
  @Override
  public void close() {
    thread.shutdown();
    var _ = Uninterruptibles.awaitTerminationUninterruptibly(thread, Duration.ofSeconds(2));
  }
}
