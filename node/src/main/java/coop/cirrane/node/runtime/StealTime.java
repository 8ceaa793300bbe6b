package coop.cirrane.node.runtime;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Reads the time for which a hypervisor has kept this process's CPUs from running. */
public final class StealTime {
  /** The unit of /proc/stat is USER_HZ. See proc_stat(5). */
  private static final double TICKS_PER_SECOND = 100;

  private static final int STEAL_FIELD_INDEX = 8;
  private static final String MASK_PREFIX = "Cpus_allowed:";

  private StealTime() {}

  /** Returns NaN on a system without /proc. */
  public static double readSeconds() {
    try {
      return parseSeconds(
          Files.readAllLines(Path.of("/proc/self/status")),
          Files.readAllLines(Path.of("/proc/stat")));
    } catch (IOException e) {
      return Double.NaN;
    }
  }

  /** Returns the mean over the CPUs that the affinity mask in {@code statusLines} allows. */
  static double parseSeconds(List<String> statusLines, List<String> statLines) {
    BigInteger mask =
        statusLines.stream()
            .filter(line -> line.startsWith(MASK_PREFIX))
            .map(line -> line.substring(MASK_PREFIX.length()).strip().replace(",", ""))
            .map(digits -> new BigInteger(digits, 16))
            .findFirst()
            .orElse(BigInteger.ONE.negate());
    return statLines.stream()
            .filter(line -> line.startsWith("cpu") && !line.startsWith("cpu "))
            .map(Splitter.on(' ')::splitToList)
            .filter(fields -> mask.testBit(Integer.parseInt(fields.getFirst().substring(3))))
            .mapToLong(fields -> Long.parseLong(fields.get(STEAL_FIELD_INDEX)))
            .average()
            .orElse(Double.NaN)
        / TICKS_PER_SECOND;
  }
}
