package coop.cirrane.testbed;

import static coop.cirrane.cli.CommandResult.runCommand;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.cli.CommandResult;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.node.config.MemberKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

  @Test
  void outputFileNeverReplacesAKey(@TempDir Path directory) throws IOException {
    Path keyFile = directory.resolve("member.key");
    MemberKey.generate("member").write(keyFile);
    String expectedText = Files.readString(keyFile);
    runCommand("bench", "--output", keyFile).assertBadInput("holds a private key");
    runCommand("bench", "--record", keyFile).assertBadInput("holds a private key");
    runCommand("bench-plot", "--output", keyFile).assertBadInput("holds a private key");
    assertEquals(expectedText, Files.readString(keyFile));
  }
}
