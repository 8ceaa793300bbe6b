package coop.cirrane.cli.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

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
  void addsAndRemovesTheDirectivesOfTheLauncher(@TempDir Path directory) throws IOException {
    Path file = Path.of("../packaging/compiler-directives.json");
    String before = EagerCompilation.runDiagnosticCommand("compilerDirectivesPrint");

    EagerCompilation.addDirectives(Files.copy(file, directory.resolve("a file")).toString());
    String during = EagerCompilation.runDiagnosticCommand("compilerDirectivesPrint");
    EagerCompilation.removeDirectives();

    assertFalse(before.contains("BackgroundCompilation:false"));
    assertTrue(during.contains("BackgroundCompilation:false"));
    assertEquals(before, EagerCompilation.runDiagnosticCommand("compilerDirectivesPrint"));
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
