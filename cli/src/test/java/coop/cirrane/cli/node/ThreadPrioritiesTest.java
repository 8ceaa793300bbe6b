package coop.cirrane.cli.node;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class ThreadPrioritiesTest {
  /** The nice value is the 17th field after the name. */
  private static int readOwnNiceValue() throws IOException {
    String status = Files.readString(Path.of("/proc/thread-self/stat"));
    return Integer.parseInt(
        Splitter.on(' ').splitToList(status.substring(status.lastIndexOf(')') + 2)).get(16));
  }

  @Test
  void lowersOnlyTheNamedThreads() throws Exception {
    int initialNiceValue = readOwnNiceValue();
    FutureTask<Integer> task =
        new FutureTask<>(
            () -> {
              ThreadPriorities.lowerPriority("lowered-", 19);
              return readOwnNiceValue();
            });
    Thread.ofPlatform().name("lowered-0").start(task);
    assertEquals(19, task.get());
    assertEquals(initialNiceValue, readOwnNiceValue());
  }
}
