package coop.cirrane.node.storage;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import coop.cirrane.node.storage.segment.SegmentFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.function.Executable;

/** Damages, copies and inspects stored files. */
public final class TestFiles {
  private TestFiles() {}

  public static List<Path> listSegments(Path dataDirectory) throws IOException {
    return List.copyOf(
        SegmentFile.listFiles(dataDirectory.resolve(LedgerStorage.SEGMENTS_DIRECTORY)).values());
  }

  public static void flipBit(Path file, long offset) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[(int) offset] ^= 0x10;
    Files.write(file, bytes);
  }

  /** Overwrites the 4 KiB page that holds {@code offset} with random bytes. */
  public static void scramblePage(Path file, long offset) throws IOException {
    byte[] page = new byte[4_096];
    new Random(offset).nextBytes(page);
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      channel.write(ByteBuffer.wrap(page), offset - offset % page.length);
    }
  }

  static void truncateFile(Path file, long length) throws IOException {
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      channel.truncate(length);
    }
  }

  /** Replaces {@code target} with a copy of {@code source}. */
  public static void copyDirectory(Path source, Path target) throws IOException {
    LedgerStorage.deleteDirectory(target);
    Files.createDirectories(target.getParent());
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }

  /** Returns the path of each {@link FileChannel#force} in this JVM while {@code action} runs. */
  public static List<String> recordSyncedPaths(Path eventFile, Executable action)
      throws IOException {
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      assertDoesNotThrow(action);
      recording.dump(eventFile);
    }
    return RecordingFile.readAllEvents(eventFile).stream()
        .map(event -> event.getString("path"))
        .toList();
  }

  static long countBytes(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.filter(Files::isRegularFile).mapToLong(path -> path.toFile().length()).sum();
    }
  }
}
