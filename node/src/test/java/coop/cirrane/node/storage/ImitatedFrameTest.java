package coop.cirrane.node.storage;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.ledger.archive.ArchivedBlock;
import coop.cirrane.node.disk.AppendLog;
import coop.cirrane.node.storage.segment.SegmentContents;
import coop.cirrane.node.storage.segment.SegmentFile;
import coop.cirrane.node.storage.segment.SegmentLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The payload of a torn or damaged frame holds bytes that are valid frames. */
class ImitatedFrameTest {
  @TempDir private Path directory;

  private static byte[] encodeFrame(long height, byte[] payload) {
    ByteBuffer frame = SegmentFile.encodeFrame(height, AppendLog.toRecord(payload));
    return Arrays.copyOf(frame.array(), frame.limit());
  }

  /** Returns a payload with the empty frames of {@code count} heights at its offset 20. */
  private static byte[] createPayload(long firstHeight, int count) {
    ByteBuffer payload = ByteBuffer.allocate(40 + SegmentFile.FRAME_HEADER_BYTES * count);
    payload.position(20);
    for (int index = 0; index < count; index++) {
      payload.put(encodeFrame(firstHeight + index, new byte[0]));
    }
    return payload.array();
  }

  @Test
  void aScanReturnsExactlyTheIntactRecords() throws IOException {
    Random random = new Random(1);
    Path path = directory.resolve("segment");
    for (int round = 0; round < 300; round++) {
      int damagedHeight = 1 + random.nextInt(6);
      byte[] payload = createPayload(1 + random.nextInt(10), 1 + random.nextInt(4));
      SegmentLog.writeSealedFile(path, 1, 7, _ -> payload);
      int frameOffset = (damagedHeight - 1) * (SegmentFile.FRAME_HEADER_BYTES + payload.length);
      // Nothing follows the last frame, so only its header tells its end.
      TestFiles.flipBit(path, frameOffset + random.nextInt(damagedHeight == 6 ? 16 : 0, 30));
      try (SegmentContents contents = new SegmentContents(path, 1)) {
        for (int height = 1; height < 16; height++) {
          assertArrayEquals(
              height == damagedHeight || height > 6 ? null : payload,
              contents.readRecord(height),
              "round " + round + ", height " + height);
        }
      }
    }
  }

  @ParameterizedTest(name = "isHeaderLost={0}")
  @ValueSource(booleans = {false, true})
  void startsAfterATornAppend(boolean isHeaderLost) throws IOException {
    RandomLedger ledger = RandomLedger.create(1, 5);
    ledger.openFilledStorage(directory).close();
    long height = ledger.getHeight() + 1;
    byte[] frame = encodeFrame(height, createPayload(height, 8));
    Arrays.fill(frame, 0, isHeaderLost ? SegmentFile.FRAME_HEADER_BYTES : 0, (byte) 0);
    Files.write(
        TestFiles.listSegments(directory).getLast(),
        Arrays.copyOf(frame, frame.length - 10),
        StandardOpenOption.APPEND);
    for (int start = 0; start < 3; start++) {
      try (LedgerStorage storage = ledger.openFilledStorage(directory)) {
        ledger.assertComplete(storage);
      }
      ledger.addBlocks(1);
    }
  }

  /** The imitation has the height of a block whose own frame the same damage has destroyed. */
  @Test
  void aRepairReplacesAnImitationThatNoFrameContradicts() throws IOException {
    RandomLedger ledger = RandomLedger.create(1, 60);
    ledger.getChain().advanceTime(100_000);
    ledger.addBlocks(30);
    Path data = directory.resolve("data");
    try (LedgerStorage peer = ledger.openFilledStorage(directory.resolve("peer"));
        LedgerStorage storage = ledger.openFilledStorage(data);
        StorageMaintenance maintenance =
            TestRepairs.createMaintenance(storage, ledger.getNetwork().scheme(), peer)) {
      storage.sync();
      Path path = storage.getLog().getPath(1);
      byte[] bytes = Files.readAllBytes(path);
      try (SegmentFile file = new SegmentFile(path, 1)) {
        assertTrue(file.readSealedCount() >= 4);
        Arrays.fill(bytes, 0, file.readSealedOffset(4), (byte) 0);
        ByteBuffer.wrap(bytes).put(file.readSealedOffset(3) + 40, encodeFrame(2, new byte[0]));
      }
      Files.write(path, bytes);
      assertNull(storage.getLog().read(2));

      maintenance.getScrubber().scrubSegment(1);

      assertEquals(3, maintenance.getScrubber().getRepairedBlockCount());
      assertArrayEquals(peer.getLog().read(2), storage.getLog().read(2));
    }
  }

  /** The imitation is a valid next block, and lies in the last block, whose header is destroyed. */
  @Test
  void aStartExecutesNoImitationOfAValidBlock() throws IOException {
    RandomLedger ledger = RandomLedger.create(1, 5);
    ledger.openFilledStorage(directory).close();
    long height = ledger.getHeight();
    ArchivedBlock next =
        ArchivedBlock.create(ledger.getChain().commitEmptyBlock(), Optional.empty());
    Path path = TestFiles.listSegments(directory).getLast();
    Files.write(path, new byte[40], StandardOpenOption.APPEND);
    Files.write(path, encodeFrame(height + 1, next.encode()), StandardOpenOption.APPEND);
    long firstHeight = SegmentFile.listFiles(directory.resolve("segments")).lastKey();
    try (SegmentFile file = new SegmentFile(path, firstHeight)) {
      TestFiles.flipBit(path, file.scan().offsets()[(int) (height - firstHeight)] + 15L);
    }
    for (int start = 0; start < 2; start++) {
      try (LedgerStorage storage = ledger.openStorage(directory)) {
        assertTrue(storage.getLedger().getFinalizedState().height() <= height);
        ledger.copyBlocks(storage.getLedger(), height);
      }
    }
  }

  /** Destroys the headers of the last two frames. The last one's bytes then hold another block. */
  private static void replaceNewestBlock(Path data, long height, ArchivedBlock imitation)
      throws IOException {
    Path path = TestFiles.listSegments(data).getLast();
    long firstHeight = SegmentFile.parseFirstHeight(path);
    byte[] bytes = Files.readAllBytes(path);
    try (SegmentFile file = new SegmentFile(path, firstHeight)) {
      int[] offsets = file.scan().offsets();
      int index = (int) (height - firstHeight);
      Arrays.fill(bytes, offsets[index - 1], offsets[index] + 20, (byte) 0);
      ByteBuffer.wrap(bytes).put(offsets[index] + 20, encodeFrame(height, imitation.encode()));
    }
    Files.write(path, bytes);
  }

  @ParameterizedTest(name = "isRestarted={0}")
  @ValueSource(booleans = {false, true})
  void noImitationStandsInForTheNewestIndexedBlock(boolean isRestarted) throws IOException {
    RandomLedger ledger = RandomLedger.create(1, 0);
    RandomLedger other = RandomLedger.create(1, 0);
    ledger.getChain().commitEmptyBlock();
    other.getChain().commitEmptyBlock();
    ArchivedBlock imitation =
        ArchivedBlock.create(other.getChain().commitEmptyBlock(), Optional.empty());
    ledger.getChain().advanceTime(1);
    ledger.getChain().commitEmptyBlock();
    long height = ledger.getHeight();
    assertEquals(height, imitation.height());
    Path data = directory.resolve("data");
    if (isRestarted) {
      ledger.openFilledStorage(data).close();
      replaceNewestBlock(data, height, imitation);
    }
    try (LedgerStorage peer = ledger.openFilledStorage(directory.resolve("peer"));
        LedgerStorage storage =
            isRestarted ? ledger.openStorage(data) : ledger.openFilledStorage(data);
        StorageMaintenance maintenance =
            TestRepairs.createMaintenance(storage, ledger.getNetwork().scheme(), peer)) {
      if (!isRestarted) {
        storage.sync();
        replaceNewestBlock(data, height, imitation);
      }
      assertNull(storage.getLog().read(height));
      maintenance.getScrubber().scrubSegment(height);
      ledger.copyBlocks(storage.getLedger(), height);
      assertArrayEquals(peer.getLog().read(height), storage.getLog().read(height));
    }
  }
}
