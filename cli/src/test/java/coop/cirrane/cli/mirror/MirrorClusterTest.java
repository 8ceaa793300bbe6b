package coop.cirrane.cli.mirror;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import coop.cirrane.cli.CommandProcess;
import coop.cirrane.cli.CommandResult;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.receipt.VerifiedReceipt;
import coop.cirrane.node.TestSupport;
import coop.cirrane.node.api.ApiCluster;
import coop.cirrane.node.runtime.Resources;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Mirrors of real nodes. */
class MirrorClusterTest {
  private final Resources resources = new Resources();
  @TempDir private Path directory;
  private ApiCluster cluster;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = resources.add(new ApiCluster(directory));
  }

  @AfterEach
  void closeResources() {
    resources.close();
  }

  private CommandResult runCommand(URI url, Object... arguments) {
    return CommandResult.runCommand(
        List.of(arguments), "--node", url, "--genesis", cluster.getGenesisFile());
  }

  private VerifiedReceipt decideProposal(String key) {
    return cluster
        .createClient(cluster.getUrl(0))
        .propose(cluster.createProposal(key, "1"), ApiCluster.TIMEOUT)
        .join();
  }

  @Test
  void servesTheCommandsThroughAMirrorOfAMirror() throws IOException {
    decideProposal("first");
    TestMirror first =
        resources.add(
            new TestMirror(cluster.getGenesis(), directory.resolve("first"), cluster.getUrl(1)));
    TestMirror second =
        resources.add(
            new TestMirror(cluster.getGenesis(), directory.resolve("second"), first.getUrl()));
    URI url = second.getUrl();
    Stream<String> events =
        resources.add(second.send("/v1/events?from=1", HttpResponse.BodyHandlers.ofLines()).body());
    SignedProposal open = cluster.createProposal("open", "1");
    cluster.createClient(cluster.getUrl(0)).submit(open, ApiCluster.TIMEOUT).join();
    String proposalId = decideProposal("second").proposalId().toHex();

    Path receiptFile = directory.resolve("receipt.json");
    assertEquals(
        "passed",
        runCommand(url, "receipt", proposalId, "--output", receiptFile)
            .getJson()
            .get("outcome")
            .asText());
    assertTrue(
        CommandResult.runCommand("verify", receiptFile, "--genesis", cluster.getGenesisFile())
            .getJson()
            .get("valid")
            .asBoolean());
    assertTrue(
        events
            .filter(line -> line.startsWith("data:"))
            .findFirst()
            .orElseThrow()
            .contains(proposalId));
    assertEquals(
        "1",
        runCommand(url, "value", "--type", "dispatch_rule", "--key", "second")
            .getJson()
            .get("value")
            .asText());
    assertTrue(runCommand(url, "list", "--open").getJson().toString().contains(open.id().toHex()));
    assertTrue(runCommand(url, "tally", proposalId).getJson().toString().contains("passed"));
    assertEquals(
        2,
        runCommand(url, "report", "--from", "2020-01-01", "--to", "2100-01-01")
            .getJson()
            .get("decision_count")
            .asInt());
    assertEquals(2, runCommand(url, "audit").getJson().get("decision_count").asInt());
    for (URI target : List.of(url, cluster.getUrl(0))) {
      JsonNode entries = runCommand(target, "list", "--key-prefix", "sec").getJson().get("entries");
      assertTrue(
          entries.size() == 1 && entries.toString().contains(proposalId), entries.toString());
      assertEquals(
          0,
          runCommand(target, "list", "--open", "--key-prefix", "sec")
              .getJson()
              .get("proposals")
              .size());
    }
    TestSupport.waitUntil("the mirror is ready", () -> second.get("/v1/ready").statusCode() == 200);
    assertEquals("mirroring", runCommand(url, "status").getJson().get("phase").asText());
    assertEquals(200, second.get("/explorer/").statusCode());
    assertTrue(second.get("/metrics").body().contains("cirrane_mirror_ledger_size 2.0"));
    runCommand(
            url,
            "propose",
            "--member-key",
            cluster.getMemberKeyFile(0),
            "--type",
            "dispatch_rule",
            "--key",
            "k",
            "--value",
            "1")
        .assertBadInput("this is a mirror");

    // The request for an empty block passes through both mirrors to the idle ledger.
    TestSupport.waitUntil(
        "the head is 3 s old",
        () ->
            System.currentTimeMillis()
                    - second.getJson("/v1/status").at("/mirror/head_time_ms").asLong()
                > 3_000);
    assertEquals(
        2, runCommand(url, "head", "--max-age", "3s").getJson().get("ledger_size").asInt());
  }

  @Test
  void resumesAfterKillsAndAfterTheLossOfItsSource() throws Exception {
    String address = TestSupport.reserveAddress(resources);
    Path data = directory.resolve("mirror");
    List<String> arguments =
        List.of(
            "mirror",
            "--node",
            cluster.getUrl(4) + "," + cluster.getUrl(1),
            "--genesis",
            cluster.getGenesisFile().toString(),
            "--data-dir",
            data.toString(),
            "--listen",
            address);
    for (int round = 0; round < 2; round++) {
      try (var _ = new CommandProcess(directory, arguments)) {
        for (int count = 0; count < 2; count++) {
          String proposalId = decideProposal("key-" + round + count).proposalId().toHex();
          assertEquals(
              2 * round + count,
              runCommand(URI.create("http://" + address), "receipt", proposalId, "--timeout", "90s")
                  .getJson()
                  .get("ledger_index")
                  .asInt());
          if (round == 1 && count == 0) {
            cluster.stopNode(4);
          }
        }
      }
    }
    assertEquals(
        4,
        CommandResult.runCommand("audit", "--data-dir", data, "--genesis", cluster.getGenesisFile())
            .getJson()
            .get("decision_count")
            .asInt());

    cluster.stopNode(3);
    String message =
        assertThrows(
                IllegalArgumentException.class,
                () ->
                    new TestMirror(
                        cluster.getGenesis(), directory.resolve("data-3"), cluster.getUrl(0)))
            .getMessage();
    assertTrue(message.contains("the data directory of a node"), message);
  }
}
