package coop.cirrane.node.disk;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/** File operations that are complete on disk when they return. */
public final class DurableFiles {
  private DurableFiles() {}

  /** Creates or replaces {@code file} atomically. */
  public static void replace(Path file, byte[] content) throws IOException {
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    try (FileChannel channel =
        FileChannel.open(
            temporaryFile,
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE,
            StandardOpenOption.TRUNCATE_EXISTING)) {
      writeFully(channel, ByteBuffer.wrap(content), 0);
      channel.force(true);
    }
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    syncParent(file);
  }

  /** Syncs {@code source}, and atomically creates or replaces {@code target} with it. */
  public static void renameFile(Path source, Path target) throws IOException {
    sync(source);
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    syncParent(target);
  }

  /** Creates {@code directory} and its missing ancestors. */
  public static void createDirectories(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      createDirectories(getParent(directory));
      Files.createDirectories(directory);
      syncParent(directory);
    }
  }

  /** Makes the directory entry of {@code file} durable. */
  public static void syncParent(Path file) throws IOException {
    sync(getParent(file));
  }

  /** Makes the content of a file, or the entries of a directory, durable. */
  public static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  /** Writes all of {@code bytes} at {@code offset}, without a sync. */
  static void writeFully(FileChannel channel, ByteBuffer bytes, long offset) throws IOException {
    long position = offset;
    while (bytes.hasRemaining()) {
      position += channel.write(bytes, position);
    }
  }

  /** Returns a path for a superseded version of {@code file} that no earlier one has. */
  public static Path findOrphanPath(Path file) {
    Path path = file.resolveSibling(file.getFileName() + ".orphan");
    for (int number = 2; Files.exists(path); number++) {
      path = file.resolveSibling(file.getFileName() + "." + number + ".orphan");
    }
    return path;
  }

  public static Path getParent(Path file) {
    return requireNonNull(file.toAbsolutePath().getParent());
  }
}
