package coop.cirrane.node.disk;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.RandomValues;
import coop.cirrane.core.vote.EpochView;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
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
      return files.toList();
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
  void aTornFirstAppendToAReusedSegmentStopsNoStart() throws IOException {
    Random random = new Random(1);
    List<SignedBlock> blocks = List.of(createBlock(9, 1), createBlock(10, 100));
    try (BlockLog log = new BlockLog(directory)) {
      log.append(List.of(createBlock(1, 100)));
    }
    DiskImage before;
    try (BlockLog log = new BlockLog(directory)) {
      log.load();
      log.prune(new EpochView(0, 9));
      before = DiskImage.readDirectory(directory);
      log.append(blocks);
    }
    assertEquals(1, listSegments().size());
    DiskImage after = DiskImage.readDirectory(directory);
    assertEquals(blocks, load());
    List<SignedBlock> later = List.of(createBlock(11, 1));
    for (int round = 0; round < 50; round++) {
      after.tearWrites(before, random).replaceDirectory(directory);
      try (BlockLog log = new BlockLog(directory)) {
        log.load();
        log.append(later);
      }
      assertEquals(later.getFirst(), load().getLast());
    }
  }

  @Test
  void writesTheLastSegmentAgainWhenItLoads() throws IOException {
    List<SignedBlock> blocks = List.of(createBlock(1, 1));
    try (BlockLog log = new BlockLog(directory)) {
      log.append(blocks);
    }
    Path file = Files.setLastModifiedTime(listSegments().getFirst(), FileTime.fromMillis(1_000));

    assertEquals(blocks, new BlockLog(directory).load());
    assertTrue(Files.getLastModifiedTime(file).toMillis() > 1_000);
    assertEquals(blocks, load());
  }
}
