package coop.cirrane.cli.policy;

import static coop.cirrane.cli.CommandResult.runCommand;
import static org.junit.jupiter.api.Assertions.assertEquals;

import coop.cirrane.cli.CommandResult;
import coop.cirrane.cli.ExitCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PolicyTestCommandTest {
  private static final Path EXAMPLES = Path.of(System.getProperty("cirrane.root"), "examples");

  @TempDir Path directory;

  private CommandResult testSamples(String text) throws IOException {
    return runCommand(
        "policy",
        "test",
        EXAMPLES.resolve("policy.yaml"),
        "--proposals",
        Files.writeString(directory.resolve("samples.jsonl"), text));
  }

  @Test
  void readsTheExampleWithByteOrderMarkAndEmptyLines() throws IOException {
    String samples = Files.readString(EXAMPLES.resolve("policy-samples.jsonl"));
    assertEquals(
        List.of("yes", "manual", "no", "yes", "manual", "abstain"),
        testSamples("\uFEFF" + samples.replace("\n", "\r\n\r\n"))
            .getJson()
            .findValuesAsText("vote"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"type\": \"node_ban\", \"key\": \"a\", \"value\": 1, \"expected\": \"yes\"}",
        "{\"type\": \"tariff_parameter\", \"key\": \"a\", \"value\": {\"cost\": 1}}"
      })
  void unexpectedVoteOrFailedRuleIsANegativeResult(String sample) throws IOException {
    assertEquals(ExitCode.NEGATIVE_RESULT, testSamples(sample).exitCode());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
      {"type": "a", "key": "b"}; line 2: value is required
      {"type": "a", "key": "b", "value": 1, "curent_value": 1}; unknown field "curent_value"
      {"type": "a", "key": "b", "value": 1, "current_version": 2}; current_version must be
      {"type": "a"; line 2:
      """)
  void namesTheLineOfAnInvalidSample(String sample, String expectedText) throws IOException {
    testSamples("\n" + sample).assertBadInput(expectedText);
  }
}
