package coop.cirrane.node.api;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.proposal.Withdrawal;
import coop.cirrane.core.receipt.Receipt;
import coop.cirrane.node.TestSupport;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SubmissionDurabilityTest {
  private static Outcome awaitOutcome(ApiCluster cluster, SignedProposal proposal) {
    HttpResponse<String> response =
        cluster.get(0, "/v1/proposals/" + proposal.id() + "/receipt?wait_ms=60000");
    assertEquals(200, response.statusCode(), response.body());
    return ((Entry.Decision) Json.parse(response.body(), Receipt.class).entry().content())
        .outcome();
  }

  /** Requires that node 4 has no quorum. The requests wait side by side. */
  private static void assertAllStored(ApiCluster cluster, Map<String, Object> bodiesByTarget) {
    List<CompletableFuture<HttpResponse<String>>> responses =
        bodiesByTarget.entrySet().stream()
            .map(
                request ->
                    CompletableFuture.supplyAsync(
                        () -> cluster.post(4, request.getKey(), request.getValue()),
                        Thread::startVirtualThread))
            .toList();
    for (CompletableFuture<HttpResponse<String>> pending : responses) {
      HttpResponse<String> response = pending.join();
      assertEquals(response.uri().getPath().endsWith("batch") ? 202 : 503, response.statusCode());
      assertTrue(response.body().contains("this node has stored it"), response.body());
      assertFalse(response.body().contains("received"), response.body());
    }
  }

  @Test
  void storedSubmissionsSurviveAStopOfEveryNode(@TempDir Path directory) throws IOException {
    try (ApiCluster cluster = new ApiCluster(directory)) {
      for (int index = 0; index < 4; index++) {
        cluster.stopNode(index);
      }
      SignedProposal single = cluster.createProposal("single", "1");
      SignedProposal awaited = cluster.createProposal("awaited", "1");
      SignedProposal batched = cluster.createProposal("batched", "1");
      SignedProposal withdrawn = cluster.createProposal("open", "1");
      Withdrawal withdrawal =
          Withdrawal.sign(
              cluster.getGenesis().ledgerId(),
              withdrawn.id(),
              cluster.getMemberKey(0).toPrivateKey());
      assertAllStored(
          cluster,
          Map.of(
              "/v1/proposals",
              single,
              "/v1/proposals?wait_ms=10",
              awaited,
              "/v1/proposals/batch",
              List.of(batched, withdrawn),
              "/v1/evidence",
              cluster.createEvidence()));
      assertAllStored(cluster, Map.of("/v1/withdrawals", withdrawal));

      // The first start finds no quorum, so the node cannot forward anything before its second
      // stop.
      cluster.stopNode(4);
      cluster.launchNodes(4);
      cluster.stopNode(4);
      cluster.startNodes(0, 1, 2, 3, 4);

      for (SignedProposal proposal : List.of(single, awaited, batched)) {
        assertEquals(Outcome.PASSED, awaitOutcome(cluster, proposal));
      }
      // The node has not opened the withdrawn proposal, which could pass before its withdrawal.
      assertEquals(404, cluster.get(4, "/v1/proposals/" + withdrawn.id() + "/tally").statusCode());
      // It still has the withdrawal, in case another node opens the proposal.
      assertEquals(202, cluster.post(0, "/v1/proposals", withdrawn).statusCode());
      assertEquals(Outcome.WITHDRAWN, awaitOutcome(cluster, withdrawn));
      TestSupport.waitUntil(
          "the ledger holds the evidence",
          () -> cluster.get(0, "/v1/evidence").body().contains("node-4"));
      TestSupport.waitUntil(
          "the node has released the submissions",
          () ->
              cluster.get(4, "/metrics").body().contains("\ncirrane_api_stored_submissions 0.0\n"));
    }
  }

  @Test
  void aReceivedProposalSurvivesTheLossOfItsNode(@TempDir Path directory) throws IOException {
    try (ApiCluster cluster = new ApiCluster(directory)) {
      SignedProposal single = cluster.createProposal("open", "1");
      SignedProposal batched = cluster.createProposal("open", "2");
      TestSupport.waitUntil(
          "both are received",
          () ->
              cluster.post(4, "/v1/proposals", single).statusCode() == 202
                  && !cluster
                      .post(4, "/v1/proposals/batch", List.of(single, batched))
                      .body()
                      .contains("refused"));
      cluster.stopNode(4);
      for (SignedProposal proposal : List.of(single, batched)) {
        String target = "/v1/proposals/" + proposal.id() + "/tally";
        TestSupport.waitUntil(
            "node 0 has a quorum", () -> cluster.get(0, target).statusCode() != 503);
        assertEquals(200, cluster.get(0, target).statusCode());
      }
    }
  }
}
