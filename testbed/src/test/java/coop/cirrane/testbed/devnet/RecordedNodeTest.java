package coop.cirrane.testbed.devnet;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordedNodeTest {
  /** The log's format is not specified, so this checks it against the JDK in use. */
  @Test
  void parsesTheClassInitializationLogOfThisJdk(@TempDir Path directory)
      throws IOException, InterruptedException, ClassNotFoundException {
    Path log = directory.resolve("a log: of classes");
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    Process process =
        new ProcessBuilder(java, RecordedNode.formatLogOption(log), "--list-modules")
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
    assertEquals(0, process.waitFor());

    List<String> names = RecordedNode.parseClassNames(Files.readString(log));

    assertEquals("java.lang.Object", names.getFirst());
    assertTrue(names.contains("java.util.HashMap$Node"));
    for (String name : names) {
      assertEquals(name, Class.forName(name, false, null).getName());
    }
  }
}
