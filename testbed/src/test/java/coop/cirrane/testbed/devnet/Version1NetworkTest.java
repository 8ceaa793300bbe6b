package coop.cirrane.testbed.devnet;

import static coop.cirrane.cli.CommandResult.runCommand;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.json.Json;
import coop.cirrane.crypto.NativeSignatureScheme;
import coop.cirrane.node.TestSupport;
import coop.cirrane.node.disk.BlockLog;
import coop.cirrane.node.runtime.Resources;
import coop.cirrane.node.storage.LedgerStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens what the release of rules version 1 wrote; see src/test/fixtures/write-release-v1. All of
 * its nodes were killed under load, one earlier than the others.
 */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class Version1NetworkTest {
  private static final Path FIXTURE =
      Path.of(System.getProperty("cirrane.root"), "testbed/src/test/fixtures/release-v1.tar.gz");
  private static final List<String> RECEIPT_NAMES =
      List.of("passed", "rejected", "superseded", "expired", "weight-change", "submitted");

  /** Three nodes had signed finalize for this block, and none had committed it. */
  private static final long NOTARIZED_HEIGHT = 43;

  @TempDir Path directory;
  private Path network;
  private List<Object> genesis;
  private List<Object> laggingNode;

  @BeforeEach
  void extractFixture() throws IOException, InterruptedException {
    Process tar =
        new ProcessBuilder("tar", "-xzpf", FIXTURE.toString(), "--no-same-owner")
            .directory(directory.toFile())
            .inheritIO()
            .start();
    assertEquals(0, tar.waitFor());
    network = directory.resolve("net");
    genesis = List.of("--genesis", network.resolve("genesis.json"));
    laggingNode = List.of("--node", "http://127.0.0.1:15734", "--timeout", "5m");
  }

  private JsonNode readJson(String name) throws IOException {
    return Json.readFile(directory.resolve(name), JsonNode.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"backup", "archive"})
  void auditsAndRestores(String name) throws IOException {
    JsonNode expectedRoot = readJson("head.json").get("ledger_root");
    Path restored = directory.resolve("restored");
    runCommand("restore", "--from", directory.resolve(name), "--data-dir", restored, genesis)
        .getJson();
    for (Path data : List.of(directory.resolve(name), restored)) {
      assertEquals(
          expectedRoot,
          runCommand("audit", "--data-dir", data, genesis).getJson().get("ledger_root"));
    }
  }

  @Test
  void killedNetworkUpgradesItselfAndKeepsEverything() throws IOException {
    Path data = network.resolve("data/node-000");
    Block notarized;
    try (BlockLog log = new BlockLog(data.resolve("blocks"))) {
      notarized =
          log.load().stream()
              .map(SignedBlock::block)
              .filter(block -> block.header().height() == NOTARIZED_HEIGHT)
              .findFirst()
              .orElseThrow();
    }
    String ledgerIdFile = Files.readString(data.resolve("ledger-id"));
    try (Resources resources = new Resources()) {
      TestSupport.lockFixturePorts(resources, "release-v1");
      try {
        runCommand("devnet", "up", "--dir", network, "--java-option=-XX:TieredStopAtLevel=1")
            .getJson();
        assertOpenProposalsAreDecided();
        assertOldProofsStayValid();
        assertOldFilesAreAccepted();
      } finally {
        runCommand("devnet", "down", "--dir", network);
      }
    }

    // The old release accepts only a file that holds the ledger ID alone.
    assertNotEquals(ledgerIdFile.strip(), Files.readString(data.resolve("ledger-id")).strip());
    Path backup = directory.resolve("backup");
    runCommand("backup", "--data-dir", data, "--output", backup, genesis).getJson();
    assertEquals(
        2, runCommand("audit", "--data-dir", backup, genesis).getJson().get("epoch").asInt());
    Genesis parsed = Json.readFile(network.resolve("genesis.json"), Genesis.class);
    try (LedgerStorage storage =
        LedgerStorage.open(data, parsed, NativeSignatureScheme.INSTANCE, _ -> {})) {
      assertEquals(Optional.of(notarized), storage.getStore().findBlock(NOTARIZED_HEIGHT));
    }
  }

  /** The fixture's proposals can have a deadline of at most 30 days after it was written. */
  private void assertOpenProposalsAreDecided() throws IOException {
    for (String name : List.of("open", "overdue")) {
      String proposalId = readJson(name + ".json").get("proposal_id").asText();
      Path file = directory.resolve(name + "-receipt.json");
      runCommand("receipt", proposalId, "--output", file, laggingNode, genesis);
      JsonNode verified = runCommand("verify", file, genesis).getJson();
      JsonNode receipt = Json.readFile(file, JsonNode.class);
      boolean isOverdue =
          receipt.at("/entry/timestamp_ms").asLong() > receipt.at("/proposal/deadline_ms").asLong();
      assertEquals(isOverdue ? "expired" : "passed", verified.get("outcome").asText());
      assertEquals(2, verified.get("epoch").asInt());
      assertTrue(isOverdue || name.equals("open"));
    }
    JsonNode versions = runCommand("status", laggingNode, genesis).getJson().get("versions");
    assertEquals(4, versions.get("rules_version").asInt());
    assertEquals(versions.get("total_weight"), versions.at("/readiness/0/ready_weight"));
  }

  private void assertOldProofsStayValid() throws IOException {
    Path head = directory.resolve("new-head.json");
    runCommand("head", "--output", head, laggingNode, genesis).getJson();
    runCommand("verify", directory.resolve("proofs/evidence.json"), genesis).getJson();
    for (String name : RECEIPT_NAMES) {
      JsonNode old =
          runCommand("verify", directory.resolve("proofs/" + name + ".json"), genesis).getJson();
      Path file = directory.resolve("again-" + name + ".json");
      runCommand(
          "receipt",
          old.get("proposal_id").asText(),
          "--output",
          file,
          "--head",
          head,
          laggingNode,
          genesis);
      runCommand("verify", file, "--head", head, genesis).getJson();
      for (String field : List.of("proposal", "entry", "opening_header", "ballots")) {
        assertEquals(
            readJson("proofs/" + name + ".json").get(field),
            Json.readFile(file, JsonNode.class).get(field));
      }
    }
  }

  private void assertOldFilesAreAccepted() throws IOException {
    assertEquals(
        readJson("proofs/submitted.json").at("/entry/index"),
        runCommand("submit", directory.resolve("submitted.json"), laggingNode, genesis)
            .getJson()
            .findValue("ledger_index"));
    var result = runCommand("submit", directory.resolve("unsubmitted.json"), laggingNode, genesis);
    if (readJson("unsubmitted.json").findValue("deadline_ms").asLong()
        > System.currentTimeMillis()) {
      assertEquals("passed", result.getJson().findValue("outcome").asText());
    } else {
      assertTrue(result.stdout().contains("deadline"), result.toString());
    }
    runCommand("evidence", "submit", directory.resolve("evidence-3.json"), laggingNode, genesis)
        .getJson();
    assertEquals(
        "passed",
        runCommand(
                "propose",
                List.of("--member-key", network.resolve("members/member-001.key")),
                List.of("--type", "tariff_parameter", "--key", "price", "--value", 101),
                List.of("--expected-version", 1),
                laggingNode,
                genesis)
            .getJson()
            .get("outcome")
            .asText());
  }
}
