package coop.cirrane.node.disk;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Streams;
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

class SignatureFilesTest {
  @TempDir Path directory;

  private void appendChunk(int number, boolean startsGeneration) throws IOException {
    try (SignatureFiles files = new SignatureFiles(directory)) {
      files.append(new byte[] {(byte) number}, startsGeneration);
    }
  }

  private List<Integer> loadNumbers() throws IOException {
    try (SignatureFiles files = new SignatureFiles(directory)) {
      return Streams.stream(files.takeStoredChunks()).map(chunk -> (int) chunk[0]).toList();
    }
  }

  @Test
  void keepsTwoGenerations() throws IOException {
    appendChunk(1, false);
    appendChunk(2, true);
    appendChunk(3, false);
    assertEquals(List.of(1, 2, 2, 3), loadNumbers());
    appendChunk(4, true);
    assertEquals(List.of(2, 3, 4, 4), loadNumbers());
  }

  @Test
  void thePendingFileOfAReleaseStaysUntilTheNextGeneration() throws IOException {
    AppendLog.create(directory.resolve("pending.log"), List.of(AppendLog.toRecord(new byte[] {1})))
        .close();
    appendChunk(2, false);
    assertEquals(List.of(1, 2), loadNumbers());
    appendChunk(3, true);
    assertEquals(List.of(2, 3, 3), loadNumbers());
  }

  @Test
  void thePaddingOfManySmallSyncsIsBounded() throws IOException {
    List<Integer> numbers = IntStream.range(0, 1_500).map(index -> index % 100).boxed().toList();
    try (SignatureFiles files = new SignatureFiles(directory)) {
      for (int number : numbers) {
        files.append(createChunk(number, 100), false);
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
    try (SignatureFiles files = new SignatureFiles(directory)) {
      for (byte number = 1; number <= 5; number++) {
        files.append(Arrays.copyOf(new byte[] {number}, 700_000), false);
      }
    }
    appendChunk(6, false);
    assertEquals(List.of(1, 2, 3, 4, 5, 6), loadNumbers());
  }

  @ParameterizedTest
  @CsvSource({"100, false", "5000, false", "100, true", "5000, true"})
  void aTornAppendLosesNoSyncedChunk(int chunkLength, boolean replacesFiles, @TempDir Path image)
      throws IOException {
    try (SignatureFiles files = new SignatureFiles(directory)) {
      files.append(createChunk(1, chunkLength), false);
      files.append(createChunk(2, chunkLength), false);
      files.sync();
      if (replacesFiles) {
        files.append(createChunk(3, chunkLength), true);
      }
      tearNextAppends(files, image);
    }
    directory = image;
    assertEquals(replacesFiles ? List.of(1, 2, 3, 3) : List.of(1, 2), loadNumbers());
  }

  @Test
  void aTornAppendLosesNoChunkOfAnEarlierProcess(@TempDir Path image) throws IOException {
    appendChunk(1, false);
    try (SignatureFiles files = new SignatureFiles(directory)) {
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

  /** Writes to {@code image} what a power loss during an append leaves. */
  private void tearNextAppends(SignatureFiles files, Path image) throws IOException {
    DiskImage before = DiskImage.readDirectory(directory);
    files.append(new byte[] {9}, false);

    files.sync();
    DiskImage after = DiskImage.readDirectory(directory);
    after.replaceDirectory(image);
    for (DiskImage.Page page : after.listChangedPages(before)) {
      TestFiles.scramblePage(image.resolve(page.fileName()), page.offset());
    }
  }
}
