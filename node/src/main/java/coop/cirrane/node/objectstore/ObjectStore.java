package coop.cirrane.node.objectstore;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.NavigableMap;
import java.util.function.IntConsumer;

/**
 * Named objects in a directory or a bucket. An object appears whole or not at all. A missing one
 * throws {@link NoSuchFileException}. No error quotes a credential. Thread-safe.
 */
public interface ObjectStore extends Closeable {
  /** The size of the ranges in which a whole object is read. */
  int RANGE_BYTES = 4 << 20;

  /** Opens the bytes of an object. It can be called more than once. */
  @FunctionalInterface
  interface Content {
    InputStream openStream() throws IOException;

    /** Opens the same bytes for their transfer to the store, which may have a rate limit. */
    default InputStream openTransfer() throws IOException {
      return openStream();
    }
  }

  /** Returns the size of each object, by name. */
  NavigableMap<String, Long> listObjects() throws IOException;

  /** Returns at most {@code byteCount} bytes from {@code offset} on. */
  byte[] readRange(String name, long offset, int byteCount) throws IOException;

  /**
   * Without {@code mayReplace}, an existing object throws {@link FileAlreadyExistsException} if the
   * store can tell.
   */
  void writeObject(String name, Content content, long byteCount, boolean mayReplace)
      throws IOException;

  /**
   * Replaces {@code target} with an object of at most {@code maxByteCount} bytes. {@code onRead}
   * gets the size of each part.
   */
  default void copyObject(String name, Path target, long maxByteCount, IntConsumer onRead)
      throws IOException {
    try (OutputStream output = Files.newOutputStream(target)) {
      for (long offset = 0; offset <= maxByteCount; offset += RANGE_BYTES) {
        byte[] bytes = readRange(name, offset, RANGE_BYTES);
        output.write(bytes);
        onRead.accept(bytes.length);
        if (bytes.length < RANGE_BYTES) {
          return;
        }
      }
    }
    throw new IOException("the object " + name + " exceeds " + maxByteCount + " bytes");
  }
}
