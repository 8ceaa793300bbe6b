package coop.cirrane.node.api;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.Limits;
import coop.cirrane.core.api.ClusterStatus;
import coop.cirrane.core.api.QuotaStatus;
import coop.cirrane.core.api.VersionStatus;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.Release;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.epoch.UnsupportedRulesException;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.engine.EngineChain;
import coop.cirrane.ledger.engine.EngineState;
import coop.cirrane.node.CirraneNode;
import coop.cirrane.node.TestSupport;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Quotas and versions, as the API of running nodes shows them. */
class CharterStatusTest {
  private ApiCluster cluster;

  private <T> T getJson(String target, Class<T> type) {
    return Json.parse(cluster.get(0, target).body(), type);
  }

  private HttpResponse<String> changeCharter(String key, String value) {
    return cluster.post(
        0,
        "/v1/proposals",
        cluster.createProposal(
            cluster.getMemberKey(1), ProposalType.CHARTER_CHANGE, key, value, 600_000));
  }

  private void waitForQuotas(long budgetBytes) {
    TestSupport.waitUntil(
        "budget_bytes is " + budgetBytes,
        () -> getJson("/v1/quotas", QuotaStatus.class).budgetBytes() == budgetBytes);
  }

  /** Stands in for a later release, since this one withholds yes on a version that it lacks. */
  private static void castYesPastThePolicy(CirraneNode node, SignedProposal proposal) {
    TestSupport.waitUntil(
        "the node casts its ballot on the open proposal",
        () -> {
          var isOpen = new CompletableFuture<Boolean>();
          node.runOnReplica(
              replica -> {
                OptionalLong number =
                    ((EngineState) node.getLedger().getFinalizedState())
                        .findOpenNumber(proposal.id());
                isOpen.complete(
                    number.isPresent()
                        && replica.castChoices(EngineChain.parseChoices(number.getAsLong(), "y")));
              });
          // The other nodes' ballots may have passed it, which stops this node.
          return node.getTermination().isDone()
              || isOpen.completeOnTimeout(false, 1, TimeUnit.SECONDS).join();
        });
  }

  @Test
  void showsAnEmptyBudgetUntilADecisionRaisesIt(@TempDir Path directory) throws IOException {
    try (ApiCluster started = new ApiCluster(directory)) {
      cluster = started;
      changeCharter("quotas", "{\"budget_bytes\":1048576,\"refill_bytes_per_day\":1048576}");
      waitForQuotas(1 << 20);
      String value = "1".repeat(Limits.MAX_VALUE_BYTES);
      HttpResponse<String> response;
      int count = 0;
      do {
        response =
            cluster.post(0, "/v1/proposals?wait_ms=60000", cluster.createProposal("no", value));
      } while (response.statusCode() == 200 && ++count < 100);
      assertEquals(List.of(62, 429), List.of(count, response.statusCode()), response.body());
      assertTrue(response.body().contains("budget_bytes"), response.body());

      ClusterStatus status = getJson("/v1/status", ClusterStatus.class);
      assertEquals(1, status.exhaustedQuotas().size());
      assertTrue(status.explanation().contains("member-0 cannot spend"), status.explanation());
      TestSupport.waitUntil(
          "the metrics show the empty budget",
          () -> cluster.get(0, "/metrics").body().contains("\ncirrane_quota_exhausted 1.0"));

      changeCharter("quotas", "{\"budget_bytes\":2097152}");
      waitForQuotas(2 << 20);
      assertEquals(List.of(), getJson("/v1/status", ClusterStatus.class).exhaustedQuotas());
    }
  }

  @Test
  void showsTheReadyWeightAndStopsAtAVersionThatItLacks(@TempDir Path directory)
      throws IOException {
    try (ApiCluster started = new ApiCluster(directory)) {
      cluster = started;
      cluster.stopNode(4);
      TestSupport.waitUntil(
          "node-4 is not counted",
          () ->
              getJson("/v1/version", VersionStatus.class)
                  .readiness()
                  .equals(List.of(new VersionStatus.Readiness(RulesVersion.LATEST, 90))));
      SignedProposal upgrade =
          cluster.createProposal(
              cluster.getMemberKey(1),
              ProposalType.CHARTER_CHANGE,
              "rules_version",
              "{\"rules_version\":" + (RulesVersion.LATEST + 1) + "}",
              600_000);
      var _ = cluster.post(0, "/v1/proposals", upgrade);
      IntStream.range(0, 4).forEach(index -> castYesPastThePolicy(cluster.getNode(index), upgrade));
      Object failure =
          assertThrows(
                  ExecutionException.class,
                  () ->
                      CompletableFuture.anyOf(
                              IntStream.range(0, 4)
                                  .mapToObj(index -> cluster.getNode(index).getTermination())
                                  .toArray(CompletableFuture<?>[]::new))
                          .get(ApiCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS))
              .getCause();
      assertTrue(
          assertInstanceOf(UnsupportedRulesException.class, failure)
              .getMessage()
              .contains("rules_version " + (RulesVersion.LATEST + 1)));
    }
  }

  @Test
  void countsANodeForItsLatestVersionAndAllEarlierOnes() {
    Release current = new Release("0.2.0", 2);
    VersionStatus status =
        VersionStatus.create(
            Epoch.createFirst(
                TestNetwork.createModelled(10, 11, 12, 13, 14).withRulesVersion(2).genesis()),
            current,
            Map.of(
                "node-0000", current,
                "node-0001", new Release("0.3.0", 3),
                "node-0002", new Release("0.3.1", 3),
                "node-0003", new Release("0.5.0", 5),
                "guest", new Release("9.0.0", 9)));
    assertEquals(
        List.of(
            new VersionStatus.Readiness(2, 46),
            new VersionStatus.Readiness(3, 36),
            new VersionStatus.Readiness(5, 13)),
        status.readiness());
    assertEquals(
        new VersionStatus.ReleaseGroup("0.3.1", 3, 12, List.of("node-0002")),
        status.releases().get(2));
  }
}
