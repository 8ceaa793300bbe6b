package coop.cirrane.node.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;

/** Advice to the page cache of Linux, for which the JDK has no method. */
public final class PageCache {
  private static final int O_RDONLY = 0;
  private static final int POSIX_FADV_DONTNEED = 4;

  private PageCache() {}

  /** Frees the cached pages of a synced file. It affects only speed, so it never fails. */
  public static void evictFile(Path file) {
    try (Arena arena = Arena.ofConfined()) {
      MethodHandle open = linkFunction("open", ADDRESS, JAVA_INT);
      MethodHandle advise = linkFunction("posix_fadvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
      MethodHandle close = linkFunction("close", JAVA_INT);
      int descriptor = (int) open.invokeExact(arena.allocateFrom(file.toString()), O_RDONLY);
      if (descriptor >= 0) {
        var _ = (int) advise.invokeExact(descriptor, 0L, 0L, POSIX_FADV_DONTNEED);
        var _ = (int) close.invokeExact(descriptor);
      }
    } catch (Throwable failure) {
      LoggerFactory.getLogger(PageCache.class)
          .warn("Cannot evict {} from the page cache", file, failure);
    }
  }

  /** The linker caches the handles. */
  @SuppressWarnings("restricted")
  static MethodHandle linkFunction(String name, MemoryLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters));
  }
}
