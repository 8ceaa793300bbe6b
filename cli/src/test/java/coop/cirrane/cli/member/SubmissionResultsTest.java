package coop.cirrane.cli.member;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpServer;
import coop.cirrane.cli.CommandResult;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.node.api.ApiCluster;
import coop.cirrane.node.storage.TestFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks what commands report after a failed row, a bad argument or a forged answer. */
class SubmissionResultsTest {
  private static ApiCluster cluster;

  @TempDir private Path directory;

  /** No other test serializes it, so the mapper has cached no name. */
  private enum Sample {
    EXPIRED
  }

  @BeforeAll
  static void startCluster(@TempDir Path clusterDirectory) throws IOException {
    cluster = new ApiCluster(clusterDirectory);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  private static CommandResult runCommand(Object url, Object... arguments) {
    return CommandResult.runCommand(
        List.of(arguments), "--node", url, "--genesis", cluster.getGenesisFile());
  }

  private static CommandResult runAgainstMock(String body, Object... arguments) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            byte[] bytes = body.getBytes(StandardCharsets.UTF_8);
            exchange.sendResponseHeaders(200, bytes.length);
            exchange.getResponseBody().write(bytes);
          }
        });
    server.start();
    try {
      return runCommand("http://127.0.0.1:" + server.getAddress().getPort(), arguments);
    } finally {
      server.stop(0);
    }
  }

  private CommandResult proposeTable(String table) throws IOException {
    return runCommand(
        cluster.getUrl(0),
        "propose",
        "--timeout=90s",
        "--member-key",
        cluster.getMemberKeyFile(0),
        "--file",
        Files.writeString(directory.resolve("rows.csv"), table));
  }

  @Test
  void sendsNoRowAfterASupersededRowOfItsKey() throws IOException {
    assertEquals(
        List.of("superseded", "not_sent", "passed"),
        proposeTable(
                "type;key;value;expected_version\ndispatch_rule;a;1;7\ndispatch_rule;a;2;0\ndispatch_rule;b;3;0\n")
            .assertExitCode(1)
            .findValuesAsText("status"));
  }

  @Test
  void sendsNoRowAfterARefusedRowOfItsKey() throws IOException {
    Path signedFile = signTable("type,key,value\nlevy,a,1\nlevy,a,2\n");
    assertEquals(
        List.of("refused", "not_sent"),
        runCommand(cluster.getUrl(0), "submit", signedFile, "--timeout=90s")
            .assertExitCode(1)
            .findValuesAsText("status"));
  }

  private Path signTable(String table) throws IOException {
    Path signedFile = directory.resolve("signed.jsonl");
    CommandResult.runCommand(
            "sign",
            "--genesis",
            cluster.getGenesisFile(),
            "--member-key",
            cluster.getMemberKeyFile(0),
            "--added-type=levy",
            "--output",
            signedFile,
            "--file",
            Files.writeString(directory.resolve("rows.csv"), table))
        .assertExitCode(0);
    return signedFile;
  }

  @Test
  void submitsNoRowOfAFileWithAnInvalidSignature() throws IOException {
    Path file = signTable("type,key,value\ndispatch_rule,intact,1\ndispatch_rule,edited,1\n");
    Files.writeString(file, Files.readString(file).replace("edited", "forged"));
    runCommand(cluster.getUrl(0), "submit", file, "--timeout=90s")
        .assertBadInput("line 2: the signature");
    assertEquals(404, cluster.get(0, "/v1/values?type=dispatch_rule&key=intact").statusCode());
  }

  @Test
  void reportsEachRowIfAReceiptCannotBeSaved() throws IOException {
    Path file = signTable("type,key,value\ndispatch_rule,unsaved,1\ndispatch_rule,unsaved,2\n");
    SignedProposal first = Json.parse(Files.readAllLines(file).getFirst(), SignedProposal.class);
    Files.createDirectory(directory.resolve(first.id() + ".json"));
    assertEquals(
        List.of("passed", "not_sent"),
        runCommand(cluster.getUrl(0), "submit", file, "--timeout=90s", "--receipt-dir", directory)
            .assertExitCode(3)
            .findValuesAsText("status"));
  }

  @Test
  void reportsTheOutcomeIfItsReceiptCannotBeSaved() throws IOException {
    Path file = signTable("type,key,value\ndispatch_rule,full,1\n");
    String error =
        runCommand(cluster.getUrl(0), "submit", file, "--timeout=90s", "--receipt=/dev/full")
            .assertExitCode(3)
            .get("error")
            .asText();
    assertTrue(error.matches("proposal [0-9a-f]{64} has the outcome passed.*"), error);
  }

  @Test
  void refusesAnAcknowledgmentOfAnotherIdAndNamesItsOwn() throws IOException {
    String error =
        runAgainstMock(
                "{\"status\":\"received\",\"proposal_id\":\"" + "0".repeat(64) + "\"}",
                "propose",
                "--no-wait",
                "--timeout=5s",
                "--type=dispatch_rule",
                "--key=c",
                "--value=1",
                "--member-key",
                cluster.getMemberKeyFile(0))
            .assertExitCode(3)
            .get("error")
            .asText();
    assertTrue(error.matches("the result of proposal [0-9a-f]{64} is unknown.*"), error);
  }

  @Test
  void refusesAPageAboveTheLimit() throws IOException {
    proposeTable("type,key,value\ndispatch_rule,d,1\ndispatch_rule,e,1\n").assertExitCode(0);
    runAgainstMock(
            cluster.get(0, "/v1/entries?limit=2").body(), "list", "--limit=1", "--timeout=3s")
        .assertExitCode(3);
  }

  @Test
  void refusesAPortOutOfRange() {
    runCommand("http://127.0.0.1:74011", "head", "--timeout=1s").assertBadInput("65535");
  }

  @Test
  void refusesAnUndecodedArgument() {
    runCommand(cluster.getUrl(0), "list", "--key=Geb\uFFFDhr").assertBadInput("locale");
  }

  @Test
  void writesEnumNamesIndependentlyOfTheLocale() {
    Locale original = Locale.getDefault();
    Locale.setDefault(Locale.forLanguageTag("tr"));
    try {
      assertEquals(
          "{\"expired\":\"expired\"}",
          new String(Json.toBytes(Map.of(Sample.EXPIRED, Sample.EXPIRED)), StandardCharsets.UTF_8));
    } finally {
      Locale.setDefault(original);
    }
  }

  @Test
  void syncsASavedReceiptAndItsDirectory() throws IOException {
    Path file = signTable("type,key,value\ndispatch_rule,synced,1\n");
    Path receiptFile = directory.toRealPath().resolve("receipt.json");
    assertTrue(
        TestFiles.recordSyncedPaths(
                directory.resolve("events.jfr"),
                () ->
                    runCommand(
                            cluster.getUrl(0),
                            "submit",
                            file,
                            "--timeout=90s",
                            "--receipt",
                            receiptFile)
                        .assertExitCode(0))
            .containsAll(List.of(receiptFile.toString(), directory.toRealPath().toString())));
  }

  @Test
  void namesAnUnderscoreInAHostName() {
    runCommand("http://ledger_node:7401", "head").assertBadInput("underscore");
  }

  @Test
  void showsTheCurrentValueAndRequiredWeightOfEachRowInADryRun() throws IOException {
    JsonNode report =
        runCommand(
                cluster.getUrl(0),
                "propose",
                "--dry-run",
                "--timeout=90s",
                "--member-key",
                cluster.getMemberKeyFile(0),
                "--file",
                Files.writeString(
                    directory.resolve("rows.csv"),
                    "type,key,value\ndispatch_rule,dry,1\ndispatch_rule,dry,2\n"))
            .getJson();
    assertEquals(List.of("null", "1"), report.findValuesAsText("current_value"));
    assertEquals(2, report.findValues("required_weight").size());
  }

  @Test
  void exportsNothingOfAnUnknownType() {
    Path file = directory.resolve("out.csv");
    for (String option : List.of("--from=0", "--ballots")) {
      runCommand(
              cluster.getUrl(0), "export", "--format=csv", "--type=tarif", option, "--output", file)
          .assertBadInput("tarif");
      assertFalse(Files.exists(file));
    }
  }
}
