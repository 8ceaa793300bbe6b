package coop.cirrane.cli.member;

import static coop.cirrane.node.api.ApiCluster.TIMEOUT;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Splitter;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.cli.CommandResult;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.client.CirraneClient;
import coop.cirrane.client.MemberSigner;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.receipt.VerifiedReceipt;
import coop.cirrane.node.TestSupport;
import coop.cirrane.node.api.ApiCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs `value`, `keys`, `history` and `head` against honest nodes, and verifies what they save. */
class ProvedReadCommandsTest {
  private static final String TYPE = ProposalType.DISPATCH_RULE;
  private static final String LARGE_VALUE = "\"" + "x".repeat(16_000) + "\"";

  @TempDir private Path directory;
  private ApiCluster cluster;
  private CirraneClient client;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new ApiCluster(directory);
    client = cluster.createClient(cluster.getUrl(0));
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @CanIgnoreReturnValue
  private Entry passChange(String type, String key, String value, @Nullable Instant effective)
      throws IOException {
    SignedProposal proposal =
        MemberSigner.load(cluster.getGenesis(), cluster.getMemberKeyFile(0))
            .signProposal(
                List.of(new KeyChange(type, key, value)), "", effective, Duration.ofMinutes(10));
    VerifiedReceipt receipt = client.propose(proposal, TIMEOUT).join();
    assertEquals(Outcome.PASSED, receipt.outcome());
    return receipt.entry();
  }

  private CommandResult runRead(String command, Object... arguments) {
    return runReadAt(cluster.getUrl(0), command, arguments);
  }

  private CommandResult runReadAt(URI url, String command, Object... arguments) {
    return CommandResult.runCommand(
        Splitter.on(' ').splitToList(command),
        List.of(arguments),
        "--node",
        url,
        "--genesis",
        cluster.getGenesisFile(),
        command.contains("--timeout") ? List.of() : List.of("--timeout=90s"));
  }

  private CommandResult runVerify(Path file, Object... arguments) {
    return CommandResult.runCommand(
        "verify", file, List.of(arguments), "--genesis", cluster.getGenesisFile());
  }

  private void waitForEpoch(long number) {
    TestSupport.waitUntil(
        "epoch " + number + " has started",
        () -> client.getCurrentEpoch(TIMEOUT).join().number() == number);
  }

  @Test
  void verifyPrintsTheAnswerOfEachSavedRead() throws IOException {
    Entry first = passChange(TYPE, "price", "1", null);
    passChange(ProposalType.WEIGHT_CHANGE, "node-4", "11", null);
    Path trustedHead = directory.resolve("trusted.json");
    waitForEpoch(1);
    for (int index = 0; index < 18; index++) {
      passChange(TYPE, "zone/" + index, LARGE_VALUE, null);
      passChange(TYPE, "price", LARGE_VALUE, null);
    }
    passChange(TYPE, "zone/9", "2", Instant.parse("2200-01-01T00:00:00Z"));
    runRead("head", "--output", trustedHead).assertExitCode(0);
    // Without this change, the ban would give member 0 a third of the weight.
    passChange(ProposalType.WEIGHT_CHANGE, "node-3", "20", null);
    waitForEpoch(2);
    passChange(ProposalType.NODE_BAN, "node-4", "\"test\"", null);
    waitForEpoch(3);

    Path file = directory.resolve("proof.json");
    Map<String, Integer> exitCodesByCommand =
        Map.of(
            "value --type dispatch_rule --key price",
            0,
            "value --type dispatch_rule --key price --at "
                + Instant.ofEpochMilli(first.timestampMs()),
            0,
            "value --type dispatch_rule --key zone/9 --at 2300-01-01",
            0,
            "value --type dispatch_rule --key price --allow-stale",
            0,
            "value --type dispatch_rule --key missing",
            1,
            "value --type weight_change --key node-4",
            1,
            "value --type node_ban --key node-4",
            0,
            "keys --type dispatch_rule --prefix zone/",
            0,
            "keys --prefix node",
            0,
            "history --type dispatch_rule --key price",
            0);
    exitCodesByCommand.forEach(
        (command, exitCode) -> {
          JsonNode online = runRead(command, "--output", file).assertExitCode(exitCode);
          assertTrue(online.get("proved").booleanValue());
          for (JsonNode offline :
              List.of(
                  runVerify(file).getJson(),
                  runVerify(file, "--trusted-head", trustedHead).getJson())) {
            assertTrue(offline.get("valid").booleanValue());
            for (String name :
                List.of("value", "version", "ledger_index", "keys", "entries", "head_time")) {
              assertEquals(online.get(name), offline.get(name), command + ": " + name);
            }
            assertEquals(
                online.path("status").asText("in_force"),
                offline.path("status").asText("in_force"),
                command);
          }
        });
    assertEquals(
        "overridden",
        runRead("value --type weight_change --key node-4")
            .assertExitCode(1)
            .get("status")
            .asText());

    for (String command :
        List.of(
            "keys --type dispatch_rule --prefix zone/",
            "history --type dispatch_rule --key price")) {
      for (int removedIndex = 0; removedIndex < 2; removedIndex++) {
        runRead(command, "--output", file).assertExitCode(0);
        ObjectNode document = Json.readFile(file, ObjectNode.class);
        assertEquals(2, document.get("proofs").size());
        var _ = document.withArray("proofs").remove(removedIndex);
        Json.writeFile(file, document);
        assertFalse(
            runVerify(file).assertExitCode(ExitCode.NEGATIVE_RESULT).get("valid").booleanValue());
      }
    }
    runRead("keys --limit 3", "--output", file).assertBadInput("raise --limit");
  }

  @Test
  void theCursorsOfAHistoryListEachVersionOnce() throws IOException {
    for (int value = 1; value <= 5; value++) {
      passChange(TYPE, "price", "" + value, null);
      passChange(TYPE, "other", "0", null);
    }
    for (String order : List.of("", " --newest-first")) {
      List<String> values = new ArrayList<>();
      String from = "";
      for (int pageCount = 0; pageCount < 3; pageCount++) {
        JsonNode page =
            runRead("history --type dispatch_rule --key price --limit 2" + order + from).getJson();
        values.addAll(page.findValuesAsText("value"));
        assertEquals(pageCount == 2, page.get("next_from").isNull());
        from = " --from " + page.get("next_from");
      }
      assertEquals(List.of("1", "2", "3", "4", "5"), order.isEmpty() ? values : values.reversed());
    }
  }

  @Test
  void aHistoryHasTheStatusesOfItsFirstHead() throws IOException {
    for (int count = 0; count < 18; count++) {
      passChange(TYPE, "price", LARGE_VALUE, null);
    }
    passChange(ProposalType.WEIGHT_CHANGE, "node-4", "11", null);
    waitForEpoch(1);
    try (FaultyNode proxy = new FaultyNode(cluster)) {
      proxy.editAnswers(
          "/v1/proofs/history",
          _ -> client.propose(cluster.createProposal("price", "0"), TIMEOUT).join());
      List<String> statuses =
          runReadAt(proxy.getUrl(), "history --type dispatch_rule --key price")
              .getJson()
              .findValuesAsText("status");
      assertEquals(
          Stream.concat(Collections.nCopies(17, "replaced").stream(), Stream.of("in_force"))
              .toList(),
          statuses);

      SignedProposal change =
          cluster.createProposal(
              cluster.getMemberKey(0), ProposalType.WEIGHT_CHANGE, "node-4", "12", 600_000);
      proxy.editAnswers(
          "/v1/proofs/history",
          _ -> {
            client.propose(change, TIMEOUT).join();
            waitForEpoch(2);
          });
      assertEquals(
          List.of("in_force"),
          runReadAt(proxy.getUrl(), "history --type weight_change --key node-4")
              .getJson()
              .findValuesAsText("status"));
    }
  }

  @Test
  void aNodeWithoutTheEntryProvesTheValue() throws IOException {
    passChange(TYPE, "price", "1", null);
    try (FaultyNode proxy = new FaultyNode(cluster)) {
      proxy.limitRate(target -> !target.startsWith("/v1/proofs/value"));
      JsonNode result =
          runReadAt(proxy.getUrl(), "value --type dispatch_rule --key price").getJson();
      assertEquals("1", result.get("value").asText());
      assertFalse(result.has("proposal_id"));
    }
  }

  @Test
  void anIdleLedgerWritesABlockForAReaderAndForADueValue() throws IOException {
    passChange(TYPE, "price", "1", null);
    Instant effective = Instant.ofEpochMilli(System.currentTimeMillis() + 4_000);
    passChange(TYPE, "price", "2", effective);
    passChange(TYPE, "price", "3", Instant.parse("2200-01-01T00:00:00Z"));
    TestSupport.waitUntil("version 2 is due", () -> Instant.now().isAfter(effective));

    // Only the due version, which is not the highest, demands a block here.
    JsonNode keys = runRead("keys --max-age 1h").getJson();
    assertEquals("2", keys.at("/keys/0/value").asText());
    assertEquals(List.of("3"), keys.at("/keys/0/scheduled").findValuesAsText("value"));

    long headTimeMs = Instant.parse(keys.get("head_time").asText()).toEpochMilli();
    TestSupport.waitUntil("the head is old", () -> System.currentTimeMillis() > headTimeMs + 6_000);
    assertEquals(keys.get("height"), runRead("head --max-age 1h").getJson().get("height"));
    assertEquals(
        keys.get("height").longValue() + 1,
        runRead("head --max-age 6s").getJson().get("height").longValue());
  }

  @Test
  void theLedgersTimeSelectsTheVersionIfTheClientsClockIsBehind() throws IOException {
    Duration offset = Duration.ofSeconds(15);
    IntStream.range(0, 5).forEach(index -> cluster.setClockOffset(index, offset));
    passChange(TYPE, "price", "1", null);
    Instant effective = Instant.ofEpochMilli(System.currentTimeMillis() + 2_000).plus(offset);
    passChange(TYPE, "price", "2", effective);
    TestSupport.waitUntil("version 2 is due", () -> Instant.now().plus(offset).isAfter(effective));

    assertEquals("2", runRead("keys").getJson().at("/keys/0/value").asText());
  }

  @Test
  void allowStaleAnswersWithoutAQuorumAndPrintsTheAge() throws IOException {
    passChange(TYPE, "price", "1", null);
    Instant effective = Instant.ofEpochMilli(System.currentTimeMillis() + 3_000);
    passChange(TYPE, "price", "2", effective);
    IntStream.range(1, 5).forEach(cluster::stopNode);
    TestSupport.waitUntil("version 2 is due", () -> Instant.now().isAfter(effective));

    runRead("value --type dispatch_rule --key price --timeout=4s")
        .assertExitCode(ExitCode.UNAVAILABLE);
    for (String command :
        List.of(
            "value --type dispatch_rule --key price",
            "keys",
            "history --type dispatch_rule --key price",
            "head")) {
      JsonNode result = runRead(command + " --allow-stale").getJson();
      assertTrue(
          result.get("head_age_ms").longValue() >= 2_000
              && result.get("may_be_stale").booleanValue(),
          command);
      assertTrue(
          command.equals("head") || result.findValuesAsText("value").getLast().equals("2"),
          command);
    }
    runRead("head --allow-stale --max-age 1s --timeout=2s").assertExitCode(ExitCode.UNAVAILABLE);
  }
}
