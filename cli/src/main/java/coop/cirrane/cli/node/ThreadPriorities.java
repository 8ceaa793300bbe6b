package coop.cirrane.cli.node;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;

/** Sets the nice value of the JVM's own threads, for which no option exists. Linux only. */
final class ThreadPriorities {
  private static final Path TASK_DIRECTORY = Path.of("/proc/self/task");

  /** On Linux, this target of {@code setpriority} takes a thread ID. */
  private static final int PRIO_PROCESS = 0;

  private ThreadPriorities() {}

  /**
   * Applies to the running threads whose native name starts with {@code namePrefix}. A failure
   * affects only latency, so it is logged.
   */
  @SuppressWarnings("restricted")
  static void lowerPriority(String namePrefix, int niceValue) {
    try {
      Linker linker = Linker.nativeLinker();
      MethodHandle setPriority =
          linker.downcallHandle(
              linker.defaultLookup().findOrThrow("setpriority"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
      for (Path task : MoreFiles.listFiles(TASK_DIRECTORY)) {
        if (readName(task).startsWith(namePrefix)) {
          // The call fails only if the thread has ended, or already has a higher nice value.
          var _ =
              (int)
                  setPriority.invokeExact(
                      PRIO_PROCESS, Integer.parseInt(task.getFileName().toString()), niceValue);
        }
      }
    } catch (Throwable failure) {
      LoggerFactory.getLogger(ThreadPriorities.class)
          .warn("Cannot lower the priority of the threads '{}'", namePrefix, failure);
    }
  }

  /** Returns an empty name for a thread that has ended. */
  private static String readName(Path task) {
    try {
      return Files.readString(task.resolve("comm"));
    } catch (IOException _) {
      return "";
    }
  }
}
