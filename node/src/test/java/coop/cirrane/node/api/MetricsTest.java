package coop.cirrane.node.api;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.client.CirraneClient;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.node.TestSupport;
import coop.cirrane.node.config.MemberKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MetricsTest {
  private static final Path PACKAGING = Path.of(System.getProperty("cirrane.root"), "packaging");

  @Test
  void aReplayedOffenseKeepsTheTimeOfItsEntry(@TempDir Path directory) throws IOException {
    try (ApiCluster cluster = new ApiCluster(directory)) {
      cluster.stopNode(3);
      assertEquals(202, cluster.post(0, "/v1/evidence", cluster.createEvidence()).statusCode());
      LedgerArchive archive = cluster.getNode(0).getArchive();
      TestSupport.waitUntil("the ledger holds the offense", () -> archive.getLedgerSize() > 0);
      cluster.startNodes(3);
      assertEquals(
          archive.readEntries(0, 1).getFirst().timestampMs() / 1e3,
          cluster
              .getNode(3)
              .getMeterRegistry()
              .get("cirrane.last.offense.timestamp.seconds")
              .gauge()
              .value());
    }
  }

  @Test
  void everyMetricHasHelpAndEveryAlertAndPanelNamesExistingOnes(@TempDir Path directory)
      throws IOException {
    try (ApiCluster cluster = new ApiCluster(directory)) {
      CirraneClient client = cluster.createClient(cluster.getUrl(0));
      client.propose(cluster.createProposal("key", "1"), ApiCluster.TIMEOUT).join();
      ClientTest.getError(
          client.submit(
              cluster.createProposal(
                  MemberKey.generate("stranger"), ProposalType.DISPATCH_RULE, "key", "1", 60_000),
              ApiCluster.TIMEOUT));
      String metrics = cluster.get(0, "/metrics").body();
      assertEquals(
          List.of(), metrics.lines().filter(line -> line.matches("# HELP \\S+\\s*")).toList());
      for (String stage : List.of("accepted", "opened", "decided", "committed", "receipt_sent")) {
        assertTrue(
            metrics.contains("cirrane_proposal_stage_seconds_count{stage=\"" + stage + "\"} 1\n"),
            stage);
      }
      assertTrue(
          metrics.contains("cirrane_block_stage_seconds_bucket{stage=\"stored\",le=\"0.01\"}"));
      String queries =
          Files.readString(PACKAGING.resolve("alerts.yml"))
              + Files.readString(PACKAGING.resolve("grafana-dashboard.json"));
      assertEquals(
          List.of(),
          Pattern.compile("(cirrane|disk|jvm)_\\w+")
              .matcher(queries)
              .results()
              .map(MatchResult::group)
              .filter(
                  name ->
                      !metrics.contains("\n" + name + " ") && !metrics.contains("\n" + name + "{"))
              .toList());
    }
  }
}
