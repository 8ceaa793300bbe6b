package coop.cirrane.node.storage;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** Reads the files of a Linux process that have one named number per line. */
final class ProcessCounters {
  private ProcessCounters() {}

  /** Returns the CPU time of this process's threads whose name starts with {@code namePrefix}. */
  static double readThreadCpuUs(String namePrefix) throws IOException {
    double totalUs = 0;
    for (Path task : MoreFiles.listFiles(Path.of("/proc/self/task"))) {
      try {
        if (Files.readString(task.resolve("comm")).startsWith(namePrefix)) {
          totalUs +=
              Long.parseLong(Files.readString(task.resolve("schedstat")).split(" ")[0]) / 1e3;
        }
      } catch (NoSuchFileException e) {
        // The thread has ended.
      }
    }
    return totalUs;
  }

  static long readCounter(long pid, String fileName, String name) throws IOException {
    return Files.readAllLines(Path.of("/proc/" + pid, fileName)).stream()
        .filter(line -> line.startsWith(name + ":"))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
        .findFirst()
        .orElseThrow();
  }
}
