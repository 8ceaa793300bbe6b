package coop.cirrane.faults.scenario;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Damages the data directories of nodes. */
final class Disks {
  private static final int MAX_TORN_BYTE_COUNT = 600;

  private Disks() {}

  static void deleteDirectory(Path directory) throws IOException {
    MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
  }

  static void copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }

  /** Returns the files that are not empty, in a stable order. */
  static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths
          .filter(path -> Files.isRegularFile(path) && path.toFile().length() > 0)
          .sorted()
          .toList();
    }
  }

  /** Returns the file's name without the sequence numbers and random IDs in it. */
  static String getFileKind(Path file) {
    return file.getFileName().toString().replaceAll("[0-9a-f]{6,}", "")
        + (file.toString().contains("/index/") ? " of the index" : "");
  }

  /** Replaces the last written bytes with zeros or noise, or cuts them off. Returns what it did. */
  static String tearFile(Path path, RandomGenerator random) throws IOException {
    long endOffset = getWrittenLength(path);
    int byteCount = (int) Math.min(endOffset, random.nextInt(1, MAX_TORN_BYTE_COUNT));
    int mode = random.nextInt(3);
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      if (mode == 0) {
        file.setLength(endOffset - byteCount);
      } else {
        byte[] bytes = new byte[byteCount];
        if (mode == 1) {
          random.nextBytes(bytes);
        }
        file.seek(endOffset - byteCount);
        file.write(bytes);
      }
    }
    return "%s the last %d of %d bytes of %s"
        .formatted(
            List.of("cut", "scrambled", "zeroed").get(mode),
            byteCount,
            endOffset,
            path.getFileName());
  }

  /** Flips one written bit, and returns which. */
  static String flipBit(Path path, RandomGenerator random) throws IOException {
    long offset = random.nextLong(Math.max(1, getWrittenLength(path)));
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      file.seek(offset);
      int value = file.read();
      file.seek(offset);
      file.write(value ^ (1 << random.nextInt(8)));
    }
    return "flipped a bit at offset %d of %s".formatted(offset, path.getFileName());
  }

  /** Returns the length without the zeros that preallocation leaves at the end. */
  private static int getWrittenLength(Path path) throws IOException {
    byte[] bytes = Files.readAllBytes(path);
    int length = bytes.length;
    while (length > 0 && bytes[length - 1] == 0) {
      length--;
    }
    return length;
  }

  /** Makes each write of the process fail beyond the file offset {@code maxByteCount}. */
  static void limitFileSize(long processId, long maxByteCount)
      throws IOException, InterruptedException {
    int exitCode =
        new ProcessBuilder("prlimit", "--pid", Long.toString(processId), "--fsize=" + maxByteCount)
            .inheritIO()
            .start()
            .waitFor();
    checkState(exitCode == 0, "prlimit exited with %s", exitCode);
  }
}
