package coop.cirrane.cli.member;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ObjectArrays;
import coop.cirrane.cli.CommandResult;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.json.Json;
import coop.cirrane.node.TestSupport;
import coop.cirrane.node.api.ApiCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MemberCommandsTest {
  private static ApiCluster cluster;

  @TempDir private Path directory;

  @BeforeAll
  static void startCluster(@TempDir Path clusterDirectory) throws IOException {
    cluster = new ApiCluster(clusterDirectory);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  private static JsonNode run(int expectedExitCode, Object... arguments) {
    Object[] connection = {
      "--node", cluster.getUrl(0), "--genesis", cluster.getGenesisFile(), "--timeout", "90s"
    };
    return CommandResult.runCommand(ObjectArrays.concat(arguments, connection, Object.class))
        .assertExitCode(expectedExitCode);
  }

  private static JsonNode propose(
      int expectedExitCode, String type, String key, String value, Object... options) {
    Object[] arguments = {
      "propose",
      "--member-key",
      cluster.getMemberKeyFile(0),
      "--type",
      type,
      "--key",
      key,
      "--value",
      value
    };
    return run(expectedExitCode, ObjectArrays.concat(arguments, options, Object.class));
  }

  private static JsonNode verify(Object... arguments) {
    return CommandResult.runCommand(
            ObjectArrays.concat(
                new Object[] {"verify", "--genesis", cluster.getGenesisFile()},
                arguments,
                Object.class))
        .assertExitCode(0);
  }

  @Test
  void provesAnOldReceiptAgainstAHeadOfALaterEpoch() throws IOException {
    Path receiptFile = directory.resolve("receipt.json");
    Path headFile = directory.resolve("head.json");
    JsonNode passed = propose(0, "dispatch_rule", "early", "1", "--receipt", receiptFile);
    assertEquals(passed.get("ledger_index"), verify(receiptFile).get("ledger_index"));
    JsonNode preview = propose(0, "weight_change", "node-4", "11", "--dry-run");
    assertEquals(101, preview.at("/concentration/0/after").asInt());
    assertTrue(
        propose(1, "weight_change", "node-4", "60", "--dry-run")
            .get("message")
            .asText()
            .contains("a third"));
    run(1, "value", "--type", "weight_change", "--key", "node-4");
    propose(0, "weight_change", "node-4", "11");
    TestSupport.waitUntil(
        "epoch 1 has started", () -> cluster.get(0, "/v1/epochs/1").statusCode() == 200);
    assertEquals("rejected", propose(1, "dispatch_rule", "no-later", "1").get("outcome").asText());
    assertEquals(1, run(0, "head", "--output", headFile).get("epoch").asInt());
    checkConsistencyProof(receiptFile, headFile);
    assertEquals(
        passed,
        run(
            0,
            "receipt",
            passed.get("proposal_id").asText(),
            "--head",
            headFile,
            "--output",
            receiptFile));
    verify(receiptFile, "--head", headFile);

    // The second row of a key starts after the client has verified epoch 1, so the node omits the
    // transition from its receipt.
    Path table =
        Files.writeString(
            directory.resolve("rules.csv"),
            "type,key,value\ndispatch_rule,late,1\ndispatch_rule,late,2\n");
    JsonNode report =
        run(
            0,
            "propose",
            "--member-key",
            cluster.getMemberKeyFile(0),
            "--file",
            table,
            "--receipt-dir",
            directory);
    Path lastFile = directory.resolve(report.at("/rows/1/proposal_id").asText() + ".json");
    assertEquals(1, verify(lastFile).get("epoch").asInt());
  }

  @Test
  void appliesTheRowsOfOneKeyInFileOrderAndSubmitsThemOnce() throws IOException {
    Path table =
        Files.writeString(
            directory.resolve("tariffs.csv"),
            "type,key,value\n"
                + IntStream.range(0, 40)
                    .mapToObj(index -> "tariff_parameter,zone " + index % 10 + "," + index + "\n")
                    .collect(Collectors.joining()));
    Path signedFile = directory.resolve("signed.jsonl");
    assertEquals(
        40,
        run(0, "propose", "--member-key", cluster.getMemberKeyFile(3), "--file", table, "--dry-run")
            .at("/counts/valid")
            .asInt());
    CommandResult.runCommand(
            "sign",
            "--genesis",
            cluster.getGenesisFile(),
            "--member-key",
            cluster.getMemberKeyFile(3),
            "--file",
            table,
            "--output",
            signedFile)
        .assertExitCode(0);
    assertTrue(
        run(2, "submit", signedFile, "--no-wait")
            .get("error")
            .asText()
            .startsWith("line 11 repeats"));
    JsonNode report = run(0, "submit", signedFile, "--receipt-dir", directory.resolve("receipts"));
    assertEquals(report, run(0, "submit", signedFile));
    verify(
        directory
            .resolve("receipts")
            .resolve(report.at("/rows/39/proposal_id").asText() + ".json"));
    assertEquals(
        List.of("3", "13", "23", "33"),
        run(0, "history", "--type", "tariff_parameter", "--key", "zone 3")
            .findValuesAsText("value"));
    Path receiptFile = directory.resolve("value.json");
    JsonNode value =
        run(0, "value", "--type", "tariff_parameter", "--key", "zone 3", "--receipt", receiptFile);
    assertEquals(4, value.get("version").asInt());
    assertEquals(report.at("/rows/33/proposal_id"), verify(receiptFile).get("proposal_id"));
    JsonNode firstPage = run(0, "list", "--member", "member-3", "--limit", 25);
    JsonNode secondPage =
        run(0, "list", "--member", "member-3", "--from", firstPage.get("next_from"));
    assertEquals(
        List.of(25, 15),
        List.of(firstPage.get("entries").size(), secondPage.get("entries").size()));
    assertTrue(secondPage.get("next_from").isNull());
    assertEquals(
        firstPage.get("entries"),
        run(0, "watch", "--from", 0, "--member", "member-3", "--count", 25));
    assertEquals(
        "superseded",
        propose(1, "tariff_parameter", "zone 3", "0", "--expected-version", 3)
            .get("outcome")
            .asText());
  }

  @Test
  void showsAnOpenProposalUntilItsProposerWithdrawsIt() {
    JsonNode received = propose(0, "dispatch_rule", "open-rule", "1", "--no-wait");
    assertEquals("received", received.get("status").asText());
    assertFalse(received.has("outcome"));
    String proposalId = received.get("proposal_id").asText();
    TestSupport.waitUntil(
        "node-1 has voted",
        () ->
            cluster
                .get(0, "/v1/proposals/" + proposalId + "/tally")
                .body()
                .contains("\"yes_weight\":25"));
    JsonNode tally = run(0, "tally", proposalId);
    assertEquals(
        List.of("blank", "yes", "blank", "blank", "blank"), tally.findValuesAsText("choice"));
    assertEquals(tally.get("total_weight").asInt() - 25, tally.get("outstanding_weight").asInt());
    assertEquals(List.of(proposalId), run(0, "list", "--open").findValuesAsText("proposal_id"));
    String refusal =
        run(2, "withdraw", proposalId, "--member-key", cluster.getMemberKeyFile(1))
            .get("error")
            .asText();
    assertTrue(
        refusal.matches("the withdrawal is refused.* is not the current key of member .*"),
        refusal);
    assertEquals(
        "withdrawn",
        run(0, "withdraw", proposalId, "--member-key", cluster.getMemberKeyFile(0))
            .get("outcome")
            .asText());
    assertEquals("withdrawn", run(0, "tally", proposalId).get("outcome").asText());
    assertTrue(run(0, "list", "--open").get("proposals").isEmpty());
  }

  @Test
  void withdrawWaitsForTheOutcomeOfAWithdrawalThatTheChainHolds() throws IOException {
    String proposalId =
        propose(0, "dispatch_rule", "open-duplicate", "1", "--no-wait").get("proposal_id").asText();
    Object[] arguments = {"withdraw", proposalId, "--member-key", cluster.getMemberKeyFile(0)};
    try (FaultyNode node = new FaultyNode(cluster)) {
      AtomicInteger refusalCount = new AtomicInteger();
      node.refuseRequests(
          "/v1/withdrawals",
          () -> {
            if (refusalCount.incrementAndGet() == 2) {
              run(0, arguments);
            }
            return ErrorCode.DUPLICATE;
          });
      JsonNode result =
          CommandResult.runCommand(
                  List.of(arguments),
                  List.of("--node", node.getUrl(), "--genesis", cluster.getGenesisFile()),
                  List.of("--timeout", "90s"))
              .getJson();
      assertEquals("withdrawn", result.get("outcome").asText());
    }
  }

  @Test
  void recordsEvidenceOnceAndExportsIt() throws IOException {
    Path file = directory.resolve("evidence.json");
    Json.writeFile(file, cluster.createEvidence());
    JsonNode entries = run(0, "evidence", "submit", file).get("entries");
    assertEquals(entries, run(0, "evidence", "submit", file).get("entries"));
    assertEquals(entries, run(0, "evidence", "list").get("entries"));
    run(0, "evidence", "export", entries.at("/0/ledger_index"), "--output", file);
    assertEquals("node-4", verify(file).at("/offenders/0").asText());
  }

  @Test
  void refusesBadInputWithExitCodeTwo() {
    propose(2, "unknown", "key", "1");
    propose(2, "dispatch_rule", "key", "unquoted");
    propose(2, "dispatch_rule", "key", "1", "--deadline", "31d");
    propose(2, "dispatch_rule", "key", "1", "--receipt", directory.resolve("absent/receipt.json"));
    propose(2, "dispatch_rule", "undecoded-\uFFFD", "1");
    run(2, "receipt", "abc");
    run(1, "value", "--type", "dispatch_rule", "--key", "key");
  }

  private void checkConsistencyProof(Path oldReceiptFile, Path headFile) throws IOException {
    Path proofFile = directory.resolve("consistency.json");
    Path pageFile =
        Files.writeString(directory.resolve("page.json"), cluster.get(0, "/v1/entries").body());
    Path responseFile =
        Files.writeString(directory.resolve("response.json"), cluster.get(0, "/v1/head").body());
    assertEquals(1, verify(headFile).get("epoch").asInt());
    assertEquals(1, verify(responseFile).get("epoch").asInt());
    assertEquals(
        Json.readFile(pageFile, JsonNode.class).get("entries").size(),
        verify(pageFile).get("entry_count").asInt());
    CommandResult.runCommand(
            "verify", oldReceiptFile, "--genesis", cluster.getGenesisFile(), "--head", headFile)
        .assertBadInput("nothing links");
    run(0, "consistency", oldReceiptFile, "--head", headFile, "--output", proofFile);
    assertEquals(verify(headFile).get("ledger_root"), verify(proofFile).get("ledger_root"));
    assertEquals(
        "passed",
        verify(oldReceiptFile, "--head", headFile, "--consistency", proofFile)
            .get("outcome")
            .asText());

    for (Path file : List.of(headFile, responseFile, pageFile, proofFile)) {
      String text = Files.readString(file);
      Path alteredFile = directory.resolve("altered.json");
      String hashPrefix =
          file.equals(proofFile)
              ? "(\"path\"\\W+)"
              : file.equals(pageFile) ? "(\"previous_hash\"\\W+)" : "(\"ledger_root\"\\W+)";
      Files.writeString(
          alteredFile, text.replaceFirst(hashPrefix + "[0-9a-f]{64}", "$1" + "1".repeat(64)));
      CommandResult.runCommand("verify", alteredFile, "--genesis", cluster.getGenesisFile())
          .assertExitCode(1);
    }
    CommandResult.runCommand(
            "verify",
            oldReceiptFile,
            "--genesis",
            cluster.getGenesisFile(),
            "--head",
            headFile,
            "--consistency",
            directory.resolve("altered.json"))
        .assertExitCode(1);
  }
}
