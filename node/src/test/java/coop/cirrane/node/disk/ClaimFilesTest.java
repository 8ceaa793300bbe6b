package coop.cirrane.node.disk;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Streams;
import coop.cirrane.consensus.host.ClaimChunk;
import coop.cirrane.consensus.host.ClaimChunk.Target;
import coop.cirrane.node.storage.TestFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClaimFilesTest {
  @TempDir Path directory;

  private void appendChunk(int number, boolean startsGeneration) throws IOException {
    try (ClaimFiles files = new ClaimFiles(directory)) {
      files.append(
          new ClaimChunk(
              startsGeneration ? Target.NEW_GENERATION : Target.CURRENT_GENERATION,
              new byte[] {(byte) number}));
    }
  }

  private List<Integer> loadNumbers() throws IOException {
    try (ClaimFiles files = new ClaimFiles(directory)) {
      return Streams.stream(files.takeStoredChunks()).map(chunk -> (int) chunk[0]).toList();
    }
  }

  @Test
  void keepsTwoGenerations() throws IOException {
    appendChunk(1, false);
    appendChunk(2, true);
    appendChunk(3, false);
    assertEquals(List.of(1, 2, 3), loadNumbers());
    appendChunk(4, true);
    assertEquals(List.of(2, 3, 4), loadNumbers());
  }

  @Test
  void replacesOnlyThePendingChunks() throws IOException {
    try (ClaimFiles files = new ClaimFiles(directory)) {
      files.append(new ClaimChunk(Target.PENDING, new byte[] {1}));
    }
    appendChunk(2, true);
    assertEquals(List.of(2, 1), loadNumbers());
    try (ClaimFiles files = new ClaimFiles(directory)) {
      files.replacePending(new byte[] {3});
      files.append(new ClaimChunk(Target.PENDING, new byte[] {4}));
    }
    assertEquals(List.of(2, 3, 4), loadNumbers());
  }

  @Test
  void thePaddingOfManySmallSyncsIsBounded() throws IOException {
    List<Integer> numbers = IntStream.range(0, 1_500).map(index -> index % 100).boxed().toList();
    try (ClaimFiles files = new ClaimFiles(directory)) {
      for (int number : numbers) {
        files.append(new ClaimChunk(Target.CURRENT_GENERATION, createChunk(number, 100)));
        files.sync();
        assertTrue(Files.size(directory.resolve("current.log")) < 10 << 20);
      }
    }
    assertEquals(numbers, loadNumbers());
  }

  @Test
  void opensAFileThatExceedsTheLargestArray() throws IOException {
    appendChunk(1, false);
    try (RandomAccessFile file =
        new RandomAccessFile(directory.resolve("current.log").toFile(), "rw")) {
      file.setLength(3L << 30);
    }
    assertEquals(List.of(1), loadNumbers());
  }

  @Test
  void readsChunksAcrossPages() throws IOException {
    try (ClaimFiles files = new ClaimFiles(directory)) {
      for (byte number = 1; number <= 5; number++) {
        files.append(
            new ClaimChunk(Target.CURRENT_GENERATION, Arrays.copyOf(new byte[] {number}, 700_000)));
      }
    }
    appendChunk(6, false);
    assertEquals(List.of(1, 2, 3, 4, 5, 6), loadNumbers());
  }

  @ParameterizedTest
  @CsvSource({"100, false", "5000, false", "100, true", "5000, true"})
  void aTornAppendLosesNoSyncedChunk(int chunkLength, boolean replacesFiles, @TempDir Path image)
      throws IOException {
    try (ClaimFiles files = new ClaimFiles(directory)) {
      files.append(new ClaimChunk(Target.CURRENT_GENERATION, createChunk(1, chunkLength)));
      files.append(new ClaimChunk(Target.PENDING, createChunk(2, chunkLength)));
      files.sync();
      if (replacesFiles) {
        files.append(new ClaimChunk(Target.NEW_GENERATION, createChunk(3, chunkLength)));
        files.replacePending(createChunk(4, chunkLength));
      }
      tearNextAppends(files, image);
    }
    directory = image;
    assertEquals(replacesFiles ? List.of(1, 3, 4) : List.of(1, 2), loadNumbers());
  }

  @Test
  void aTornAppendLosesNoChunkOfAnEarlierProcess(@TempDir Path image) throws IOException {
    appendChunk(1, false);
    try (ClaimFiles files = new ClaimFiles(directory)) {
      tearNextAppends(files, image);
    }
    directory = image;
    assertEquals(List.of(1), loadNumbers());
  }

  private static byte[] createChunk(int number, int length) {
    byte[] chunk = new byte[length];
    Arrays.fill(chunk, (byte) number);
    return chunk;
  }

  /** Writes to {@code image} what a power loss during an append to each file leaves. */
  private void tearNextAppends(ClaimFiles files, Path image) throws IOException {
    DiskImage before = DiskImage.readDirectory(directory);
    files.append(new ClaimChunk(Target.CURRENT_GENERATION, new byte[] {9}));
    files.append(new ClaimChunk(Target.PENDING, new byte[] {9}));
    files.sync();
    DiskImage after = DiskImage.readDirectory(directory);
    after.replaceDirectory(image);
    for (DiskImage.Page page : after.listChangedPages(before)) {
      TestFiles.scramblePage(image.resolve(page.fileName()), page.offset());
    }
  }
}
