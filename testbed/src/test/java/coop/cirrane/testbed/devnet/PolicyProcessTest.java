package coop.cirrane.testbed.devnet;

import static coop.cirrane.cli.CommandResult.runCommand;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import coop.cirrane.cli.CommandResult;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.core.json.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Votes by rule, by webhook and by hand on four node processes. The timeouts only bound a hang. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class PolicyProcessTest {
  private static final String POLICY =
      """
      version: 1
      rules:
        - {when: 'proposal_type == "weight_change"', vote: yes}
        - {when: 'key == "price" && (current_version == 0 || value <= current_value * 2.0)', vote: yes}
        - {when: 'key == "price"', vote: no}
        - {when: 'key == "hook"', vote: webhook}
      webhook: {url: 'http://localhost:%d/', timeout_ms: 60000}
      """;

  @TempDir Path directory;
  private HttpServer webhook;
  private Devnet devnet;
  private List<DevnetNode> nodes;

  @AfterEach
  void stopProcesses() {
    webhook.stop(0);
    runDevnet("kill", "all");
  }

  @Test
  void decidesByRuleWebhookAndOperator() throws Exception {
    webhook =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            PolicyProcessTest::approveAll);
    webhook.start();
    Path policyFile =
        Files.writeString(
            directory.resolve("policy.yaml"), POLICY.formatted(webhook.getAddress().getPort()));
    runDevnet("up", "--nodes", 4, "--policy", policyFile, "--java-option=-XX:TieredStopAtLevel=1")
        .getJson();
    devnet = Devnet.open(directory.resolve("net"));
    nodes = devnet.readNodes();

    assertEquals(
        "passed", awaitOutcome(propose("dispatch_rule", "price", 10, "--expected-version", 0)));
    assertEquals(
        "passed", awaitOutcome(propose("dispatch_rule", "price", 20, "--expected-version", 1)));
    assertEquals("rejected", awaitOutcome(propose("dispatch_rule", "price", 41)));
    assertEquals(
        "passed", awaitOutcome(propose("dispatch_rule", "hook", 1, "--expected-version", 0)));

    String manualId = propose("dispatch_rule", "by-hand", 1);
    String reloadId = propose("dispatch_rule", "after-reload", 1);
    while (!runBallots(nodes, "list").getJson().findValuesAsText("awaiting_count").stream()
        .allMatch("2"::equals)) {
      Thread.sleep(100);
    }
    List<DevnetNode> firstTwo = nodes.subList(0, 2);
    assertEquals(
        List.of("accepted", "accepted"),
        runBallots(firstTwo, "vote", "yes", manualId).getJson().findValuesAsText("result"));
    assertEquals(ExitCode.NEGATIVE_RESULT, runBallots(firstTwo, "vote", "no", manualId).exitCode());
    assertEquals(
        ExitCode.BAD_INPUT,
        runAtNodes(
                nodes.subList(2, 3),
                "ballots",
                "vote",
                "no",
                manualId,
                "--token-file",
                getTokenFile(nodes.getFirst()))
            .exitCode());

    // The first two votes must outlast a restart and an epoch boundary, which voids the tally.
    runDevnet("kill", "all").getJson();
    runDevnet("up").getJson();
    assertEquals(
        "passed",
        awaitOutcome(
            propose("weight_change", nodes.getFirst().nodeId(), nodes.getFirst().weight() + 1)));
    while (runAtNodes(nodes, "head").getJson().path("epoch").asInt() == 0) {
      Thread.sleep(100);
    }
    assertEquals(
        List.of(reloadId), runBallots(firstTwo, "list").getJson().findValuesAsText("proposal_id"));
    runBallots(nodes.subList(2, 3), "vote", "yes", manualId).getJson();
    assertEquals("passed", awaitOutcome(manualId));

    Files.writeString(policyFile, "version: 1\ndefault: no\n");
    for (DevnetNode node : nodes) {
      while (!runBallots(List.of(node), "list").stdout().contains("now gives no")) {
        Thread.sleep(100);
      }
    }
    runBallots(nodes, "release", reloadId).getJson();
    assertEquals("rejected", awaitOutcome(reloadId));
  }

  private static void approveAll(HttpExchange exchange) throws IOException {
    List<String> ids =
        Json.MAPPER.readTree(exchange.getRequestBody()).findValuesAsText("proposal_id");
    String body =
        ids.stream()
            .map(id -> "\"" + id + "\": \"yes\"")
            .collect(Collectors.joining(",", "{\"votes\": {", "}}"));
    try (exchange) {
      exchange.sendResponseHeaders(200, 0);
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }

  private String propose(String type, String key, int value, Object... options) {
    return runAtNodes(
            nodes,
            "propose",
            "--member-key",
            devnet.getMemberKeyFile(nodes.getFirst().memberId()),
            "--type",
            type,
            "--key",
            key,
            "--value",
            value,
            "--deadline",
            "30d",
            "--no-wait",
            List.of(options))
        .getJson()
        .path("proposal_id")
        .asText();
  }

  private String awaitOutcome(String proposalId) {
    CommandResult result =
        runAtNodes(nodes, "receipt", proposalId, "--output", directory.resolve(proposalId));
    return Json.parse(result.stdout(), JsonNode.class).path("outcome").asText(result.stderr());
  }

  private Path getTokenFile(DevnetNode node) {
    return directory.resolve("net/nodes").resolve(node.nodeId()).resolve("operator.token");
  }

  private CommandResult runBallots(List<DevnetNode> targets, Object... arguments) {
    List<Object> words = new ArrayList<>(List.of(arguments));
    words.addFirst("ballots");
    targets.forEach(node -> words.addAll(List.of("--token-file", getTokenFile(node))));
    return runAtNodes(targets, words.toArray());
  }

  private CommandResult runAtNodes(List<DevnetNode> targets, Object... arguments) {
    List<Object> words = new ArrayList<>(List.of(arguments));
    words.addAll(List.of("--genesis", devnet.getGenesisFile(), "--timeout", "120s"));
    targets.forEach(node -> words.addAll(List.of("--node", node.apiUrl())));
    return runCommand(words.toArray());
  }

  private CommandResult runDevnet(Object... arguments) {
    List<Object> words = new ArrayList<>(List.of(arguments));
    words.addFirst("devnet");
    words.addAll(List.of("--dir", directory.resolve("net")));
    return runCommand(words.toArray());
  }
}
