package coop.cirrane.node.policy;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Maps;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import coop.cirrane.client.CirraneClient;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.json.Json;
import coop.cirrane.node.TestSupport;
import coop.cirrane.node.api.ApiCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real nodes decide without the lightest one, whose webhook and operator answer afterwards. */
class LateAnswersClusterTest {
  private static final int NODE_INDEX = 4;
  private static final String POLICY =
      """
      version: 2
      rules: [{when: 'key.startsWith("manual")', vote: manual}]
      default: webhook
      webhook: {url: 'http://localhost:%d/', reads_current_value: false}
      """;

  private volatile boolean isAnswering;

  private record Decision(String proposalId, long ledgerIndex) {
    Choice getAnswer() {
      return computeAnswer(proposalId);
    }
  }

  private static Choice computeAnswer(String proposalId) {
    return List.of(Choice.YES, Choice.NO, Choice.ABSTAIN).get(proposalId.charAt(0) % 3);
  }

  private void answerRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      List<String> ids =
          Json.MAPPER.readTree(exchange.getRequestBody()).findValuesAsText("proposal_id");
      Map<String, String> votes =
          Maps.toMap(ids, id -> isAnswering ? Json.toName(computeAnswer(id)) : "later");
      exchange.sendResponseHeaders(200, 0);
      exchange.getResponseBody().write(Json.toBytes(Map.of("votes", votes)));
    }
  }

  @Test
  void everyAnswerAndALateManualVoteAreRecordedAcrossRestarts(@TempDir Path directory)
      throws IOException {
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            this::answerRequest);
    server.start();
    try (var cluster = new ApiCluster(directory)) {
      Path policyFile = requireNonNull(cluster.getNode(NODE_INDEX).getConfig().policy().file());
      cluster.stopNode(NODE_INDEX);
      Files.writeString(policyFile, POLICY.formatted(server.getAddress().getPort()));
      CirraneClient client = cluster.createClient(cluster.getUrl(0));
      Decision manual = decideProposals(cluster, client, "manual", 1).getFirst();
      List<Decision> decisions = new ArrayList<>();
      for (int round = 0; round < 2; round++) {
        decisions.addAll(decideProposals(cluster, client, "down-" + round, 100));
        cluster.startNodes(NODE_INDEX);
        isAnswering = round == 1;
        decisions.addAll(decideProposals(cluster, client, "up-" + round, 100));
        cluster.stopNode(NODE_INDEX);
      }
      cluster.startNodes(NODE_INDEX);

      for (Decision decision : decisions) {
        assertEquals(decision.getAnswer(), awaitRecordedChoice(cluster, decision));
      }
      assertEquals("decided", castVote(cluster, decisions.getFirst()).path("result").asText());
      assertEquals("late", castVote(cluster, manual).path("result").asText());
      cluster.stopNode(NODE_INDEX);
      cluster.startNodes(NODE_INDEX);
      assertEquals(Choice.NO, awaitRecordedChoice(cluster, manual));
      assertEquals("no", castVote(cluster, manual).path("recorded_choice").asText());
    } finally {
      server.stop(0);
    }
  }

  private static List<Decision> decideProposals(
      ApiCluster cluster, CirraneClient client, String keyPrefix, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> cluster.createProposal(keyPrefix + "/" + index, "1"))
        .map(
            proposal ->
                client
                    .propose(proposal, ApiCluster.TIMEOUT)
                    .thenApply(
                        receipt -> new Decision(proposal.id().toHex(), receipt.entry().index())))
        .toList()
        .stream()
        .map(CompletableFuture::join)
        .toList();
  }

  /** Reads the history of another node. */
  private static Choice awaitRecordedChoice(ApiCluster cluster, Decision decision) {
    Supplier<Choice> readChoice =
        () ->
            cluster
                .getNode(0)
                .getArchive()
                .readRecordedChoices(decision.ledgerIndex)
                .get(NODE_INDEX);
    TestSupport.waitUntil("the ballot is recorded", () -> readChoice.get() != Choice.BLANK);
    return readChoice.get();
  }

  private static JsonNode castVote(ApiCluster cluster, Decision decision) throws IOException {
    byte[] body = Json.toBytes(Map.of("vote", "no", "proposal_ids", List.of(decision.proposalId)));
    HttpRequest.Builder request =
        cluster
            .startRequest(NODE_INDEX, BallotRoutes.PATH)
            .header("Authorization", "Bearer " + cluster.readOperatorToken(NODE_INDEX))
            .POST(HttpRequest.BodyPublishers.ofByteArray(body));
    return Json.MAPPER.readTree(cluster.send(request).body()).at("/results/0");
  }
}
