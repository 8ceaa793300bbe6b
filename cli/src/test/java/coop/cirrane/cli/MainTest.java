package coop.cirrane.cli;

import static coop.cirrane.cli.CommandResult.runCommand;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MainTest {
  @Test
  void helpLoadsEveryRegisteredCommand() {
    CommandResult result = runCommand("--help");
    assertEquals(ExitCode.SUCCESS, result.exitCode(), result.stderr());
    assertTrue(result.stdout().contains("membership"), result.stdout());
  }

  @Test
  void badUsageNamesItsCause() {
    runCommand().assertBadInput("Missing required subcommand");
    runCommand("ballots").assertBadInput("Missing required subcommand");
    runCommand("benchmark").assertBadInput("benchmark");
    runCommand("weights", "analyze", "missing.csv").assertBadInput("missing.csv: no such file");
  }

  @Test
  void parsesEveryDurationUnit() {
    assertEquals(
        List.of(
            Duration.ofMillis(500),
            Duration.ofSeconds(30),
            Duration.ofMinutes(2),
            Duration.ofHours(3),
            Duration.ofDays(14)),
        Stream.of("500ms", "30s", "2m", "3h", "14d")
            .map(DurationConverter::parseDuration)
            .toList());
  }

  @Test
  void errorMessagesEscapeControlCharacters() {
    assertEquals(
        "cirrane: a\\x1b[2J\\x0ab: no such file or directory\n",
        runCommand("weights", "analyze", "a\u001b[2J\nb").stderr());
  }

  @Test
  void failsIfStandardOutputCannotBeWritten() throws IOException {
    StringWriter stderr = new StringWriter();
    try (PrintWriter stdout = new PrintWriter(Files.newBufferedWriter(Path.of("/dev/full")))) {
      assertEquals(
          ExitCode.UNAVAILABLE,
          Main.execute(stdout, new PrintWriter(stderr), "membership", "remove-node", "a"));
    }
    assertTrue(stderr.toString().contains("standard output"), stderr.toString());
  }
}
