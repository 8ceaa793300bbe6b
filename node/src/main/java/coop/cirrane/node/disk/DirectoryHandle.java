package coop.cirrane.node.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.nio.file.Path;

/**
 * An open directory with an ASCII path. JNI passes a path in modified UTF-8, which names another
 * file if it has a character above U+FFFF.
 */
public final class DirectoryHandle implements AutoCloseable {
  private static final int O_RDONLY_CLOEXEC = 0x80000;

  private final int descriptor;

  public DirectoryHandle(Path directory) {
    try (Arena arena = Arena.ofConfined()) {
      descriptor =
          (int)
              PageCache.linkFunction("open", ADDRESS, JAVA_INT)
                  .invokeExact(arena.allocateFrom(directory.toString()), O_RDONLY_CLOEXEC);
    } catch (Throwable failure) {
      throw new StorageException("cannot open the directory " + directory, failure);
    }
    if (descriptor < 0) {
      throw new StorageException(directory + " must be a readable directory");
    }
  }

  /** The path is valid until {@link #close}. */
  public String getAsciiPath() {
    return "/proc/self/fd/" + descriptor;
  }

  @Override
  public void close() {
    try {
      var _ = (int) PageCache.linkFunction("close", JAVA_INT).invokeExact(descriptor);
    } catch (Throwable failure) {
      throw new StorageException("cannot close " + getAsciiPath(), failure);
    }
  }
}
