package coop.cirrane.node.api;

import com.google.common.base.Suppliers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Measures the resources of this process. A result is reused briefly, so that polling is cheap. */
final class ProcessUsage {
  private static final Path STATUS_FILE = Path.of("/proc/self/status");

  /** {@code residentBytes} is 0 on a system without /proc. */
  record Sample(long cpuTimeMs, long residentBytes) {}

  private final Supplier<Sample> sample =
      Suppliers.memoizeWithExpiration(ProcessUsage::takeSample, Duration.ofMillis(250));
  private final Supplier<Long> diskBytes;

  ProcessUsage(Path dataDirectory) {
    diskBytes =
        Suppliers.memoizeWithExpiration(() -> sumFileSizes(dataDirectory), Duration.ofSeconds(1));
  }

  Sample getSample() {
    return sample.get();
  }

  long getDiskBytes() {
    return diskBytes.get();
  }

  private static Sample takeSample() {
    return new Sample(
        ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toMillis(),
        Files.exists(STATUS_FILE) ? readResidentBytes() : 0);
  }

  private static long readResidentBytes() {
    try (Stream<String> lines = Files.lines(STATUS_FILE)) {
      return lines
          .filter(line -> line.startsWith("VmRSS:"))
          .mapToLong(line -> 1_024 * Long.parseLong(line.replaceAll("[^0-9]", "")))
          .findFirst()
          .orElse(0);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static long sumFileSizes(Path directory) {
    AtomicLong byteCount = new AtomicLong();
    try {
      Files.walkFileTree(
          directory,
          new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
              byteCount.addAndGet(attributes.size());
              return FileVisitResult.CONTINUE;
            }

            // Compaction deletes files during the walk.
            @Override
            public FileVisitResult visitFileFailed(Path file, IOException failure) {
              return FileVisitResult.CONTINUE;
            }
          });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return byteCount.get();
  }
}
