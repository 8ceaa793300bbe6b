package coop.cirrane.node.disk;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.RandomValues;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.node.storage.TestFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BlockLogTest {
  @TempDir Path directory;
  private final RandomValues values = new RandomValues(new Random(1));

  SignedBlock createBlock(long view, int proposalCount) {
    BlockBody body =
        new BlockBody(
            0,
            Collections.nCopies(proposalCount, values.nextProposal()),
            List.of(),
            List.of(),
            List.of(),
            List.of());
    Digest hash = values.nextDigest();
    Block block =
        Block.create(
            body,
            bodyHash ->
                new BlockHeader(
                    0,
                    hash,
                    view,
                    view + 1,
                    view - 1,
                    hash,
                    0,
                    0,
                    bodyHash,
                    0,
                    hash,
                    0,
                    hash,
                    hash,
                    Digest.ZERO,
                    Digest.ZERO));
    return new SignedBlock(block, values.nextEd25519Signature());
  }

  private List<SignedBlock> load() throws IOException {
    try (BlockLog log = new BlockLog(directory)) {
      return log.load();
    }
  }

  private List<Path> listSegments() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(file -> !file.endsWith(LastPage.FILE_NAME)).toList();
    }
  }

  @Test
  void reusesPrunedSegmentsAndKeepsUnprunedBlocks() throws IOException {
    List<SignedBlock> blocks = new ArrayList<>();
    long byteCount = 0;
    try (BlockLog log = new BlockLog(directory)) {
      assertEquals(List.of(), log.load());
      for (int view = 0; byteCount < 8L * BlockLog.SEGMENT_BYTES; view++) {
        blocks.add(createBlock(view, 2_000));
        byteCount += blocks.getLast().block().getBodyByteCount();
        log.append(List.of(blocks.getLast()));
        log.prune(new EpochView(0, Math.max(0, view - 2)));
      }
    }
    List<SignedBlock> loaded = load();
    assertEquals(
        blocks.subList(blocks.size() - 3, blocks.size()),
        loaded.subList(loaded.size() - 3, loaded.size()));
    assertTrue(blocks.containsAll(loaded));
    assertTrue(listSegments().size() <= 3);
  }

  @Test
  void tornOrFlippedRecordIsDroppedAndLaterAppendsSurvive() throws IOException {
    List<SignedBlock> blocks = List.of(createBlock(0, 1), createBlock(1, 1), createBlock(2, 1));
    try (BlockLog log = new BlockLog(directory)) {
      log.load();
      log.append(blocks.subList(0, 2));
    }
    Path segment = listSegments().getFirst();
    byte[] content = Files.readAllBytes(segment);
    for (int offset = content.length - blocks.get(1).encode().length - 8;
        offset < content.length;
        offset += 7) {
      Files.write(segment, Arrays.copyOf(content, offset));
      assertEquals(blocks.subList(0, 1), load());
      byte[] flipped = content.clone();
      flipped[offset] ^= 1;
      Files.write(segment, flipped);
      assertEquals(blocks.subList(0, 1), load());
    }
    try (BlockLog log = new BlockLog(directory)) {
      log.load();
      log.append(blocks.subList(2, 3));
    }
    assertEquals(List.of(blocks.get(0), blocks.get(2)), load());
  }

  @Test
  void aTornAppendLosesNoSyncedBlock() throws IOException {
    List<SignedBlock> blocks = new ArrayList<>();
    for (int blockCount = 1; blockCount <= 12; blockCount++) {
      List<Path> oldSegments = listSegments();
      try (BlockLog log = new BlockLog(directory)) {
        log.load();
        for (int index = 0; index < blockCount; index++) {
          blocks.add(createBlock(blocks.size(), index));
          log.append(List.of(blocks.getLast()));
        }
        Path segment =
            listSegments().stream()
                .filter(file -> !oldSegments.contains(file))
                .findAny()
                .orElseThrow();
        long syncedLength = Files.size(segment);
        byte[] pageCopy = Files.readAllBytes(directory.resolve(LastPage.FILE_NAME));
        log.append(List.of(createBlock(blocks.size(), 1)));
        // An interrupted append does not reach its copy.
        Files.write(directory.resolve(LastPage.FILE_NAME), pageCopy);
        TestFiles.scramblePage(segment, syncedLength);
      }
      assertEquals(blocks, load());
    }
  }

  @Test
  void aStaleOrTornPageCopyChangesNoSegment() throws IOException {
    Path copyFile = directory.resolve("last-page");
    try (BlockLog log = new BlockLog(directory)) {
      log.append(List.of(createBlock(1, 0), createBlock(2, 0)));
      log.append(List.of(createBlock(3, 0)));
    }
    byte[] staleCopy = Files.readAllBytes(copyFile);
    List<SignedBlock> blocks = List.of(createBlock(9, 0));
    try (BlockLog log = new BlockLog(directory)) {
      log.load();
      log.prune(new EpochView(0, 9));
      log.append(blocks);
    }
    assertEquals(1, listSegments().size());
    Files.write(copyFile, staleCopy);
    assertEquals(blocks, load());
    TestFiles.scramblePage(Files.write(copyFile, staleCopy), 0);
    assertEquals(blocks, load());
    Files.write(copyFile, new byte[0]);
    assertEquals(blocks, load());
  }

  @Test
  void writesTheLastSegmentAgainWhenItLoads() throws IOException {
    List<SignedBlock> blocks = List.of(createBlock(1, 1));
    try (BlockLog log = new BlockLog(directory)) {
      log.append(blocks);
    }
    Path file = Files.setLastModifiedTime(listSegments().getFirst(), FileTime.fromMillis(1_000));
    byte[] content = Files.readAllBytes(file);

    assertEquals(blocks, new BlockLog(directory).load());
    assertTrue(Files.getLastModifiedTime(file).toMillis() > 1_000);
    assertArrayEquals(content, Files.readAllBytes(file));
  }
}
