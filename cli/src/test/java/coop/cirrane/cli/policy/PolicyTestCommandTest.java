package coop.cirrane.cli.policy;

import static coop.cirrane.cli.CommandResult.runCommand;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import coop.cirrane.cli.CommandResult;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.core.json.Json;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.node.config.OfficerKey;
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

  private CommandResult testPolicy(String text, Object... options) throws IOException {
    Path genesisFile = directory.resolve("genesis.json");
    Json.writeFile(genesisFile, TestNetwork.createNative(1, 1, 1, 1).genesis());
    return runCommand(
        "policy",
        "test",
        Files.writeString(directory.resolve("policy.yaml"), "version: 2\n" + text),
        "--genesis",
        genesisFile,
        List.of(options));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "rules: [{when: proposal_type == 'bylaw', vote: manual}]",
        "notifications: {url: 'https://a.example/', types: [node_ban, bylaw]}"
      })
  void reportsATypeThatTheLedgerLacks(String policy) throws IOException {
    assertEquals(List.of("bylaw"), testPolicy(policy).assertExitCode(1).findValuesAsText("type"));
    testPolicy(policy, "--added-type=bylaw").getJson();
    testPolicy(policy + "\nexpected_types: [bylaw]").getJson();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "default: board | no board section",
        "board: {required_count: 0, officers: {ann: KEY}} | required_count must be in 1..1",
        "board: {required_count: 2, officers: {ann: KEY}} | required_count must be in 1..1",
        "board: {required_count: 2, officers: {ann: KEY, bob: KEY}} | one public key for several",
        "board: {required_count: 1, officers: [ann]} | must map 1 to 32",
        "board: {required_count: 1, officers: {ann: ab}} | board.officers.ann",
        "notifications: {url: \"http://a.example/\"} | https",
        "notifications: {url: \"https://a.example/\", events: [open]} | opened, deadline or outcome",
        "notifications: {url: \"https://a.example/\", deadline_warning_ms: 1d} | must be an integer"
      })
  void refusesAnInvalidBoardOrNotificationSection(String policy, String expectedError)
      throws IOException {
    testPolicy(policy.replace("KEY", OfficerKey.generate("ann").getPublicKey().toHex()))
        .assertBadInput(expectedError);
  }

  @Test
  void readsTheExampleWithByteOrderMarkAndEmptyLines() throws IOException {
    String samples = Files.readString(EXAMPLES.resolve("policy-samples.jsonl"));
    assertEquals(
        List.of("yes", "manual", "no", "yes", "manual", "abstain", "manual", "manual"),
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
      {"type": "a", "key": 1.50, "value": 1}; key must be a string
      {"type": "a", "key": "b", "value": 1, "offenders": [7]}; offenders must be a list
      {"type": "a", "key": "", "value": 1}; key must have 1 to
      {"type": "a", "key": "b", "value": 1, "expected_version": 18446744073709551617}; must be an integer
      {"type": "a"; line 2:
      """)
  void namesTheLineOfAnInvalidSample(String sample, String expectedText) throws IOException {
    testSamples("\n" + sample).assertBadInput(expectedText);
  }

  /** The node reads the proposal's text, which {@code value_text} gives unchanged. */
  @ParameterizedTest
  @ValueSource(strings = {"-0.0", "-1e-400", "105.00000000000000001", "1.050e2", "1e400", "95"})
  void parsedSampleGetsTheVoteOfItsText(String price) throws IOException {
    String start =
        "{\"type\": \"tariff_parameter\", \"key\": \"a\", \"expected_version\": 1, \"current_value\": {\"price\": 100}, ";
    String value = "{\"price\": " + price + "}";
    JsonNode samples =
        testSamples(
                start
                    + "\"value\": "
                    + value
                    + "}\n"
                    + start
                    + "\"value_text\": "
                    + TextNode.valueOf(value)
                    + "}")
            .getJson()
            .path("samples");
    assertEquals(samples.at("/0/vote"), samples.at("/1/vote"));
    assertEquals(samples.at("/0/reason"), samples.at("/1/reason"));
  }

  @Test
  void sampleCanHoldSeveralChanges() throws IOException {
    String sample =
        """
        {"offenders": ["a"], "changes": [{"type": "node_ban", "key": "a", "value": "proof"},
          {"type": "tariff_parameter", "key": "b", "value": {"price": -1}}]}
        """;
    assertEquals(List.of("no"), testSamples(sample).getJson().findValuesAsText("vote"));
  }
}
