package coop.cirrane.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** A command in a JVM of its own, which a test can send signals to. */
public final class CommandProcess implements AutoCloseable {
  private final Path outputFile;
  private final Process process;

  /** The command's temporary files go to the subdirectory {@code tmp} of {@code directory}. */
  public CommandProcess(Path directory, List<String> arguments) throws IOException {
    outputFile = directory.resolve("output.log");
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-XX:TieredStopAtLevel=1",
                "-Djava.io.tmpdir=" + Files.createDirectories(directory.resolve("tmp")),
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName()));
    command.addAll(arguments);
    process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start();
  }

  public void sendSignal(String name) throws IOException, InterruptedException {
    assertEquals(
        0,
        new ProcessBuilder("bash", "-c", "kill -" + name + " " + process.pid()).start().waitFor());
  }

  public String readOutput() {
    try {
      return Files.readString(outputFile);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void assertExitCode(int expected) throws InterruptedException {
    assertTrue(process.waitFor(2, TimeUnit.MINUTES), this::readOutput);
    assertEquals(expected, process.exitValue(), this::readOutput);
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
