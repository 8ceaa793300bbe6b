package coop.cirrane.cli.node;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EagerCompilationTest {
  private static final List<String> INITIALIZED_NAMES = new ArrayList<>();

  private static final class First {
    static {
      INITIALIZED_NAMES.add("first");
    }
  }

  private static final class Failing {
    static {
      INITIALIZED_NAMES.add(List.<String>of().getFirst());
    }
  }

  private static final class Last {
    static {
      INITIALIZED_NAMES.add("last");
    }
  }

  @Test
  void initializesTheListedClassesInOrderAndSkipsUnavailableOnes(@TempDir Path directory)
      throws IOException {
    Path classList = directory.resolve("classes");
    EagerCompilation.initializeClasses(classList);
    Files.write(
        classList,
        List.of(
            First.class.getName(),
            "jdk.proxy2.$Proxy1600",
            Failing.class.getName(),
            Last.class.getName()));

    EagerCompilation.initializeClasses(classList);

    assertEquals(List.of("first", "last"), INITIALIZED_NAMES);
  }
}
