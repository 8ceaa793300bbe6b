package coop.cirrane.cli.storage;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.common.io.MoreFiles;
import coop.cirrane.cli.CommandProcess;
import coop.cirrane.node.TestSupport;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InterruptedCommandsTest {
  private static final Path ROOT = Path.of(System.getProperty("cirrane.root"));

  @TempDir private Path directory;

  /** The source's first segment is a named pipe without a writer, so the command waits there. */
  @ParameterizedTest
  @CsvSource({
    "export --format=csv --data-dir=@/source --output=@/out/rows.csv, out, .export",
    "export --format=csv --ballots --data-dir=@/source --output=@/out/rows.csv, out, .export",
    "export --format=segments --data-dir=@/source --output=@/out/archive, out, .export",
    "extract head --data-dir=@/source --output=@/out/head.json, tmp, cirrane-copy",
    "restore --from=@/source --data-dir=@/out, out, restore.tmp",
    "backup --data-dir=@/source --output=@/out, out, staging.tmp"
  })
  void aSignalLeavesNoTemporaryCopy(String command, String parentName, String prefix)
      throws Exception {
    Path segments = Files.createDirectories(directory.resolve("source/segments"));
    Files.createDirectory(directory.resolve("out"));
    Path pipe =
        segments.resolve(
            Collections.min(
                    MoreFiles.listFiles(ROOT.resolve("node/src/test/fixtures/data-v1/segments")))
                .getFileName());
    assertEquals(0, new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor());
    Supplier<List<String>> listCopies =
        () ->
            Arrays.stream(requireNonNull(directory.resolve(parentName).toFile().listFiles()))
                .map(File::getName)
                .filter(name -> name.startsWith(prefix))
                .toList();
    List<String> arguments =
        Arrays.stream(
                (command + " --genesis=" + ROOT.resolve("test-vectors/genesis.json"))
                    .split(" ", -1))
            .map(argument -> argument.replace("@", directory.toString()))
            .toList();
    try (CommandProcess process = new CommandProcess(directory, arguments)) {
      TestSupport.waitUntil("the command has its copy", () -> !listCopies.get().isEmpty());
      Thread.sleep(1_000); // The directory exists just before its shutdown hook.
      process.sendSignal("TERM");
      process.assertExitCode(143);
    }
    assertEquals(List.of(), listCopies.get());
  }
}
