package coop.cirrane.node.storage;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.merkle.MerkleHashes;
import coop.cirrane.core.receipt.VerificationException;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.ledger.table.StateChange;
import coop.cirrane.ledger.table.StateSnapshot;
import coop.cirrane.node.disk.StorageException;
import coop.cirrane.node.storage.segment.PageCopyFiles;
import coop.cirrane.node.storage.segment.SegmentFile;
import coop.cirrane.node.storage.segment.SegmentLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LedgerRecoveryTest {
  @TempDir private Path directory;
  private final SampleLedger sample = SampleLedger.createModelled();

  /** A power loss leaves an older index and any prefix of the log that covers it. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void opensAtAConsistentPrefixAfterAPowerLoss(long seed) throws IOException {
    Random random = new Random(seed);
    Path data = directory.resolve("data");
    long indexedHeight = random.nextLong(sample.getHeight());
    try (LedgerStorage storage = sample.openStorage(data)) {
      sample.copyTo(storage.getLedger(), indexedHeight);
    }
    TestFiles.copyDirectory(data.resolve("index"), directory.resolve("old-index"));
    long syncedHeight = random.nextLong(indexedHeight, sample.getHeight());
    Map<Path, Long> syncedLengths = new HashMap<>();
    try (LedgerStorage storage = sample.openStorage(data)) {
      sample.copyTo(storage.getLedger(), syncedHeight);
      storage.sync();
      TestFiles.listSegments(data).forEach(file -> syncedLengths.put(file, file.toFile().length()));
      sample.copyTo(storage.getLedger(), sample.getHeight());
    }
    TestFiles.copyDirectory(directory.resolve("old-index"), data.resolve("index"));
    for (Path file : TestFiles.listSegments(data)) {
      TestFiles.truncateFile(
          file, random.nextLong(syncedLengths.getOrDefault(file, 0L), Files.size(file) + 1));
    }
    try (LedgerStorage storage = sample.openStorage(data)) {
      assertTrue(storage.getLedger().getFinalizedState().height() >= syncedHeight);
      sample.copyTo(storage.getLedger(), sample.getHeight());
    }
    try (LedgerStorage storage = sample.openStorage(data)) {
      sample.assertComplete(storage);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void aTornAppendLosesNoSyncedBlock(long seed) throws IOException {
    long syncedHeight = new Random(seed).nextLong(1, sample.getHeight());
    Path segmentDirectory = directory.resolve(LedgerStorage.SEGMENTS_DIRECTORY);
    try (LedgerStorage storage = sample.openStorage(directory)) {
      sample.copyTo(storage.getLedger(), syncedHeight);
      storage.sync();
      TestFiles.copyDirectory(segmentDirectory, directory.resolve("image"));
    }
    TestFiles.copyDirectory(directory.resolve("image"), segmentDirectory);
    Path segment = TestFiles.listSegments(directory).getLast();
    TestFiles.scramblePage(segment, Files.size(segment));
    try (LedgerStorage storage = sample.openStorage(directory)) {
      assertEquals(syncedHeight, storage.getLedger().getFinalizedState().height());
      sample.copyTo(storage.getLedger(), sample.getHeight());
    }
    try (LedgerStorage storage = sample.openStorage(directory)) {
      sample.assertComplete(storage);
    }
  }

  @Test
  void logRecoversFromACutAtEveryOffset() throws IOException {
    Path original = directory.resolve("original");
    try (SegmentLog log = new SegmentLog(original, 1 << 20)) {
      SegmentLog.Appender appender = log.createAppender(1);
      for (long height = 1; height <= 2; height++) {
        appender.append(height, Digest.ZERO);
      }
      appender.seal();
    }
    int frameByteCount = SegmentFile.FRAME_HEADER_BYTES + Digest.LENGTH;
    for (long length = Files.size(original.resolve(SegmentFile.formatName(1)));
        length >= 0;
        length--) {
      Path copy = directory.resolve("copy");
      TestFiles.copyDirectory(original, copy);
      TestFiles.truncateFile(copy.resolve(SegmentFile.formatName(1)), length);
      try (SegmentLog log = new SegmentLog(copy, 1 << 20)) {
        SegmentLog.Appender appender = log.recover(1, 0, Long.MAX_VALUE, Long.MAX_VALUE);
        long nextHeight = 1 + length / frameByteCount;
        assertEquals(nextHeight, appender.getNextHeight());
        appender.append(nextHeight, MerkleHashes.EMPTY_ROOT);
        assertArrayEquals(MerkleHashes.EMPTY_ROOT.toBytes(), log.read(nextHeight));
      }
    }
  }

  @Test
  void aLostNewestFileIsReportedUntilTheNodeHasItsBlocksAgain() throws IOException {
    Path segmentDirectory = directory.resolve(LedgerStorage.SEGMENTS_DIRECTORY);
    sample.openFilledStorage(directory).close();
    PageCopyFiles.checkSyncedEnd(segmentDirectory);
    Files.delete(TestFiles.listSegments(directory).getLast());
    assertThrows(VerificationException.class, () -> PageCopyFiles.checkSyncedEnd(segmentDirectory));
    LedgerStorage.deleteDirectory(directory.resolve(LedgerStorage.INDEX_DIRECTORY));
    sample.openStorage(directory).close();
    assertThrows(VerificationException.class, () -> PageCopyFiles.checkSyncedEnd(segmentDirectory));
    sample.openFilledStorage(directory).close();
    PageCopyFiles.checkSyncedEnd(segmentDirectory);
  }

  @Test
  void rebuildsALostIndex() throws IOException {
    sample.openFilledStorage(directory).close();
    LedgerStorage.deleteDirectory(directory.resolve("index"));
    try (LedgerStorage storage = sample.openStorage(directory)) {
      sample.assertComplete(storage);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"*.sst", "MANIFEST-*", "CURRENT"})
  void rebuildsACorruptIndex(String glob) throws IOException {
    sample.openFilledStorage(directory).close();
    sample.openStorage(directory).close();
    try (var files = Files.newDirectoryStream(directory.resolve("index"), glob)) {
      for (Path file : files) {
        TestFiles.flipBit(file, 10);
      }
    }
    try (LedgerStorage storage = sample.openStorage(directory)) {
      storage.getRocksDatabase().verifyChecksums();
    } catch (StorageException e) {
      assertTrue(e.getMessage().contains("index"), e.getMessage());
    }
    try (LedgerStorage storage = sample.openStorage(directory)) {
      sample.assertComplete(storage);
    }
  }

  @Test
  void neverServesADamagedBlockAndKeepsTheOthers() throws IOException {
    sample.openFilledStorage(directory).close();
    TestFiles.flipBit(TestFiles.listSegments(directory).getFirst(), 300);
    try (LedgerStorage storage = sample.openStorage(directory)) {
      LedgerArchive archive = storage.getArchive();
      Head head = archive.findLatestHead().orElseThrow();
      assertThrows(HistoryUnavailableException.class, () -> archive.createReceipt(0, head, 0));
      assertEquals(Optional.empty(), storage.getLedger().readChain(1, 0));
      assertEquals(1, archive.createReceipt(1, head, 0).entry().index());
    }
  }

  @Test
  void opensBeforeADamagedBlockThatTheStateNeedsAndRefetchesIt() throws IOException {
    Digest batch =
        sample
            .chain()
            .openBatch(sample.chain().createProposal(ProposalType.DISPATCH_RULE, "open", "1"));
    long openingHeight = sample.getHeight();
    try (LedgerStorage storage = sample.openStorage(directory)) {
      sample.copyTo(storage.getLedger(), openingHeight - 1);
      storage.getStore().sealSegments();
      sample.copyTo(storage.getLedger(), openingHeight);
    }
    TestFiles.flipBit(TestFiles.listSegments(directory).getLast(), 100);
    sample.chain().approveBatch(batch);
    try (LedgerStorage storage = sample.openStorage(directory)) {
      assertEquals(openingHeight - 1, storage.getLedger().getFinalizedState().height());
    }
    try (LedgerStorage storage = sample.openFilledStorage(directory)) {
      sample.assertComplete(storage);
    }
  }

  @Test
  void stopsWithAClearMessageWhenAWriteFails() throws IOException {
    try (LedgerStorage storage = sample.openStorage(directory)) {
      sample.copyTo(storage.getLedger(), 2);
      storage.getStore().sealSegments();
      // A directory in the place of the next file makes the write fail as a full disk does.
      Files.createDirectory(storage.getLog().getPath(3));
      StorageException failure =
          assertThrows(
              StorageException.class,
              () -> {
                sample.copyTo(storage.getLedger(), 3);
                storage.sync();
              });
      assertTrue(failure.getMessage().contains("free disk space"), failure.getMessage());
      assertThrows(StorageException.class, storage::sync);
      Files.delete(storage.getLog().getPath(3));
      assertThrows(StorageException.class, () -> sample.copyTo(storage.getLedger(), 4));
    }
    try (LedgerStorage storage = sample.openFilledStorage(directory)) {
      sample.assertComplete(storage);
    }
  }

  @Test
  void refusesTheGenesisOfAnotherLedger() throws IOException {
    sample.openFilledStorage(directory).close();
    Genesis other = TestNetwork.createModelled(1, 1, 1, 1).genesis();
    assertThrows(
        IllegalArgumentException.class,
        () -> LedgerStorage.open(directory, other, sample.scheme(), _ -> {}));
    try (LedgerStorage storage = sample.openStorage(directory)) {
      sample.assertComplete(storage);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void bufferedStateMatchesASortedMap(long seed) throws IOException {
    Random random = new Random(seed);
    NavigableMap<Integer, Integer> expected = new TreeMap<>();
    try (LedgerStorage storage = sample.openStorage(directory)) {
      DiskLedgerStore store = storage.getStore();
      for (int step = 0; step < 2_000; step++) {
        int key = random.nextInt(60);
        int endKey = key + random.nextInt(20);
        switch (random.nextInt(12)) {
          case 0 -> storage.getDatabase().flush(false);
          case 1 -> {
            store.writeState(
                List.of(new StateChange.DeleteRange(encodeKey(key), encodeKey(endKey))));
            expected.subMap(key, endKey).clear();
          }
          case 2 -> {
            store.writeState(List.of(new StateChange.Delete(encodeKey(key))));
            expected.remove(key);
          }
          default -> {
            store.writeState(List.of(new StateChange.Put(encodeKey(key), new byte[step % 3])));
            expected.put(key, step % 3);
          }
        }
        int fromKey = random.nextInt(60);
        List<Map.Entry<Integer, Integer>> scanned = new ArrayList<>();
        store.scanState(
            encodeKey(fromKey),
            encodeKey(fromKey + 10),
            (rowKey, value) ->
                scanned.add(Map.entry((int) rowKey[1], value.length)) && scanned.size() < 5);
        assertEquals(
            expected.subMap(fromKey, fromKey + 10).entrySet().stream().limit(5).toList(), scanned);
        assertEquals(
            expected.get(fromKey),
            Optional.ofNullable(store.getState(encodeKey(fromKey)))
                .map(value -> value.length)
                .orElse(null));
      }
      store.writeState(List.of(new StateChange.Put(encodeKey(100), new byte[1])));
      try (StateSnapshot snapshot = store.openSnapshot()) {
        store.writeState(List.of(new StateChange.Delete(encodeKey(100))));
        storage.getDatabase().flush(false);
        assertArrayEquals(new byte[1], snapshot.getState(encodeKey(100)));
      }
    }
  }

  private static byte[] encodeKey(int key) {
    return new byte[] {(byte) 0xf0, (byte) key};
  }

  @Test
  void rebuildsAnIndexWithAFileThatFailsReads() throws IOException {
    sample.openFilledStorage(directory).close();
    Path current = directory.resolve("index/CURRENT");
    Path manifest = current.resolveSibling(Files.readString(current).strip());
    Files.delete(manifest);
    // A directory opens, and then fails each read.
    Files.createDirectory(manifest);
    try (LedgerStorage storage = sample.openStorage(directory)) {
      sample.assertComplete(storage);
    }
  }

  @Test
  void opensUnderAPathWithASupplementaryCharacter() throws IOException {
    assumeTrue(System.getProperty("sun.jnu.encoding").equals("UTF-8"), "the locale must be UTF-8");
    Path dataDirectory = directory.resolve("data-\ud83d\ude00");
    sample.openFilledStorage(dataDirectory).close();
    assertTrue(Files.exists(dataDirectory.resolve("index/CURRENT")));
    try (LedgerStorage storage = sample.openStorage(dataDirectory)) {
      sample.assertComplete(storage);
    }
  }

  @Test
  void rebuildsAnIndexWithoutItsManifest() throws IOException {
    sample.openFilledStorage(directory).close();
    Path index = directory.resolve("index");
    Files.delete(index.resolve(Files.readString(index.resolve("CURRENT")).strip()));
    try (LedgerStorage storage = sample.openStorage(directory)) {
      sample.assertComplete(storage);
    }
  }

  /** Appends continue during a sync, so the kernel can write a page while its copy is written. */
  @ParameterizedTest
  @ValueSource(longs = {3, 4, 5})
  void aTornAppendDuringATornPageCopyLosesNoSyncedBlock(long syncedHeight) throws IOException {
    Path data = directory.resolve("data");
    Path image = directory.resolve("image");
    try (LedgerStorage storage = sample.openStorage(data)) {
      for (long height = 1; height <= syncedHeight; height++) {
        sample.copyTo(storage.getLedger(), height);
        storage.sync();
      }
      Path segmentDirectory = data.resolve(LedgerStorage.SEGMENTS_DIRECTORY);
      Path imageDirectory = image.resolve(LedgerStorage.SEGMENTS_DIRECTORY);
      TestFiles.copyDirectory(segmentDirectory, imageDirectory);
      sample.copyTo(storage.getLedger(), syncedHeight + 1);
      storage.sync();
      try (var copies = Files.newDirectoryStream(imageDirectory, "last-page*")) {
        for (Path copy : copies) {
          if (Files.mismatch(copy, segmentDirectory.resolve(copy.getFileName())) >= 0) {
            TestFiles.scramblePage(copy, 0);
            TestFiles.scramblePage(copy, 4_096); // The parity page would repair one.
          }
        }
      }
    }
    Path segment = TestFiles.listSegments(image).getLast();
    TestFiles.scramblePage(segment, Files.size(segment));
    try (LedgerStorage storage = sample.openStorage(image)) {
      assertEquals(syncedHeight, storage.getLedger().getFinalizedState().height());
    }
  }

  /** A power loss during such a write could tear a page of synced blocks. */
  @Test
  void anIndexRebuildOverwritesNoSyncedBlock() throws IOException {
    sample.openFilledStorage(directory).close();
    LedgerStorage.deleteDirectory(directory.resolve(LedgerStorage.INDEX_DIRECTORY));
    List<Path> links = linkSegments(directory);
    try (LedgerStorage storage = sample.openStorage(directory)) {
      sample.assertComplete(storage);
    }
    for (Path link : links) {
      assertEquals(FileTime.fromMillis(0), Files.getLastModifiedTime(link), link.toString());
    }
  }

  /**
   * After a failed sync only the page cache holds the unsynced blocks, and the disk can be full.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aStartAfterACrashWritesOnlyTheUnsyncedBlocksAgain(int unsyncedCount) throws IOException {
    Path data = directory.resolve("data");
    Path image = directory.resolve("image");
    try (LedgerStorage storage =
        LedgerStorage.open(data, sample.genesis(), sample.scheme(), _ -> {})) {
      sample.copyTo(storage.getLedger(), sample.getHeight() - unsyncedCount);
      storage.sync();
      TestFiles.copyDirectory(
          data.resolve(LedgerStorage.SEGMENTS_DIRECTORY),
          image.resolve(LedgerStorage.SEGMENTS_DIRECTORY));
      sample.copyTo(storage.getLedger(), sample.getHeight());
    }
    Path segment = TestFiles.listSegments(image).getLast();
    byte[] content = Files.readAllBytes(TestFiles.listSegments(data).getLast());
    long unsyncedByteCount = content.length - Files.size(segment);
    Files.write(segment, content);
    Path link = linkSegments(image).getLast();

    Path eventFile = directory.resolve("events.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileWrite").withoutThreshold().with("throttle", "off");
      recording.start();
      try (LedgerStorage storage = sample.openStorage(image)) {
        sample.assertComplete(storage);
      }
      recording.dump(eventFile);
    }
    assertEquals(
        unsyncedByteCount,
        RecordingFile.readAllEvents(eventFile).stream()
            .filter(event -> event.hasField("bytesWritten"))
            .filter(event -> segment.toString().equals(event.getString("path")))
            .mapToLong(event -> event.getLong("bytesWritten"))
            .sum());
    assertTrue(Files.isSameFile(link, segment));
  }

  @Test
  void aStartAfterAFullDiskCopiesNoSegment() throws IOException {
    try (LedgerStorage storage = sample.openFilledStorage(directory)) {
      storage.sync();
      var _ = storage.getDatabase().recordFailure(new StorageException("No space left on device"));
    }
    LedgerStorage.deleteDirectory(directory.resolve(LedgerStorage.INDEX_DIRECTORY));
    Path link = linkSegments(directory).getLast();
    try (LedgerStorage storage = sample.openStorage(directory)) {
      sample.assertComplete(storage);
    }
    assertTrue(Files.isSameFile(link, TestFiles.listSegments(directory).getLast()));
  }

  /** Returns a hard link to each segment file, whose modification time is then 0. */
  private static List<Path> linkSegments(Path data) throws IOException {
    List<Path> links = new ArrayList<>();
    for (Path segment : TestFiles.listSegments(data)) {
      Files.setLastModifiedTime(segment, FileTime.fromMillis(0));
      links.add(Files.createLink(data.resolve(segment.getFileName() + ".link"), segment));
    }
    return links;
  }
}
