package coop.cirrane.testbed;

import static coop.cirrane.cli.CommandResult.runCommand;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.cli.CommandResult;
import coop.cirrane.cli.ExitCode;
import org.junit.jupiter.api.Test;

class TestbedCommandsTest {
  @Test
  void helpLoadsEveryRegisteredCommand() {
    CommandResult result = runCommand("--help");
    assertEquals(ExitCode.SUCCESS, result.exitCode(), result.stderr());
    assertTrue(result.stdout().contains("bench-merge"), result.stdout());
  }

  @Test
  void badUsageNamesItsCause() {
    runCommand("devnet").assertBadInput("Missing required subcommand");
    runCommand("bench", "--dir", "d", "--rate", 1, "--duration", 30).assertBadInput("such as 30s");
    runCommand("bench", "--dir", "d", "--rate", "NaN", "--duration", "1s")
        .assertBadInput("--rate must be");
    runCommand("bench", "--dir", "d", "--rate", 1, "--duration", "1s")
        .assertBadInput("holds no network");
  }
}
