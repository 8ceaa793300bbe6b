package coop.cirrane.node.storage;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.util.concurrent.Uninterruptibles;
import coop.cirrane.core.api.ArchiveStatus;
import coop.cirrane.core.codec.CodecAssertions;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.node.TestSupport;
import coop.cirrane.node.audit.ArchiveWriter;
import coop.cirrane.node.audit.Auditor;
import coop.cirrane.node.config.ArchiveConfig;
import coop.cirrane.node.objectstore.ArchiveUrl;
import coop.cirrane.node.objectstore.ArchiveWaits;
import coop.cirrane.node.objectstore.ObjectStore;
import coop.cirrane.node.runtime.Resources;
import coop.cirrane.node.storage.segment.ArchivedSegments;
import coop.cirrane.node.storage.segment.SegmentFile;
import coop.cirrane.node.storage.segment.SegmentReference;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Moves the small segments of a random ledger to a directory, through a store that fails on demand.
 */
class ArchiveTierTest {
  private static final RandomLedger LEDGER = createLedger();

  private final Resources resources = new Resources();
  @TempDir private Path directory;
  private LedgerStorage storage;
  private ArchiveTier tier;

  /** It runs before and after each operation of the store. */
  private volatile IoTask onOperation = () -> {};

  private volatile boolean corruptsWrites;
  private final AtomicInteger segmentReadCount = new AtomicInteger();
  private long clockNs;

  private static RandomLedger createLedger() {
    RandomLedger ledger = RandomLedger.create(5, 70);
    ledger.getChain().advanceTime(Duration.ofDays(31).toMillis());
    ledger.getChain().commitQueuedWork();
    ledger.addBlocks(9);
    return ledger;
  }

  @AfterEach
  void closeResources() {
    resources.close();
  }

  private final class FaultyStore implements ObjectStore {
    private final ObjectStore store = new ArchiveUrl.Directory(getArchive()).openStore();

    @Override
    public NavigableMap<String, Long> listObjects() throws IOException {
      onOperation.run();
      return store.listObjects();
    }

    @Override
    public byte[] readRange(String name, long offset, int byteCount) throws IOException {
      onOperation.run();
      segmentReadCount.addAndGet(name.endsWith(".seg") ? 1 : 0);
      return store.readRange(name, offset, byteCount);
    }

    @Override
    public void writeObject(String name, Content content, long byteCount, boolean mayReplace)
        throws IOException {
      onOperation.run();
      store.writeObject(name, content, byteCount, mayReplace);
      if (corruptsWrites && name.endsWith(".seg")) {
        flipBit(getArchive().resolve(name));
      }
      onOperation.run();
    }

    @Override
    public void close() {}
  }

  private Path getArchive() {
    return directory.resolve("archive");
  }

  private Path getData() {
    return directory.resolve("data");
  }

  private static void flipBit(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);
  }

  private void restart() throws IOException {
    restart(0);
  }

  private void restart(int keepDays) throws IOException {
    resources.close();
    storage = resources.add(LEDGER.openFilledStorage(getData()));
    storage.sync();
    tier =
        resources.add(
            new ArchiveTier(
                storage,
                LEDGER.getNetwork().scheme(),
                new ArchiveConfig(getArchive().toString(), keepDays, Long.MAX_VALUE),
                new FaultyStore()));
  }

  private ArchiveStatus runPass() {
    return runPassAfter(Duration.ofHours(1));
  }

  private ArchiveStatus runPassAfter(Duration delay) {
    clockNs += delay.toNanos();
    ArchiveWaits.runWithWaits(() -> tier.runPass(Long.MAX_VALUE, () -> clockNs));
    return getStatus();
  }

  private ArchiveStatus getStatus() {
    return storage.getArchive().findTierStatus().orElseThrow();
  }

  private void assertComplete() {
    ArchiveWaits.runWithWaits(() -> LEDGER.assertComplete(storage));
  }

  private void assertArchived() {
    ArchiveStatus status = runPass();
    assertNull(status.fault());
    assertTrue(status.segmentCount() >= 4, status.toString());
    assertTrue(
        storage.getLog().listFirstHeights().first() > status.lastHeight() - 20
            && storage.getLog().listFirstHeights().size() <= 3,
        status.toString());
    assertComplete();
  }

  private long auditSource(Path source) throws IOException {
    try (Auditor auditor =
        Auditor.create(LEDGER.getNetwork().genesis(), LEDGER.getNetwork().scheme(), (_, _) -> {})) {
      auditor.addDirectory(source);
      return auditor.awaitChecks().blockCount();
    }
  }

  @Test
  void servesEveryProofFromTheArchiveAfterItsPeriod() throws IOException {
    restart(32);
    assertEquals(new ArchiveStatus(0, 0, 0, 0, null), runPass());
    restart(30);
    assertArchived();

    restart();
    assertComplete();
    assertEquals(LEDGER.getHeight(), auditSource(getData()));
    assertEquals(getStatus().lastHeight(), auditSource(getArchive()));
    assertTrue(
        assertThrows(
                IllegalArgumentException.class,
                () ->
                    ArchiveTier.start(
                        storage, LEDGER.getNetwork().scheme(), null, new SimpleMeterRegistry()))
            .getMessage()
            .contains("configure that archive"));
    assertTrue(
        assertThrows(
                IllegalArgumentException.class,
                () -> new ArchiveWriter(getArchive(), LEDGER.getNetwork().genesis().ledgerId()))
            .getMessage()
            .contains("archive tier"));
    ArchiveConfig ownSegments =
        new ArchiveConfig(storage.getLog().getDirectory().toString(), 0, null);
    try (ArchiveTier other = ArchiveTier.open(storage, LEDGER.getNetwork().scheme(), ownSegments)) {
      other.runPass(Long.MAX_VALUE, System::nanoTime);
    }
    assertTrue(getStatus().fault().contains("data directory"));
  }

  @Test
  void losesNothingAtAFailureOfAnyOperation() throws IOException {
    int failureCount = 0;
    restart();
    for (int allowedCount = 0; failureCount == allowedCount; allowedCount++) {
      AtomicInteger remainingCount = new AtomicInteger(allowedCount);
      onOperation =
          () -> {
            if (remainingCount.getAndDecrement() <= 0) {
              throw new IOException("injected");
            }
          };
      failureCount += runPass().fault() == null ? 0 : 1;
      onOperation = () -> {};
      ArchiveWaits.runWithWaits(
          () ->
              LongStream.rangeClosed(1, LEDGER.getHeight())
                  .forEach(
                      height -> assertNotNull(storage.getStore().getBlocks().readRecord(height))));
    }
    assertTrue(failureCount > 4);
    restart();
    assertArchived();
  }

  @Test
  void keepsASegmentWhoseCopyDiffers() throws IOException {
    restart();
    corruptsWrites = true;
    assertTrue(runPass().fault().contains("differs from what was written"));
    corruptsWrites = false;
    assertTrue(runPass().fault().contains("move that away"));
    assertEquals(1, storage.getLog().listFirstHeights().first());

    Files.delete(getArchive().resolve(SegmentFile.formatName(1)));
    assertArchived();
  }

  @Test
  void neverMakesAnotherThreadWaitAndTakesAnOutageForNoDamage() throws Exception {
    restart();
    assertArchived();
    restart();
    CountDownLatch answer = new CountDownLatch(1);
    onOperation = () -> Uninterruptibles.awaitUninterruptibly(answer);

    assertEquals(Optional.empty(), storage.getLedger().readChain(1, 0));
    assertNull(getStatus().fault());
    ArchiveWaits.runWithWaits(
        () ->
            assertTrue(
                assertThrows(
                        HistoryUnavailableException.class,
                        () -> storage.getArchive().readEntries(0, 1))
                    .getMessage()
                    .contains("took longer")));
    assertTrue(getStatus().fault().contains("took longer"));
    answer.countDown();

    Files.move(getArchive(), directory.resolve("unmounted"));
    assertTrue(runPass().fault().contains("not mounted"));
    assertFalse(Files.exists(getArchive()));
    Files.move(directory.resolve("unmounted"), getArchive());
    TestSupport.waitUntil(
        "a retry finds the fetched block", () -> storage.getLedger().readChain(1, 0).isPresent());
    assertNull(runPass().fault());
    assertEquals(Set.of(), storage.getStore().getBlocks().getDamagedHeights());
  }

  private void swapArchiveWith(Path other) throws IOException {
    Path temporary = Files.move(getArchive(), directory.resolve("swapped"));
    Files.move(other, getArchive());
    Files.move(temporary, other);
  }

  @ParameterizedTest(name = "hasStrayMarker={0}")
  @ValueSource(booleans = {false, true})
  void movesNothingBelowAMountPointBeforeTheFirstSegment(boolean hasStrayMarker)
      throws IOException {
    restart(32);
    assertNull(runPass().fault());
    Path mountPoint = Files.createDirectory(directory.resolve("mount-point"));
    if (hasStrayMarker) {
      Files.copy(
          getArchive().resolve(ArchivedSegments.MARKER_NAME),
          mountPoint.resolve(ArchivedSegments.MARKER_NAME));
    }
    swapArchiveWith(mountPoint);
    restart();
    ArchiveStatus status = runPass();
    assertEquals(0, status.segmentCount());
    assertTrue(status.fault().contains("not mounted"), status.fault());
    assertEquals(hasStrayMarker ? 1 : 0, new FaultyStore().listObjects().size());
    swapArchiveWith(mountPoint);
    assertArchived();
  }

  @Test
  void keepsASegmentIfTheArchiveIsUnmountedDuringAPass() throws IOException {
    restart();
    Path mountPoint = Files.createDirectory(directory.resolve("mount-point"));
    AtomicInteger operationCount = new AtomicInteger();
    onOperation =
        () -> {
          // The first operation after the first segment has moved.
          if (getStatus().segmentCount() == 1
              && storage.getLog().listFirstHeights().first() > 1
              && operationCount.getAndIncrement() == 0) {
            swapArchiveWith(mountPoint);
          }
        };
    assertEquals(1, runPass().segmentCount());
    swapArchiveWith(mountPoint);
    assertArchived();
    assertEquals(getStatus().lastHeight(), auditSource(getArchive()));
  }

  @Test
  void anUnmountedArchiveIsNeitherConfirmedNorAuditedAsDamaged() throws IOException {
    restart();
    assertArchived();
    HistoryServer server = new HistoryServer(storage, false);
    var request = new StorageMessage.HoldingRequest(LEDGER.getHeight());
    assertEquals(
        new StorageMessage.HoldingResponse(LEDGER.getHeight()), server.createResponse(request));
    swapArchiveWith(Files.createDirectory(directory.resolve("mount-point")));
    assertNotNull(runPass().fault());
    assertEquals(new StorageMessage.HoldingResponse(0), server.createResponse(request));
    assertThrows(IOException.class, () -> auditSource(getData()));
  }

  @Test
  void reportsAnOperationThatDoesNotReturn() throws IOException {
    restart(32);
    ArchivedSegments archived = storage.getStore().getBlocks().getArchived();
    Supplier<String> getLaterFault =
        () ->
            archived
                .findStatus(System.nanoTime() + Duration.ofSeconds(61).toNanos())
                .orElseThrow()
                .fault();
    Set<String> faults = new HashSet<>();
    onOperation = () -> faults.add(getLaterFault.get());
    assertNull(runPass().fault());
    assertEquals(Set.of("it has not answered for 60 s"), faults);
    assertNull(getLaterFault.get());
  }

  @ParameterizedTest(name = "isReferenced={0}")
  @ValueSource(booleans = {false, true})
  void downloadsADamagedObjectAtGrowingIntervals(boolean isReferenced) throws IOException {
    restart();
    Path object = getArchive().resolve(SegmentFile.formatName(1));
    if (isReferenced) {
      assertArchived();
      flipBit(object);
      storage.getStore().getBlocks().getArchived().setDamaged(1, true);
    } else {
      Files.copy(storage.getLog().getPath(1), Files.createDirectory(getArchive()).resolve(object));
      flipBit(object);
    }
    segmentReadCount.set(0);
    for (int second = 0; second < 3_600; second += 5) {
      assertNotNull(runPassAfter(Duration.ofSeconds(5)).fault());
    }
    assertEquals(6, segmentReadCount.get());
    flipBit(object);
    assertArchived();
  }

  @Test
  void takesAnArchivedBlockThatIsNotFetchedYetForNoDamage() throws IOException {
    restart();
    assertArchived();
    restart();
    CountDownLatch answer = new CountDownLatch(1);
    onOperation = () -> Uninterruptibles.awaitUninterruptibly(answer);
    try {
      assertThrows(HistoryUnavailableException.class, () -> storage.getStore().findBlock(1));
    } finally {
      answer.countDown();
    }
    assertTrue(storage.getDatabase().isUsable());
  }

  @Test
  void checksAKnownObjectWithoutLocalSpace() throws IOException {
    restart();
    assertArchived();
    resources.close();
    LedgerStorage.deleteDirectory(getData().resolve(LedgerStorage.INDEX_DIRECTORY));
    try (LedgerStorage rebuilt = LEDGER.openStorage(getData())) {
      assertTrue(rebuilt.isBehindArchiveTier());
    }
    restart();
    assertFalse(storage.isBehindArchiveTier());
    Path temporaryFile = getData().resolve("segments/archived/transfer.tmp");
    onOperation = () -> assertFalse(Files.exists(temporaryFile));
    assertArchived();
  }

  @Test
  void refillsAnEmptiedArchiveWithinTheFreeSpace() throws IOException {
    restart();
    assertArchived();
    for (long height : storage.getStore().getBlocks().getArchived().listFirstHeights()) {
      Files.delete(getArchive().resolve(SegmentFile.formatName(height)));
    }
    restart();
    int maxFileCount = storage.getLog().listFirstHeights().size() + 5;
    assertTrue(runPass().damagedSegmentCount() > 10);
    try (LedgerStorage peer = LEDGER.openFilledStorage(directory.resolve("peer"));
        StorageMaintenance maintenance =
            TestRepairs.createMaintenance(storage, LEDGER.getNetwork().scheme(), peer)) {
      IntSupplier countFiles = () -> storage.getLog().listFirstHeights().size();
      Scrubber scrubber =
          new Scrubber(
              storage, maintenance.getFetcher(), () -> countFiles.getAsInt() >= maxFileCount);
      for (int round = 0; round < 40 && runPass().damagedSegmentCount() > 0; round++) {
        ArchiveWaits.runWithWaits(() -> assertDoesNotThrow(scrubber::repairReportedBlocks));
        assertTrue(countFiles.getAsInt() <= maxFileCount);
      }
    }
    assertArchived();
  }

  enum Damage {
    FLIPPED_BIT,
    OTHER_SEGMENT,
    LOST_OBJECT,
    LOST_REFERENCE
  }

  @ParameterizedTest
  @EnumSource
  void servesNoDamagedBlockAndRepairsItFromAPeer(Damage damage) throws IOException {
    restart();
    assertArchived();
    long height = storage.getStore().getBlocks().getArchived().listFirstHeights().higher(1L);
    Path object = getArchive().resolve(SegmentFile.formatName(height));
    switch (damage) {
      case FLIPPED_BIT -> flipBit(object);
      case OTHER_SEGMENT ->
          Files.copy(
              getArchive().resolve(SegmentFile.formatName(1)),
              object,
              StandardCopyOption.REPLACE_EXISTING);
      case LOST_OBJECT -> Files.delete(object);
      case LOST_REFERENCE ->
          flipBit(
              getData()
                  .resolve("segments/archived")
                  .resolve(SegmentFile.formatName(height).replace(".seg", ".ref")));
    }
    restart();

    ArchiveWaits.runWithWaits(
        () -> assertEquals(Optional.empty(), storage.getLedger().readChain(height, 0)));
    assertEquals(damage == Damage.LOST_REFERENCE ? 0 : 1, getStatus().damagedSegmentCount());

    try (LedgerStorage peer = LEDGER.openFilledStorage(directory.resolve("peer"));
        StorageMaintenance maintenance =
            TestRepairs.createMaintenance(storage, LEDGER.getNetwork().scheme(), peer)) {
      maintenance.repairReportedBlocks();
    }
    assertArchived();
    assertEquals(getStatus().lastHeight(), auditSource(getArchive()));
  }

  @Test
  void adoptsAnArchiveWhoseSegmentsHaveOtherBounds() throws IOException {
    restart();
    assertArchived();
    Map<String, Long> objects = new FaultyStore().listObjects();
    resources.close();
    LedgerStorage.deleteDirectory(getData());
    try (LedgerStorage other = LEDGER.openStorage(getData())) {
      LEDGER.copyBlocks(other.getLedger(), 3);
      other.getStore().sealSegments();
    }

    restart();
    assertArchived();

    assertTrue(new FaultyStore().listObjects().entrySet().containsAll(objects.entrySet()));
    assertEquals(LEDGER.getHeight(), auditSource(getData()));
    assertEquals(getStatus().lastHeight(), auditSource(getArchive()));
  }

  @Test
  void decodesOnlyValidReferences() {
    SegmentReference reference =
        new SegmentReference(7, 3, 300_000, List.of(Digest.ZERO, new Digest(1, 2, 3, 4)));
    CodecAssertions.assertRoundTrip(reference, SegmentReference::read, new Random(1));
    CodecAssertions.assertMutationsAreRejectedOrCanonical(
        reference, SegmentReference::read, new Random(2), 2_000);
  }
}
