package coop.cirrane.testbed.devnet;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/** Reads the cores on which a process may run. */
final class CpuAffinity {
  private static final String FIELD_PREFIX = "Cpus_allowed_list:";

  private CpuAffinity() {}

  /** Returns the core numbers in ascending order. */
  static List<Integer> readCores(long pid) throws IOException {
    Path file = Path.of("/proc", Long.toString(pid), "status");
    return parseCores(
        Files.readAllLines(file, StandardCharsets.ISO_8859_1).stream()
            .filter(line -> line.startsWith(FIELD_PREFIX))
            .findFirst()
            .orElseThrow(() -> new IOException(file + " has no " + FIELD_PREFIX))
            .substring(FIELD_PREFIX.length()));
  }

  /** Parses the list format of cpuset(7), such as {@code 0-2,7}. */
  static List<Integer> parseCores(String list) {
    return Splitter.on(',')
        .trimResults()
        .splitToStream(list)
        .map(range -> Splitter.on('-').splitToStream(range).map(Integer::parseInt).toList())
        .flatMap(bounds -> IntStream.rangeClosed(bounds.getFirst(), bounds.getLast()).boxed())
        .toList();
  }
}
