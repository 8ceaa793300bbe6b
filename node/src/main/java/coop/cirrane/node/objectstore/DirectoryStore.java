package coop.cirrane.node.objectstore;

import com.google.common.io.MoreFiles;
import coop.cirrane.node.disk.DurableFiles;
import coop.cirrane.node.disk.PageCache;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;

/** The objects are the files of a directory, which the first write creates. */
record DirectoryStore(Path directory) implements ObjectStore {
  @Override
  public NavigableMap<String, Long> listObjects() throws IOException {
    NavigableMap<String, Long> sizesByName = new TreeMap<>();
    for (Path file : Files.exists(directory) ? MoreFiles.listFiles(directory) : List.<Path>of()) {
      sizesByName.put(file.getFileName().toString(), file.toFile().length());
    }
    return sizesByName;
  }

  @Override
  public byte[] readRange(String name, long offset, int byteCount) throws IOException {
    return MoreFiles.asByteSource(directory.resolve(name)).slice(offset, byteCount).read();
  }

  @Override
  public void writeObject(String name, Content content, long byteCount, boolean mayReplace)
      throws IOException {
    DurableFiles.createDirectories(directory);
    Path file = directory.resolve(name);
    // Another writer has another name. A killed one leaves its file, which the next write of the
    // object deletes.
    try (DirectoryStream<Path> leftovers = Files.newDirectoryStream(directory, name + ".*.tmp")) {
      for (Path leftover : leftovers) {
        Files.deleteIfExists(leftover);
      }
    }
    Path temporary = directory.resolve(name + "." + UUID.randomUUID() + ".tmp");
    try (InputStream input = content.openTransfer()) {
      Files.copy(input, temporary);
      DurableFiles.sync(temporary);
      if (mayReplace) {
        Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
      } else {
        publishNewFile(temporary, file);
      }
      DurableFiles.sync(directory);
      // The caller reads the object back, which must reach the disk.
      PageCache.evictFile(file);
    } finally {
      Files.deleteIfExists(temporary);
    }
  }

  private static void publishNewFile(Path temporary, Path file) throws IOException {
    try {
      Files.createLink(file, temporary);
    } catch (FileSystemException | UnsupportedOperationException _) {
      // The file exists, or the file system has no links. This check is not atomic.
      Files.move(temporary, file);
    }
  }

  @Override
  public void close() {}
}
