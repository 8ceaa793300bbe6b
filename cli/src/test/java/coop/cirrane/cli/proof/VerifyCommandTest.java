package coop.cirrane.cli.proof;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import coop.cirrane.cli.CommandResult;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.json.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VerifyCommandTest {
  private static final Path VECTORS = Path.of(System.getProperty("cirrane.root"), "test-vectors");

  private static CommandResult verifyFile(Path file, Object... options) {
    return CommandResult.runCommand(
        "verify", file, "--genesis", VECTORS.resolve("genesis.json"), List.of(options));
  }

  /** The tests of verifier-js run the same cases. */
  @TestFactory
  Stream<DynamicTest> agreesWithTheCommandVectors() throws IOException {
    return listCommandVectors(VECTORS);
  }

  @TestFactory
  Stream<DynamicTest> agreesWithTheVectorsOfRulesVersion4() throws IOException {
    return listCommandVectors(VECTORS.resolve("version-4"));
  }

  private static Stream<DynamicTest> listCommandVectors(Path directory) throws IOException {
    return DynamicTest.stream(
        Json.readFile(directory.resolve("commands.json"), JsonNode.class).valueStream(),
        testCase -> testCase.get("description").asText(),
        testCase -> checkCommandVector(directory, testCase));
  }

  private static void checkCommandVector(Path directory, JsonNode testCase) {
    List<String> arguments =
        testCase
            .get("arguments")
            .valueStream()
            .map(JsonNode::asText)
            .map(word -> word.startsWith("--") ? word : directory.resolve(word).toString())
            .toList();
    JsonNode result =
        CommandResult.runCommand(
                "verify", "--genesis", directory.resolve("genesis.json"), arguments)
            .assertExitCode(testCase.get("exit_code").intValue());
    if (testCase.has("output")) {
      testCase
          .get("output")
          .forEachEntry((pointer, value) -> assertEquals(value, result.at(pointer), pointer));
    } else {
      assertEquals(
          testCase.path("late_choices").valueStream().toList(), result.findValues("late_choice"));
    }
  }

  @Test
  void namesTheOffendersOfAPage() {
    JsonNode result =
        CommandResult.runCommand(
                "verify",
                VECTORS.resolve("upgrade/choice-offenses.json"),
                "--genesis",
                VECTORS.resolve("upgrade/genesis.json"))
            .assertExitCode(0);
    assertEquals("[\"node-0000\",\"node-0001\"]", result.path("offenders").toString());
    assertEquals("conflicting_ballots", result.at("/offenses/1/offense_kind").asText());
    assertEquals(6, result.at("/offenses/1/offense_epoch").asInt());
    assertEquals(
        "[]",
        verifyFile(VECTORS.resolve("commands/page.json")).getJson().path("offenders").toString());
  }

  @Test
  void trustedSnapshotReplacesTheEarlierTransitionsAndNothingElse(@TempDir Path directory)
      throws IOException {
    Path originalFile = VECTORS.resolve("valid/receipt-epoch-2.json");
    Path snapshotFile = directory.resolve("snapshot.json");
    Path headFile = directory.resolve("head.json");
    Path file = directory.resolve("receipt.json");
    JsonNode expected = verifyFile(originalFile, "--save-snapshot", snapshotFile).getJson();
    JsonNode receipt = Json.readFile(originalFile, JsonNode.class);
    Json.writeFile(headFile, receipt.get("head"));

    ((ArrayNode) receipt.at("/transitions/0/changes")).removeAll();
    Json.writeFile(file, receipt);
    verifyFile(file).assertExitCode(1);
    verifyFile(file, "--trusted-head", headFile).assertExitCode(1);
    assertEquals(
        expected,
        verifyFile(file, "--trusted-head", headFile, "--snapshot", snapshotFile).getJson());

    ((ArrayNode) receipt.get("ballots")).removeAll();
    Json.writeFile(file, receipt);
    verifyFile(file, "--trusted-head", headFile, "--snapshot", snapshotFile).assertExitCode(1);
  }

  /** Such a file is genuine, as a node sends it for a known epoch. */
  @Test
  void anOldReceiptThatStartsAfterTheGenesisNeedsTheEarlierTransitions(@TempDir Path directory)
      throws IOException {
    JsonNode receipt = Json.readFile(VECTORS.resolve("valid/receipt-epoch-2.json"), JsonNode.class);
    ((ArrayNode) receipt.get("transitions")).remove(0);
    Path file = directory.resolve("receipt.json");
    Json.writeFile(file, receipt);
    verifyFile(file).assertBadInput("no verdict: the proof starts in epoch 1");
    verifyFile(file, "--transitions", VECTORS.resolve("valid/receipt-epoch-2.json"))
        .assertExitCode(0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"trusted/receipt-old-head.json", "valid/receipt-version-3.json"})
  void aHeadBeforeTheTrustedEpochIsNamedAsTheCause(String name) {
    Path directory = VECTORS.resolve("version-4");
    CommandResult.runCommand(
            "verify",
            directory.resolve(name),
            "--genesis=" + directory.resolve("genesis.json"),
            "--trusted-head=" + directory.resolve("trusted/head-3.json"),
            "--snapshot=" + directory.resolve("trusted/snapshot-3.json"))
        .assertBadInput("no verdict: the head rests on the keys of epoch");
  }

  /** Retired keys could have signed each of these, as they could a whole earlier epoch. */
  @Test
  void trustedHeadVouchesForNothingThatRestsOnEarlierKeys() {
    Path headFile = VECTORS.resolve("valid/receipt-epoch-2.json");
    Path evidenceFile = VECTORS.resolve("valid/evidence-double-notarize.json");
    verifyFile(evidenceFile).assertExitCode(0);
    verifyFile(evidenceFile, "--trusted-head", headFile).assertBadInput("before the trusted epoch");

    Path genesisFile = VECTORS.resolve("upgrade/genesis.json");
    Path carriedFile = VECTORS.resolve("upgrade/valid/receipt-carried.json");
    CommandResult.runCommand(
            "verify", carriedFile, "--genesis", genesisFile, "--trusted-head", carriedFile)
        .assertBadInput("carried proposal");

    Path lateFile = VECTORS.resolve("upgrade/reused-node-id.json");
    List<Object> arguments = List.of("verify", lateFile, "--genesis", genesisFile, "--votes");
    assertEquals(1, countLateChoices(CommandResult.runCommand(arguments)));
    assertEquals(
        0, countLateChoices(CommandResult.runCommand(arguments, "--trusted-head", lateFile)));
  }

  private static long countLateChoices(CommandResult result) {
    return result.assertExitCode(0).findValues("late_choice").stream()
        .filter(JsonNode::isTextual)
        .count();
  }

  @Test
  void verifyRefusesAFileWithTooManyTokens(@TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("receipt.json"),
            "{\"ballots\":[" + "[],".repeat(ApiLimits.MAX_RESPONSE_TOKENS / 2) + "[]]}");
    verifyFile(file).assertBadInput("tokens");
  }

  /** The added changes are well formed and false, so a verdict shows that the file was read. */
  @Test
  void verifyReadsTransitionsBeyondTheTokenLimit(@TempDir Path directory) throws IOException {
    JsonNode receipt = Json.readFile(VECTORS.resolve("valid/receipt-epoch-2.json"), JsonNode.class);
    ArrayNode transitions = (ArrayNode) receipt.get("transitions");
    JsonNode padded = transitions.get(0).deepCopy();
    JsonNode change =
        Json.parse("{\"kind\":\"set_weight\",\"node_id\":\"a\",\"weight\":1}", JsonNode.class);
    ((ArrayNode) padded.get("changes")).addAll(Collections.nCopies(8_000, change));
    transitions.addAll(Collections.nCopies(ApiLimits.MAX_RESPONSE_TOKENS / 64_000 + 1, padded));
    Path file = Files.write(directory.resolve("receipt.json"), Json.toBytes(receipt));

    verifyFile(file).assertExitCode(1);
  }

  @Test
  void aPageThatStartsAfterTheGenesisNeedsTheEarlierTransitions(@TempDir Path directory)
      throws IOException {
    Path wholeFile = VECTORS.resolve("version-4/page.json");
    JsonNode page = Json.readFile(wholeFile, JsonNode.class);
    ((ArrayNode) page.at("/proof/transitions")).remove(0);
    Path file = directory.resolve("page.json");
    Json.writeFile(file, page);
    String genesis = "--genesis=" + wholeFile.resolveSibling("genesis.json");
    CommandResult.runCommand("verify", file, genesis).assertBadInput("no verdict");
    CommandResult.runCommand("verify", file, genesis, "--transitions", wholeFile).assertExitCode(0);
  }
}
