package coop.cirrane.node.api;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import coop.cirrane.core.json.Json;
import coop.cirrane.node.TestSupport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A broken policy and unanswered ballots are visible to a load balancer and to monitoring. */
class BallotHealthTest {
  @TempDir Path directory;

  private static JsonNode getBallotStatus(ApiCluster cluster) {
    return Json.parse(cluster.get(0, "/v1/status").body(), JsonNode.class).path("ballots");
  }

  @Test
  void invalidPolicyShowsInReadinessStatusAndMetrics() throws IOException {
    try (ApiCluster cluster = new ApiCluster(directory)) {
      Path policyFile = requireNonNull(cluster.getNode(0).getConfig().policy().file());
      String policy = Files.readString(policyFile);
      Files.writeString(policyFile, policy.replace("default", "defualt"));
      TestSupport.waitUntil(
          "the node is not ready", () -> cluster.get(0, "/v1/ready").statusCode() == 503);
      assertTrue(cluster.get(0, "/v1/ready").body().contains("its policy file is invalid"));
      assertEquals(200, cluster.get(0, "/v1/health").statusCode());
      TestSupport.waitUntil(
          "another node names the cause",
          () ->
              cluster
                  .get(1, "/v1/status")
                  .body()
                  .contains("Node node-0 withholds ballots, because its policy file is invalid"));
      String peerStatus = cluster.get(1, "/v1/status").body();
      assertFalse(peerStatus.contains("can pass every type"), peerStatus);
      TestSupport.waitUntil(
          "another node's metric lacks the weight",
          () -> cluster.get(1, "/metrics").body().contains("cirrane_ballot_weight 70"));

      assertEquals(
          202, cluster.post(0, "/v1/proposals", cluster.createProposal("open", "1")).statusCode());
      TestSupport.waitUntil(
          "the proposal awaits the operator",
          () -> getBallotStatus(cluster).path("awaiting_operator_count").asInt() == 1);
      assertTrue(getBallotStatus(cluster).path("policy_invalid").asBoolean());
      assertFalse(cluster.get(0, "/v1/status").body().contains("defualt"));
      String metrics = cluster.get(0, "/metrics").body();
      assertTrue(metrics.contains("cirrane_policy_invalid 1"), metrics);
      String alerts =
          Files.readString(Path.of(System.getProperty("cirrane.root"), "packaging/alerts.yml"));
      List<String> alertedNames =
          Pattern.compile("cirrane_policy_\\w+")
              .matcher(alerts)
              .results()
              .map(MatchResult::group)
              .toList();
      assertEquals(6, alertedNames.size());
      alertedNames.forEach(name -> assertTrue(metrics.contains("\n" + name + " "), name));

      Files.writeString(policyFile, policy);
      TestSupport.waitUntil(
          "the node is ready", () -> cluster.get(0, "/v1/ready").statusCode() == 200);
    }
  }
}
