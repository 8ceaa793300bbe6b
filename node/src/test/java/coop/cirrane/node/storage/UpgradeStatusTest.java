package coop.cirrane.node.storage;

import static coop.cirrane.node.storage.ReleasedCluster.TIMEOUT;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.api.ClusterStatus;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.json.Json;
import coop.cirrane.node.TestSupport;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three of a released ledger's four nodes are a commit quorum, and too few for the upgrade. */
class UpgradeStatusTest {
  private static ClusterStatus getStatus(ReleasedCluster cluster) {
    return cluster.getClient(0).getStatus(TIMEOUT).join();
  }

  private static HttpRequest.Builder startRequest(ReleasedCluster cluster, String path) {
    return HttpRequest.newBuilder(cluster.getUrl(0).resolve(path));
  }

  private static void assertResponse(
      int expectedStatusCode, String expectedText, HttpRequest.Builder request)
      throws IOException, InterruptedException {
    try (HttpClient http = HttpClient.newHttpClient()) {
      HttpResponse<String> response =
          http.send(request.build(), HttpResponse.BodyHandlers.ofString());
      assertEquals(expectedStatusCode, response.statusCode(), response.body());
      assertTrue(response.body().contains(expectedText), response.body());
    }
  }

  @Test
  void namesTheMissingConsentAndRefusesProposalsUntilItComes(@TempDir Path directory)
      throws IOException, InterruptedException {
    try (ReleasedCluster cluster = new ReleasedCluster("12e0197", directory)) {
      cluster.startNodes(0, 1, 3);
      var expected = new ClusterStatus.Upgrade(76, 81, List.of("node-002"));
      TestSupport.waitUntil(
          "the status has three consents and a quorum",
          () -> {
            ClusterStatus status = getStatus(cluster);
            return expected.equals(status.upgrade())
                && status.explanation().contains("no proposal opens before the upgrade");
          });

      assertResponse(503, "missing: node-002", startRequest(cluster, "/v1/ready"));
      byte[] proposal =
          Json.toBytes(cluster.createProposal(ProposalType.DISPATCH_RULE, "new", "1"));
      assertResponse(
          503,
          "missing: node-002",
          startRequest(cluster, "/v1/proposals")
              .POST(HttpRequest.BodyPublishers.ofByteArray(proposal)));
      assertResponse(
          200, "cirrane_upgrade_required_weight 81.0", startRequest(cluster, "/metrics"));

      cluster.startNodes(2);
      TestSupport.waitUntil("the node is ready", () -> getStatus(cluster).phase().equals("ready"));
      assertNull(getStatus(cluster).upgrade());
    }
  }
}
